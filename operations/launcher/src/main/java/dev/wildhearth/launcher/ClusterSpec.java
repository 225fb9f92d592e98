package dev.wildhearth.launcher;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.HostConfig;
import dev.wildhearth.runtime.config.NodeConfig;
import dev.wildhearth.runtime.fault.TestingSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Describes a cluster on the loopback interface. Each role's nodes are assigned to zones round-robin.
 *
 * @param replicaCount the number of lock replicas, and of commit log replicas
 * @param basePort the first port, or 0 to select an unused range
 * @param sections settings records or maps, by section name
 */
public record ClusterSpec(
        int replicaCount,
        int chunkStoreCount,
        int workerCount,
        int gatewayCount,
        int zoneCount,
        int basePort,
        boolean faultInjection,
        Map<String, Object> sections) {
    private static final int MAX_COUNT = 1000;

    public ClusterSpec {
        if (IntStream.of(replicaCount, chunkStoreCount, workerCount, gatewayCount, zoneCount)
                .anyMatch(count -> count < 1 || count > MAX_COUNT)) {
            throw new ConfigurationException(
                    "counts must be from 1 to %d: replicas=%d chunk_stores=%d workers=%d gateways=%d zones=%d"
                            .formatted(MAX_COUNT, replicaCount, chunkStoreCount, workerCount, gatewayCount, zoneCount));
        }
    }

    public ClusterConfig createConfig(Path file) {
        Map<Role, Integer> countsByRole = Map.of(
                Role.LOCK, replicaCount,
                Role.COMMITLOG, replicaCount,
                Role.CHUNKSTORE, chunkStoreCount,
                Role.WORKER, workerCount,
                Role.GATEWAY, gatewayCount);
        var nodesByZoneIndex = new TreeMap<Integer, List<String>>();
        countsByRole.forEach((role, count) -> {
            for (int index = 0; index < count; index++) {
                nodesByZoneIndex
                        .computeIfAbsent(index % zoneCount, _ -> new ArrayList<>())
                        .add(new NodeId(role, index).toString());
            }
        });
        var hosts = new ArrayList<HostConfig>();
        nodesByZoneIndex.forEach((index, nodes) ->
                hosts.add(new HostConfig("local-" + index, "127.0.0.1", "", "", "zone-" + index, nodes)));
        int portCount = Collections.max(countsByRole.values()) * NodeConfig.PORTS_PER_INDEX;
        ClusterConfig config =
                ClusterConfig.create(file, basePort == 0 ? PortRanges.reserveRange(portCount) : basePort, hosts);
        for (var section : new TreeMap<>(sections).entrySet()) {
            config = config.withSection(section.getKey(), section.getValue());
        }
        return faultInjection ? config.withField(TestingSettings.SECTION + ".fault_injection", "true") : config;
    }
}
