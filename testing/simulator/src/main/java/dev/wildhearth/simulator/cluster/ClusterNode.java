package dev.wildhearth.simulator.cluster;

import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.runtime.Degradation;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.VersionFiles;
import dev.wildhearth.simulation.SimulatedNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One server's machine. It outlives its processes, and records their outages for the checker. */
public final class ClusterNode {
    private final SimulatedCluster cluster;
    private final SimulatedNode machine;
    private MemoryRowStore rows = new MemoryRowStore();
    private @Nullable Server server;
    private OptionalLong outageStartMillis = OptionalLong.empty();
    private boolean isDiskFull;
    private boolean isStopping;
    private boolean isReleaseRefused;

    ClusterNode(SimulatedCluster cluster, SimulatedNode machine) {
        this.cluster = cluster;
        this.machine = machine;
    }

    public NodeId getId() {
        return machine.getId();
    }

    public SimulatedNode getMachine() {
        return machine;
    }

    /** Returns the database, which only a chunk store uses. */
    public MemoryRowStore getRows() {
        return rows;
    }

    /** Replaces the database of the next process. */
    public void setRows(MemoryRowStore newRows) {
        rows = newRows;
        rows.setFull(isDiskFull);
    }

    public boolean isServing() {
        return server != null && !machine.isPaused() && server.getState() == Server.State.SERVING;
    }

    /** Returns the running process's server, unless it is paused. */
    public Optional<Server> findServer() {
        return machine.isPaused() ? Optional.empty() : Optional.ofNullable(server);
    }

    public List<String> getProblems() {
        return server == null ? List.of() : server.getProblems();
    }

    public List<String> checkWarnings() {
        return server == null ? List.of() : server.checkWarnings();
    }

    public Degradation getDegradation() {
        return server == null ? Degradation.NONE : server.getDegradation();
    }

    public boolean isLeader() {
        return server != null && server.isLeader();
    }

    public void crashProcess() {
        machine.crash();
        server = null;
        isStopping = false;
        startOutage();
    }

    public void losePower() {
        machine.losePower();
        cluster.getVersionChecker().recordPowerLoss(this);
        crashProcess();
    }

    public void pauseProcess() {
        machine.pause();
        startOutage();
    }

    /** Asks the process to stop, like SIGTERM. */
    public void stopProcess() {
        Server stoppingServer = server;
        if (stoppingServer == null || isStopping) {
            return;
        }
        isStopping = true;
        Runnable exit = () -> {
            if (stoppingServer.equals(server)) {
                crashProcess();
            }
        };
        machine.getContext()
                .loop()
                .execute(() -> stoppingServer.stop(() -> cluster.getSimulation().schedule(Duration.ofMillis(1), exit)));
    }

    public boolean isDiskFull() {
        return isDiskFull;
    }

    public void setDiskFull(boolean isFull) {
        isDiskFull = isFull;
        rows.setFull(isFull);
        machine.getDisk().setCapacityBytes(isFull ? machine.getDisk().getUsedBytes() : Long.MAX_VALUE);
    }

    /** Resumes a paused process, and replaces one that has ended or is stopping. A full disk may prevent the start. */
    public void ensureRunning() {
        if (isStopping) {
            crashProcess();
        }
        outageStartMillis.ifPresent(startMillis ->
                cluster.getTimeline().addNodeOutage(getId().toString(), startMillis, cluster.getClockMillis()));
        outageStartMillis = OptionalLong.empty();
        machine.resume();
        if (server != null) {
            return;
        }
        isReleaseRefused = VersionFiles.findPreparedVersion(machine.getDisk().listFiles())
                > machine.getRelease().maxClusterVersion();
        if (isReleaseRefused) {
            startOutage();
            return;
        }
        try {
            server = cluster.createServer(machine.start(), rows);
        } catch (IOException | UncheckedIOException e) {
            if (!isDiskFull) {
                throw new AssertionError("node failed to start: nodeId=" + getId(), e);
            }
            crashProcess();
        }
    }

    /** Returns whether the last start failed because a restored disk has a version that the release lacks. */
    boolean isReleaseRefused() {
        return isReleaseRefused;
    }

    String describeState() {
        if (server == null) {
            return "DOWN";
        }
        return (machine.isPaused() ? "PAUSED" : server.getState().name()) + (server.isLeader() ? " leader" : "");
    }

    private void startOutage() {
        if (outageStartMillis.isEmpty()) {
            outageStartMillis = OptionalLong.of(cluster.getClockMillis());
        }
    }

    @Override
    public String toString() {
        return getId().toString();
    }
}
