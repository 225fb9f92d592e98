package dev.wildhearth.worker;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.PreparedEdit;
import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A player's edit. It runs only as the player's next sequence number, and records its outcome in the same commit. */
final class ActionTask extends PlayerTask {
    private static final Outcome EXPIRED = new Outcome(Outcome.Status.EXPIRED, "resources were unavailable");
    private static final Outcome SHED = new Outcome(Outcome.Status.EXPIRED, "worker is overloaded");
    private static final int CACHE_LINE_BYTES = 64;
    private static final int MAX_PREFETCH_BYTES = 512;

    private final PlayerRequest.Edit request;
    private final long arrivalNanos;
    private final boolean isInHotArea;
    /** Decoded on first use, so that a refused request costs little. */
    private @Nullable PreparedEdit edit;

    /** Present once the edit is to be recorded as expired without running its rule. */
    private @Nullable Outcome expiration;

    private int mutationCount;

    /** The cached player record had this edit's outcome, so {@link #edit} needs only that record. */
    private boolean isDuplicate;

    ActionTask(Session session, PlayerRequest.Edit request, GatewayConnection gateway, long arrivalNanos) {
        super(session, request, gateway);
        this.request = request;
        this.arrivalNanos = arrivalNanos;
        isInHotArea = session.services.placement().isHot(AreaId.ofChunk(request.anchorChunk()));
    }

    @Override
    @Nullable
    ResourceId findRemoteHotChunk() {
        if (isInHotArea || request.isRedirected()) {
            return null;
        }
        ResourceSet resources = getResources();
        for (int index = 0; index < resources.size(); index++) {
            ResourceId chunkId = findHotChunk(resources.getResourceId(index));
            if (chunkId != null && isRemote(AreaId.ofChunk(chunkId))) {
                return chunkId;
            }
        }
        return null;
    }

    @Override
    boolean tryRedirectToOwner() {
        if (request.isRedirected() || !isRemote(AreaId.ofChunk(request.anchorChunk()))) {
            return false;
        }
        sendRedirect(request.anchorChunk());
        return true;
    }

    @Override
    long prefetchRequest() {
        byte[] payload = request.payload();
        long sum = request.anchorChunk().value();
        for (int offset = 0; offset < Math.min(payload.length, MAX_PREFETCH_BYTES); offset += CACHE_LINE_BYTES) {
            sum += payload[offset];
        }
        return sum;
    }

    @Override
    boolean isInHotArea() {
        return isInHotArea;
    }

    @Override
    Priority getPriority() {
        if (session.largeEdits.isLargeAction(request.actionId())) {
            return isInHotArea ? Priority.LARGE_CROWD : Priority.LARGE;
        }
        return isInHotArea ? Priority.CROWD : Priority.PLAYER;
    }

    @Override
    Priority getResumptionPriority() {
        // Hundreds of large edits can wait for one lease, and must not then run ahead of all small ones.
        return getPriority().isLarge() ? Priority.LARGE : Priority.RESUMED;
    }

    @Override
    boolean isSameEdit(PlayerTask other) {
        return other instanceof ActionTask action
                && request.sequenceNumber() == action.request.sequenceNumber()
                && request.epoch() == action.request.epoch();
    }

    @Override
    boolean followsEdit(PlayerTask other) {
        return other instanceof ActionTask action && request.sequenceNumber() > action.request.sequenceNumber();
    }

    /** Behind an expired edit the deadline counts from the arrival, so that a backlog's deadlines do not add up. */
    @Override
    void onDequeued(PlayerTask predecessor) {
        if (predecessor instanceof ActionTask action && EXPIRED.equals(action.expiration)) {
            waitStartNanos = arrivalNanos;
        }
    }

    @Override
    void onFirstDispatch() {
        super.onFirstDispatch();
        if (expiration == null
                && !isDuplicate
                && session.largeEdits.isOverloaded()
                && session.largeEdits.isSheddable(
                        request.actionId(), session.services.loop().getMonotonicNanos() - arrivalNanos)) {
            session.services.metrics().shedEdits.increment();
            expiration = SHED;
            edit = prepareEmptyEdit();
        }
    }

    @Override
    void onCommitted(long position) {
        session.largeEdits.onEditFinished(mutationCount);
        super.onCommitted(position);
    }

    @Override
    void onAborted() {
        session.largeEdits.onEditFinished(mutationCount);
        super.onAborted();
    }

    /** The resend of an edit that has an outcome needs only the player record. */
    @Override
    boolean tryReduceResources() {
        if (!isDuplicate
                && expiration == null
                && session.findResource(ResourceId.ofPlayer(getPlayerId())) instanceof PlayerRecord player
                && request.sequenceNumber() <= player.getLastSequenceNumber()) {
            isDuplicate = true;
            edit = prepareEmptyEdit();
            return true;
        }
        return false;
    }

    @Override
    ResourceSet getResources() {
        return getEdit().getResources();
    }

    @Override
    boolean tryExecute() {
        PlayerRecord player = getPlayerRecord();
        if (request.epoch() != player.getEpoch()) {
            commitSuperseded();
        } else if (request.sequenceNumber() <= player.getLastSequenceNumber()) {
            repeatOutcome(player.findOutcome(request.sequenceNumber()).orElse(null));
        } else if (request.sequenceNumber() > player.getLastSequenceNumber() + 1) {
            onAborted();
        } else if (isDuplicate) {
            // The outcome was uncommitted and has been discarded, so the rule must run after all.
            isDuplicate = false;
            edit = null;
            return false;
        } else if (expiration != null) {
            commitOutcome(player, new ArrayList<>(), expiration);
        } else {
            return tryRunRule(player);
        }
        return true;
    }

    @Override
    boolean tryExpire() {
        if (expiration != null || getResources().size() == 1) {
            return false;
        }
        expiration = EXPIRED;
        edit = prepareEmptyEdit();
        return true;
    }

    private PreparedEdit prepareEmptyEdit() {
        return session.services.engine().prepareEmptyEdit(ResourceId.ofPlayer(getPlayerId()));
    }

    /** Returns the resource itself if it is a hot chunk, or the chunk of a player whose record is contended. */
    private @Nullable ResourceId findHotChunk(ResourceId resourceId) {
        if (resourceId.isChunk()) {
            return session.services.placement().isHot(AreaId.ofChunk(resourceId)) ? resourceId : null;
        }
        return isOtherPlayer(resourceId) ? session.contendedPlayers.findChunk(resourceId, arrivalNanos) : null;
    }

    private boolean isRemote(AreaId areaId) {
        Services services = session.services;
        return !services.placement().findOwner(areaId).orElse(services.nodeId()).equals(services.nodeId());
    }

    private PreparedEdit getEdit() {
        if (edit == null) {
            edit = session.services
                    .engine()
                    .prepareAction(request.actor(), request.sequenceNumber(), request.actionId(), request.payload());
        }
        return edit;
    }

    private void repeatOutcome(@Nullable Outcome outcome) {
        commitRead(position -> outcome == null
                ? new PlayerReply.OutcomeUnknown(requestId)
                : new PlayerReply.Completed(requestId, outcome, position, 0, 0));
    }

    private boolean tryRunRule(PlayerRecord player) {
        switch (session.executeEdit(getEdit(), request.anchorChunk())) {
            case ExecutionResult.Applied applied -> {
                mutationCount = applied.countMutations();
                session.largeEdits.onEditApplied(request.actionId(), mutationCount);
                recordOtherPlayers();
                commitOutcome(player, applied.changes(), Outcome.SAVED);
            }
            case ExecutionResult.Rejected(String reason) ->
                commitOutcome(player, new ArrayList<>(), new Outcome(Outcome.Status.REJECTED, reason));
            case ExecutionResult.Incomplete() -> {
                return false;
            }
        }
        return true;
    }

    private boolean isOtherPlayer(ResourceId resourceId) {
        return !resourceId.isChunk() && resourceId.getPlayerId() != getPlayerId();
    }

    private void recordOtherPlayers() {
        ResourceSet resources = getResources();
        for (int index = 0; index < resources.size(); index++) {
            if (isOtherPlayer(resources.getResourceId(index))) {
                session.recordOtherPlayer(request.anchorChunk(), resources.getResourceId(index));
            }
        }
    }

    private void commitOutcome(PlayerRecord player, List<ResourceChange> changes, Outcome outcome) {
        ResourceChange.applyMutation(changes, player, new Mutation.RecordOutcome(request.sequenceNumber(), outcome));
        BlockPosition playerPosition = request.actor().position();
        if (!playerPosition.equals(player.getPosition().orElse(null))) {
            player.getPosition()
                    .ifPresent(previous -> session.load.recordPlayerUse(
                            request.anchorChunk(), previous.getChunkId(), session.services.placement()));
            ResourceChange.applyMutation(changes, player, new Mutation.SetPosition(playerPosition));
        }
        int lockWaitMicros =
                Math.clamp((session.services.loop().getMonotonicNanos() - arrivalNanos) / 1000, 0, Integer.MAX_VALUE);
        commitChanges(changes, request.sequenceNumber(), request.actionId(), position -> {
            session.services.metrics().countEdit(outcome);
            return new PlayerReply.Completed(requestId, outcome, position, lockWaitMicros, 0);
        });
    }
}
