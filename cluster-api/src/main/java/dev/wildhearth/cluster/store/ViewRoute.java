package dev.wildhearth.cluster.store;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A gateway's subscriptions in one partition, which are all at one store. */
final class ViewRoute {
    /** A move of all routes can take seconds, so a waiting login goes first, and then the views that change the most. */
    static final Comparator<ViewRoute> MOVE_ORDER = Comparator.<ViewRoute, Boolean>comparing(
                    route -> route.awaitsPlayer)
            .thenComparingDouble(route -> route.recentDeltaCount)
            .reversed();

    /** Halves {@link #recentDeltaCount} in about 3.5 s. */
    private static final double DECAY_PER_CHECK = 0.99;

    private final int partition;
    private final ViewSource.Listener listener;
    private final Long2ObjectOpenHashMap<Subscription> subscriptions = new Long2ObjectOpenHashMap<>();

    /** Stores that recently reported the partition as unavailable. */
    final List<ViewLink> refusingLinks = new ArrayList<>();

    private @Nullable ViewLink link;
    private long lastRequestId;

    /** The last watermark from {@link #link}. It holds for active subscriptions only. */
    private long watermark;

    /** Contents from before this position may be from a copy that has been replaced. */
    private long decisionPosition;

    /** The subscriptions that are neither active nor suspended. */
    private int inactiveCount;

    private double recentDeltaCount;

    /** Whether a player record has been requested since the last snapshot of one. */
    private boolean awaitsPlayer;

    private static final class Subscription {
        /** Identifies the latest request, because replies to earlier ones may still arrive. */
        long requestId;

        /** Whether the current store has answered a request. Until then, deltas are ignored. */
        boolean isActive;

        /** Whether the current store's answer was unusable. The next request ends this state. */
        boolean isSuspended;

        /** Whether the next snapshot may differ from what was delivered under the same version. */
        boolean isSuspect;

        /** Whether a decision has invalidated the delivered contents, so that the next snapshot may have a lower version. */
        boolean isInvalidated;

        boolean awaitsSnapshot;
        /** Set until the first answer, if the subscriber needs no snapshot of an unedited chunk. */
        @Nullable
        LongConsumer onUnedited;

        boolean requestsBlocksOnly;
        /** Whether the latest snapshot was of blocks only, so that deltas may skip versions. */
        boolean hasBlocksOnly;
        /** The version of the next delta. */
        long nextVersion;

        /** The version of the last delta that was taken from a reply. The store repeats those up to it. */
        long offeredVersion;

        /** The highest position requested or delivered. No store may serve an older state. */
        long minPosition;

        long watermark;
    }

    ViewRoute(int partition, ViewSource.Listener listener) {
        this.partition = partition;
        this.listener = listener;
    }

    int getPartition() {
        return partition;
    }

    boolean isRoutedTo(@Nullable ViewLink candidate) {
        return Objects.equals(link, candidate);
    }

    boolean hasLink() {
        return link != null;
    }

    boolean isEmpty() {
        return subscriptions.isEmpty();
    }

    void decayDeltaCount() {
        recentDeltaCount *= DECAY_PER_CHECK;
    }

    /** Returns the number of requests that a healthy store has yet to answer. */
    int countOutstandingRequests() {
        return link != null && link.isHealthy() ? inactiveCount : 0;
    }

    void subscribe(ResourceId resourceId, long minPosition, boolean isBlocksOnly) {
        Subscription subscription = subscriptions.computeIfAbsent(resourceId.value(), _ -> {
            inactiveCount++;
            return new Subscription();
        });
        // Deltas continue until the new snapshot, so that the viewers who have the resource see no gap.
        if (minPosition > Math.max(subscription.minPosition, computeWatermark(subscription))) {
            deactivate(subscription);
        }
        awaitsPlayer |= !resourceId.isChunk();
        subscription.awaitsSnapshot = true;
        subscription.onUnedited = null;
        subscription.requestsBlocksOnly = isBlocksOnly;
        subscription.minPosition = Math.max(subscription.minPosition, minPosition);
        sendRequest(resourceId, subscription);
    }

    /** Resumes from version 0, which a store accepts only if the chunk's block version is 0. */
    void subscribeToEditedBlocks(ResourceId chunkId, long minPosition, LongConsumer onUnedited) {
        var subscription = new Subscription();
        if (subscriptions.putIfAbsent(chunkId.value(), subscription) != null) {
            throw new IllegalStateException("chunk is already subscribed: chunkId=" + chunkId);
        }
        inactiveCount++;
        subscription.onUnedited = onUnedited;
        subscription.requestsBlocksOnly = true;
        subscription.hasBlocksOnly = true;
        subscription.nextVersion = 1;
        subscription.minPosition = minPosition;
        sendRequest(chunkId, subscription);
    }

    void unsubscribe(ResourceId resourceId) {
        Subscription subscription = subscriptions.remove(resourceId.value());
        if (subscription == null) {
            return;
        }
        inactiveCount -= subscription.isActive || subscription.isSuspended ? 0 : 1;
        if (link != null) {
            link.queueCommand(new ViewProtocol.Unsubscribe(resourceId));
        }
    }

    long getWatermark(ResourceId resourceId) {
        Subscription subscription = subscriptions.get(resourceId.value());
        return subscription == null ? 0 : computeWatermark(subscription);
    }

    /** Moves all subscriptions to {@code newLink}, which sends snapshots only of resources that have changed. */
    void switchLink(@Nullable ViewLink newLink) {
        if (link != null) {
            link.queueCommand(new ViewProtocol.UnsubscribePartition(partition));
        }
        link = newLink;
        subscriptions.long2ObjectEntrySet().fastForEach(entry -> {
            deactivate(entry.getValue());
            sendRequest(new ResourceId(entry.getLongKey()), entry.getValue());
        });
        watermark = 0;
    }

    /** Loads all contents again, because a copy was replaced or a branch was chosen at {@code position}. */
    void applyDecision(long position) {
        if (position > decisionPosition) {
            decisionPosition = position;
            subscriptions.long2ObjectEntrySet().fastForEach(entry -> {
                entry.getValue().isInvalidated = true;
                requestReplacement(new ResourceId(entry.getLongKey()), entry.getValue());
            });
        }
    }

    /** Returns false if the snapshot is older than the delivered contents, so that one of two copies is wrong. */
    boolean handleSnapshot(ViewProtocol.Snapshot snapshot) {
        Subscription subscription = activate(snapshot.image().resourceId(), snapshot.requestId(), snapshot.position());
        if (subscription == null) {
            return true;
        }
        long nextVersion = snapshot.image().readVersion() + 1;
        if (nextVersion < subscription.nextVersion && !snapshot.isNewBranch() && !subscription.isInvalidated) {
            suspendSubscription(subscription);
            reportMismatch();
            return false;
        }
        awaitsPlayer &= snapshot.image().resourceId().isChunk();
        subscription.awaitsSnapshot = false;
        subscription.onUnedited = null;
        subscription.hasBlocksOnly = subscription.requestsBlocksOnly;
        subscription.nextVersion = nextVersion;
        if (snapshot.isNewBranch() || subscription.isSuspect) {
            subscription.offeredVersion = 0;
            subscription.isSuspect = false;
            subscription.isInvalidated = false;
            listener.onBranchChosen(snapshot.image().resourceId());
        }
        listener.onSnapshot(snapshot.image(), snapshot.position());
        return true;
    }

    void handleTerrainFailure(ViewProtocol.TerrainFailed failure) {
        Subscription subscription = subscriptions.get(failure.chunkId().value());
        if (subscription != null && subscription.requestId == failure.requestId()) {
            suspendSubscription(subscription);
        }
    }

    private void suspendSubscription(Subscription subscription) {
        deactivate(subscription);
        inactiveCount--;
        subscription.isSuspended = true;
    }

    private void requestReplacement(ResourceId resourceId, Subscription subscription) {
        subscription.isSuspect = true;
        subscription.awaitsSnapshot = true;
        sendRequest(resourceId, subscription);
    }

    private void reportMismatch() {
        requireNonNull(link).queueCommand(new ViewProtocol.ReportMismatch(partition));
    }

    void handleResumption(ViewProtocol.Resumed resumed) {
        Subscription subscription = activate(resumed.resourceId(), resumed.requestId(), resumed.position());
        if (subscription != null && subscription.onUnedited != null) {
            LongConsumer onUnedited = subscription.onUnedited;
            subscription.onUnedited = null;
            onUnedited.accept(resumed.position());
        }
    }

    void handleDelta(ViewLink source, ResourceDelta delta, long position) {
        Subscription subscription = subscriptions.get(delta.resourceId().value());
        if (subscription == null
                || !subscription.isActive
                || !isRoutedTo(source)
                || delta.version() <= subscription.offeredVersion) {
            return;
        }
        boolean isNextVersion = subscription.hasBlocksOnly
                ? delta.version() >= subscription.nextVersion
                : delta.version() == subscription.nextVersion;
        if (isNextVersion && listener.canApplyDelta(delta)) {
            deliverDelta(subscription, delta, position);
        } else {
            reportMismatch();
            deactivate(subscription);
            requestReplacement(delta.resourceId(), subscription);
        }
    }

    /** Returns whether the subscriber has the resource, but could get {@code committed} only from the store. */
    boolean mustWaitForStore(CommittedDelta committed) {
        Subscription subscription =
                subscriptions.get(committed.delta().resourceId().value());
        return subscription != null
                && committed.delta().version() >= subscription.nextVersion
                && !isSuccessor(subscription, committed)
                && (!subscription.hasBlocksOnly || committed.changesBlocks());
    }

    boolean tryApplyOffer(CommittedDelta committed, long position) {
        ResourceDelta delta = committed.delta();
        Subscription subscription = subscriptions.get(delta.resourceId().value());
        if (subscription == null || !isSuccessor(subscription, committed) || !listener.canApplyDelta(delta)) {
            return false;
        }
        subscription.offeredVersion = delta.version();
        deliverDelta(subscription, delta, position);
        return true;
    }

    /** Returns false while a request is outstanding, because its answer may be older than the delta. */
    private static boolean isSuccessor(Subscription subscription, CommittedDelta committed) {
        if (!subscription.isActive || subscription.awaitsSnapshot) {
            return false;
        }
        long version = committed.delta().version();
        return subscription.hasBlocksOnly
                ? committed.previousBlockVersion() < subscription.nextVersion && version >= subscription.nextVersion
                : version == subscription.nextVersion;
    }

    private void deliverDelta(Subscription subscription, ResourceDelta delta, long position) {
        subscription.nextVersion = delta.version() + 1;
        subscription.minPosition = Math.max(subscription.minPosition, position);
        recentDeltaCount++;
        listener.onDelta(delta, position);
    }

    void handleWatermark(ViewLink source, long position) {
        if (isRoutedTo(source)) {
            watermark = position;
        }
    }

    private @Nullable Subscription activate(ResourceId resourceId, long requestId, long position) {
        Subscription subscription = subscriptions.get(resourceId.value());
        if (subscription == null || subscription.requestId != requestId) {
            return null;
        }
        inactiveCount -= subscription.isActive ? 0 : 1;
        subscription.isActive = true;
        subscription.minPosition = position;
        subscription.watermark = position;
        return subscription;
    }

    private void deactivate(Subscription subscription) {
        subscription.watermark = computeWatermark(subscription);
        subscription.minPosition = Math.max(subscription.minPosition, subscription.watermark);
        inactiveCount += subscription.isActive ? 1 : 0;
        subscription.isActive = false;
    }

    private long computeWatermark(Subscription subscription) {
        return subscription.isActive ? Math.max(subscription.watermark, watermark) : subscription.watermark;
    }

    private void sendRequest(ResourceId resourceId, Subscription subscription) {
        subscription.requestId = ++lastRequestId;
        subscription.minPosition = Math.max(subscription.minPosition, decisionPosition);
        inactiveCount += subscription.isSuspended ? 1 : 0;
        subscription.isSuspended = false;
        if (link != null) {
            link.queueCommand(new ViewProtocol.Subscribe(
                    resourceId,
                    subscription.requestId,
                    subscription.minPosition,
                    subscription.awaitsSnapshot ? 0 : subscription.nextVersion,
                    subscription.requestsBlocksOnly));
        }
    }
}
