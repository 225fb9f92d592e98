package dev.wildhearth.cluster.store;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.WorldSettings;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One search of the audit trail. It reads several partitions at once, and each page from a majority of the copies. */
public final class AuditScan {
    private static final int MAX_CONCURRENT_PARTITIONS = 32;

    /** Runs on the event loop. An exception ends the scan. */
    public interface Listener {
        /** The records of one partition arrive in position order. */
        void onRecord(int partition, AuditRecord record);

        /** Follows each page, which may have no match. */
        default void onPage(int completedPartitionCount, int partitionCount) {}
    }

    /**
     * What retention, damage or a restore from a backup may have removed from the result.
     *
     * @param trimmedPosition matches up to this position may be missing, or 0
     * @param trimmedUntilMillis the time after which the result is complete; empty if all of it is
     * @param missingPositions by incomplete partition, the position up to which its matches may be missing
     */
    public record Coverage(
            long trimmedPosition, Optional<Long> trimmedUntilMillis, Map<Integer, Long> missingPositions) {}

    private final EventLoop loop;
    private final StoreAdminClient stores;
    private final AuditQuery query;
    private final Listener listener;
    private final WorldSettings world;
    private final int[] partitions;
    private final CompletableFuture<Coverage> result = new CompletableFuture<>();
    private final Map<Integer, Long> missingPositions = new TreeMap<>();

    private int startedCount;
    private int completedCount;
    private long trimmedPosition;
    private int trimmedPartition;

    AuditScan(EventLoop loop, StoreAdminClient stores, WorldSettings world, AuditQuery query, Listener listener) {
        this.loop = loop;
        this.stores = stores;
        this.world = world;
        this.query = query;
        this.listener = listener;
        partitions = query.filter().selectPartitions(world);
    }

    CompletableFuture<Coverage> startScan() {
        for (int count = 0; count < MAX_CONCURRENT_PARTITIONS; count++) {
            loop.execute(this::startNextPartition);
        }
        return result;
    }

    private void startNextPartition() {
        if (startedCount < partitions.length) {
            // A restored world has no records of earlier generations.
            readPartition(partitions[startedCount++], query, world.getInitialCounter());
        }
    }

    private void readPartition(int partition, AuditQuery pageQuery, long previousMissingPosition) {
        readPage(partition, pageQuery, page -> {
            page.records().forEach(record -> listener.onRecord(partition, record));
            listener.onPage(completedCount, partitions.length);
            long missingPosition = Math.max(previousMissingPosition, page.trimmedPosition());
            if (page.nextQuery().isPresent()) {
                readPartition(partition, page.nextQuery().get(), missingPosition);
            } else if (missingPosition > query.afterPosition()) {
                recordTrimming(partition, missingPosition);
            } else {
                finishPartition();
            }
        });
    }

    private void recordTrimming(int partition, long missingPosition) {
        missingPositions.put(partition, missingPosition);
        if (missingPosition > trimmedPosition) {
            trimmedPosition = missingPosition;
            trimmedPartition = partition;
        }
        finishPartition();
    }

    private void finishPartition() {
        if (++completedCount < partitions.length) {
            startNextPartition();
        } else if (trimmedPosition == 0) {
            result.complete(new Coverage(0, Optional.empty(), missingPositions));
        } else {
            findRecordBeforeRange(0);
        }
    }

    /** Any partition's record between {@link #trimmedPosition} and the query's start shows that no match is missing. */
    private void findRecordBeforeRange(int probedCount) {
        if (probedCount == world.partitionCount() || query.startMillis() <= 0) {
            reportTrimming();
            return;
        }
        AuditQuery probe = AuditQuery.ofPositions(trimmedPosition - 1, AuditQuery.LATEST_POSITION)
                .withTimeRange(Long.MIN_VALUE, query.startMillis());
        readPage((trimmedPartition + probedCount) % world.partitionCount(), probe, page -> {
            if (page.records().isEmpty()) {
                findRecordBeforeRange(probedCount + 1);
            } else {
                result.complete(new Coverage(trimmedPosition, Optional.empty(), missingPositions));
            }
        });
    }

    private void reportTrimming() {
        readPage(trimmedPartition, AuditQuery.ofPositions(trimmedPosition, AuditQuery.LATEST_POSITION), page -> {
            long oldestMillis = page.records().isEmpty()
                    ? loop.getWallClockMillis()
                    : page.records().getFirst().wallClockMillis();
            result.complete(new Coverage(trimmedPosition, Optional.of(oldestMillis), missingPositions));
        });
    }

    private void readPage(int partition, AuditQuery pageQuery, Consumer<StoreAdminProtocol.AuditPage> callback) {
        var _ = stores.readAuditPage(partition, pageQuery).whenComplete((page, failure) -> {
            try {
                if (failure != null) {
                    result.completeExceptionally(failure);
                } else if (!result.isDone()) {
                    callback.accept(page);
                }
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
    }
}
