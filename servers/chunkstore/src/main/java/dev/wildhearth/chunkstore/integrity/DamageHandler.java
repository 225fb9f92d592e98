package dev.wildhearth.chunkstore.integrity;

import dev.wildhearth.chunkstore.feed.GenerationScheduler;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.peer.PeerClient;
import dev.wildhearth.chunkstore.peer.PeerConfirmer;
import dev.wildhearth.chunkstore.storage.Damage;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.runtime.Metrics;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Responds to damage in this store's partitions. A damaged copy is not served, and stays on disk until two peers confirm
 * intact copies. It is then deleted, and {@link PartitionManager} fetches it like any missing copy.
 * Lost terrain and audit records stop nothing.
 */
public final class DamageHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(DamageHandler.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    private final StoreContext context;
    private final PeerConfirmer confirmer;
    private final GenerationScheduler generation;
    private final AuditRepairer auditRepairer;
    private final Metrics.Counter damagedCopyTotal;
    private final Metrics.Counter lossTotal;
    private final Metrics.Gauge damagedCopyGauge;

    /** Why each copy that {@link PartitionTable#isDamaged} is damaged. */
    private final Map<Integer, String> causes = new TreeMap<>();

    /** The damaged copies whose peers are being asked. */
    private final BitSet confirmingPartitions = new BitSet();

    private final BitSet deletingPartitions = new BitSet();
    private final List<Damage> repairedRanges = new ArrayList<>();
    private int unrepairedRangeCount;
    private boolean isCheckingQuarantine;

    public DamageHandler(
            StoreContext context, PeerClient client, PeerConfirmer confirmer, GenerationScheduler generation) {
        this.context = context;
        this.confirmer = confirmer;
        this.generation = generation;
        auditRepairer = new AuditRepairer(context, client);
        Metrics metrics = context.getMetrics();
        damagedCopyTotal = metrics.getCounter("store_damaged_copies_total", "Partition copies found to be damaged");
        lossTotal = metrics.getCounter(
                "store_partial_losses_total", "Losses of a partition's audit records or generated terrain");
        damagedCopyGauge =
                metrics.getGauge("store_damaged_partitions", "Damaged copies that wait for two intact peers");
        context.storage().setDamageListener(this::handleDamage);
        context.getLoop().scheduleRepeating(CHECK_INTERVAL, this::checkPeers);
    }

    /** Stops serving {@code partition}, records that durably, and replaces the copy once two peers confirm theirs. */
    void reportDamage(int partition, String cause) {
        if (!context.partitions().isDamaged(partition)) {
            var damage = new Damage.Copy(partition, cause);
            handleDamage(damage);
            context.storage().submitCommand(rows -> rows.writeChanges(List.of(damage.toInsertion())), () -> {});
        }
    }

    /** Deletes the copy of {@code partition} without confirmations, provided that it is damaged. */
    void discardCopy(int partition) {
        if (!context.partitions().isDamaged(partition) || deletingPartitions.get(partition)) {
            return;
        }
        LOGGER.info("Deleting a damaged copy: partition={}", partition);
        deletingPartitions.set(partition);
        boolean isAssigned = context.isAssigned(partition, context.node().nodeId());
        context.storage().submitCommand(rows -> deleteCopy(rows, partition, isAssigned), () -> {
            deletingPartitions.clear(partition);
            causes.remove(partition);
            damagedCopyGauge.set(causes.size());
            context.partitions().setDamaged(partition, false);
        });
    }

    /** Returns why the copy of {@code partition} is damaged, if it is. */
    Optional<String> findCause(int partition) {
        return Optional.ofNullable(causes.get(partition));
    }

    /** Responds to {@code damage}, which is already durable. */
    public void handleDamage(Damage damage) {
        switch (damage) {
            case Damage.Copy _ -> stopCopy(damage);
            case Damage.Quarantined _ -> {
                stopCopy(damage);
                discardCopy(damage.partition());
            }
            case Damage.Generated _ -> regenerateTerrain(damage);
            case Damage.AuditRange range -> repairAuditRange(range);
        }
    }

    private void stopCopy(Damage damage) {
        if (causes.putIfAbsent(damage.partition(), damage.cause()) == null) {
            LOGGER.error(
                    "A copy is damaged, and is replaced once two peers confirm intact copies: partition={} cause={}",
                    damage.partition(),
                    damage.cause());
            confirmer.discardConfirmations(damage.partition());
            damagedCopyTotal.increment();
            damagedCopyGauge.set(causes.size());
            context.partitions().setDamaged(damage.partition(), true);
        }
    }

    private void regenerateTerrain(Damage damage) {
        LOGGER.warn("Generated terrain is damaged: partition={} cause={}", damage.partition(), damage.cause());
        lossTotal.increment();
        Partition partition = context.partitions().findOpen(damage.partition());
        if (partition != null) {
            GenerationPlan plan = partition.generation.plan();
            generation.setPlan(partition, GenerationPlan.EMPTY);
            generation.setPlan(partition, plan);
        }
        clearDamage(damage);
    }

    private void repairAuditRange(Damage.AuditRange range) {
        LOGGER.warn("Audit records are damaged: {}", range);
        lossTotal.increment();
        unrepairedRangeCount++;
        auditRepairer.refetchRange(range, () -> {
            // Ranges of one table share a row, which must outlive all of their repairs.
            repairedRanges.add(range);
            if (--unrepairedRangeCount == 0) {
                repairedRanges.forEach(this::clearDamage);
                repairedRanges.clear();
            }
        });
    }

    private void clearDamage(Damage damage) {
        context.storage().submitCommand(rows -> rows.writeChanges(List.of(damage.toDeletion())), () -> {});
    }

    private void checkPeers() {
        for (int partition : List.copyOf(causes.keySet())) {
            if (!confirmingPartitions.get(partition) && !deletingPartitions.get(partition)) {
                confirmingPartitions.set(partition);
                confirmer.confirmCopies(partition, isConfirmed -> {
                    confirmingPartitions.clear(partition);
                    if (isConfirmed) {
                        discardCopy(partition);
                    }
                });
            }
        }
        long repairCount = context.storage().getQuarantinedRepairCount();
        if (repairCount >= 0 && !isCheckingQuarantine && context.isAssignmentKnown()) {
            isCheckingQuarantine = true;
            checkQuarantine(0, repairCount);
        }
    }

    /** The quarantine may hold the last copy of any partition that this store does not serve, until two peers confirm theirs. */
    private void checkQuarantine(int firstPartition, long repairCount) {
        for (int index = firstPartition; index < context.world().partitionCount(); index++) {
            if (context.isAssigned(index, context.node().nodeId())
                    && context.partitions().findServed(index) == null) {
                int nextPartition = index + 1;
                confirmer.confirmCopies(index, isConfirmed -> {
                    isCheckingQuarantine = isConfirmed;
                    if (isConfirmed) {
                        checkQuarantine(nextPartition, repairCount);
                    }
                });
                return;
            }
        }
        context.storage().submitCommand(rows -> rows.deleteQuarantine(repairCount), () -> isCheckingQuarantine = false);
    }

    /** The header is deleted again with the damage, because a reopen between the steps may have undone a deletion. */
    private static void deleteCopy(RowStore rows, int partition, boolean isAssigned) throws IOException {
        if (isAssigned) {
            Partition.deleteAllButContent(rows, partition);
        } else {
            Partition.deleteFrom(rows, partition);
        }
        rows.writeChanges(List.of(
                new RowChange.DeleteBelow(Table.HEADER, partition, Long.MAX_VALUE),
                new RowChange.DeleteBelow(Table.DAMAGE, partition, Long.MAX_VALUE)));
    }
}
