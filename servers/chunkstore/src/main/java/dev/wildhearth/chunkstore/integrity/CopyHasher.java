package dev.wildhearth.chunkstore.integrity;

import dev.wildhearth.chunkstore.cache.SnapshotRegistry;
import dev.wildhearth.chunkstore.comparison.ComparisonProtocol.Round;
import dev.wildhearth.chunkstore.comparison.CopyDigest;
import dev.wildhearth.chunkstore.comparison.ResourceHasher;
import dev.wildhearth.chunkstore.integrity.PageHasher.Page;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.peer.CopyThrottle;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.Metrics;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Computes the digests of copies from their marker snapshots, page by page, on threads that event loops preempt. */
public final class CopyHasher {
    /** Reads 2 TB in 12 hours. */
    private static final long ROUTINE_BYTES_PER_SECOND = 48 << 20;

    private static final int MAX_THREAD_COUNT = 4;

    /** The hashing of one copy. */
    final class Job {
        private final Partition partition;
        private final Round round;
        private final Consumer<Optional<CopyDigest>> callback;
        private CopyDigest digest = CopyDigest.EMPTY;
        private boolean isCancelled;

        private Job(Partition partition, Round round, Consumer<Optional<CopyDigest>> callback) {
            this.partition = partition;
            this.round = round;
            this.callback = callback;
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
            pageCount++;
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

    private final StoreContext context;
    private final SnapshotRegistry snapshots;
    private final CopyThrottle throttle;
    private final List<BlockingExecutor> executors;
    private final Metrics.Counter comparedBytes;
    private long totalByteCount;
    private long pageCount;
    private int nextExecutorIndex;

    public CopyHasher(StoreContext context, SnapshotRegistry snapshots) {
        this.context = context;
        this.snapshots = snapshots;
        throttle = new CopyThrottle(context.getLoop(), ROUTINE_BYTES_PER_SECOND);
        executors = IntStream.range(0, Math.min(context.settings().threadCount(), MAX_THREAD_COUNT))
                .mapToObj(index -> context.getLoop().createBackgroundExecutor("store-compare-" + index))
                .toList();
        comparedBytes = context.getMetrics().getCounter("store_compared_bytes_total", "Bytes hashed for comparisons");
    }

    /** Returns the bytes that jobs have hashed since the start. */
    public long getByteCount() {
        return totalByteCount;
    }

    /** Returns the pages that all jobs have hashed. A job that waits behind the others is not stalled while this rises. */
    long getPageCount() {
        return pageCount;
    }

    /** {@code callback} receives the digest, or nothing if the snapshot is missing or damaged. */
    Job startJob(Partition partition, Round round, Consumer<Optional<CopyDigest>> callback) {
        var job = new Job(partition, round, callback);
        job.hashPage(0);
        return job;
    }

    /** {@code callback} receives the page, or nothing if the snapshot is missing or damaged. */
    public void readPage(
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
                rows -> new PageHasher(
                                rows,
                                partition.index,
                                new ResourceHasher(
                                        context.world(), context.settings().compactionBlockCount(), isExact),
                                context.getLoop()::getMonotonicNanos)
                        .hashPage(startKey),
                callback);
    }
}
