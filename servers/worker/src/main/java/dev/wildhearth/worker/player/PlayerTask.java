package dev.wildhearth.worker.player;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.engine.RuleOutput;
import dev.wildhearth.worker.commit.BatchedEdit;
import dev.wildhearth.worker.commit.CommitPipeline;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.lease.Lease;
import dev.wildhearth.worker.lease.SessionLeases;
import dev.wildhearth.worker.scheduling.PendingEdit;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A gateway's request on a player record. Its reply is decided when it runs, and sent when its batch is committed. */
abstract class PlayerTask extends PendingEdit implements BatchedEdit {
    /** The requests that wait behind a player's current one. */
    interface Backlog {
        void prefetchBacklog(long playerId);

        void requestBacklogResources(long playerId);

        void advanceQueue(long playerId);
    }

    /** What every request needs. */
    record Context(WorkerContext worker, Backlog queues, SessionLeases leases, CommitPipeline pipeline) {}

    /** The task that follows it in its batch is charged for the loads, and replies. */
    private record PrecedingStep(ResourceSet resources) implements BatchedEdit {
        @Override
        public ResourceSet getResources() {
            return resources;
        }

        @Override
        public boolean isDelayed() {
            return false;
        }

        @Override
        public void chargeLoads(Lease lease) {}

        @Override
        public void onCommitted(Commit commit) {}

        @Override
        public void onAborted() {}
    }

    private final Context context;

    // Copied, because the request has left the CPU cache by the time of the reply.
    long requestId;
    private final long playerId;
    private GatewayConnection gateway;
    private @Nullable Function<Commit, PlayerReply> replyFactory;
    RuleOutput output = RuleOutput.NONE;
    boolean isPrefetchedInBacklog;
    boolean hasRequestedResources;

    PlayerTask(Context context, PlayerRequest request, GatewayConnection gateway) {
        this.context = context;
        requestId = request.requestId();
        playerId = request.playerId();
        this.gateway = gateway;
    }

    long getPlayerId() {
        return playerId;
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

    WorkClass getWorkClass() {
        return WorkClass.CONNECTION;
    }

    void sendRedirect(ResourceId chunkId) {
        getWorker().metrics().redirects.increment();
        sendReply(new PlayerReply.Redirect(requestId, chunkId));
    }

    @Override
    protected final boolean isPlayerRequest() {
        return true;
    }

    @Override
    protected void onFirstDispatch() {
        if (!isPrefetchedInBacklog) {
            context.queues().prefetchBacklog(playerId);
        }
    }

    @Override
    public boolean isDelayed() {
        return hasWaited();
    }

    @Override
    public RuleOutput getOutput() {
        return output;
    }

    @Override
    protected void onWaitStarted() {
        context.queues().requestBacklogResources(playerId);
    }

    @Override
    protected void onUnscheduled() {
        context.queues().advanceQueue(getPlayerId());
    }

    @Override
    public void onCommitted(Commit commit) {
        sendReply(requireNonNull(replyFactory).apply(commit));
        if (!output.messages().isEmpty()) {
            getWorker().messages().publishMessages(ResourceId.ofPlayer(playerId), commit.position(), output.messages());
        }
    }

    @Override
    public void onAborted() {
        getWorker().metrics().retries.increment();
        sendReply(new PlayerReply.Retry(requestId));
    }

    WorkerContext getWorker() {
        return context.worker();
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

    /** Commits {@code changes}, then sends the reply that {@code newReplyFactory} creates for the commit. */
    void commitChanges(
            List<ResourceChange> changes,
            long sequenceNumber,
            int ruleId,
            Function<Commit, PlayerReply> newReplyFactory) {
        replyFactory = newReplyFactory;
        context.pipeline()
                .addEdit(this, changes, new ResourceDelta.Cause(getPlayerId(), sequenceNumber, ruleId, changes.size()));
    }

    /** Commits {@code changes} like a step of the player's machine, which has an id that is unique in its batch. */
    void commitAsStep(List<ResourceChange> changes, int ruleId, Function<Commit, PlayerReply> newReplyFactory) {
        replyFactory = newReplyFactory;
        context.pipeline().addEdit(this, changes, createStepCause(changes, ruleId));
    }

    /** Adds a step to the batch of this task's own commit, which must follow at once. */
    void addPrecedingStep(List<ResourceChange> changes, int ruleId) {
        context.pipeline()
                .addPrecedingEdit(new PrecedingStep(getResources()), changes, createStepCause(changes, ruleId));
    }

    private ResourceDelta.Cause createStepCause(List<ResourceChange> changes, int ruleId) {
        return new ResourceDelta.Cause(0, context.pipeline().getNextEditNumber(), ruleId, changes.size(), playerId);
    }

    /** Sends a reply that depends on cached state once that state is known to be committed and current. */
    void commitRead(Function<Commit, PlayerReply> newReplyFactory) {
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
