package dev.wildhearth.chunkstore.rebuild;

import dev.wildhearth.chunkstore.comparison.CopyStatus;
import dev.wildhearth.chunkstore.feed.FeedFollower;
import dev.wildhearth.chunkstore.feed.GenerationScheduler;
import dev.wildhearth.chunkstore.partition.GenerationState;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionHeader;
import dev.wildhearth.chunkstore.partition.PartitionTable;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.peer.CopyPacer;
import dev.wildhearth.chunkstore.peer.PeerClient;
import dev.wildhearth.chunkstore.peer.PeerProtocol;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Pacer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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
 * Obtains a copy of every partition that is assigned to this store. An empty partition is a correct copy of a new world
 * at position 0, so a missing one first tries to replay the log, and is copied from a peer if the log is truncated. A
 * restored world does not start empty, and is always copied.
 */
public final class PartitionManager implements PartitionTable.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionManager.class);
    private static final Duration COPY_RETRY_DELAY = Duration.ofMillis(100);

    /** Each copy has one page in flight, and a round trip to a busy peer takes tens of milliseconds. */
    private static final int MAX_ACTIVE_COPIES = 16;

    private static final int PATCH_THREAD_COUNT = 2;

    private final StoreContext context;
    private final FeedFollower follower;
    private final PeerClient client;
    private final GenerationScheduler generation;
    private final CopyPacer copyPacer;
    private final CopyWriteBatcher batcher;
    private final BlockingExecutor patchExecutor;
    private final Pacer reconcilePacer;
    private final Metrics.Counter completedCopies;

    /** The partitions for which replay has been tried, or cannot succeed. */
    private final BitSet replayedPartitions = new BitSet();

    /** The partitions that are being prepared for a replay. */
    private final BitSet clearingPartitions = new BitSet();

    /** The assigned partitions that are not open, and may have rows without a header. */
    private final BitSet incompletePartitions = new BitSet();

    private final Map<Integer, PartitionCopy> activeCopies = new TreeMap<>();

    private int lastCopyIndex = -1;
    private boolean isStopped;

    public PartitionManager(
            StoreContext context, FeedFollower follower, PeerClient client, GenerationScheduler generation) {
        this.context = context;
        this.follower = follower;
        this.client = client;
        this.generation = generation;
        copyPacer = new CopyPacer(context);
        batcher = new CopyWriteBatcher(context.storage());
        patchExecutor = context.getLoop().createBlockingExecutor("store-patch", PATCH_THREAD_COUNT);
        completedCopies =
                context.getMetrics().getCounter("store_partition_copies_total", "Partitions copied from peers");
        reconcilePacer = new Pacer(context.getLoop(), COPY_RETRY_DELAY, this::reconcilePartitions);
        context.partitions().addListener(this);
        context.partitions().addListener(new AuditReplayer(context, follower, client, this::openPartition));
        context.partitionView().addListener(this::reconcilePartitions);
        reconcilePacer.requestRun();
    }

    public void openPartition(Partition partition) {
        replayedPartitions.set(partition.index);
        incompletePartitions.clear(partition.index);
        partition.isAssigned = isAssigned(partition.index);
        context.partitions().addPartition(partition);
        follower.followPartition(partition);
    }

    /** Stops serving, so that clients move to other copies at once. The stored copies stay valid. */
    public void stop() {
        isStopped = true;
        discardPartitions();
    }

    @Override
    public void onClosed(Partition partition) {

        if (!isStopped) {
            follower.reportLost(partition.index);
            reconcilePacer.requestRun();
        }
    }

    @Override
    public void onDamageChanged(int index) {
        cancelCopy(index);
        reconcilePacer.requestRun();
    }

    @Override
    public void onServingChanged(Partition partition) {
        // The log does not hold the generation plan, so a replayed copy learns it from its peers.
        if (partition.isServed() && partition.generation.equals(GenerationState.NONE)) {
            context.getPeers(partition.index).forEach(peer -> fetchPlan(partition, peer));
        }
    }

    private void discardPartitions() {
        activeCopies.values().forEach(PartitionCopy::cancel);
        activeCopies.clear();
        List.copyOf(context.partitions().getAll()).forEach(context.partitions()::closePartition);
        replayedPartitions.clear();
        clearingPartitions.clear();
        reconcilePacer.requestRun();
    }

    private void reconcilePartitions() {
        if (isStopped) {
            return;
        }
        for (int index : incompletePartitions.stream().toArray()) {
            if (!isAssigned(index) && !context.partitions().isDamaged(index)) {
                incompletePartitions.clear(index);
                cancelCopy(index);
                context.storage().submitCommand(rows -> deleteIncompleteCopy(rows, index), () -> {});
            }
        }
        int partitionCount = context.world().partitionCount();
        // Starting after the last attempt keeps a partition that has no source from blocking the others.
        int firstIndex = lastCopyIndex + 1;
        var missingPartitions = new IntArrayList();
        var replayablePartitions = new ArrayList<Integer>();
        for (int offset = 0; offset < partitionCount; offset++) {
            int index = (firstIndex + offset) % partitionCount;
            Partition partition = context.partitions().findOpen(index);
            if (partition != null) {
                context.partitions().setAssigned(partition, isAssigned(index));
            } else if (isAssigned(index) && !clearingPartitions.get(index) && !activeCopies.containsKey(index)) {
                incompletePartitions.set(index);
                // Each report lets the log drop what the peers have flushed, which a copy in progress still needs.
                follower.reportLost(index);
                if (context.partitions().isDamaged(index)) {
                    continue;
                }
                if (context.world().generation() == 0 && !replayedPartitions.get(index)) {
                    replayablePartitions.add(index);
                } else {
                    missingPartitions.add(index);
                }
            }
        }
        if (!replayablePartitions.isEmpty()) {
            startReplays(replayablePartitions);
        }
        missingPartitions
                .intStream()
                .limit(MAX_ACTIVE_COPIES - activeCopies.size())
                .forEach(this::startCopy);
    }

    private void cancelCopy(int index) {
        PartitionCopy copy = activeCopies.remove(index);
        if (copy != null) {
            copy.cancel();
        }
    }

    private void startCopy(int index) {
        lastCopyIndex = index;
        List<NodeId> sources = client.rankPeers(
                index,
                peer -> activeCopies.values().stream()
                        .filter(other -> other.isReadingFrom(peer))
                        .count());
        var copy = new PartitionCopy(
                context,
                client,
                index,
                sources,
                copyPacer,
                batcher,
                patchExecutor,
                result -> finishCopy(index, result));
        activeCopies.put(index, copy);
        copy.start();
    }

    private void startReplays(List<Integer> indexes) {
        indexes.forEach(clearingPartitions::set);
        var header = PartitionHeader.createInitial(context.world());
        context.storage()
                .submitWrite(
                        rows -> createEmptyCopies(rows, indexes, header),
                        result -> result.ifPresent(createdCopies -> {
                            for (int index : indexes) {
                                clearingPartitions.clear(index);
                                if (!createdCopies.get(index)) {
                                    replayedPartitions.set(index);
                                    reconcilePacer.requestRun();
                                } else if (!isStopped && !context.partitions().isDamaged(index)) {
                                    openPartition(new Partition(index, header, GenerationState.NONE));
                                }
                            }
                        }));
    }

    /** Skips partitions with leftover states. Those belong to a copy that a peer's was about to replace, and are worth patching. */
    private static BitSet createEmptyCopies(RowStore rows, List<Integer> indexes, PartitionHeader header)
            throws IOException {
        var createdCopies = new BitSet();
        var changes = new ArrayList<RowChange>();
        for (int index : indexes) {
            if (rows.scanRows(Table.STATE, index, 0, 1).isEmpty()) {
                Partition.deleteFrom(rows, index);
                changes.add(header.toChange(index));
                changes.add(CopyStatus.INITIAL.toChange(index));
                createdCopies.set(index);
            }
        }
        if (!changes.isEmpty()) {
            rows.writeChanges(changes);
        }
        return createdCopies;
    }

    private void finishCopy(int index, Optional<Partition> copy) {
        activeCopies.remove(index);
        if (copy.isEmpty()) {
            reconcilePacer.requestRun();
            return;
        }
        completedCopies.increment();
        LOGGER.info(
                "Copied a partition from a peer: partition={} position={}",
                copy.get().index,
                copy.get().getPosition());
        openPartition(copy.get());
        reconcilePartitions();
    }

    private void fetchPlan(Partition partition, NodeId peer) {
        client.sendRequest(peer, new PeerProtocol.Describe(partition.index), response -> {
            if (response instanceof PeerProtocol.Description description
                    && !partition.isClosed()
                    && partition.generation.equals(GenerationState.NONE)) {
                generation.setPlan(partition, description.plan());
            }
        });
    }

    private boolean isAssigned(int index) {
        return context.isAssigned(index, context.node().nodeId());
    }

    private static void deleteIncompleteCopy(RowStore rows, int index) throws IOException {
        if (rows.readValue(Table.HEADER, index, 0).length == 0) {
            Partition.deleteFrom(rows, index);
        }
    }
}
