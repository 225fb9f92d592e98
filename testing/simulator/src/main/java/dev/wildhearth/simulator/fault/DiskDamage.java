package dev.wildhearth.simulator.fault;

import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.cluster.store.ComparisonProgress;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.VersionFiles;
import dev.wildhearth.simulation.SimulatedDisk;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.ComparisonOperator;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Destroys stored data within the fault model: one store, and a minority of each Raft group, has lost data at a time. Each operation cuts the
 * node's power first. Lease journals stay intact, because they are the checker's evidence and no server reads them.
 */
public final class DiskDamage {
    private static final String REPLICA_FILE_PREFIX = "raft-";
    private static final int MAX_COMPARISON_DELAY_MILLIS = 3000;

    private record Backup(SortedMap<String, byte[]> replicaFiles, MemoryRowStore rows) {}

    private final SimulatedCluster cluster;
    private final Choices choices;
    private final Map<NodeId, Backup> backups = new HashMap<>();

    /** The nodes that have lost data, until they are seen serving. */
    private final Set<ClusterNode> damagedNodes = new LinkedHashSet<>();

    private final int maxDamagedReplicaCount;

    /** Whether a store may have wrong rows. That ends when a comparison has matched all copies. */
    private boolean hasUnrepairedRows;

    private @Nullable ComparisonOperator operator;

    /** Its completion starts the last scheduled comparison. */
    private CompletableFuture<@Nullable Void> comparisonTrigger = new CompletableFuture<>();

    /** Takes a first backup of every node. */
    public DiskDamage(SimulatedCluster cluster) {
        this.cluster = cluster;
        choices = cluster.getChoices();
        maxDamagedReplicaCount = cluster.getSettings().replicaCount() / 2;
        cluster.getNodes().forEach(this::takeBackup);
    }

    public void takeBackup(ClusterNode node) {
        if (hasUnrepairedRows && node.getId().role() == Role.CHUNKSTORE) {
            return;
        }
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

    /** Loses and alters some rows of every copy on {@code store}, as a release without comparisons could. */
    void createSilentGap(ClusterNode store) {
        RowDamage damage = startRowDamage(store, MAX_COMPARISON_DELAY_MILLIS);
        for (int partition : damage.listPartitions()) {
            damage.markMigrated(partition);
            damageResources(store, partition, 0.05);
        }
    }

    /** Alters, reverts and deletes rows that players read and edit. The operator's comparison may come only after the run. */
    void insertWrongRow(ClusterNode store) {
        RowDamage damage = startRowDamage(store, 10 * MAX_COMPARISON_DELAY_MILLIS);
        for (int partition : damage.listPartitions()) {
            damageResources(store, partition, choices.drawElement(List.of(0.0, 0.2, 1.0)));
            damage.forgePlayer(partition);
        }
    }

    private void damageResources(ClusterNode store, int partition, double forgeryProbability) {
        var damage = new RowDamage(store, cluster.getSettings().world());
        MemoryRowStore olderRows =
                backups.getOrDefault(store.getId(), createEmptyBackup()).rows();
        damage.forgeContainers(partition, () -> choices.drawEvent(forgeryProbability));
        double lossProbability = choices.drawElement(List.of(0.0, 0.2, 1.0));
        damage.revertRows(partition, olderRows, () -> choices.drawEvent(lossProbability));
    }

    /** Skips the remaining delay of the scheduled comparison, if there is one. */
    void startPendingComparison() {
        comparisonTrigger.complete(null);
    }

    boolean hasDamagedRows() {
        return operator != null;
    }

    /** Wrong rows can be outvoted only by independent copies, so every copy must be verified. */
    boolean canDamageSilently() {
        return cluster.getNodes(Role.CHUNKSTORE).stream().allMatch(store -> {
            var rows = new RowDamage(store, cluster.getSettings().world());
            return canDamage(store)
                    && !store.isDiskFull()
                    && rows.listPartitions().stream().allMatch(rows::isVerified);
        });
    }

    boolean canDamage(ClusterNode node) {
        if (hasUnrepairedRows && node.getId().role() == Role.CHUNKSTORE) {
            return false;
        }
        damagedNodes.removeIf(ClusterNode::isServing);
        Role role = node.getId().role();
        long otherCount = damagedNodes.stream()
                .filter(other -> other.getId().role() == role && !other.equals(node))
                .count();
        return otherCount < (role == Role.CHUNKSTORE ? 1 : maxDamagedReplicaCount);
    }

    private RowDamage startRowDamage(ClusterNode store, int maxDelayMillis) {
        store.losePower();
        hasUnrepairedRows = true;
        if (operator == null) {
            operator = new ComparisonOperator(cluster);
        }
        compareUntilMatched(operator, maxDelayMillis);
        return new RowDamage(store, cluster.getSettings().world());
    }

    private void compareUntilMatched(ComparisonOperator comparer, int maxDelayMillis) {
        var trigger = new CompletableFuture<@Nullable Void>();
        comparisonTrigger = trigger;
        cluster.getSimulation().schedule(choices.drawDuration(100, maxDelayMillis), () -> trigger.complete(null));
        var _ = trigger.thenCompose(_ -> comparer.compareCopies()).thenAccept(progress -> {
            hasUnrepairedRows = progress.countPartitions(ComparisonProgress.Result.MATCHED)
                            < progress.partitions().size()
                    || hasForgedPlayer();
            if (hasUnrepairedRows) {
                compareUntilMatched(comparer, MAX_COMPARISON_DELAY_MILLIS);
            }
        });
    }

    /** A copy that was unassigned during the comparison may be assigned again. */
    private boolean hasForgedPlayer() {
        return cluster.getCreatedIds(Role.CHUNKSTORE).stream()
                .anyMatch(store -> new RowDamage(
                                cluster.getNode(store), cluster.getSettings().world())
                        .hasForgedPlayer());
    }

    private void restoreBackup(ClusterNode node, Backup backup) {
        damagedNodes.add(node);
        node.losePower();
        SimulatedDisk.Image image = node.getMachine().getDisk().copyImage();
        image.files().keySet().removeIf(DiskDamage::isReplicaFile);
        image.files().putAll(backup.replicaFiles());
        node.getMachine().getDisk().restoreImage(image);
        node.setRows(backup.rows().copy());
    }

    private static boolean isReplicaFile(String name) {
        return name.startsWith(REPLICA_FILE_PREFIX) || VersionFiles.isVersionFile(name);
    }

    private static Backup createEmptyBackup() {
        return new Backup(new TreeMap<>(), new MemoryRowStore());
    }

    private static SortedMap<String, byte[]> copyReplicaFiles(ClusterNode node) {
        SortedMap<String, byte[]> files =
                node.getMachine().getDisk().copyImage().files();
        files.keySet().removeIf(name -> !isReplicaFile(name));
        return files;
    }
}
