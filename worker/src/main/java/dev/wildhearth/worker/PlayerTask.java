package dev.wildhearth.worker;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A gateway's request on a player record. Its reply is decided when it runs, and sent when its batch is committed. */
abstract class PlayerTask extends PendingEdit {
    /** The requests that wait behind a player's current one. */
    interface Backlog {
        void prefetchBacklog(long playerId);

        void requestBacklogResources(long playerId);

        void advanceQueue(long playerId);
    }

    /** What every request needs. */
    record Context(Backlog queues, LeaseTable leases, CommitPipeline pipeline, WorkerMetrics metrics) {}

    private final Context context;

    // Copied, because the request has left the CPU cache by the time of the reply.
    long requestId;
    private final long playerId;

    private GatewayConnection gateway;
    private @Nullable LongFunction<PlayerReply> replyFactory;
    boolean isPrefetchedInBacklog;
    boolean hasRequestedResources;

    PlayerTask(Context context, PlayerRequest request, GatewayConnection gateway) {
        this.context = context;
        requestId = request.requestId();
        playerId = request.playerId();
        this.gateway = gateway;
        probeNumber = context.pipeline().getNextProbeNumber();
    }

    long getPlayerId() {
        return playerId;
    }

    /** The player's previous request has left the scheduler, and this one is about to enter it. */
    void onDequeued(PlayerTask predecessor) {}

    /** Returns whether this and {@code other}, of the same player, are transmissions of one edit. */
    boolean isSameEdit(PlayerTask other) {
        return false;
    }

    /** Returns whether this and {@code other} are edits, and this one has the higher sequence number. */
    boolean followsEdit(PlayerTask other) {
        return false;
    }

    /** Answers {@code resend} with this task's result. The gateway ignores the retry for the earlier transmission. */
    void adoptResend(PlayerTask resend) {
        sendReply(new PlayerReply.Retry(requestId));
        requestId = resend.requestId;
        gateway = resend.gateway;
    }

    /** Returns whether the gateway has closed the connection, and so has sent the request again. */
    boolean isOrphaned() {
        return gateway.isClosed();
    }

    boolean isInHotArea() {
        return false;
    }

    /** Returns whether this request's leases may be requested while it is still behind the player's earlier ones. */
    boolean mayRequestResourcesEarly() {
        return true;
    }

    /** Returns whether running this request took so long that the player's next one must yield to other players. */
    boolean wasSlow() {
        return false;
    }

    Priority getPriority() {
        return Priority.PLAYER;
    }

    /** Returns the request to the gateway if another worker owns its area, and reports whether it did. */
    boolean tryRedirectToOwner() {
        return false;
    }

    /** Returns a declared chunk of a crowd on another worker, to which this request should go. */
    @Nullable
    ResourceId findRemoteHotChunk() {
        return null;
    }

    /** Sends the request to the owner of a hot chunk, instead of taking that chunk from a crowd. */
    boolean tryRedirectToCrowd() {
        ResourceId chunkId = findRemoteHotChunk();
        if (chunkId != null) {
            sendRedirect(chunkId);
        }
        return chunkId != null;
    }

    void sendRedirect(ResourceId chunkId) {
        context.metrics().redirects.increment();
        sendReply(new PlayerReply.Redirect(requestId, chunkId));
    }

    /** Starts loading the request into the CPU cache. The caller must store the result, which has no meaning. */
    long prefetchRequest() {
        return 0;
    }

    @Override
    void onFirstDispatch() {
        if (!isPrefetchedInBacklog) {
            context.queues().prefetchBacklog(playerId);
        }
    }

    @Override
    boolean isDelayed() {
        return waitStartNanos != 0;
    }

    @Override
    void onWaitStarted() {
        context.queues().requestBacklogResources(playerId);
        context.pipeline().requestProbe(probeNumber);
    }

    @Override
    void onUnscheduled() {
        context.queues().advanceQueue(getPlayerId());
    }

    @Override
    void onCommitted(long position) {
        sendReply(requireNonNull(replyFactory).apply(position));
    }

    @Override
    void onAborted() {
        context.metrics().retries.increment();
        sendReply(new PlayerReply.Retry(requestId));
    }

    WorkerMetrics getMetrics() {
        return context.metrics();
    }

    @Nullable
    Resource findResource(ResourceId resourceId) {
        return context.leases().findUsableResource(resourceId);
    }

    @Nullable
    PlayerRecord findPlayerRecord() {
        return (PlayerRecord) findResource(ResourceId.ofPlayer(getPlayerId()));
    }

    PlayerRecord getPlayerRecord() {
        return requireNonNull(findPlayerRecord());
    }

    /** Commits {@code changes}, then sends the reply that {@code newReplyFactory} creates for the log position. */
    void commitChanges(
            List<ResourceChange> changes, long sequenceNumber, int ruleId, LongFunction<PlayerReply> newReplyFactory) {
        replyFactory = newReplyFactory;
        context.pipeline()
                .addEdit(this, changes, new ResourceDelta.Cause(getPlayerId(), sequenceNumber, ruleId, changes.size()));
    }

    /** Sends a reply that depends on cached state once that state is known to be committed and current. */
    void commitRead(LongFunction<PlayerReply> newReplyFactory) {
        commitChanges(List.of(), 0, 0, newReplyFactory);
    }

    void commitSuperseded() {
        var reply = new PlayerReply.Superseded(requestId, getPlayerRecord().getClientId());
        commitRead(_ -> reply);
    }

    void sendReply(PlayerReply reply) {
        gateway.sendReply(reply);
    }
}
