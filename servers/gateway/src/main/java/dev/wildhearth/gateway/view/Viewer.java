package dev.wildhearth.gateway.view;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.gateway.link.LinkPacer;
import dev.wildhearth.protocol.CachedChunks;
import dev.wildhearth.protocol.ChunkVersion;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The committed state that one connection sees: chunks, open containers and the player's own record. A flush calls
 * {@link #writeChanges} and then {@link #writeSnapshots}, for separate frames, so that no change waits for a snapshot.
 * Each frame brings every part to the state of the gateway's copy, which has whole edits, or reports it as stale.
 */
public final class Viewer {
    public static final int MAX_OPEN_CONTAINERS = 256;

    /** The square with a radius of 2. */
    private static final int NEAR_CHUNK_COUNT = 25;

    private final ViewService service;
    private final ChunkView chunks;
    private final ContainerView containers;
    private final @Nullable EntityView entities;
    private final StatusReporter statuses;
    private final PlayerEntry player;
    private final ChangeReader<PlayerEntry> playerReader;
    private final @Nullable EffectReporter effects;
    private final SnapshotBudget budget;
    private final ViewAllowance allowance;
    private final LoadScheduler loadScheduler;
    private final FlushRequester flushRequester;
    private boolean isLoadScheduled;
    private boolean loadsWholeView;
    private @Nullable Runnable loadListener;
    private boolean needsPlayerSnapshot = true;
    private boolean isFirstFlush = true;

    /** Null unless changes of the player's record wait for the link. */
    private @Nullable HeldPlayerUpdate heldUpdate;

    private long seenOwnChangeCount;

    /** The client has yet to learn that its inventory includes this edit, or 0. */
    private long unconfirmedSequenceNumber;

    /** These two let most flushes skip the views that have nothing to do, and so their cache misses. */
    private boolean needsChunks = true;

    private boolean hasHeldChanges;
    private boolean hasOpenContainers;
    private Actor actor;
    private int radiusChunks;

    /**
     * Creates a viewer that has sent nothing yet.
     *
     * @param minPosition the log position before which no state is shown
     * @param effects null unless the client predicts its edits
     */
    public Viewer(
            ViewService service,
            PlayerEntry player,
            Actor actor,
            int radiusChunks,
            Set<Feature> features,
            long minPosition,
            @Nullable EffectReporter effects,
            ViewAllowance allowance,
            FlushRequester flushRequester) {
        loadScheduler = service.getLoadScheduler();
        this.player = player;
        this.allowance = allowance;
        this.service = service;
        this.actor = actor;
        this.radiusChunks = radiusChunks;
        this.flushRequester = flushRequester;
        this.effects = effects;
        Predicate<ChunkEntry> mayShow = effects == null ? _ -> true : effects::mayShow;
        statuses = new StatusReporter(
                service.getSequencer().getFrontier(),
                features.contains(Feature.PART_STATUSES),
                player.resourceId,
                flushRequester::requestDistantFlush);
        chunks = new ChunkView(
                service,
                service.createSquare(actor.position().getChunkId(), radiusChunks),
                features,
                minPosition,
                mayShow,
                allowance,
                statuses,
                flushRequester);
        containers = new ContainerView(service.getChunkCache(), mayShow, allowance, statuses, flushRequester);
        playerReader = new ChangeReader<>(ServerFrame.PLAYER_UPDATES_FIELD_NUMBER, flushRequester, _ -> {
            needsPlayerSnapshot = true;
            statuses.requestInventoryReport();
        });
        entities = features.contains(Feature.ENTITIES)
                ? new EntityView(service, allowance, minPosition, flushRequester)
                : null;
        budget = service.createBudget();
    }

    /** Records the client's copies. It adds the distant ones to {@code welcome} as unloaded, or all if {@code areDiscarded}. */
    public void addKnownChunks(List<ChunkVersion> knownChunks, boolean areDiscarded, ServerFrame.Builder welcome) {
        chunks.addKnownChunks(knownChunks, areDiscarded, welcome);
    }

    /** Until this call, only the nearest chunks are loaded. {@code onLoaded} runs once, when no chunk is missing. */
    public void loadWholeView(Runnable onLoaded) {
        loadsWholeView = true;
        loadListener = onLoaded;
        needsChunks = true;
        flushRequester.requestLoadFlush();
    }

    /** Records the client's answer to the last report of the view's area. Returns false if none is outstanding. */
    public boolean tryAddCachedChunks(CachedChunks offer) {
        if (needsChunks) {
            flushRequester.requestLoadFlush();
        }
        return chunks.tryAddCachedChunks(offer);
    }

    /** Records a radius, which the next flush applies and reports. */
    public void setRadius(int newRadiusChunks) {
        radiusChunks = newRadiusChunks;
        chunks.requestAreaReport();
        needsChunks = true;
        flushRequester.requestDelayedFlush();
    }

    /** Records a move, which the next flush applies to the view. Returns whether the player is in another chunk. */
    public boolean moveActor(Actor movedActor) {
        actor = movedActor;
        if (hasOpenContainers) {
            containers.checkReach(actor);
            if (containers.hasPendingContainers()) {
                flushRequester.requestDelayedFlush();
            }
        }
        boolean isInOtherChunk = !chunks.isCenteredOn(actor.position().getChunkId());
        needsChunks |= isInOtherChunk;
        return isInOtherChunk;
    }

    /**
     * Makes a flush answer with a refusal, or with a snapshot that includes {@code minLogPosition}. Returns false if too
     * many containers are open.
     */
    public boolean tryOpenContainer(BlockPosition position, long minLogPosition) {
        hasOpenContainers = true;
        return containers.tryOpenContainer(position, minLogPosition);
    }

    /** Replaces the entities whose containers are shown. It has no effect without {@code Feature.ENTITIES}. */
    public void requestEntityContainers(List<Long> entityIds) {
        if (entities != null) {
            entities.requestContainers(entityIds);
        }
    }

    /** Tells the client of each part of the view once that includes the given edit. Changes continue meanwhile. */
    public void reloadView(long minLogPosition, long sequenceNumber) {
        chunks.reloadChunks(minLogPosition, sequenceNumber);
        containers.reloadContainers(minLogPosition, sequenceNumber);
        needsChunks = true;
        unconfirmedSequenceNumber = sequenceNumber;
    }

    public void closeContainer(BlockPosition position) {
        containers.closeContainer(position);
    }

    /** Returns whether the latest flush left changes of chunks unsent. */
    public boolean hasHeldChanges() {
        return hasHeldChanges;
    }

    /** Loads the objects that every flush reads into the processor's cache. The result is meaningless. */
    public int prefetchViews() {
        return (budget.hasRemaining() ? 1 : 0)
                + (statuses.isReportDue(false, true) ? 1 : 0)
                + (playerReader.hasUnsentChanges() ? 1 : 0)
                + chunks.getReader().prefetchArrays()
                + (entities == null ? 0 : entities.prefetchNotification());
    }

    /** Like {@link #prefetchViews}, for what {@link #moveActor} reads. */
    public int prefetchCenter() {
        return chunks.getReader().prefetchArrays();
    }

    /** Like {@link #prefetchViews}, for the unsent changes of chunks. */
    public int prefetchChanges() {
        return chunks.getReader().prefetchLogs() + (entities == null ? 0 : entities.prefetchChanges());
    }

    /**
     * Writes unsent changes. Those of chunks wait while the link has no capacity. If even the socket is congested, the
     * others are dropped and later replaced by snapshots.
     */
    public void writeChanges(FrameBuilder frame, long queuedBytes, LinkPacer link) {
        int startBytes = frame.getSizeBytes();
        boolean isCongested = budget.detectCongestion(queuedBytes);
        needsChunks |= chunks.applyDecisions(frame);
        needsChunks |= !chunks.writeChanges(frame, isCongested ? 0 : link.getChangeCapacity());
        if (hasHeldChanges || chunks.hasUnsentChanges()) {
            statuses.requestChunkReport();
        }
        hasHeldChanges = chunks.hasUnsentChanges();
        if (hasHeldChanges) {
            link.markLimited();
        }
        needsChunks |= isCongested;
        int sharedBytes = heldUpdate != null || playerReader.hasUnsentChanges()
                ? writePlayerChanges(frame, isCongested, link)
                : 0;
        if (entities != null) {
            entities.writeUpdates(frame, actor, radiusChunks, isCongested, link);
        }
        link.recordSharedOutput(sharedBytes);
        if (hasOpenContainers) {
            containers.writeUpdates(frame, actor, isCongested);
            hasOpenContainers = !containers.isEmpty();
        }
        if (needsPlayerSnapshot
                && !isCongested
                // The first frame has the welcome, for which the client waits only a few seconds.
                && !(isFirstFlush && player.hasLargeSnapshot())
                && allowance.hasRemaining()
                && service.getSequencer().isSettled(player.resourceId, player.settlePosition)) {
            needsPlayerSnapshot = false;
            int snapshotBytes = player.writeSnapshot(frame);
            allowance.chargeBytes(snapshotBytes);
            budget.recordQueuedSnapshot(snapshotBytes);
            statuses.recordInventorySnapshot();
            playerReader.subscribe(player.log);
        }
        isFirstFlush = false;
        if (unconfirmedSequenceNumber != 0
                && !needsPlayerSnapshot
                && requireNonNull(player.findRecord()).getLastSequenceNumber() >= unconfirmedSequenceNumber) {
            unconfirmedSequenceNumber = 0;
            player.writeSequenceNumber(frame);
        }
        if (statuses.isReportDue(frame.getSizeBytes() > startBytes, isCongested || hasHeldChanges)) {
            writeStatuses(frame);
        }
    }

    /**
     * The player's own changes go at once, and take all earlier ones with them. Those of others wait for the link's
     * shared capacity. Returns the bytes that count against that capacity.
     */
    private int writePlayerChanges(FrameBuilder frame, boolean isCongested, LinkPacer link) {
        int startBytes = frame.getSizeBytes();
        boolean isUrgent = seenOwnChangeCount != player.ownChangeCount || unconfirmedSequenceNumber != 0;
        seenOwnChangeCount = player.ownChangeCount;
        boolean mustWait = !isUrgent && link.getSharedCapacity() <= 0;
        if (heldUpdate == null && !mustWait) {
            playerReader.drainChanges(frame, isCongested);
            return isUrgent ? 0 : frame.getSizeBytes() - startBytes;
        }
        HeldPlayerUpdate update = heldUpdate == null ? new HeldPlayerUpdate() : heldUpdate;
        FrameBuilder changes = frame.getScratchBuilder();
        playerReader.drainChanges(changes, isCongested);
        update.addUpdates(changes.takeBytes());
        if (update.isFull() && !needsPlayerSnapshot) {
            playerReader.unsubscribe(player.log);
            needsPlayerSnapshot = true;
        }
        heldUpdate = null;
        statuses.requestInventoryReport();
        if (needsPlayerSnapshot) {
            return 0;
        }
        if (mustWait) {
            heldUpdate = update;
            link.markLimited();
            flushRequester.requestDelayedFlush();
        } else {
            update.writeUpdate(frame);
            frame.includePosition(player.getPosition());
        }
        return isUrgent ? 0 : frame.getSizeBytes() - startBytes;
    }

    /** Moves the view to the player, loads missing chunks and prefetches those ahead. Requests another flush while anything is missing. */
    public void writeSnapshots(FrameBuilder frame, long queuedBytes, LinkPacer link, long nowNanos) {
        if (needsChunks) {
            boolean isAreaCurrent =
                    chunks.tryUpdateArea(service.createSquare(actor.position().getChunkId(), radiusChunks), frame);
            budget.refill(queuedBytes, nowNanos);
            budget.setLinkCapacity(hasHeldChanges ? 0 : link.getSnapshotCapacity());
            if (allowance.hasRemaining()) {
                chunks.loadChunks(frame, budget, mayLoadWholeView() ? Integer.MAX_VALUE : NEAR_CHUNK_COUNT, nowNanos);
            }
            chunks.confirmChunks(frame, budget);
            if (statuses.isReportDue(frame.getSizeBytes() > 0, hasHeldChanges)) {
                writeStatuses(frame);
            }
            needsChunks =
                    hasHeldChanges || !isAreaCurrent || chunks.getMissingCount() > 0 || chunks.hasUnconfirmedChunks();
            if (loadListener != null && chunks.getMissingCount() == 0) {
                loadListener.run();
                loadListener = null;
            }
            link.recordSnapshots(
                    frame.getSizeBytes(), needsChunks && !hasHeldChanges && budget.isLinkCapacityExhausted());
            if (!needsChunks) {
                budget.finishLoad();
                chunks.prefetchChunks();
            } else if (budget.isLinkCapacityExhausted()) {
                link.markLimited();
            }
        }
        if (isLoading()
                && mayLoadWholeView()
                && !isLoadScheduled
                && !budget.isLinkSlow()
                && !link.isWaitingForReceipt()
                && allowance.hasRemaining()) {
            isLoadScheduled = loadScheduler.tryScheduleFlush(this::continueLoad);
        }
        if (isLoading() || hasHeldChanges || needsPlayerSnapshot || unconfirmedSequenceNumber != 0) {
            flushRequester.requestDelayedFlush();
        }
    }

    public void close() {
        chunks.close();
        containers.close();
        if (entities != null) {
            entities.close();
        }
        if (Objects.equals(player.effectReporter, effects)) {
            player.effectReporter = null;
        }
        playerReader.unsubscribe(player.log);
        statuses.close();
    }

    Actor getActor() {
        return actor;
    }

    /** Visits the resources whose copy at the client may lack changes that the gateway has, some of them repeatedly. */
    void forEachUndeliveredResource(Consumer<ResourceId> consumer) {
        chunks.forEachUndeliveredChunk(consumer);
        containers.forEachPosition(position -> {
            if (!containers.receivesChanges(position)) {
                consumer.accept(position.getChunkId());
            }
        });
        if (needsPlayerSnapshot || heldUpdate != null) {
            consumer.accept(player.resourceId);
        }
    }

    void forEachContainerChunk(Consumer<ResourceId> consumer) {
        containers.forEachPosition(position -> consumer.accept(position.getChunkId()));
    }

    boolean receivesChanges(ResourceId resourceId) {
        return resourceId.isChunk()
                ? chunks.isSynchronized(resourceId) || containers.receivesChangesIn(resourceId)
                : !needsPlayerSnapshot;
    }

    private void writeStatuses(FrameBuilder frame) {
        statuses.writeReport(frame, chunks, containers, !needsPlayerSnapshot && heldUpdate == null);
    }

    private boolean mayLoadWholeView() {
        return loadsWholeView && service.loadsDistantChunks();
    }

    private boolean isLoading() {
        return needsChunks || (hasOpenContainers && containers.hasPendingContainers());
    }

    private void continueLoad() {
        isLoadScheduled = false;
        if (isLoading()) {
            flushRequester.requestLoadFlush();
        }
    }
}
