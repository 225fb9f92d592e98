package dev.wildhearth.simulator.fault;

import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedDisk;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Destroys stored data within the fault model: one store, and a minority of each Raft group, has lost data at a time. Each operation cuts the
 * node's power first. Lease journals stay intact, because they are the checker's evidence and no server reads them.
 */
public final class DiskDamage {
    private static final String REPLICA_FILE_PREFIX = "raft-";

    private record Backup(SortedMap<String, byte[]> replicaFiles, MemoryRowStore rows) {}

    private final Choices choices;
    private final Map<NodeId, Backup> backups = new HashMap<>();

    /** The nodes that have lost data, until they are seen serving. */
    private final Set<ClusterNode> damagedNodes = new LinkedHashSet<>();

    private final int maxDamagedReplicaCount;

    /** Takes a first backup of every node. */
    public DiskDamage(SimulatedCluster cluster) {
        choices = cluster.getChoices();
        maxDamagedReplicaCount = cluster.getSettings().replicaCount() / 2;
        cluster.getNodes().forEach(this::takeBackup);
    }

    public void takeBackup(ClusterNode node) {
        backups.put(
                node.getId(), new Backup(copyReplicaFiles(node), node.getRows().copy()));
    }

    /** Restores the node's last backup, or an empty disk if it has none. */
    public void rollBackDisk(ClusterNode node) {
        restoreBackup(node, backups.getOrDefault(node.getId(), createEmptyBackup()));
    }

    void wipeDisk(ClusterNode node) {
        restoreBackup(node, createEmptyBackup());
    }

    /** Flips one bit of a replica's files, or makes a chunk store's database fail its checksums. */
    void corruptDisk(ClusterNode node) {
        damagedNodes.add(node);
        node.losePower();
        node.getRows().corrupt();
        List<Map.Entry<String, byte[]>> files = copyReplicaFiles(node).entrySet().stream()
                .filter(file -> file.getValue().length > 0)
                .toList();
        if (!files.isEmpty()) {
            Map.Entry<String, byte[]> file = choices.drawElement(files);
            node.getMachine()
                    .getDisk()
                    .corruptByte(file.getKey(), choices.random().nextInt(file.getValue().length));
        }
    }

    boolean canDamage(ClusterNode node) {
        damagedNodes.removeIf(ClusterNode::isServing);
        Role role = node.getId().role();
        long otherCount = damagedNodes.stream()
                .filter(other -> other.getId().role() == role && !other.equals(node))
                .count();
        return otherCount < (role == Role.CHUNKSTORE ? 1 : maxDamagedReplicaCount);
    }

    private void restoreBackup(ClusterNode node, Backup backup) {
        damagedNodes.add(node);
        node.losePower();
        SimulatedDisk.Image image = node.getMachine().getDisk().copyImage();
        image.files().keySet().removeIf(name -> name.startsWith(REPLICA_FILE_PREFIX));
        image.files().putAll(backup.replicaFiles());
        node.getMachine().getDisk().restoreImage(image);
        node.setRows(backup.rows().copy());
    }

    private static Backup createEmptyBackup() {
        return new Backup(new TreeMap<>(), new MemoryRowStore());
    }

    private static SortedMap<String, byte[]> copyReplicaFiles(ClusterNode node) {
        SortedMap<String, byte[]> files =
                node.getMachine().getDisk().copyImage().files();
        files.keySet().removeIf(name -> !name.startsWith(REPLICA_FILE_PREFIX));
        return files;
    }
}
