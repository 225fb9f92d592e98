package dev.wildhearth.launcher.plugin;

import dev.wildhearth.cluster.placement.PluginRollout;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The plug-ins of each worker that answers.
 *
 * @param rollout empty if nothing was deployed, or the lock service did not answer
 */
public record PluginStatus(Optional<PluginRollout> rollout, Map<List<PluginProtocol.Jar>, List<NodeId>> workersByJars) {
    public static final PluginStatus UNKNOWN = new PluginStatus(Optional.empty(), Map.of());

    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    public static PluginStatus fetchStatus(Cluster cluster, boolean hasLockLeader) {
        try (var deployer = new PluginDeployer(cluster)) {
            Map<List<PluginProtocol.Jar>, List<NodeId>> workersByJars = RunningPlugins.groupWorkers(cluster, TIMEOUT);
            Optional<PluginRollout> rollout;
            try {
                rollout = hasLockLeader ? Optional.of(deployer.fetchRollout()) : Optional.empty();
            } catch (ClusterException _) {
                rollout = Optional.empty();
            }
            return new PluginStatus(rollout.filter(known -> known.number() > 0), workersByJars);
        }
    }

    /** Returns whether workers differ from each other, or from the deployed version. */
    public boolean hasMismatch() {
        return Stream.concat(
                                rollout.map(PluginRollout::version).stream(),
                                workersByJars.keySet().stream().map(PluginProtocol::computeVersion))
                        .distinct()
                        .count()
                > 1;
    }

    /** Returns no line for a cluster without plug-ins. */
    public List<String> formatLines() {
        var lines = new ArrayList<String>();
        rollout.ifPresent(deployed -> lines.add("Plug-ins: deployed version=%s previous_version=%s"
                .formatted(deployed.version(), deployed.previousVersion())));
        workersByJars.forEach((jars, workers) -> {
            if (!jars.isEmpty() || hasMismatch()) {
                lines.add("Plug-ins: running version=%s jars=%s ids=%s"
                        .formatted(
                                PluginProtocol.computeVersion(jars),
                                jars.stream().map(PluginProtocol.Jar::name).toList(),
                                workers));
            }
        });
        if (hasMismatch()) {
            lines.add("Warning: plug-in version mismatch; `plugins deploy` gives all workers one version");
        }
        return lines;
    }
}
