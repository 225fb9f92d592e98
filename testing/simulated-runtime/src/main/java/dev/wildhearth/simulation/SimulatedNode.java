package dev.wildhearth.simulation;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.codec.VersionGate;
import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A machine with a CPU, a clock and a disk, which runs at most one process at a time. */
public final class SimulatedNode {
    private final Simulation simulation;
    private final NodeId nodeId;
    private final SplittableRandom random;
    private final SimulatedCpu cpu;
    private final SimulatedClock clock;
    private final SimulatedDisk disk;
    private final SimulatedMetrics metrics = new SimulatedMetrics();
    private @Nullable SimulatedProcess process;
    private Release release;
    private long pauseCount;
    private double stealFraction;

    /** The steal time that {@link #stealFraction} does not account for. */
    private double stealOffsetNanos;

    private @Nullable NodeContext context;
    private boolean hasPower = true;

    SimulatedNode(Simulation simulation, NodeId nodeId, SplittableRandom random) {
        this.simulation = simulation;
        this.nodeId = nodeId;
        this.random = random;
        release = simulation.getDefaultRelease();
        cpu = new SimulatedCpu(simulation.getScheduler());
        clock = new SimulatedClock(cpu, random);
        disk = new SimulatedDisk(random.split());
    }

    /** Starts a new process on the existing disk. The caller constructs the server from the returned context. */
    public NodeContext start() {
        if (process != null) {
            throw new IllegalStateException("node is already running: nodeId=" + nodeId);
        }
        ClusterVersion clusterVersion = nodeId.role() == Role.ADMIN
                ? ClusterVersion.createForTool(release)
                : ClusterVersion.loadFromDisk(release, disk);
        VersionGate.Policy gatePolicy = (requiredVersion, feature) -> {
            clusterVersion.requireVersion(requiredVersion, feature);
            simulation.getEncodingListener().accept(nodeId, requiredVersion);
        };
        hasPower = true;
        var loop = new SimulatedEventLoop(simulation.getScheduler(), this, random.split(), gatePolicy);
        process = new SimulatedProcess(simulation.getNetwork(), nodeId, loop, clusterVersion);
        context = new NodeContext(nodeId, loop, process, simulation.getTopology(), disk, random.split(), metrics);
        return context;
    }

    public Release getRelease() {
        return release;
    }

    /** Selects the release of later processes. They run this build's code, and differ in their range of versions. */
    public void setRelease(Release newRelease) {
        release = newRelease;
    }

    /** Kills the process, if any. Its callbacks never run, its connections close, and unsynced writes survive. */
    public void crash() {
        SimulatedProcess killedProcess = process;
        if (killedProcess != null) {
            process = null;
            context = null;
            killedProcess.getLoop().terminate();
            simulation.getNetwork().abortConnections(killedProcess, hasPower);
        }
    }

    /** Kills the process without notifying its peers, and loses or tears unsynced writes. */
    public void losePower() {
        hasPower = false;
        crash();
        disk.losePower();
    }

    /** Suspends the process, if any, like SIGSTOP. Its clocks keep running. */
    public void pause() {
        pauseCount++;
        if (process != null) {
            process.getLoop().pause();
        }
    }

    public void resume() {
        if (process != null) {
            process.getLoop().resume();
        }
    }

    /** Alternately runs and pauses the process, as a starved machine does, until the returned action runs. */
    public Runnable startThrottling(Duration runningTime, Duration stoppedTime) {
        return new Throttle(simulation, this, runningTime, stoppedTime)::end;
    }

    /** Sets the steal time that the machine reports from now on. It slows nothing; {@link #startThrottling} does. */
    public void setStealFraction(double fraction) {
        stealOffsetNanos +=
                (stealFraction - fraction) * simulation.getScheduler().getNowNanos();
        stealFraction = fraction;
    }

    long getStealNanos() {
        return (long)
                (stealOffsetNanos + stealFraction * simulation.getScheduler().getNowNanos());
    }

    /** Applies to this and later processes. By default, work takes no time. */
    public void setCpuCosts(CpuCosts costs) {
        cpu.setCosts(costs);
    }

    /** Returns the CPU time of all processes so far. */
    public long getBusyNanos() {
        return cpu.getBusyNanos();
    }

    SimulatedCpu getCpu() {
        return cpu;
    }

    long getPauseCount() {
        return pauseCount;
    }

    public boolean isRunning() {
        return process != null;
    }

    public boolean isPaused() {
        return process != null && process.getLoop().isPaused();
    }

    public NodeId getId() {
        return nodeId;
    }

    public NodeContext getContext() {
        return requireNonNull(context, () -> "node is not running: nodeId=" + nodeId);
    }

    public SimulatedClock getClock() {
        return clock;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    /** Returns the metrics, which accumulate across restarts. */
    public SimulatedMetrics getMetrics() {
        return metrics;
    }

    @Nullable
    SimulatedProcess getProcess() {
        return process;
    }

    boolean hasPower() {
        return hasPower;
    }

    void handleFailure(RuntimeException failure) {
        crash();
        throw new AssertionError(
                "node failed: nodeId=%s seed=%d timeNanos=%d cause=%s"
                        .formatted(nodeId, simulation.getSeed(), simulation.getNowNanos(), failure),
                failure);
    }
}
