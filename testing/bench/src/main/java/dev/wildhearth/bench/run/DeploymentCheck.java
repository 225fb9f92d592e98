package dev.wildhearth.bench.run;

import dev.wildhearth.bench.cluster.CpuAllocation;
import dev.wildhearth.bench.cluster.RunLog;
import dev.wildhearth.bench.scenario.Fault;
import dev.wildhearth.bench.scenario.Group;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.JvmSettings;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.HostConfig;
import java.util.EnumSet;

/** Lists as unsupported each field of a scenario that differs from the cluster on which it runs. */
record DeploymentCheck(Scenario scenario, Cluster cluster, RunLog log) {
    void checkDeployment() {
        ClusterConfig config = cluster.getConfig();
        Scenario.Deployment deployment = scenario.deployment();
        int sideChunks = cluster.getWorldSettings().sideChunks();
        if (sideChunks < scenario.world().sideChunks()) {
            throw new ConfigurationException(
                    "the cluster's world is smaller than the scenario's: side_chunks=%d required=%d"
                            .formatted(sideChunks, scenario.world().sideChunks()));
        }
        int gatewayCount = config.getNodes(Role.GATEWAY).size();
        long zoneCount =
                config.getAllNodes().stream().map(config::getZone).distinct().count();
        requireEqual("deployment.gateway_count", deployment.gatewayCount(), gatewayCount);
        requireEqual(
                "deployment.worker_count",
                deployment.workerCount(),
                config.getNodes(Role.WORKER).size());
        requireEqual("deployment.zone_count", deployment.zoneCount(), zoneCount);
        for (Group group : scenario.groups().values()) {
            group.login()
                    .gatewayWeights()
                    .filter(weights -> weights.getCount() > gatewayCount)
                    .ifPresent(weights -> requireEqual(
                            "groups." + group.name() + ".login.gateway_weights", weights.getCount(), gatewayCount));
        }
        if (zoneCount < 3
                && scenario.faults().stream()
                        .map(fault -> fault.target().selection())
                        .anyMatch(
                                EnumSet.of(Fault.Selection.RANDOM_ZONE, Fault.Selection.ZONE_OF_LOCK_LEADER)
                                        ::contains)) {
            log.addUnsupported("faults: a zone holds a minority of each replica set only with 3 zones or more");
        }
        checkCoreLimits(
                config.getSettings(JvmSettings.SECTION, JvmSettings.DEFAULTS).cpuList());
    }

    private void checkCoreLimits(String cpuList) {
        long machineCount = cluster.getConfig().getHosts().stream()
                .map(HostConfig::address)
                .distinct()
                .count();
        long coreCount = machineCount
                * (cpuList.isEmpty()
                        ? Runtime.getRuntime().availableProcessors()
                        : CpuAllocation.parseCpuList(cpuList).count());
        scenario.deployment()
                .serverCoreLimit()
                .filter(limit -> limit < coreCount)
                .ifPresent(limit -> requireEqual("deployment.server_core_limit", limit, coreCount));
        scenario.deployment()
                .totalCoreLimit()
                .filter(limit -> limit < coreCount)
                .ifPresent(limit -> requireEqual("deployment.total_core_limit", limit, coreCount));
    }

    private void requireEqual(String field, long requested, long actual) {
        if (requested != actual) {
            log.addUnsupported("%s: requested=%d actual=%d".formatted(field, requested, actual));
        }
    }
}
