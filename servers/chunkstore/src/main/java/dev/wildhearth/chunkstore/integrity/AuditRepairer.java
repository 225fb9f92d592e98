package dev.wildhearth.chunkstore.integrity;

import dev.wildhearth.chunkstore.audit.AuditBlock;
import dev.wildhearth.chunkstore.audit.AuditReader;
import dev.wildhearth.chunkstore.audit.AuditStatus;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionScanner;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.peer.PeerClient;
import dev.wildhearth.chunkstore.peer.PeerProtocol;
import dev.wildhearth.chunkstore.storage.Damage;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.RowReader;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.NodeId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fills the gaps that damage has left in audit chains with peers' records. A gap that no peer can fill stays visible. */
final class AuditRepairer {
    private static final Logger LOGGER = LoggerFactory.getLogger(AuditRepairer.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final StoreContext context;
    private final PeerClient client;
    private final BlockingExecutor executor;

    AuditRepairer(StoreContext context, PeerClient client) {
        this.context = context;
        this.client = client;
        executor = context.getLoop().createBackgroundExecutor("store-audit-repair");
    }

    /** {@code onDone} runs once {@code range} has no gap that a peer can fill, or its copy is gone. */
    void refetchRange(Damage.AuditRange range, Runnable onDone) {
        // At start-up, damage is reported before the partitions are opened.
        context.getLoop().execute(() -> {
            Partition partition = context.partitions().findOpen(range.partition());
            if (partition == null) {
                onDone.run();
            } else {
                new Repair(partition, range, onDone).findNextGap(0);
            }
        });
    }

    /** The repair of one range, which handles its gaps in ascending order. */
    private final class Repair {
        private final Partition partition;
        private final Damage.AuditRange range;
        private final Runnable onDone;

        Repair(Partition partition, Damage.AuditRange range, Runnable onDone) {
            this.partition = partition;
            this.range = range;
            this.onDone = onDone;
        }

        void findNextGap(long afterPosition) {
            context.storage()
                    .submitRead(
                            executor,
                            rows -> findGap(rows, afterPosition),
                            result -> result.ifPresent(gap -> gap.ifPresentOrElse(this::fillGap, onDone)));
        }

        /** Blocks. */
        private Optional<AuditReader.Gap> findGap(RowReader rows, long afterPosition) throws IOException {
            Optional<AuditReader> reader = new PartitionScanner(rows, partition.index).openAuditTrail();
            return reader.isEmpty()
                    ? Optional.empty()
                    : reader.get().findGap(range.table(), afterPosition, range.firstKey(), range.lastKey());
        }

        private void fillGap(AuditReader.Gap gap) {
            requestRecords(gap, new ArrayDeque<>(client.rankPeers(partition.index)), new ArrayList<>());
        }

        private void requestRecords(AuditReader.Gap gap, ArrayDeque<NodeId> sources, List<Long> missingPositions) {
            if (partition.isClosed()) {
                // A replay reopens the same rows.
                refetchRange(range, onDone);
            } else if (partition.isSuperseded) {
                // The replay writes the audit status.
                context.getLoop().schedule(RETRY_DELAY, () -> findNextGap(gap.afterPosition()));
            } else if (!sources.isEmpty()) {
                var request = new PeerProtocol.ReadChain(partition.index, range.table(), gap.afterPosition());
                client.sendRequest(sources.remove(), request, response -> {
                    if (response instanceof PeerProtocol.Records page
                            && !partition.isClosed()
                            && !partition.isSuperseded
                            && !page.records().isEmpty()
                            && page.records().getFirst().position() <= gap.endPosition()) {
                        writeBlock(gap, page.records());
                    } else {
                        if (response instanceof PeerProtocol.BrokenTrail(long missingPosition)) {
                            missingPositions.add(
                                    missingPosition > gap.afterPosition() ? missingPosition : gap.endPosition());
                        }
                        requestRecords(gap, sources, missingPositions);
                    }
                });
            } else if (!missingPositions.isEmpty()
                    && missingPositions.size()
                            == context.getPeers(partition.index).size()) {
                var lostGap = new AuditReader.Gap(
                        gap.afterPosition(), Math.min(gap.endPosition(), Collections.min(missingPositions)));
                LOGGER.warn("No peer has the lost audit records: partition={} gap={}", partition.index, lostGap);
                findNextGap(lostGap.endPosition());
            } else {
                context.getLoop().schedule(RETRY_DELAY, () -> findNextGap(gap.afterPosition()));
            }
        }

        private void writeBlock(AuditReader.Gap gap, List<AuditRecord> page) {
            List<AuditRecord> records = page.stream()
                    .filter(record -> record.position() <= gap.endPosition())
                    .toList();
            long key = records.getLast().position();
            var change = new RowChange.Put(
                    range.table(), partition.index, key, new AuditBlock(gap.afterPosition(), records).encode());
            partition.auditStatus = partition.auditStatus.withRange(
                    new AuditStatus.Range(range.table(), gap.afterPosition(), key, AuditStatus.State.PENDING));
            RowChange statusChange = partition.auditStatus.toChange(partition.index);
            context.storage()
                    .submitWrite(
                            rows -> {
                                // AuditCorrector may have filled a part of the gap, and blocks must not overlap.
                                boolean isSameGap =
                                        findGap(rows, gap.afterPosition()).equals(Optional.of(gap));
                                rows.writeChanges(isSameGap ? List.of(change, statusChange) : List.of(statusChange));
                                return isSameGap ? key : gap.afterPosition();
                            },
                            nextPosition -> nextPosition.ifPresent(this::findNextGap));
        }
    }
}
