package dev.wildhearth.worker.context;

import dev.wildhearth.cluster.lock.LockSession;
import dev.wildhearth.cluster.lock.WorldClock;
import dev.wildhearth.cluster.log.CommitStream;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.cluster.store.ResourceReader;
import dev.wildhearth.engine.Engine;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;

/**
 * What the parts of a worker share, and what outlives a session.
 *
 * @param revocationTimeout how long the lock service lets a pin delay the release of a lease
 */
public record WorkerContext(
        NodeId nodeId,
        EventLoop loop,
        WorkerSettings settings,
        Duration revocationTimeout,
        WorldSettings world,
        Engine engine,
        LockSession lockSession,
        CommitStream commitStream,
        ResourceReader resourceReader,
        PlacementView placement,
        MessageSink messages,
        RuleInputs ruleInputs,
        SuspendedOwners suspendedOwners,
        UndoOperationWatch undoOperation,
        EditFailures failures,
        WorkerMetrics metrics) {
    public boolean ownsChunk(ResourceId chunkId) {
        return nodeId.equals(placement.findOwner(AreaId.ofChunk(chunkId)).orElse(null));
    }

    public WorldClock getWorldClock() {
        return lockSession.getWorldClock();
    }
}
