package dev.wildhearth.cli.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cluster.placement.PluginRollout;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterHealth;
import dev.wildhearth.launcher.ClusterVersions;
import dev.wildhearth.launcher.NodeStatus;
import dev.wildhearth.launcher.Overload;
import dev.wildhearth.launcher.PlayerEraser;
import dev.wildhearth.launcher.plugin.PluginProtocol;
import dev.wildhearth.launcher.plugin.PluginStatus;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.NodeConfig;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description =
                "Reports the state of every node, whether edits are being saved, and whether the world is fully replicated.")
final class StatusCommand implements Runnable {
    private static final Duration LOG_TIMEOUT = Duration.ofSeconds(15);
    private static final String ROW_FORMAT = "%-16s %-20s %-7s %-8s %-12s %-22s %-12s %s%n";

    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(names = "--json", description = "Prints JSON instead of a table.")
    private boolean printsJson;

    @Override
    public void run() {
        try (Cluster cluster = directoryOption.openCluster()) {
            ClusterConfig config = cluster.getConfig();
            ClusterHealth health = cluster.fetchHealth(LOG_TIMEOUT);
            PluginStatus plugins = fetchPlugins(cluster, health);
            if (printsJson) {
                printJson(config, health, plugins);
            } else {
                printTable(config, health.statuses());
                plugins.formatLines().forEach(directoryOption.getOutput()::println);
                printSummary(health);
            }
        }
    }

    private void printSummary(ClusterHealth health) {
        PrintWriter output = directoryOption.getOutput();

        new ClusterVersions(health.statuses())
                .findActiveVersion()
                .ifPresent(version -> output.println("Cluster version: " + version));
        listWarnings(health).forEach(warning -> output.println("Warning: " + warning));
        health.statuses()
                .forEach(status ->
                        status.problems().forEach(problem -> output.printf("Problem: %s: %s%n", status.id(), problem)));
        List<String> savingFailures = health.listSavingFailures();
        List<String> savingUnknowns = health.listSavingUnknowns();
        if (savingFailures.isEmpty() && savingUnknowns.isEmpty()) {
            output.println("Edits: being saved");
        }
        savingUnknowns.forEach(reason -> output.println("Edits: unknown: " + reason));
        savingFailures.forEach(reason -> output.println("Edits are not being saved: " + reason));
        String overload = Overload.summarizeStatuses(health.statuses()).describeOverload();
        if (!overload.isEmpty()) {
            output.println("Overload: " + overload);
        }
        List<String> defects = health.listReplicationDefects();
        if (!defects.isEmpty()) {
            output.println("World: degraded: " + String.join("; ", defects));
        } else {
            output.println(
                    health.logStatus().isPresent() ? "World: fully replicated" : "World: replication is unknown");
        }
    }

    private List<String> listWarnings(ClusterHealth health) {
        var warnings = new ArrayList<>(health.listWarnings());
        try {
            Set<Long> pendingIds = PlayerEraser.listPendingIds(directoryOption.getDirectory());
            if (!pendingIds.isEmpty()) {
                warnings.add(PlayerEraser.describePendingIds(pendingIds));
            }
        } catch (ConfigurationException | UncheckedIOException e) {
            warnings.add(String.valueOf(e.getMessage()));
        }
        return warnings;
    }

    private static PluginStatus fetchPlugins(Cluster cluster, ClusterHealth health) {
        List<NodeStatus> statuses = health.statuses();
        if (!cluster.hasAdminCredential()
                || new ClusterVersions(statuses).isOwnReleaseRefused()
                || statuses.stream()
                        .noneMatch(status -> status.id().role() == Role.WORKER
                                && status.version().isPresent())) {
            return PluginStatus.UNKNOWN;
        }
        return PluginStatus.fetchStatus(
                cluster, statuses.stream().anyMatch(status -> status.id().role() == Role.LOCK && status.leader()));
    }

    private static void addPlugins(ObjectNode entry, PluginStatus plugins) {
        entry.put(
                        "deployed_version",
                        plugins.rollout().map(PluginRollout::version).orElse(null))
                .put(
                        "previous_version",
                        plugins.rollout().map(PluginRollout::previousVersion).orElse(null))
                .put("mismatch", plugins.hasMismatch());
        ArrayNode versions = entry.putArray("running");
        plugins.workersByJars().forEach((jars, workers) -> {
            ObjectNode version = versions.addObject().put("version", PluginProtocol.computeVersion(jars));
            jars.stream().map(PluginProtocol.Jar::name).forEach(version.putArray("jars")::add);
            workers.stream().map(NodeId::toString).forEach(version.putArray("ids")::add);
        });
    }

    private static void addOverload(ObjectNode entry, Overload overload) {
        entry.put("step", overload.step().toString());
        overload.gatewayIds().stream().map(NodeId::toString).forEach(entry.putArray("gateway_ids")::add);
        overload.bottlenecks().stream().map(Object::toString).forEach(entry.putArray("bottlenecks")::add);
    }

    private void printJson(ClusterConfig config, ClusterHealth health, PluginStatus plugins) {
        ObjectNode document = JsonNodeFactory.instance.objectNode();
        ArrayNode entries = document.putArray("nodes");
        for (NodeStatus status : health.statuses()) {
            NodeConfig node = config.getNode(status.id());
            ObjectNode entry = entries.addObject()
                    .put("id", node.id().toString())
                    .put("role", node.id().role().toString())
                    .put(
                            "pid",
                            status.pid().isPresent() ? Long.valueOf(status.pid().getAsLong()) : null)
                    .put("address", node.getAddress())
                    .put(
                            "data_directory",
                            directoryOption
                                    .getDirectory()
                                    .getDataDirectory(node.id())
                                    .toString())
                    .put("state", status.state().toString())
                    .put("leader", status.leader())
                    .put("host", node.host().name())
                    .put("zone", node.host().zone())
                    .put("operations_url", node.getOperationsUri().toString())
                    .put("retiring", config.isRetiring(node.id()))
                    .put("version", status.version().orElse(null))
                    .put(
                            "certificate_expiration",
                            status.certificateExpiration()
                                    .map(Instant::toString)
                                    .orElse(null));
            status.versionStatus()
                    .ifPresent(versions -> entry.put("cluster_version", versions.activeVersion())
                            .put("prepared_cluster_version", versions.preparedVersion())
                            .put("min_cluster_version", versions.release().minClusterVersion())
                            .put("max_cluster_version", versions.release().maxClusterVersion())
                            .put("library_directory", versions.libraryDirectory()));
            status.problems().forEach(entry.putArray("problems")::add);
            status.warnings().forEach(entry.putArray("warnings")::add);
            if (node.id().role() == Role.GATEWAY) {
                entry.put("player_url", node.getPlayerUri().toString());
            }
        }
        new ClusterVersions(health.statuses())
                .findActiveVersion()
                .ifPresentOrElse(
                        version -> document.put("cluster_version", version), () -> document.putNull("cluster_version"));
        addPlugins(document.putObject("plugins"), plugins);
        List<String> savingFailures = health.listSavingFailures();
        List<String> savingUnknowns = health.listSavingUnknowns();
        document.put("saving_edits", savingUnknowns.isEmpty() ? Boolean.valueOf(savingFailures.isEmpty()) : null);
        savingFailures.forEach(document.putArray("saving_failures")::add);
        savingUnknowns.forEach(document.putArray("saving_unknowns")::add);
        listWarnings(health).forEach(document.putArray("warnings")::add);
        addOverload(document.putObject("overload"), Overload.summarizeStatuses(health.statuses()));
        health.logStatus()
                .ifPresentOrElse(
                        status -> document.putObject("world")
                                .put(
                                        "fully_replicated",
                                        health.listReplicationDefects().isEmpty())
                                .put("under_replicated_partition_count", status.underReplicatedPartitionCount())
                                .put(
                                        "blocked_partition_count",
                                        status.blockedPartitions().size()),
                        () -> document.putNull("world"));
        directoryOption.getOutput().println(document.toPrettyString());
    }

    private void printTable(ClusterConfig config, List<NodeStatus> statuses) {
        PrintWriter output = directoryOption.getOutput();
        output.printf(ROW_FORMAT, "ID", "STATE", "LEADER", "PID", "ZONE", "ADDRESS", "VERSION", "CERTIFICATE");
        for (NodeStatus status : statuses) {
            NodeConfig node = config.getNode(status.id());
            String pid = status.pid().isPresent() ? Long.toString(status.pid().getAsLong()) : "-";
            output.printf(
                    ROW_FORMAT,
                    node.id(),
                    config.isRetiring(node.id()) ? status.state() + ",retiring" : status.state(),
                    status.leader() ? "yes" : "-",
                    pid,
                    node.host().zone(),
                    node.getAddress(),
                    status.version().orElse("-"),
                    status.certificateExpiration()
                            .map(time -> "until " + time.truncatedTo(ChronoUnit.SECONDS))
                            .orElse("-"));
        }
    }
}
