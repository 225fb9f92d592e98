package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;

import dev.wildhearth.cluster.edit.PositionProtocol;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.Mutation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Entities in the chunks around the spawn point, and a worker that tells gateway 0 the world time. */
final class EntityLoad {
    private static final int TICK_MILLIS = 50;
    private static final int MOVE_INTERVAL_TICKS = 10;

    /** The committed motions by entity id. */
    final Map<Long, Motion> motions = new LinkedHashMap<>();

    private final GatewayFixture fixture;
    private final EventLoop loop;
    private final int entitiesPerChunk;
    private final List<BlockPosition> origins = new ArrayList<>();

    EntityLoad(GatewayFixture fixture, int radiusChunks, int entitiesPerChunk) {
        this.fixture = fixture;
        this.entitiesPerChunk = entitiesPerChunk;
        NodeContext worker =
                fixture.simulation.addNode(new NodeId(Role.WORKER, 3)).start();
        loop = worker.loop();
        activateEntities(worker);
        activateEntities(
                fixture.simulation.getNode(GatewayFixture.getGatewayId(0)).getContext());
        worker.network()
                .connect(GatewayFixture.getGatewayId(0), PositionProtocol.PROTOCOL, new ConnectionHandler<>() {
                    @Override
                    public void onMessage(PositionProtocol.Positions message) {}

                    @Override
                    public void onClose() {}
                })
                .send(new PositionProtocol.Subscription(
                        worker.nodeId(), getTick() * TICK_MILLIS, 0, new long[0], new long[0]));
        for (int offsetX = -radiusChunks; offsetX <= radiusChunks; offsetX++) {
            for (int offsetZ = -radiusChunks; offsetZ <= radiusChunks; offsetZ++) {
                origins.add(new BlockPosition(SPAWN.x() + 16 * offsetX, SPAWN.y(), SPAWN.z() + 16 * offsetZ));
                commitMotions(origins.size() - 1, true);
            }
        }
    }

    long getTick() {
        return 1000 + fixture.simulation.getNowNanos() / 1_000_000 / TICK_MILLIS;
    }

    /** Gives every entity a new motion twice a second, until the result is canceled. */
    EventLoop.Timer startMoving() {
        return loop.scheduleRepeating(
                Duration.ofMillis(TICK_MILLIS),
                () -> IntStream.range(0, origins.size())
                        .filter(chunkIndex -> (chunkIndex + getTick()) % MOVE_INTERVAL_TICKS == 0)
                        .forEach(chunkIndex -> commitMotions(chunkIndex, false)));
    }

    /** Moves the entities of a chunk of the first spawn to the next chunk, in one step of the log. */
    void crossToNextChunk(int chunkIndex) {
        EntityPosition target = EntityPosition.ofBlock(origins.get(chunkIndex + 1));
        var arrivals = new ArrayList<Mutation>();
        var departures = new ArrayList<Mutation>();
        for (int index = 0; index < entitiesPerChunk; index++) {
            long entityId = 1L + (long) chunkIndex * entitiesPerChunk + index;
            var state = new EntityState(entityId, 1, 0, 0, 0, 0, Motion.ofRest(target));
            motions.put(entityId, state.motion());
            departures.add(new Mutation.SetEntity(EntityTable.FIRST_KEY + index, Optional.empty()));
            departures.add(new Mutation.SetEntityDeparture(
                    entityId, Optional.of(new EntityTable.Departure(target.getChunkId(), getTick()))));
            arrivals.add(new Mutation.SetEntity(EntityTable.FIRST_KEY + entitiesPerChunk + index, Optional.of(state)));
        }
        fixture.log.commit(origins.get(chunkIndex).getChunkId(), departures.toArray(Mutation[]::new));
        fixture.log.commit(target.getChunkId(), arrivals.toArray(Mutation[]::new));
    }

    /** Removes the entities of the last chunk, in which none moves from then on. */
    void removeLastEntities() {
        BlockPosition origin = origins.removeLast();
        var removals = new Mutation[entitiesPerChunk];
        for (int index = 0; index < entitiesPerChunk; index++) {
            motions.remove(1L + (long) origins.size() * entitiesPerChunk + index);
            removals[index] = new Mutation.SetEntity(EntityTable.FIRST_KEY + index, Optional.empty());
        }
        fixture.log.commit(origin.getChunkId(), removals);
    }

    private static void activateEntities(NodeContext node) {
        try {
            node.network().getClusterVersion().prepareVersion(EntityState.CLUSTER_VERSION);
            node.network().getClusterVersion().activateVersion(EntityState.CLUSTER_VERSION);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void commitMotions(int chunkIndex, boolean isSpawn) {
        EntityPosition start = EntityPosition.ofBlock(origins.get(chunkIndex));
        var motion = new Motion(start, getTick(), List.of(new Motion.Segment(0, 256, 0, MOVE_INTERVAL_TICKS)));
        var mutations = new Mutation[entitiesPerChunk];
        for (int index = 0; index < entitiesPerChunk; index++) {
            long entityId = 1L + (long) chunkIndex * entitiesPerChunk + index;
            int key = EntityTable.FIRST_KEY + index;
            motions.put(entityId, motion);
            mutations[index] = isSpawn
                    ? new Mutation.SetEntity(key, Optional.of(new EntityState(entityId, 1, 0, 0, 0, 0, motion)))
                    : new Mutation.SetEntityMotion(key, motion);
        }
        fixture.log.commit(start.getChunkId(), mutations);
    }
}
