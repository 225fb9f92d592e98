package dev.wildhearth.worker;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.engine.Environment;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.PreparedEdit;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import org.jspecify.annotations.Nullable;

/** All state that depends on one lock-service session. When that expires, the worker drops this object whole. */
final class Session implements Environment {
    private static final int UNIQUE_ITEM_COUNTER_BITS = 28;

    final Services services;
    final EditScheduler scheduler;
    final LeaseTable leases;
    final CommitPipeline pipeline;
    final PlayerQueues players;
    final LoadTracker load = new LoadTracker();
    final ContendedPlayers contendedPlayers = new ContendedPlayers();
    final LargeEditLimiter largeEdits = new LargeEditLimiter();

    private final SessionId sessionId;
    private long uniqueItemCount;

    Session(Services services, SessionId sessionId) {
        this.services = services;
        this.sessionId = sessionId;
        scheduler = new EditScheduler(services, this::isPipelineFull, largeEdits);
        leases = scheduler.getLeases();
        pipeline = new CommitPipeline(services, leases);
        players = new PlayerQueues(services, scheduler);
    }

    ExecutionResult executeEdit(PreparedEdit edit, ResourceId anchorChunk) {
        ExecutionResult result = services.engine().executeEdit(edit, this);
        if (!(result instanceof ExecutionResult.Incomplete)) {
            load.recordEdit(
                    anchorChunk,
                    edit.getResources(),
                    result instanceof ExecutionResult.Applied applied ? applied.countMutations() : 0);
        }
        return result;
    }

    /** Notes the position and contention of a player whose record another player's edit has just used. */
    void recordOtherPlayer(ResourceId anchorChunk, ResourceId recordId) {
        Lease lease = requireNonNull(leases.findLease(recordId));
        ((PlayerRecord) requireNonNull(lease.resource)).getPosition().ifPresent(position -> {
            load.recordPlayerUse(anchorChunk, position.getChunkId(), services.placement());
            if (lease.isSurrendered) {
                contendedPlayers.addPlayer(
                        recordId, position.getChunkId(), services.loop().getMonotonicNanos());
            }
        });
    }

    void abortEdits() {
        scheduler.abortEdits();
        pipeline.abortBatches();
        players.abortRequests();
    }

    @Override
    public @Nullable Resource findResource(ResourceId resourceId) {
        Lease lease = leases.findLease(resourceId);
        return lease == null ? null : lease.findUsableResource();
    }

    @Override
    public long allocateUniqueItemId() {
        if (++uniqueItemCount >= 1L << UNIQUE_ITEM_COUNTER_BITS) {
            throw new IllegalStateException("session has no unique item ids left: sessionId=" + sessionId);
        }
        return (sessionId.value() << UNIQUE_ITEM_COUNTER_BITS) | uniqueItemCount;
    }

    @Override
    public long getWallClockMillis() {
        return services.loop().getWallClockMillis();
    }

    private boolean isPipelineFull() {
        return pipeline.isFull();
    }
}
