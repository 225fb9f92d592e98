package dev.wildhearth.cluster.store;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A gateway's subscriptions in one partition, which are all at one store. A majority of the copies confirms how each starts. */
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
    private final StoreReadClient reader;

    /** Runs if a snapshot is older than the delivered contents. */
    private final BiConsumer<ViewRoute, ViewLink> onOlderSnapshot;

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

    /** The subscriptions that have had their first event. */
    private int startedCount;

    /** Those of them for which {@link #watermark} does not hold. */
    private int interruptedCount;

    /** A lower bound on the watermarks of the interrupted subscriptions. */
    private long interruptedWatermark;

    private double recentDeltaCount;

    /** Whether a player record has been requested since the last snapshot of one. */
    private boolean awaitsPlayer;

    private static final class Subscription {
        /** Identifies the latest request, because replies to earlier ones may still arrive. */
        long requestId;

        /** Whether the current store has answered a request. Until then, deltas are ignored. */
        boolean isActive;

        /** Whether the current store's answer is unusable or unconfirmed. The next request ends this state. */
        boolean isSuspended;

        /** Whether only the current store has said that nothing was missed. The watermark waits meanwhile. */
        boolean isUnconfirmed;

        boolean isStarted;
        boolean isInterrupted;

        @Nullable
        ViewConfirmation confirmation;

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

        /** The version of the last delta that was taken from a reply or from other copies. The store repeats those up to it. */
        long offeredVersion;

        /** The highest position requested or delivered. No store may serve an older state. */
        long minPosition;

        long watermark;
    }

    ViewRoute(
            int partition,
            ViewSource.Listener listener,
            StoreReadClient reader,
            BiConsumer<ViewRoute, ViewLink> onOlderSnapshot) {
        this.reader = reader;
        this.onOlderSnapshot = onOlderSnapshot;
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
        cancelConfirmation(subscription);
        inactiveCount -= subscription.isActive || subscription.isSuspended ? 0 : 1;
        startedCount -= subscription.isStarted ? 1 : 0;
        interruptedCount -= subscription.isInterrupted ? 1 : 0;
        if (link != null) {
            link.queueCommand(new ViewProtocol.Unsubscribe(resourceId));
        }
    }

    long getWatermark(ResourceId resourceId) {
        Subscription subscription = subscriptions.get(resourceId.value());
        return subscription == null ? 0 : computeWatermark(subscription);
    }

    long getMinWatermark() {
        if (startedCount == 0) {
            return Long.MAX_VALUE;
        }
        if (interruptedCount == 0) {
            return watermark;
        }
        return interruptedCount == startedCount ? interruptedWatermark : Math.min(watermark, interruptedWatermark);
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
            listener.onDecision(partition, position);
            subscriptions.long2ObjectEntrySet().fastForEach(entry -> {
                entry.getValue().isInvalidated = true;
                requestReplacement(new ResourceId(entry.getLongKey()), entry.getValue());
            });
        }
    }

    void handleSnapshot(ViewProtocol.Snapshot snapshot) {
        ResourceId resourceId = snapshot.image().resourceId();
        Subscription subscription = findRequester(resourceId, snapshot.requestId());
        if (subscription == null) {
            return;
        }
        includeAnswerPosition(snapshot.position());
        var confirmation = new ViewConfirmation();
        subscription.confirmation = confirmation;
        if (!subscription.isActive) {
            suspendSubscription(subscription);
        }
        var content = new ReadProtocol.Image(snapshot.image(), 0, snapshot.position());
        // The callback must not retain the snapshot, which the reader may drop.
        boolean isNewBranch = snapshot.isNewBranch();
        long storeVersion = snapshot.image().readVersion();
        confirmation.cancellation = reader.confirmVote(
                new ReadProtocol.ReadView(resourceId, subscription.requestsBlocksOnly),
                snapshot.position(),
                requireNonNull(link).getStore(),
                snapshot.digest().map(digest -> new ReadProtocol.Vote(digest, Optional.of(content))),
                false,
                (agreed, position) -> {
                    subscription.confirmation = null;
                    ResourceImage image = ((ReadProtocol.Image) agreed).image();
                    if (resourceId.isChunk() && image.terrain().length == 0) {
                        suspendSubscription(subscription);
                        return;
                    }
                    confirmation
                            .applyDeltas(
                                    new ViewProtocol.Snapshot(
                                            subscription.requestId, image, position, isNewBranch, Optional.empty()),
                                    subscription.requestsBlocksOnly)
                            .ifPresentOrElse(
                                    current -> deliverSnapshot(subscription, current, storeVersion),
                                    () -> replaceContents(resourceId, subscription));
                });
    }

    /** The store continues with the deltas after {@code storeVersion}. */
    private void deliverSnapshot(Subscription subscription, ViewProtocol.Snapshot snapshot, long storeVersion) {
        activate(subscription, snapshot.position());
        long nextVersion = snapshot.image().readVersion() + 1;
        if (nextVersion < subscription.nextVersion && !snapshot.isNewBranch() && !subscription.isInvalidated) {
            suspendSubscription(subscription);
            reportMismatch();
            onOlderSnapshot.accept(this, requireNonNull(link));
            return;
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
        if (nextVersion - 1 > storeVersion) {
            subscription.offeredVersion = nextVersion - 1;
        }
        startSubscription(subscription);
        listener.onSnapshot(snapshot.image(), snapshot.position());
    }

    void handleTerrainFailure(ViewProtocol.TerrainFailed failure) {
        Subscription subscription = findRequester(failure.chunkId(), failure.requestId());
        if (subscription != null) {
            suspendSubscription(subscription);
        }
    }

    private void suspendSubscription(Subscription subscription) {
        deactivate(subscription);
        inactiveCount -= subscription.isSuspended ? 0 : 1;
        subscription.isSuspended = true;
    }

    private static void cancelConfirmation(Subscription subscription) {
        if (subscription.confirmation != null) {
            subscription.confirmation.cancellation.run();
            subscription.confirmation = null;
        }
    }

    void replaceContents(ResourceId resourceId) {
        replaceContents(resourceId, subscriptions.get(resourceId.value()));
    }

    private void replaceContents(ResourceId resourceId, Subscription subscription) {
        reportMismatch();
        deactivate(subscription);
        requestReplacement(resourceId, subscription);
    }

    private void requestReplacement(ResourceId resourceId, Subscription subscription) {
        subscription.isSuspect = true;
        subscription.awaitsSnapshot = true;
        sendRequest(resourceId, subscription);
    }

    private void reportMismatch() {
        if (link != null) {
            link.queueCommand(new ViewProtocol.ReportMismatch(partition));
        }
    }

    /** The store may have an old row. Contents that were confirmed before stay in use while a majority checks that. */
    void handleResumption(ViewProtocol.Resumed resumed) {
        Subscription subscription = findRequester(resumed.resourceId(), resumed.requestId());
        if (subscription == null) {
            return;
        }
        includeAnswerPosition(resumed.position());
        var confirmation = new ViewConfirmation();
        subscription.confirmation = confirmation;
        LongConsumer onUnedited = subscription.onUnedited;
        if (onUnedited == null) {
            long confirmedWatermark = computeWatermark(subscription);
            activate(subscription, resumed.position());
            subscription.watermark = confirmedWatermark;
            subscription.isUnconfirmed = true;
            updateInterruption(subscription);
        } else {
            suspendSubscription(subscription);
        }
        ViewLink source = requireNonNull(link);
        confirmation.cancellation = reader.confirmVote(
                new ReadProtocol.ReadVersion(resumed.resourceId(), subscription.requestsBlocksOnly),
                resumed.position(),
                source.getStore(),
                resumed.digest()
                        .map(digest ->
                                new ReadProtocol.Vote(digest, Optional.of(new ReadProtocol.Version(digest.version())))),
                onUnedited == null && resumed.resourceId().isChunk(),
                (agreed, _) -> {
                    subscription.confirmation = null;
                    if (((ReadProtocol.Version) agreed).version() >= subscription.nextVersion) {
                        subscription.awaitsSnapshot = true;
                        sendRequest(resumed.resourceId(), subscription);
                    } else if (onUnedited == null) {
                        subscription.isUnconfirmed = false;
                        subscription.watermark = resumed.position();
                        updateInterruption(subscription);
                    } else {
                        activate(subscription, resumed.position());
                        subscription.onUnedited = null;
                        startSubscription(subscription);
                        onUnedited.accept(resumed.position());
                        confirmation.deltas.forEach(
                                buffered -> handleDelta(source, buffered.delta(), buffered.position()));
                    }
                });
    }

    void handleDelta(ViewLink source, ResourceDelta delta, long position) {
        Subscription subscription = subscriptions.get(delta.resourceId().value());
        if (subscription == null || !isRoutedTo(source)) {
            return;
        }
        if (subscription.isActive && subscription.isUnconfirmed && !subscription.awaitsSnapshot) {
            // A store forwards no delta that does not fit its version.
            subscription.isUnconfirmed = false;
            updateInterruption(subscription);
            cancelConfirmation(subscription);
        }
        if (subscription.confirmation != null && !subscription.confirmation.tryAddDelta(delta, position)) {
            sendRequest(delta.resourceId(), subscription);
        }
        if (!subscription.isActive || delta.version() <= subscription.offeredVersion) {
            return;
        }
        boolean isNextVersion = subscription.hasBlocksOnly
                ? delta.version() >= subscription.nextVersion
                : delta.version() == subscription.nextVersion;
        if (isNextVersion && listener.canApplyDelta(delta)) {
            deliverDelta(subscription, delta, position);
        } else {
            replaceContents(delta.resourceId(), subscription);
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

    private @Nullable Subscription findRequester(ResourceId resourceId, long requestId) {
        Subscription subscription = subscriptions.get(resourceId.value());
        return subscription != null && subscription.requestId == requestId ? subscription : null;
    }

    private void activate(Subscription subscription, long position) {
        inactiveCount -= subscription.isActive || subscription.isSuspended ? 0 : 1;
        subscription.isSuspended = false;
        subscription.isUnconfirmed = false;
        subscription.isActive = true;
        subscription.minPosition = position;
        subscription.watermark = position;
        updateInterruption(subscription);
    }

    private void deactivate(Subscription subscription) {
        subscription.watermark = computeWatermark(subscription);
        subscription.minPosition = Math.max(subscription.minPosition, subscription.watermark);
        inactiveCount += subscription.isActive ? 1 : 0;
        subscription.isActive = false;
        updateInterruption(subscription);
    }

    /** An answer follows all deltas up to its position. An idle store sends no watermark that it has sent before. */
    private void includeAnswerPosition(long position) {
        watermark = Math.max(watermark, position);
    }

    private void startSubscription(Subscription subscription) {
        startedCount += subscription.isStarted ? 0 : 1;
        subscription.isStarted = true;
    }

    private void updateInterruption(Subscription subscription) {
        boolean isInterrupted = subscription.isStarted && (!subscription.isActive || subscription.isUnconfirmed);
        if (isInterrupted) {
            interruptedWatermark = interruptedCount == 0
                    ? subscription.watermark
                    : Math.min(interruptedWatermark, subscription.watermark);
        }
        interruptedCount += (isInterrupted ? 1 : 0) - (subscription.isInterrupted ? 1 : 0);
        subscription.isInterrupted = isInterrupted;
    }

    private long computeWatermark(Subscription subscription) {
        return subscription.isActive && !subscription.isUnconfirmed
                ? Math.max(subscription.watermark, watermark)
                : subscription.watermark;
    }

    private void sendRequest(ResourceId resourceId, Subscription subscription) {
        cancelConfirmation(subscription);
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
