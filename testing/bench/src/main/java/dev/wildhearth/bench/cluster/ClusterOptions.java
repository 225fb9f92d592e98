package dev.wildhearth.bench.cluster;

import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.launcher.TerrainJar;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.YamlParsers;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * What the command line changes about a run's own cluster. A count or port of 0 selects the default.
 *
 * @param settings YAML values by dotted path in the cluster file, such as {@code gateway.routing}
 * @param worldCache a directory in which generated worlds are kept for later runs
 * @param landClaimsJar the example plug-in with which the set-up claims chunks
 * @param terrainJar the world's terrain plug-in
 * @param previousRelease the release with which the nodes start; see {@link Installation#unpackRelease}
 */
public record ClusterOptions(
        int replicaCount,
        int chunkStoreCount,
        int workerCount,
        int gatewayCount,
        int serverCoreCount,
        int basePort,
        Map<String, String> settings,
        Optional<Path> worldCache,
        boolean keepsData,
        Optional<Path> landClaimsJar,
        Optional<Path> terrainJar,
        Optional<Path> previousRelease) {
    private static final int MIN_COPY_COUNT = 3;
    private static final int WORKERS_PER_CHUNK_STORE = 4;

    /** Bounds the lease journal of each lock replica, which the checker reads. */
    private static final long LEASE_JOURNAL_BYTES = 2L << 30;

    public static ClusterOptions createDefaults(int basePort, Map<String, String> settings) {
        return new ClusterOptions(
                0,
                0,
                0,
                0,
                0,
                basePort,
                settings,
                Optional.empty(),
                false,
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
    }

    public Optional<Integer> findServerCoreLimit(Scenario scenario) {
        return serverCoreCount > 0
                ? Optional.of(serverCoreCount)
                : scenario.deployment().serverCoreLimit();
    }

    public ClusterSpec createSpec(Scenario scenario, CpuAllocation cpus, boolean needsFaultInjection) {
        Scenario.Deployment deployment = scenario.deployment();
        var values = new LinkedHashMap<String, Object>();
        values.put("world.seed", scenario.seed());
        values.put("world.side_chunks", scenario.world().sideChunks());
        terrainJar.ifPresent(jar -> values.put("world.generator_version", TerrainJar.loadPlugin(jar)));
        values.put("lock.journal_bytes", LEASE_JOURNAL_BYTES);
        values.put("jvm.cpu_list", cpus.formatAffinity(cpus.serverCpus()));
        deployment
                .serverMemoryLimitGib()
                .ifPresent(limitGib -> values.put("jvm.memory_limit_bytes", (long) (limitGib * (1 << 30))));
        if (deployment.interZoneRoundTripMillis() > 0) {
            values.put(
                    "testing.inter_zone_round_trip", Math.round(deployment.interZoneRoundTripMillis() * 1000) + "us");
        }
        settings.forEach((path, text) -> values.put(
                path, Objects.requireNonNullElse(YamlParsers.createParser().<Object>load(text), "")));
        int workers = selectCount(workerCount, deployment.workerCount());
        int minStoreCount = Math.max(MIN_COPY_COUNT, deployment.zoneCount());
        return new ClusterSpec(
                selectCount(replicaCount, deployment.zoneCount() >= 5 ? 5 : MIN_COPY_COUNT),
                selectCount(
                        chunkStoreCount,
                        minStoreCount * Math.ceilDiv(workers, minStoreCount * WORKERS_PER_CHUNK_STORE)),
                workers,
                selectCount(gatewayCount, deployment.gatewayCount()),
                deployment.zoneCount(),
                basePort,
                needsFaultInjection,
                nestValues(values));
    }

    private static int selectCount(int count, int defaultCount) {
        return count == 0 ? defaultCount : count;
    }

    private static Map<String, Object> nestValues(Map<String, Object> valuesByPath) {
        var nested = new LinkedHashMap<String, Object>();
        var childValues = new LinkedHashMap<String, Map<String, Object>>();
        valuesByPath.forEach((path, value) -> {
            String[] names = path.split("\\.", 2);
            Map<String, Object> parent =
                    names.length == 1 ? nested : childValues.computeIfAbsent(names[0], _ -> new LinkedHashMap<>());
            parent.put(names[names.length - 1], value);
        });
        childValues.forEach((name, values) -> {
            if (nested.put(name, nestValues(values)) != null) {
                throw new ConfigurationException("set the fields of this section one by one: section=" + name);
            }
        });
        return nested;
    }
}
