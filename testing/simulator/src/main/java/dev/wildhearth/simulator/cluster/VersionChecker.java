package dev.wildhearth.simulator.cluster;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.VersionFiles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that no node encodes anything of cluster version N until every listed node has durably prepared N. It reads the
 * disks, and trusts no node's memory.
 */
final class VersionChecker {
    private final SimulatedCluster cluster;

    /** What each node had prepared before it lost its disk, or what the cluster had begun to prepare before it was added. */
    private final Map<NodeId, Integer> creditedVersions = new HashMap<>();

    /** The invariant holds up to this version, and no later event can undo that. */
    private int confirmedVersion;

    VersionChecker(SimulatedCluster cluster, int initialVersion) {
        this.cluster = cluster;
        confirmedVersion = initialVersion;
    }

    void recordPowerLoss(ClusterNode node) {
        creditedVersions.put(node.getId(), getPreparedVersion(node));
    }

    void recordAddition(NodeId nodeId, List<ClusterNode> existingNodes) {
        creditedVersions.put(
                nodeId,
                existingNodes.stream().mapToInt(this::getPreparedVersion).reduce(0, Math::max));
    }

    void checkEncoding(NodeId nodeId, int version) {
        if (version > confirmedVersion) {
            List<ClusterNode> unpreparedNodes = cluster.getNodes().stream()
                    .filter(node -> getPreparedVersion(node) < version)
                    .toList();
            if (!unpreparedNodes.isEmpty()) {
                throw new AssertionError(
                        "a node encodes a version that others have not prepared: nodeId=%s version=%d unpreparedIds=%s"
                                .formatted(nodeId, version, unpreparedNodes));
            }
            confirmedVersion = version;
        }
        if (nodeId.role() != Role.ADMIN
                && VersionFiles.findActiveVersion(listDurableFiles(cluster.getNode(nodeId))) < version) {
            throw new AssertionError(
                    "a node encodes a version that it has not stored: nodeId=%s version=%d".formatted(nodeId, version));
        }
    }

    private int getPreparedVersion(ClusterNode node) {
        return Math.max(
                creditedVersions.getOrDefault(node.getId(), 0),
                VersionFiles.findPreparedVersion(listDurableFiles(node)));
    }

    private static List<String> listDurableFiles(ClusterNode node) {
        return node.getMachine().getDisk().listDurableFiles();
    }
}
