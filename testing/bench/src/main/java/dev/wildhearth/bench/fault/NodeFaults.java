package dev.wildhearth.bench.fault;

import dev.wildhearth.bench.cluster.DataFiles;
import dev.wildhearth.bench.result.ReferenceClock;
import dev.wildhearth.bench.scenario.Fault;
import dev.wildhearth.checker.format.FaultTimeline;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;

/** Applies and reverts the faults of one local node, which may overlap, and records them for the checker. */
final class NodeFaults {
    private record Cut(List<NodeId> inboundPeers, List<NodeId> outboundPeers) {}

    private final Cluster cluster;
    private final NodeId nodeId;
    private final FaultTimeline timeline;
    private final FileCorrupter corrupter;
    private final Path diskCopy;
    private final List<Cut> cuts = new ArrayList<>();

    /** Each records the end of one fault inside the process. A kill ends them all. */
    private final Set<Runnable> endRecorders = new LinkedHashSet<>();

    /** Commands that a paused process cannot answer yet. */
    private final List<Runnable> deferredCommands = new ArrayList<>();

    private volatile boolean isStopped;
    private int killCount;
    private final AtomicInteger pauseCount = new AtomicInteger();
    private Duration sendDelay = Duration.ZERO;

    NodeFaults(Cluster cluster, NodeId nodeId, FaultTimeline timeline, FileCorrupter corrupter) {
        this.cluster = cluster;
        this.nodeId = nodeId;
        this.timeline = timeline;
        this.corrupter = corrupter;
        diskCopy = cluster.getDirectory().root().resolve("rollback-" + nodeId);
    }

    boolean isStopped() {
        return isStopped;
    }

    /** Takes the crash-consistent copy of the data directory to which a later rollback returns. */
    synchronized void saveDiskCopy() {
        deleteDiskCopy();
        cluster.pauseNodes(List.of(nodeId));
        try {
            DataFiles.copyDirectory(getDataDirectory(), diskCopy);
            DurableFiles.listDirectory(diskCopy).stream()
                    .filter(DataFiles::isLeaseJournal)
                    .forEach(DurableFiles::deleteRecursively);
        } finally {
            cluster.resumeNodes(List.of(nodeId));
        }
    }

    void deleteDiskCopy() {
        DurableFiles.deleteRecursively(diskCopy);
    }

    /** Injects {@code fault}, whose other nodes are in {@code targets}, and returns the action that reverts it. */
    synchronized Runnable injectFault(Fault fault, List<NodeId> targets) {
        Runnable reversal = switch (fault.type()) {
            case KILL, POWER_LOSS, DISK_LOSS, DISK_ROLLBACK, DISK_CORRUPTION, ROLLING_RESTART -> stopProcess(fault);
            case DISK_FULL ->
                injectInProcess(
                        () -> cluster.getFaults().setDiskFull(nodeId, true),
                        () -> cluster.getFaults().setDiskFull(nodeId, false),
                        _ -> {});
            case PAUSE -> pauseProcess();
            case SLOW_DISK ->
                injectInProcess(
                        () -> cluster.getFaults().setSyncDelay(nodeId, toDuration(fault.delayMillis())),
                        () -> cluster.getFaults().setSyncDelay(nodeId, Duration.ZERO),
                        _ -> {});
            case WALL_CLOCK_STEP -> stepWallClock(toDuration(fault.stepMillis()));
            case PARTITION -> cutLinks(fault, targets);
            case SLOW_NETWORK -> delaySends(toDuration(fault.delayMillis()));
            case CPU_THROTTLE -> throttleProcess(fault.dutyCycle());
            case UPGRADE -> throw new IllegalArgumentException("an upgrade applies to the whole cluster");
        };
        return () -> {
            synchronized (this) {
                reversal.run();
            }
        };
    }

    private Runnable stopProcess(Fault fault) {
        Fault.Type type = fault.type();
        killCount++;
        isStopped = true;
        endRecorders.forEach(Runnable::run);
        endRecorders.clear();
        deferredCommands.clear();
        cuts.clear();
        sendDelay = Duration.ZERO;
        if (type == Fault.Type.ROLLING_RESTART) {
            cluster.stopNodes(List.of(nodeId));
        } else {
            cluster.killNodes(List.of(nodeId));
        }
        long startMillis = ReferenceClock.getUnixMillis();
        if (type == Fault.Type.DISK_LOSS || type == Fault.Type.DISK_ROLLBACK) {
            DataFiles.listState(getDataDirectory()).forEach(DurableFiles::deleteRecursively);
        }
        if (type == Fault.Type.DISK_ROLLBACK) {
            DataFiles.copyDirectory(diskCopy, getDataDirectory());
        } else if (type == Fault.Type.DISK_CORRUPTION) {
            corrupter.corruptFile(getDataDirectory(), fault.damage());
        }
        return () -> {
            timeline.addNodeOutage(nodeId.toString(), startMillis, ReferenceClock.getUnixMillis());
            if (--killCount == 0) {
                cluster.startNodes(List.of(nodeId));
                isStopped = false;
            }
        };
    }

    private Runnable pauseProcess() {
        pauseCount.incrementAndGet();
        isStopped = true;
        if (killCount == 0) {
            cluster.pauseNodes(List.of(nodeId));
        }
        long startMillis = ReferenceClock.getUnixMillis();
        OptionalLong pausedPid = cluster.findPid(nodeId);
        return () -> {
            boolean isSameProcess = pausedPid.isPresent() && pausedPid.equals(cluster.findPid(nodeId));
            if (isSameProcess) {
                timeline.addNodeOutage(nodeId.toString(), startMillis, ReferenceClock.getUnixMillis());
            }
            if (pauseCount.decrementAndGet() == 0 && killCount == 0) {
                cluster.resumeNodes(List.of(nodeId));
                isStopped = false;
                deferredCommands.forEach(Runnable::run);
                deferredCommands.clear();
            }
        };
    }

    /** The node's timestamps are unusable from before the step until after its reversal, so the record has a margin. */
    private Runnable stepWallClock(Duration step) {
        long marginMillis = 1000;
        return injectInProcess(
                () -> cluster.getFaults().stepWallClock(nodeId, step),
                () -> cluster.getFaults().stepWallClock(nodeId, step.negated()),
                startMillis -> timeline.addClockStep(
                        nodeId.toString(), startMillis - marginMillis, ReferenceClock.getUnixMillis() + marginMillis));
    }

    /** Overlapping delays add up. */
    private Runnable delaySends(Duration delay) {
        return injectInProcess(() -> addSendDelay(delay), () -> addSendDelay(delay.negated()), _ -> {});
    }

    private void addSendDelay(Duration difference) {
        sendDelay = sendDelay.plus(difference);
        cluster.getFaults().setSendDelay(nodeId, sendDelay);
    }

    /** The throttle takes no lock, because a holder of this object's lock may be waiting for the process to answer. */
    private Runnable throttleProcess(Fault.DutyCycle cycle) {
        var throttle = new CpuThrottle(
                () -> isStopped ? OptionalLong.empty() : cluster.findPid(nodeId), () -> pauseCount.get() > 0);
        return throttle.startCycles(toDuration(cycle.runningMillis()), toDuration(cycle.stoppedMillis()));
    }

    private Runnable cutLinks(Fault fault, List<NodeId> targets) {
        List<NodeId> sameSide = fault.isolateEach() ? List.of(nodeId) : targets;
        List<NodeId> peers = cluster.getConfig().getAllNodes().stream()
                .filter(peer -> !sameSide.contains(peer) && fault.peerRoles().contains(peer.role()))
                .toList();
        var cut = new Cut(
                fault.direction() == Fault.Direction.OUTBOUND ? List.of() : peers,
                fault.direction() == Fault.Direction.INBOUND ? List.of() : peers);
        return injectInProcess(
                () -> updateCuts(() -> cuts.add(cut)), () -> updateCuts(() -> cuts.remove(cut)), startMillis -> {
                    long endMillis = ReferenceClock.getUnixMillis();
                    cut.inboundPeers()
                            .forEach(peer ->
                                    timeline.addLinkOutage(peer.toString(), nodeId.toString(), startMillis, endMillis));
                    cut.outboundPeers()
                            .forEach(peer ->
                                    timeline.addLinkOutage(nodeId.toString(), peer.toString(), startMillis, endMillis));
                });
    }

    private void updateCuts(Runnable change) {
        change.run();
        cluster.getFaults()
                .blockTraffic(
                        nodeId,
                        cuts.stream()
                                .flatMap(cut -> cut.inboundPeers().stream())
                                .toList(),
                        cuts.stream()
                                .flatMap(cut -> cut.outboundPeers().stream())
                                .toList());
    }

    /** A node that another fault has stopped is left as it is. {@code recordInterval} gets the time of injection. */
    private Runnable injectInProcess(Runnable injection, Runnable reversal, LongConsumer recordInterval) {
        if (isStopped) {
            return () -> {};
        }
        injection.run();
        long startMillis = ReferenceClock.getUnixMillis();
        Runnable endRecorder = () -> recordInterval.accept(startMillis);
        endRecorders.add(endRecorder);
        return () -> {
            if (endRecorders.remove(endRecorder)) {
                endRecorder.run();
                if (isStopped) {
                    deferredCommands.add(reversal);
                } else {
                    reversal.run();
                }
            }
        };
    }

    private Path getDataDirectory() {
        return cluster.getDirectory().getDataDirectory(nodeId);
    }

    private static Duration toDuration(double millis) {
        return Duration.ofNanos((long) (millis * 1e6));
    }
}
