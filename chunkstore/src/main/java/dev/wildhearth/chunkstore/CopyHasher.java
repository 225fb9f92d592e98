package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.comparison.ComparisonProtocol.Round;
import dev.wildhearth.chunkstore.comparison.CopyDigest;
import dev.wildhearth.chunkstore.comparison.ResourceHasher;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowReader;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.ResourceDigest;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.Metrics;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Computes the digests of copies from their marker snapshots, page by page, on threads that event loops preempt. */
final class CopyHasher {
    /** Reads 2 TB in 12 hours. */
    private static final long ROUTINE_BYTES_PER_SECOND = 48 << 20;

    private static final int MAX_THREAD_COUNT = 4;

    /** Each page starts new cursors, which read past its end. Only its digests stay in memory. */
    private static final int PAGE_BYTES = 8 << 20;

    /** The hashing of one copy. */
    final class Job {
        private final Partition partition;
        private final Round round;
        private final Consumer<Optional<CopyDigest>> callback;
        private CopyDigest digest = CopyDigest.EMPTY;
        private long byteCount;
        private boolean isCancelled;

        private Job(Partition partition, Round round, Consumer<Optional<CopyDigest>> callback) {
            this.partition = partition;
            this.round = round;
            this.callback = callback;
        }

        long getByteCount() {
            return byteCount;
        }

        /** Prevents further reads and the callback. */
        void cancel() {
            isCancelled = true;
        }

        private void hashPage(long startKey) {
            if (isCancelled) {
                return;
            }
            readPage(partition, round.markerPosition(), round.isExact(), startKey, result -> {
                if (!isCancelled) {
                    result.ifPresentOrElse(this::addPage, () -> callback.accept(Optional.empty()));
                }
            });
        }

        private void addPage(Page page) {
            page.digests().forEach(resource -> digest = digest.add(resource.hash(), resource.version()));
            digest = digest.add(page.machineHash(), 0);
            byteCount += page.byteCount();
            totalByteCount += page.byteCount();
            comparedBytes.add(page.byteCount());
            if (page.nextKey().isEmpty()) {
                callback.accept(Optional.of(digest));
            } else if (round.isRoutine()) {
                context.getLoop()
                        .schedule(
                                throttle.reserveBytes(page.byteCount()),
                                () -> hashPage(page.nextKey().get()));
            } else {
                hashPage(page.nextKey().get());
            }
        }
    }

    /** Consecutive resources. The first page of a copy also has the hash of its machine index. */
    record Page(List<ResourceDigest> digests, long machineHash, long byteCount, Optional<Long> nextKey) {}

    private final StoreContext context;
    private final SnapshotRegistry snapshots;
    private final CopyThrottle throttle;
    private final List<BlockingExecutor> executors;
    private final Metrics.Counter comparedBytes;
    private long totalByteCount;
    private int nextExecutorIndex;

    CopyHasher(StoreContext context, SnapshotRegistry snapshots) {
        this.context = context;
        this.snapshots = snapshots;
        throttle = new CopyThrottle(context.getLoop(), ROUTINE_BYTES_PER_SECOND);
        executors = IntStream.range(0, Math.min(context.settings().threadCount(), MAX_THREAD_COUNT))
                .mapToObj(index -> context.getLoop().createBackgroundExecutor("store-compare-" + index))
                .toList();
        comparedBytes = context.getMetrics().getCounter("store_compared_bytes_total", "Bytes hashed for comparisons");
    }

    /** Returns the bytes that jobs have hashed since the start. */
    long getByteCount() {
        return totalByteCount;
    }

    /** {@code callback} receives the digest, or nothing if the snapshot is missing or damaged. */
    Job startJob(Partition partition, Round round, Consumer<Optional<CopyDigest>> callback) {
        var job = new Job(partition, round, callback);
        job.hashPage(0);
        return job;
    }

    /** {@code callback} receives the page, or nothing if the snapshot is missing or damaged. */
    void readPage(
            Partition partition,
            long markerPosition,
            boolean isExact,
            long startKey,
            Consumer<Optional<Page>> callback) {
        nextExecutorIndex = (nextExecutorIndex + 1) % executors.size();
        snapshots.scanSnapshot(
                executors.get(nextExecutorIndex),
                partition,
                SnapshotRegistry.Kind.MARKER,
                markerPosition,
                rows -> hashRows(rows, partition.index, isExact, startKey),
                callback);
    }

    private Page hashRows(RowReader rows, int partition, boolean isExact, long startKey) throws IOException {
        var hasher = new ResourceHasher(context.world(), context.settings().compactionBlockCount(), isExact);
        long machineHash = 0;
        if (startKey == 0) {
            for (Row row : rows.scanRows(Table.MACHINES, partition, 0, Integer.MAX_VALUE)) {
                machineHash += hasher.hashRow(row.key(), row.value());
            }
        }
        var digests = new ArrayList<ResourceDigest>();
        var byteCount = new AtomicLong();
        Optional<Long> nextKey = new PartitionScanner(rows, partition).visitResources(startKey, PAGE_BYTES, image -> {
            digests.add(hasher.hashResource(image));
            byteCount.addAndGet(image.getByteCount());
        });
        return new Page(digests, machineHash, byteCount.get(), nextKey);
    }
}
