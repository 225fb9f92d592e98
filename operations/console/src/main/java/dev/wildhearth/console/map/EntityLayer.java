package dev.wildhearth.console.map;

import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Lists the entities of a view. Its chunks are read at different times, so a crossing entity can be in two of them or in
 * none. The result has such an entity once, or among the departed ones. Thread-safe.
 */
public record EntityLayer(
        Function<ResourceId, CompletableFuture<ChunkEntities>> chunkReader,
        Supplier<CompletableFuture<Long>> worldClock) {
    /** The JSON form of the player protocol's {@code EntityMotion}. */
    public record EncodedMotion(long startX, long startY, long startZ, long startTick, List<Integer> segments) {}

    /** The ids are decimal text, because a JavaScript number cannot hold each one. */
    public record Entity(String id, int type, String ownerId, boolean hasContainer, EncodedMotion motion) {}

    public record Departure(String id, long tick) {}

    public record ChunkEntities(List<Entity> entities, List<Departure> departures) {
        static ChunkEntities of(Chunk chunk) {
            EntityTable table = chunk.getEntities();
            var entities = new ArrayList<Entity>();
            table.asMap()
                    .forEach(
                            (key, entity) -> entities.add(createEntity(entity, chunk.getContainer((int) key) != null)));
            var departures = new ArrayList<Departure>();
            for (long entityId : table.listDeparturesBefore(Long.MAX_VALUE)) {
                departures.add(new Departure(
                        Long.toString(entityId),
                        Objects.requireNonNull(table.findDeparture(entityId)).tick()));
            }
            return new ChunkEntities(List.copyOf(entities), List.copyOf(departures));
        }
    }

    /** {@code departedIds} have just left a chunk of the view, and were not found in another. */
    public record Entities(long worldMillis, List<Entity> entities, List<String> departedIds) {}

    /** At the rate of {@link CurrentTerrain}, reading these takes a second. */
    private static final int MAX_CHUNK_COUNT = 1024;

    private static final int MAX_ENTITY_COUNT = 16_000;

    /** The most by which the reads of two chunks differ in age, while the stores keep up. */
    private static final long DEPARTURE_MILLIS = 2000;

    /** The lists are empty if {@code view} has too many chunks. */
    public CompletableFuture<Entities> fetchEntities(ChunkRectangle view) {
        List<CompletableFuture<ChunkEntities>> reads = LeaseLayer.listCells(view, 1, MAX_CHUNK_COUNT).stream()
                .map(chunkReader)
                .toList();
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> {
                    List<ChunkEntities> chunks =
                            reads.stream().map(CompletableFuture::join).toList();
                    // A world without entities keeps its map while the lock service is down.
                    return chunks.stream()
                                    .allMatch(chunk -> chunk.entities().isEmpty()
                                            && chunk.departures().isEmpty())
                            ? CompletableFuture.completedFuture(new Entities(0, List.of(), List.of()))
                            : worldClock.get().thenApply(worldMillis -> mergeChunks(chunks, worldMillis));
                });
    }

    private static Entities mergeChunks(List<ChunkEntities> chunks, long worldMillis) {
        BinaryOperator<Entity> selectNewer = BinaryOperator.maxBy(
                Comparator.comparingLong(entity -> entity.motion().startTick()));
        var entitiesById = new LinkedHashMap<String, Entity>();
        chunks.stream()
                .flatMap(chunk -> chunk.entities().stream())
                .limit(MAX_ENTITY_COUNT)
                .forEach(entity -> entitiesById.merge(entity.id(), entity, selectNewer));
        long firstTick = (worldMillis - DEPARTURE_MILLIS) * Motion.TICKS_PER_SECOND / 1000;
        List<String> departedIds = chunks.stream()
                .flatMap(chunk -> chunk.departures().stream())
                .filter(departure -> departure.tick() >= firstTick && !entitiesById.containsKey(departure.id()))
                .map(Departure::id)
                .distinct()
                .toList();
        return new Entities(worldMillis, List.copyOf(entitiesById.values()), departedIds);
    }

    private static Entity createEntity(EntityState entity, boolean hasContainer) {
        Motion motion = entity.motion();
        List<Integer> segments = motion.segments().stream()
                .flatMap(segment ->
                        Stream.of(segment.deltaX(), segment.deltaY(), segment.deltaZ(), segment.durationTicks()))
                .toList();
        return new Entity(
                Long.toString(entity.id()),
                entity.type(),
                Long.toString(entity.ownerId()),
                hasContainer,
                new EncodedMotion(
                        motion.start().x(), motion.start().y(), motion.start().z(), motion.startTick(), segments));
    }
}
