package dev.wildhearth.undo;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds entities in the stored chunks, for when retention has deleted their crossings. */
final class EntitySearch {
    /** For an entity that has moved by a motion which the trail lacks too. */
    private static final int RADIUS_CHUNKS = 8;

    private static final int MAX_STAGE_CHUNK_COUNT = 4096;
    private static final int MAX_DEPARTURE_COUNT = 16;

    /** The last that the trail knows of an entity. */
    record Origin(ResourceId chunkId, Optional<Motion> motion) {}

    private final UndoClients clients;
    private final Map<ResourceId, Origin> origins;
    private final Map<ResourceId, ResourceId> foundChunkIds = new HashMap<>();

    private EntitySearch(UndoClients clients, Map<ResourceId, Origin> origins) {
        this.clients = clients;
        this.origins = new TreeMap<>(origins);
    }

    /** Returns the chunk of each entity that is at its origin, along its motion, or near the end of that. */
    static Map<ResourceId, ResourceId> findChunks(UndoClients clients, Map<ResourceId, Origin> origins) {
        var search = new EntitySearch(clients, origins);
        search.searchChunks(origins.values().stream().map(Origin::chunkId));
        search.searchChunks(search.streamStageChunks(EntitySearch::streamPath));
        search.searchChunks(search.streamStageChunks(search::streamSurroundings));
        return search.foundChunkIds;
    }

    private Stream<ResourceId> streamStageChunks(Function<Origin, Stream<ResourceId>> chunkFinder) {
        return origins.values().stream().flatMap(chunkFinder).distinct().limit(MAX_STAGE_CHUNK_COUNT);
    }

    private void searchChunks(Stream<ResourceId> candidates) {
        Set<ResourceId> chunkIds = candidates.collect(Collectors.toCollection(TreeSet::new));
        for (int count = 0; count <= MAX_DEPARTURE_COUNT && !chunkIds.isEmpty(); count++) {
            var targetIds = new TreeSet<ResourceId>();
            clients.readResources(chunkIds, chunk -> {
                EntityTable entities = ((Chunk) chunk).getEntities();
                for (ResourceId entityId : origins.keySet()) {
                    EntityTable.Departure departure = entities.findDeparture(entityId.getEntityId());
                    if (entities.findKey(entityId.getEntityId()) != EntityTable.NO_KEY) {
                        foundChunkIds.put(entityId, chunk.getId());
                    } else if (departure != null) {
                        targetIds.add(departure.targetChunkId());
                    }
                }
            });
            origins.keySet().removeAll(foundChunkIds.keySet());
            chunkIds = origins.isEmpty() ? Set.of() : targetIds;
        }
    }

    /** An interceptor may have stopped the entity at any border. */
    private static Stream<ResourceId> streamPath(Origin origin) {
        var chunkIds = new ArrayList<ResourceId>();
        origin.motion().ifPresent(motion -> {
            for (long tick = motion.startTick();
                    tick != Motion.NO_TICK;
                    tick = motion.findExitTick(chunkIds.getLast(), tick)) {
                chunkIds.add(motion.computePosition(tick).getChunkId());
            }
        });
        return chunkIds.stream();
    }

    private Stream<ResourceId> streamSurroundings(Origin origin) {
        ResourceId centerId =
                origin.motion().map(motion -> motion.computeEnd().getChunkId()).orElse(origin.chunkId());
        return streamCoordinates(centerId.getChunkX())
                .boxed()
                .flatMap(x -> streamCoordinates(centerId.getChunkZ()).mapToObj(z -> ResourceId.ofChunk(x, z)));
    }

    private IntStream streamCoordinates(int center) {
        return IntStream.rangeClosed(
                Math.max(0, center - RADIUS_CHUNKS),
                Math.min(clients.getWorld().sideChunks() - 1, center + RADIUS_CHUNKS));
    }
}
