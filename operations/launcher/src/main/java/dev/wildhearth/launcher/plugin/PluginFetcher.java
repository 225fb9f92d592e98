package dev.wildhearth.launcher.plugin;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.placement.PluginRollout;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the plug-ins that were deployed, which a stopped or starting worker does not report as running. Blocking. */
public record PluginFetcher(Cluster cluster) {
    /** Uses a new connection, so that the result is no older than this call. */
    public PluginRollout fetchRollout(Duration timeout) {
        try (var deployer = new PluginDeployer(cluster)) {
            return Polling.waitForValue(
                    deployer::findRollout,
                    timeout,
                    () -> "the lock service has no leader, so the deployed plug-ins are unknown");
        }
    }

    /** Like {@link #fetchRollout}, but the result is empty if the lock service has no leader within {@code timeout}. */
    public Optional<PluginRollout> findRollout(Duration timeout) {
        try (var deployer = new PluginDeployer(cluster)) {
            var _ = Polling.pollUntil(() -> deployer.findRollout().isPresent(), timeout);
            return deployer.findRollout();
        }
    }

    /** Like {@link #findRollout}, but returns the commit log's copy if that is later, or if there is no lock leader. */
    public Optional<PluginRollout> findReplicatedRollout(Duration timeout) {
        Optional<PluginRollout> witnessedRollout = findWitnessedRollout();
        return findRollout(timeout)
                .map(lockRollout -> selectLaterRollout(witnessedRollout, lockRollout))
                .or(() -> witnessedRollout);
    }

    /**
     * Returns {@code witnessedRollout}, which must be read first, if the lock service has lost it in a rollback of its
     * disks. The lock service restores it only once a worker runs.
     */
    private static PluginRollout selectLaterRollout(
            Optional<PluginRollout> witnessedRollout, PluginRollout lockRollout) {
        return witnessedRollout
                .filter(witnessed -> new PluginActivation(witnessed.number(), witnessed.version())
                        .conflictsWithRollout(lockRollout.number(), lockRollout.version()))
                .orElse(lockRollout);
    }

    /**
     * Unlike a worker's activations, the log's copy belongs to the history of the stored world. A log has none until the
     * first session after a restore or an upgrade.
     */
    private Optional<PluginRollout> findWitnessedRollout() {
        return cluster.fetchLockWitness()
                .filter(witness -> !witness.equals(LockWitness.NONE))
                .map(LockWitness::rollout)
                .map(rollout ->
                        new PluginRollout(rollout.number(), rollout.version(), rollout.previousVersion(), List.of()));
    }

    /** Returns the activation with the highest rollout number that any node reports within {@code timeout}. */
    public Optional<PluginActivation> findLatestActivation(Duration timeout) {
        var responses = listStoringNodes().stream()
                .map(nodeId -> RunningPlugins.sendRequest(
                        cluster.getAdminContext(), nodeId, new PluginProtocol.ListActivations(), timeout))
                .toList();
        return responses.stream()
                .flatMap(response ->
                        response.join().orElse(null) instanceof PluginProtocol.ActivationList(var activations)
                                ? activations.stream()
                                : Stream.empty())
                .max(Comparator.comparingLong(PluginActivation::rolloutNumber));
    }

    /** Writes the jars of {@code version} into the empty {@code outputDirectory}, from a node or the cluster directory. */
    public void copyVersion(String version, Path outputDirectory) {
        ClusterDirectory directory = cluster.getDirectory();
        List<NodeId> nodeIds = listStoringNodes();
        DurableFiles.createDirectories(outputDirectory);
        Optional<RunningPlugins> remote = RunningPlugins.findVersion(cluster.getAdminContext(), nodeIds, version);
        if (remote.isPresent()) {
            remote.get().downloadJars(outputDirectory);
        } else {
            Stream.concat(
                            Stream.of(directory.getPluginDirectory()),
                            nodeIds.stream()
                                    .map(nodeId -> PluginStore.getVersionRoot(directory, nodeId)
                                            .resolve(version)))
                    .filter(candidate -> PluginStore.hasVersion(candidate, version))
                    .limit(1)
                    .flatMap(source -> ClusterDirectory.listJars(source).stream())
                    .forEach(jar -> DurableFiles.copyFile(jar, outputDirectory.resolve(jar.getFileName())));
        }
        if (!PluginStore.hasVersion(outputDirectory, version)) {
            throw new ClusterException(
                    "no worker or lock replica has the deployed plug-ins; start one that has them, or deploy them again: version="
                            + version);
        }
    }

    private List<NodeId> listStoringNodes() {
        return PluginStore.STORING_ROLES.stream()
                .flatMap(role -> cluster.getConfig().getNodes(role).stream())
                .toList();
    }
}
