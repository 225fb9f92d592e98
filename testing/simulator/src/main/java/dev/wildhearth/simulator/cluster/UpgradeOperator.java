package dev.wildhearth.simulator.cluster;

import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.VersionFiles;
import dev.wildhearth.runtime.upgrade.Finalizer;
import dev.wildhearth.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Moves nodes between two releases and runs {@code cluster finalize}, at random times and whatever the cluster's state.
 * Both releases have this build's code. They differ in their highest cluster version.
 */
public final class UpgradeOperator {
    public static final int TARGET_VERSION = Math.max(2, Release.CURRENT.maxClusterVersion());
    public static final int INITIAL_VERSION = TARGET_VERSION - 1;
    public static final Release OLD_RELEASE = new Release("old", INITIAL_VERSION, INITIAL_VERSION);
    public static final Release NEW_RELEASE = new Release("new", INITIAL_VERSION, TARGET_VERSION);

    private final SimulatedCluster cluster;
    private final Choices choices;
    private final SimulatedNode tool;
    private final int maxIntervalMillis;
    private boolean isStopped;

    /** {@code cluster} has {@link #INITIAL_VERSION} and {@link #NEW_RELEASE}, and has not started. */
    public UpgradeOperator(SimulatedCluster cluster) {
        this.cluster = cluster;
        choices = cluster.getChoices();
        tool = cluster.getSimulation().getNode(cluster.startClientHost().nodeId());
        maxIntervalMillis = choices.drawElement(List.of(500, 1500, 4000));
        for (int count = choices.random().nextInt(3); count > 0; count--) {
            choices.drawElement(cluster.getNodes()).getMachine().setRelease(OLD_RELEASE);
        }
        cluster.setStartListener(context -> new VersionCanary(cluster, context).startExchange());
    }

    public void startOperations() {
        cluster.getSimulation().schedule(choices.drawDuration(10, maxIntervalMillis), () -> {
            if (!isStopped) {
                runOperation();
                startOperations();
            }
        });
    }

    /** Upgrades the remaining nodes, and finalizes. Faults must have ended. */
    public void finishUpgrade() {
        isStopped = true;
        cluster.getTrace().addCount("upgrade.seeds", 1);
        if (listCreatedNodes().stream().anyMatch(node -> readActiveVersion(node) == TARGET_VERSION)) {
            cluster.getTrace().addCount("upgrade.seeds_activated_under_faults", 1);
        }
        listOldNodes().forEach(node -> changeRelease(node, NEW_RELEASE));
        var attempts = new ArrayList<>(List.of(startFinalization()));
        cluster.waitUntil(
                () -> {
                    // A node that is being removed, or that a delayed fault restarts, can fail an attempt.
                    if (attempts.getLast().isDone()
                            && !attempts.getLast().join().isSuccessful()) {
                        attempts.add(startFinalization());
                    }
                    return attempts.getLast().isDone();
                },
                () -> "the finalization did not succeed: attemptCount=" + attempts.size());
        cluster.getNodes().stream()
                .filter(node -> readActiveVersion(node) != TARGET_VERSION)
                .findFirst()
                .ifPresent(node -> {
                    throw new AssertionError("a node lacks the finalized version: nodeId=" + node);
                });
    }

    private void runOperation() {
        List<ClusterNode> oldNodes = listOldNodes();
        if (!oldNodes.isEmpty() && choices.drawEvent(0.6)) {
            changeRelease(choices.drawElement(oldNodes), NEW_RELEASE);
        } else if (choices.drawEvent(0.25)) {
            // After the finalization, only a node that has lost its disk can start with the old release.
            List<ClusterNode> candidates = cluster.getNodes().stream()
                    .filter(node -> !hasPrepared(node))
                    .toList();
            if (!candidates.isEmpty()) {
                changeRelease(choices.drawElement(candidates), OLD_RELEASE);
            }
        } else {
            var _ = startFinalization();
            interruptTool();
        }
    }

    /** Within the few round trips of a finalization, the tool may die, or stall while faults start and end. */
    private void interruptTool() {
        NodeContext attempt = tool.getContext();
        Duration pause = choices.drawDuration(1, 2000);
        boolean isKilled = choices.drawEvent(0.5);
        cluster.getSimulation().schedule(choices.drawDuration(1, 200), () -> {
            if (isStopped || !tool.isRunning() || !tool.getContext().equals(attempt)) {
                return;
            }
            if (isKilled) {
                tool.crash();
            } else {
                tool.pause();
                cluster.getSimulation().schedule(pause, tool::resume);
            }
        });
    }

    private CompletableFuture<Finalizer.Result> startFinalization() {
        tool.crash();
        NodeContext context = tool.start();
        cluster.getTrace().logEvent(() -> "finalization starts");
        return new Finalizer(context, TARGET_VERSION).finalizeVersion().whenComplete((result, _) -> {
            cluster.getTrace().logEvent(() -> "finalization ends: " + result);
            cluster.getTrace()
                    .addCount(result.isSuccessful() ? "upgrade.finalized" : "upgrade.failed_at." + result.step(), 1);
        });
    }

    /** A node that a fault has stopped stays so. A paused one is killed and started. */
    private void changeRelease(ClusterNode node, Release release) {
        cluster.getTrace().logEvent(() -> "release changes: nodeId=%s release=%s".formatted(node, release.name()));
        cluster.getTrace().addCount("upgrade.moves_to_" + release.name(), 1);
        boolean isRestarted = node.getMachine().isRunning() || node.isReleaseRefused();
        node.crashProcess();
        node.getMachine().setRelease(release);
        if (isRestarted) {
            node.ensureRunning();
        }
    }

    private List<ClusterNode> listOldNodes() {
        return listCreatedNodes().stream()
                .filter(node -> node.getMachine().getRelease().equals(OLD_RELEASE))
                .toList();
    }

    /** Includes removed nodes, which keep running and hold evidence. */
    private List<ClusterNode> listCreatedNodes() {
        return Arrays.stream(Role.values())
                .flatMap(role -> cluster.getCreatedIds(role).stream())
                .map(cluster::getNode)
                .toList();
    }

    private static boolean hasPrepared(ClusterNode node) {
        return VersionFiles.findPreparedVersion(node.getMachine().getDisk().listFiles()) == TARGET_VERSION;
    }

    private static int readActiveVersion(ClusterNode node) {
        return VersionFiles.findActiveVersion(node.getMachine().getDisk().listDurableFiles());
    }
}
