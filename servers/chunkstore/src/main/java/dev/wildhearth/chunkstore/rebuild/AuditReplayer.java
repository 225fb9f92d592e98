package dev.wildhearth.chunkstore.rebuild;

import dev.wildhearth.chunkstore.feed.FeedFollower;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionTable;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.peer.PeerClient;
import dev.wildhearth.chunkstore.peer.PeerProtocol;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.RowReader;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Pacer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings copies whose next records the log has dropped up to date from a peer's audit trail, and then reopens them.
 * A copy for which no peer has an unbroken trail is closed, so that {@link PartitionManager} replaces it.
 */
final class AuditReplayer implements PartitionTable.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(AuditReplayer.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    /** Enough to overlap the round trips and writes of some partitions with the records of others. */
    private static final int MAX_ACTIVE_REPLAYS = 16;

    private static final int MAX_PAGE_BYTES = 512 << 10;

    /** Decoded records take about 10 times the size of their encoding, and a page has two chains. */
    private static final int CACHE_BYTES_PER_PAGE_BYTE = 2048;

    /** All replays together keep a quarter of the cache's size unwritten. */
    private static final int CACHE_BYTES_PER_UNWRITTEN_BYTE = 4 * MAX_ACTIVE_REPLAYS;

    /** One replay at a time may instead keep the resources of one record, whatever their size, and an eighth of the cache's size. */
    private static final int CACHE_BYTES_PER_EXCLUSIVE_BYTE = 8;

    private final StoreContext context;
    private final FeedFollower follower;
    private final PeerClient client;
    private final Consumer<Partition> partitionOpener;
    private final BlockingExecutor executor;
    private final Pacer startPacer;
    private final Metrics.Counter replayedRecords;
    private final Set<Partition> activePartitions = new HashSet<>();

    /** In the order of the next attempts, so that a partition without a source blocks no other. */
    private final ArrayDeque<Partition> waitingPartitions = new ArrayDeque<>();

    /** The replays whose next record may exceed their share of the memory. Only the first runs, until its next write. */
    private final ArrayDeque<Runnable> exclusiveSteps = new ArrayDeque<>();

    AuditReplayer(StoreContext context, FeedFollower follower, PeerClient client, Consumer<Partition> partitionOpener) {
        this.context = context;
        this.follower = follower;
        this.client = client;
        this.partitionOpener = partitionOpener;
        executor = context.getLoop()
                .createBlockingExecutor("store-replay", context.settings().threadCount());
        startPacer = new Pacer(context.getLoop(), RETRY_DELAY, this::startReplays);
        replayedRecords = context.getMetrics()
                .getCounter("store_replayed_records_total", "Records applied from the audit trails of peers");
    }

    @Override
    public void onTruncated(Partition partition) {
        if (partition.isAssigned && partition.getPosition() == 0) {
            // The copy is empty, and ingesting rows is faster than applying the whole history.
            context.partitions().closePartition(partition);
            // An ingestion after a header's deletion flushes the database, so a wiped store deletes all of them now.
            context.storage().submitCommand(rows -> Partition.deleteFrom(rows, partition.index), () -> {});
        } else {
            waitingPartitions.add(partition);
            startPacer.requestRun();
        }
    }

    private void startReplays() {
        waitingPartitions.removeIf(Partition::isClosed);
        for (int count = waitingPartitions.size(); count > 0 && activePartitions.size() < MAX_ACTIVE_REPLAYS; count--) {
            Partition partition = waitingPartitions.remove();
            if (partition.hasVote() && (partition.isSuperseded || isFlushed(partition))) {
                partition.isSuperseded = true;
                activePartitions.add(partition);
                readPartition(partition, stored -> new Replay(partition, new RowReplay(stored)).requestPage());
            } else {
                waitingPartitions.add(partition);
            }
        }
        if (!waitingPartitions.isEmpty()) {
            startPacer.requestRun();
        }
    }

    private boolean isFlushed(Partition partition) {
        return follower.isIdle(partition) && partition.flushedPosition == partition.getPosition();
    }

    /** Passes on the copy that the earlier writes leave, unless {@code partition} has been closed by then. */
    private void readPartition(Partition partition, Consumer<Partition> callback) {
        context.storage().submitWrite(rows -> Partition.readFrom(rows, partition.index), result -> {
            if (!releaseIfClosed(partition)) {
                result.ifPresent(stored -> callback.accept(stored.orElseThrow()));
            }
        });
    }

    private boolean releaseIfClosed(Partition partition) {
        if (partition.isClosed()) {
            activePartitions.remove(partition);
            startPacer.requestRun();
        }
        return partition.isClosed();
    }

    private void submitExclusiveStep(Runnable step) {
        exclusiveSteps.add(step);
        if (exclusiveSteps.size() == 1) {
            step.run();
        }
    }

    private void finishExclusiveStep() {
        exclusiveSteps.remove();
        if (!exclusiveSteps.isEmpty()) {
            exclusiveSteps.element().run();
        }
    }

    /** The result of applying a page. {@code changes} is empty unless a write is due. */
    private sealed interface PageResult {
        record Applied(List<RowChange> changes) implements PageResult {}

        record MalformedPage(RuntimeException cause) implements PageResult {}

        record MalformedRow(RuntimeException cause) implements PageResult {}
    }

    /** One attempt, which tries each peer once. */
    private final class Replay {
        private final Partition partition;
        private final RowReplay rowReplay;
        private final AuditPageReader pageReader;

        /** The first element is the current source. */
        private final ArrayDeque<NodeId> sources;

        private boolean hasFoundBrokenTrail;

        /** Whether this replay is the first of {@link #exclusiveSteps}. */
        private boolean isExclusive;

        Replay(Partition partition, RowReplay rowReplay) {
            this.partition = partition;
            this.rowReplay = rowReplay;
            sources = new ArrayDeque<>(client.rankPeers(partition.index));
            int pageBytes = Math.clamp(context.settings().cacheBytes() / CACHE_BYTES_PER_PAGE_BYTE, 1, MAX_PAGE_BYTES);
            pageReader = new AuditPageReader(client::sendBulkRequest, partition.index, pageBytes);
        }

        void requestPage() {
            if (releaseIfClosed(partition)) {
                releaseExclusiveMemory();
                return;
            }
            if (sources.isEmpty()) {
                abandonAttempt();
                return;
            }
            long afterPosition = rowReplay.getPosition();
            pageReader.readPage(sources.element(), afterPosition, response -> {
                if (response instanceof PeerProtocol.Records page && page.endPosition() > afterPosition) {
                    startStep(page, false);
                } else {
                    skipSource(response instanceof PeerProtocol.BrokenTrail);
                }
            });
        }

        /** Applies as much of {@code page} as fits the memory, and writes the result if that is due. */
        private void startStep(PeerProtocol.Records page, boolean forcesFirstRecord) {
            long maxHeapBytes = context.settings().cacheBytes()
                    / (isExclusive ? CACHE_BYTES_PER_EXCLUSIVE_BYTE : CACHE_BYTES_PER_UNWRITTEN_BYTE);
            context.storage()
                    .submitRead(
                            executor,
                            rows -> applyPage(rows, page, maxHeapBytes, forcesFirstRecord),
                            result ->
                                    result.ifPresent(present -> writeResult(present, () -> finishPage(page, present))));
        }

        private void writeResult(PageResult result, Runnable onDone) {
            if (result instanceof PageResult.Applied(List<RowChange> changes)
                    && !changes.isEmpty()
                    && !partition.isClosed()) {
                context.storage().submitCommand(rows -> rows.writeChanges(changes), onDone);
            } else {
                onDone.run();
            }
        }

        /** Runs on {@link #executor}. */
        private PageResult applyPage(
                RowReader rows, PeerProtocol.Records page, long maxHeapBytes, boolean forcesFirstRecord)
                throws IOException {
            List<RowReplay.DecodedRecord> records;
            try {
                records = page.records().stream()
                        .map(RowReplay.DecodedRecord::decode)
                        .toList();
            } catch (RuntimeException e) {
                return new PageResult.MalformedPage(e);
            }
            try {
                rowReplay.applyRecords(rows, records, page.endPosition(), maxHeapBytes, forcesFirstRecord);
            } catch (RuntimeException e) {
                return new PageResult.MalformedRow(e);
            }

            boolean isWriteDue = page.isLast() || rowReplay.estimateHeapBytes() > maxHeapBytes;
            return new PageResult.Applied(isWriteDue ? rowReplay.drainChanges() : List.of());
        }

        private void finishPage(PeerProtocol.Records page, PageResult result) {
            boolean isClosed = releaseIfClosed(partition);
            if (isClosed || (result instanceof PageResult.Applied(List<RowChange> changes) && !changes.isEmpty())) {
                releaseExclusiveMemory();
            }
            if (isClosed) {
                return;
            }
            switch (result) {
                case PageResult.Applied _
                when rowReplay.getPosition() < page.endPosition() ->
                    submitExclusiveStep(() -> {
                        isExclusive = true;
                        startStep(page, true);
                    });
                case PageResult.Applied _ -> {
                    replayedRecords.add(page.records().size());
                    if (page.isLast()) {
                        reopenPartition();
                    } else {
                        requestPage();
                    }
                }
                case PageResult.MalformedPage(RuntimeException cause) -> {
                    LOGGER.error(
                            "A peer's audit record is malformed: partition={} peer={}",
                            partition.index,
                            sources.element(),
                            cause);
                    skipSource(true);
                }
                case PageResult.MalformedRow(RuntimeException cause) -> {
                    context.partitions().reportUndecodableRow(partition, cause);
                    hasFoundBrokenTrail = false;
                    abandonAttempt();
                }
            }
        }

        private void skipSource(boolean isTrailBroken) {
            hasFoundBrokenTrail |= isTrailBroken;
            sources.remove();
            requestPage();
        }

        private void reopenPartition() {
            readPartition(partition, stored -> {
                LOGGER.info(
                        "Replayed a peer's audit trail: partition={} position={}", stored.index, stored.getPosition());
                activePartitions.remove(partition);
                context.partitions().closePartition(partition);
                partitionOpener.accept(stored);
                startReplays();
            });
        }

        private void releaseExclusiveMemory() {
            if (isExclusive) {
                isExclusive = false;
                finishExclusiveStep();
            }
        }

        private void abandonAttempt() {
            releaseExclusiveMemory();
            activePartitions.remove(partition);
            if (hasFoundBrokenTrail && partition.isAssigned) {
                LOGGER.info(
                        "No peer has the missed records, so the copy is replaced: partition={} position={}",
                        partition.index,
                        rowReplay.getPosition());
                context.partitions().closePartition(partition);
                startReplays();
            } else {
                waitingPartitions.add(partition);
                startPacer.requestRun();
            }
        }
    }
}
