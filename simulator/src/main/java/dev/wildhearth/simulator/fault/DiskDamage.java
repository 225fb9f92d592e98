package dev.wildhearth.simulator.fault;

import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedDisk;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Destroys stored data within the fault model: in each role, one node at a time has lost data. Each operation cuts the
 * node's power first. Lease journals stay intact, because they are the checker's evidence and no server reads them.
 */
public final class DiskDamage {
    private static final String REPLICA_FILE_PREFIX = "raft-";

    private record Backup(SortedMap<String, byte[]> replicaFiles, MemoryRowStore rows) {}

    private final Choices choices;
    private final Map<NodeId, Backup> backups = new HashMap<>();

    /** The node of each role that has lost data, until it is seen serving. */
    private final Map<Role, ClusterNode> damagedNodes = new EnumMap<>(Role.class);

    /** Takes a first backup of every node. */
    public DiskDamage(SimulatedCluster cluster) {
        choices = cluster.getChoices();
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
        damagedNodes.put(node.getId().role(), node);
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
        damagedNodes.values().removeIf(ClusterNode::isServing);
        return damagedNodes.getOrDefault(node.getId().role(), node).equals(node);
    }

    private void restoreBackup(ClusterNode node, Backup backup) {
        damagedNodes.put(node.getId().role(), node);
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
