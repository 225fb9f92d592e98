package dev.wildhearth.chunkstore;

import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Pacer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings copies whose next records the log has dropped up to date from a peer's audit trail, and returns them to the
 * log. A copy for which no peer has an unbroken trail is closed, so that {@link PartitionManager} replaces it.
 */
final class AuditReplayer implements PartitionTable.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(AuditReplayer.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration QUEUE_POLL_INTERVAL = Duration.ofMillis(2);

    /** Enough to overlap the round trips and cache misses of some partitions with the records of others. */
    private static final int MAX_ACTIVE_REPLAYS = 16;

    /** A page is applied in one step of the event loop. */
    private static final int MAX_PAGE_BYTES = 128 << 10;

    /** Queued records and their resources take about 30 times the size of their encoding. */
    private static final int CACHE_BYTES_PER_PAGE_BYTE = 4096;

    private final StoreContext context;
    private final FeedFollower follower;
    private final PeerClient client;
    private final Pacer startPacer;
    private final Metrics.Counter replayedRecords;
    private final Set<Partition> activePartitions = new HashSet<>();

    /** In the order of the next attempts, so that a partition without a source blocks no other. */
    private final ArrayDeque<Partition> waitingPartitions = new ArrayDeque<>();

    AuditReplayer(StoreContext context, FeedFollower follower, PeerClient client) {
        this.context = context;
        this.follower = follower;
        this.client = client;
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
            if (partition.isAssigned) {
                activePartitions.add(partition);
                context.getLoop().execute(new Replay(partition)::requestPage);
            } else {
                waitingPartitions.add(partition);
            }
        }
        if (!waitingPartitions.isEmpty()) {
            startPacer.requestRun();
        }
    }

    /** One attempt, which tries each peer once. */
    private final class Replay {
        private final Partition partition;

        /** The first element is the current source. */
        private final ArrayDeque<NodeId> sources;

        private boolean hasReachedEnd;
        private boolean hasFoundBrokenTrail;

        Replay(Partition partition) {
            this.partition = partition;
            sources = new ArrayDeque<>(client.rankPeers(partition.index));
        }

        void requestPage() {
            if (partition.isClosed()) {
                activePartitions.remove(partition);
            } else if (!follower.isIdle(partition)) {
                context.getLoop().schedule(QUEUE_POLL_INTERVAL, this::requestPage);
            } else if (hasReachedEnd || sources.isEmpty()) {
                finishAttempt();
            } else {
                int pageBytes =
                        Math.clamp(context.settings().cacheBytes() / CACHE_BYTES_PER_PAGE_BYTE, 1, MAX_PAGE_BYTES);
                var request = new PeerProtocol.ReadRecords(partition.index, partition.getPosition(), pageBytes);
                client.sendBulkRequest(sources.element(), request, response -> {
                    if (response instanceof PeerProtocol.Records page && page.endPosition() > request.afterPosition()) {
                        applyPage(page);
                    } else {
                        hasFoundBrokenTrail |= response instanceof PeerProtocol.BrokenTrail;
                        sources.remove();
                    }
                    requestPage();
                });
            }
        }

        private void applyPage(PeerProtocol.Records page) {
            for (AuditRecord record : page.records()) {
                if (!partition.isClosed()) {
                    follower.onRecord(partition.index, record.position(), record.wallClockMillis(), record.deltas());
                }
            }
            if (!partition.isClosed()) {
                follower.onWatermark(partition.index, page.endPosition());
            }
            replayedRecords.add(page.records().size());
            hasReachedEnd = page.isLast();
        }

        private void finishAttempt() {
            activePartitions.remove(partition);
            if (hasReachedEnd) {
                LOGGER.info(
                        "Replayed a peer's audit trail: partition={} position={}",
                        partition.index,
                        partition.getPosition());
                follower.resumePartition(partition);
                startReplays();
            } else if (hasFoundBrokenTrail && partition.isAssigned) {
                LOGGER.info(
                        "No peer has the missed records, so the copy is replaced: partition={} position={}",
                        partition.index,
                        partition.getPosition());
                context.partitions().closePartition(partition);
                startReplays();
            } else {
                waitingPartitions.add(partition);
                startPacer.requestRun();
            }
        }
    }
}
