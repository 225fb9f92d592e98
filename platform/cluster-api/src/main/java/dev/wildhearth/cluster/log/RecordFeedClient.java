package dev.wildhearth.cluster.log;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.FailoverConnection;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Follows partitions at one replica, preferably a follower, and leaves a replica that is silent or behind. */
public final class RecordFeedClient implements RecordFeed {
    private static final int WINDOW_BYTES = 4 << 20;
    private static final Duration SILENCE_TIMEOUT = Duration.ofMillis(300);

    private static final class Subscription {
        final int partition;

        /** All events up to this position have been delivered. */
        long position;

        /** Messages with a lower follow count predate this subscription. */
        long followNumber;

        boolean hasWatermark;
        boolean isCancelled;

        Subscription(int partition, long position) {
            this.partition = partition;
            this.position = position;
        }

        boolean isServedBy(FeedMessage message) {
            return !isCancelled && followNumber <= message.followCount();
        }
    }

    private final NodeContext context;
    private final Listener listener;
    private final ProgressReporter reporter;
    private final WitnessFile witnessFile;
    private final LogAdminClient comparisonLog;
    private final FeedReplicaSelector selector;
    private final FailoverConnection<FeedRequest, FeedMessage> feed;
    private final EventLoop.Timer checkTimer;
    private final Int2ObjectMap<Subscription> subscriptions = new Int2ObjectLinkedOpenHashMap<>();

    private boolean isPaused;
    private long highestReplicaPosition = -1;

    // State of the current connection.
    private @Nullable NodeId replica;
    private OptionalLong replicaPosition = OptionalLong.empty();
    private long followCount;
    private long ungrantedBytes;
    private boolean isSelectionDeferred;

    public RecordFeedClient(NodeContext context, Listener listener) {
        this.context = context;
        this.listener = listener;
        witnessFile = new WitnessFile(context);
        reporter = new ProgressReporter(context, witnessFile, this::getReceivedPosition);
        comparisonLog = new LogAdminClient(context);
        selector = new FeedReplicaSelector(context.nodeId().index(), context.slowNodes());
        feed = new FailoverConnection<>(
                context, LogProtocols.FEED, this::listReplicas, SILENCE_TIMEOUT, new FeedHandler());
        checkTimer = context.loop().scheduleRepeating(FeedReplicaSelector.CHECK_PERIOD, this::checkReplica);
    }

    @Override
    public void followPartition(int partition, long position) {
        cancelSubscription(partition);
        var subscription = new Subscription(partition, position);
        subscriptions.put(partition, subscription);
        sendFollow(subscription);
    }

    @Override
    public void unfollowPartition(int partition) {
        cancelSubscription(partition);
        feed.send(new FeedRequest.Unfollow(partition));
        reporter.withdrawFlushedEntry(partition);
    }

    @Override
    public long getLogPosition() {
        return Math.max(highestReplicaPosition, reporter.getLeaderPosition());
    }

    @Override
    public void setPaused(boolean isPaused) {
        this.isPaused = isPaused;
        grantCredit();
    }

    @Override
    public void reportFlushed(int partition, long position) {
        reporter.putEntry(partition, ProgressReport.Kind.FLUSHED, position);
    }

    @Override
    public void reportUnverified(int partition, long position) {
        reporter.putEntry(partition, ProgressReport.Kind.UNVERIFIED, position);
    }

    @Override
    public void reportBranch(int partition, long branchPosition) {
        reporter.putBranch(partition, branchPosition);
    }

    @Override
    public ComparisonLog getComparisonLog() {
        return comparisonLog;
    }

    @Override
    public void reportLost(int partition) {
        reporter.putEntry(partition, ProgressReport.Kind.COPY_STARTED, 0);
    }

    @Override
    public void stopReports(Runnable onStopped) {
        reporter.close();
        witnessFile.flushContents(onStopped);
    }

    public void close() {
        checkTimer.cancel();
        feed.close();
        reporter.close();
        comparisonLog.close();
    }

    /** Returns the replicas in an order that differs between stores. */
    private List<NodeId> listReplicas() {
        List<NodeId> replicas = new ArrayList<>(context.topology().getNodes(Role.COMMITLOG));
        Collections.rotate(replicas, -context.nodeId().index());
        return replicas;
    }

    private long getReceivedPosition(int partition) {
        Subscription subscription = subscriptions.get(partition);
        return subscription == null ? 0 : subscription.position;
    }

    private void cancelSubscription(int partition) {
        Subscription subscription = subscriptions.remove(partition);
        if (subscription != null) {
            subscription.isCancelled = true;
        }
    }

    private void sendFollow(Subscription subscription) {
        subscription.followNumber = ++followCount;
        feed.send(new FeedRequest.Follow(subscription.partition, subscription.position));
    }

    private void grantCredit() {
        if (!isPaused && ungrantedBytes >= WINDOW_BYTES / 8) {
            feed.send(new FeedRequest.AddCredit(ungrantedBytes));
            ungrantedBytes = 0;
        }
    }

    /** A follower that is partitioned from the leader, or has a slow disk, still sends heartbeats. */
    private void checkReplica() {
        // Another replica would send the same large record from its start.
        isSelectionDeferred = feed.hasPartialMessage()
                && replica != null
                && !context.slowNodes().contains(replica);
        if (!isSelectionDeferred) {
            selectReplica();
        }
        selector.recordLeaderPosition(reporter.getLeaderPosition());
    }

    private void selectReplica() {
        if (replica != null && replicaPosition.isPresent()) {
            NodeId target = selector.selectReplica(
                    replica,
                    replicaPosition.getAsLong(),
                    reporter.findLeader().orElse(replica),
                    reporter.listResponsiveFollowers());
            if (!target.equals(replica)) {
                replicaPosition = OptionalLong.empty();
                feed.switchPeer(Optional.of(target));
            }
        }
    }

    private void deliverSlice(FeedMessage message, FeedMessage.Slice slice) {
        Subscription subscription = subscriptions.get(slice.partition());
        var cursor = new RecordCursor(slice.records(), slice.records().length);
        // Any callback may cancel the subscription.
        while (subscription != null && subscription.isServedBy(message) && cursor.readNext()) {
            subscription.position = cursor.getPosition();
            subscription.hasWatermark = false;
            cursor.deliverRecord(slice.partition(), listener);
        }
    }

    private void deliverTruncation(FeedMessage message, int partition) {
        Subscription subscription = subscriptions.get(partition);
        if (subscription != null && subscription.isServedBy(message)) {
            cancelSubscription(partition);
            reportLost(partition);
            listener.onTruncated(partition);
        }
    }

    /** A disk that was absent when a rollback was accepted can be ahead of the copy from which the log has continued. */
    private void deliverDiscardedHistory(FeedMessage message, int partition) {
        Subscription subscription = subscriptions.get(partition);
        if (subscription != null && subscription.isServedBy(message)) {
            discardHistory(partition);
        }
    }

    private void deliverUnconfirmedHistory(FeedMessage message, int partition) {
        Subscription subscription = subscriptions.get(partition);
        if (subscription != null && subscription.isServedBy(message)) {
            listener.onHistoryUnconfirmed(partition);
        }
    }

    /** The incarnations also show a rollback whose record the log has lost in a later one. */
    private void cancelDiscardedHistories(RecoveryState state) {
        for (Subscription subscription : new ArrayList<>(subscriptions.values())) {
            if (QualifiedPosition.isDiscardedPosition(state.incarnationStarts(), subscription.position)) {
                discardHistory(subscription.partition);
            }
        }
    }

    private void discardHistory(int partition) {
        unfollowPartition(partition);
        listener.onHistoryDiscarded(partition);
    }

    private void deliverWatermarks(FeedMessage message) {
        var laggingPartitions = new BitSet();
        message.laggingPartitions().forEach(laggingPartitions::set);
        for (Subscription subscription : new ArrayList<>(subscriptions.values())) {
            long watermark = laggingPartitions.get(subscription.partition)
                    ? subscription.position
                    : Math.max(subscription.position, message.position());
            if (subscription.isServedBy(message) && (watermark > subscription.position || !subscription.hasWatermark)) {
                subscription.position = watermark;
                subscription.hasWatermark = true;
                listener.onWatermark(subscription.partition, watermark);
            }
        }
    }

    private final class FeedHandler implements FailoverConnection.Listener<FeedMessage> {
        @Override
        public void onConnect(NodeId peer) {
            replica = peer;
            replicaPosition = OptionalLong.empty();
            followCount = 0;
            ungrantedBytes = WINDOW_BYTES;
            feed.send(new FeedRequest.ExpectHistory(witnessFile.getWitness()));
            subscriptions.values().forEach(RecordFeedClient.this::sendFollow);
            grantCredit();
        }

        @Override
        public void onMessage(FeedMessage message) {

            replicaPosition = OptionalLong.of(message.position());
            highestReplicaPosition = Math.max(highestReplicaPosition, message.position());
            witnessFile.advanceWitness(new QualifiedPosition(message.position(), message.incarnation()));
            message.recoveryState().ifPresent(state -> {
                witnessFile.advanceRecoveryState(state);
                cancelDiscardedHistories(state);
            });
            message.discardedPartitions().forEach(partition -> deliverDiscardedHistory(message, partition));
            message.unconfirmedPartitions().forEach(partition -> deliverUnconfirmedHistory(message, partition));
            for (PartitionHistory.Entry entry : message.histories()) {
                if (subscriptions.containsKey(entry.partition())) {
                    listener.onBranchChosen(entry.partition(), entry.history().branchPosition());
                }
            }
            for (FeedMessage.Slice slice : message.slices()) {
                ungrantedBytes += slice.records().length;
                deliverSlice(message, slice);
            }
            message.truncatedPartitions().forEach(partition -> deliverTruncation(message, partition));
            deliverWatermarks(message);
            grantCredit();
            if (isSelectionDeferred) {
                isSelectionDeferred = false;
                selectReplica();
            }
        }
    }
}
