package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.log.FeedMessage;
import dev.wildhearth.cluster.log.FeedRequest;
import dev.wildhearth.cluster.log.PartitionHistory;
import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.cluster.log.RecoveryState;
import dev.wildhearth.runtime.Connection;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntIterator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One store's feed connection: its cursors and its flow-control credit. */
final class FeedSubscriber {
    private static final int TARGET_MESSAGE_BYTES = 1 << 20;

    private record Subscription(int partition, RecordPages.Cursor cursor) {}

    private final Connection<FeedMessage> connection;
    private final LogStateMachine state;
    private final PartitionTable partitions;
    private final IncarnationTable incarnations;
    private final HistoryTable histories;
    private final StorePositionGuard positionGuard;

    /** In the order in which the next message serves them. */
    private final Int2ObjectLinkedOpenHashMap<Subscription> subscriptions = new Int2ObjectLinkedOpenHashMap<>();

    /** What the store had received before this connection, until the log has confirmed it. */
    private @Nullable QualifiedPosition unconfirmedWitness;

    private long followCount;

    /** Negative by at most one page, so that a record larger than the window is still sent. */
    private long creditBytes;

    private long sentPosition;
    private long sentFollowCount;
    private long sentIncarnation;
    private LockWitness sentLockWitness = LockWitness.NONE;
    private boolean isLagging;
    private boolean hasSentSinceHeartbeat;

    /** The first request names the store's history. An earlier message could replace that with a rolled-back log's. */
    private boolean hasReceivedRequest;

    FeedSubscriber(Connection<FeedMessage> connection, LogStateMachine state, StorePositionGuard positionGuard) {
        this.connection = connection;
        this.state = state;
        this.positionGuard = positionGuard;
        partitions = state.getPartitions();
        incarnations = state.getIncarnations();
        histories = state.getHistories();
    }

    void handleRequest(FeedRequest request) {
        hasReceivedRequest = true;
        switch (request) {
            case FeedRequest.ExpectHistory(QualifiedPosition witness) -> unconfirmedWitness = witness;
            case FeedRequest.Follow(int partition, long position) -> {
                followCount++;
                subscriptions.put(partition, new Subscription(partition, new RecordPages.Cursor(position)));
            }
            case FeedRequest.Unfollow(int partition) -> subscriptions.remove(partition);
            case FeedRequest.AddCredit(long byteCount) -> creditBytes += byteCount;
        }
    }

    /** Sends one message if there is news and credit, and returns whether another could follow at once. */
    boolean sendRecords() {
        if (creditBytes > 0
                && confirmWitness()
                && (isLagging || sentPosition != partitions.getPosition() || sentFollowCount != followCount)) {
            sendMessage();
        }
        return isLagging && creditBytes > 0;
    }

    void sendHeartbeatIfIdle() {
        if (!hasReceivedRequest) {
            return;
        }
        if (!confirmWitness()) {
            connection.send(createMessage(
                    0, List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), Optional.empty()));
        } else if (!hasSentSinceHeartbeat) {
            sendMessage();
        }
        hasSentSinceHeartbeat = false;
    }

    private boolean confirmWitness() {
        if (unconfirmedWitness != null && positionGuard.checkWitness(connection.getPeer(), unconfirmedWitness)) {
            unconfirmedWitness = null;
        }
        return unconfirmedWitness == null;
    }

    private FeedMessage createMessage(
            long servedFollowCount,
            List<FeedMessage.Slice> slices,
            List<Integer> laggingPartitions,
            List<Integer> truncatedPartitions,
            List<Integer> discardedPartitions,
            List<Integer> unconfirmedPartitions,
            List<PartitionHistory.Entry> historyEntries,
            Optional<RecoveryState> recoveryState) {
        long position = partitions.getPosition();
        return new FeedMessage(
                servedFollowCount,
                position,
                incarnations.getIncarnation(position),
                slices,
                laggingPartitions,
                truncatedPartitions,
                discardedPartitions,
                unconfirmedPartitions,
                historyEntries,
                recoveryState);
    }

    private Optional<RecoveryState> takeChangedRecoveryState() {
        long incarnation = incarnations.getIncarnation(partitions.getPosition());
        if (incarnation == sentIncarnation && state.getLockWitness().equals(sentLockWitness)) {
            return Optional.empty();
        }
        sentIncarnation = incarnation;
        sentLockWitness = state.getLockWitness();
        return Optional.of(
                new RecoveryState(incarnations.listLatestStarts(RecoveryState.MAX_INCARNATION_COUNT), sentLockWitness));
    }

    private void sendMessage() {
        List<Integer> truncatedPartitions = new ArrayList<>();
        List<Integer> discardedPartitions = new ArrayList<>();
        List<Integer> unconfirmedPartitions = new ArrayList<>();
        Deque<Subscription> lagging = new ArrayDeque<>();
        boolean wasCaughtUp = !isLagging && sentFollowCount == followCount;
        for (IntIterator iterator = subscriptions.keySet().iterator(); iterator.hasNext(); ) {
            int partition = iterator.nextInt();
            if (wasCaughtUp && !partitions.mayHaveRecordsAfter(partition, sentPosition)) {
                continue;
            }
            Subscription subscription = subscriptions.get(partition);
            RecordPages records = getRecords(subscription);
            long copyPosition = subscription.cursor().getPosition();
            if (state.getRollbacks().isUnconfirmedPosition(partition, copyPosition)) {
                unconfirmedPartitions.add(partition);
            }
            if (state.getRollbacks().isDiscardedPosition(partition, copyPosition)) {
                discardedPartitions.add(partition);
            } else if (records.isTruncatedAfter(subscription.cursor())) {
                truncatedPartitions.add(subscription.partition());
            } else if (records.hasRecordsAfter(subscription.cursor())) {
                lagging.add(subscription);
            }
        }
        truncatedPartitions.forEach(partition -> subscriptions.remove((int) partition));
        discardedPartitions.forEach(partition -> subscriptions.remove((int) partition));
        List<FeedMessage.Slice> slices = readSlices(lagging);
        lagging.reversed()
                .forEach(subscription -> subscriptions.putAndMoveToFirst(subscription.partition(), subscription));
        List<Integer> laggingPartitions =
                lagging.stream().map(Subscription::partition).toList();
        List<PartitionHistory.Entry> historyEntries =
                histories.getLastBranchPosition() > sentPosition || sentFollowCount != followCount
                        ? histories.listHistories()
                        : List.of();
        sentPosition = partitions.getPosition();
        sentFollowCount = followCount;
        isLagging = !lagging.isEmpty();
        hasSentSinceHeartbeat = true;
        connection.send(createMessage(
                followCount,
                slices,
                laggingPartitions,
                truncatedPartitions,
                discardedPartitions,
                unconfirmedPartitions,
                historyEntries,
                takeChangedRecoveryState()));
    }

    /** Reads pages round-robin, so a partition that is catching up delays no other. Leaves the rest in {@code lagging}. */
    private List<FeedMessage.Slice> readSlices(Deque<Subscription> lagging) {
        List<FeedMessage.Slice> slices = new ArrayList<>();
        long minCreditBytes = Math.max(0, creditBytes - TARGET_MESSAGE_BYTES);
        while (!lagging.isEmpty() && creditBytes > minCreditBytes) {
            Subscription subscription = lagging.removeFirst();
            RecordPages records = getRecords(subscription);
            byte[] bytes = records.readRecords(subscription.cursor());
            creditBytes -= bytes.length;
            slices.add(new FeedMessage.Slice(subscription.partition(), bytes));
            if (records.hasRecordsAfter(subscription.cursor())) {
                lagging.addLast(subscription);
            }
        }
        return slices;
    }

    private RecordPages getRecords(Subscription subscription) {
        return partitions.getPartition(subscription.partition()).getRecords();
    }
}
