package dev.wildhearth.cluster.store;

import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.EntityMutations;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import dev.wildhearth.world.undo.JournalEntry;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of an {@link AuditQuery} on a single delta. An empty condition matches everything.
 *
 * @param playerIds matches the edits of these players and of their machines, and all changes to their records
 * @param resourceIds ascending values of {@link ResourceId}. An entity matches its crossings, and the deltas that set its
 *     version.
 */
public record DeltaFilter(
        List<Long> playerIds, List<Integer> ruleIds, Optional<ChunkRectangle> rectangle, long[] resourceIds) {
    public static final DeltaFilter ALL = new DeltaFilter(List.of(), List.of(), Optional.empty(), new long[0]);

    public DeltaFilter withPlayers(List<Long> newPlayerIds) {
        return new DeltaFilter(newPlayerIds, ruleIds, rectangle, resourceIds);
    }

    public DeltaFilter withRules(List<Integer> newRuleIds) {
        return new DeltaFilter(playerIds, newRuleIds, rectangle, resourceIds);
    }

    public DeltaFilter withRectangle(@Nullable ChunkRectangle newRectangle) {
        return new DeltaFilter(playerIds, ruleIds, Optional.ofNullable(newRectangle), resourceIds);
    }

    public DeltaFilter withResources(Collection<ResourceId> newResourceIds) {
        return new DeltaFilter(
                playerIds,
                ruleIds,
                rectangle,
                newResourceIds.stream().mapToLong(ResourceId::value).sorted().toArray());
    }

    /** Returns whether a step's change can match. Only the undo's journal has none. */
    public boolean includesSteps() {
        return resourceIds.length != 1 || !contains(JournalEntry.RESOURCE_ID);
    }

    /** Returns the partitions that can have a match. */
    public int[] selectPartitions(WorldSettings world) {
        IntStream partitions = resourceIds.length > 0 && !hasEntities()
                ? streamResourceIds().mapToInt(world::getPartition)
                : rectangle
                        .map(area -> streamPartitions(world, area))
                        .orElseGet(() -> IntStream.range(0, world.partitionCount()));
        return partitions.distinct().limit(world.partitionCount()).toArray();
    }

    boolean matchesAll() {
        return playerIds.isEmpty() && ruleIds.isEmpty() && rectangle.isEmpty() && resourceIds.length == 0;
    }

    boolean matchesDelta(ResourceDelta delta) {
        ResourceId resourceId = delta.resourceId();
        return (playerIds.isEmpty() || matchesPlayer(delta))
                && (ruleIds.isEmpty() || ruleIds.contains(delta.cause().ruleId()))
                && (rectangle.isEmpty() || rectangle.get().contains(resourceId))
                && (resourceIds.length == 0 || contains(resourceId) || matchesEntity(delta));
    }

    private boolean contains(ResourceId resourceId) {
        return Arrays.binarySearch(resourceIds, resourceId.value()) >= 0;
    }

    /** The negative values of entities are first. */
    private boolean hasEntities() {
        return resourceIds.length > 0 && new ResourceId(resourceIds[0]).isEntity();
    }

    private boolean matchesEntity(ResourceDelta delta) {
        return hasEntities()
                && delta.mutations().stream()
                        .mapToLong(EntityMutations::findEntityId)
                        .anyMatch(entityId ->
                                entityId > EntityMutations.NO_ID && contains(ResourceId.ofEntity(entityId)));
    }

    private boolean matchesPlayer(ResourceDelta delta) {
        for (long playerId : playerIds) {
            if (delta.cause().getAuthorId() == playerId || delta.resourceId().equals(ResourceId.ofPlayer(playerId))) {
                return true;
            }
        }
        return false;
    }

    private Stream<ResourceId> streamResourceIds() {
        return Arrays.stream(resourceIds).mapToObj(ResourceId::new);
    }

    private static IntStream streamPartitions(WorldSettings world, ChunkRectangle area) {
        return streamAreaOrigins(area.minChunkX(), area.widthChunks())
                .flatMap(chunkX -> streamAreaOrigins(area.minChunkZ(), area.depthChunks())
                        .map(chunkZ -> world.getPartition(ResourceId.ofChunk(chunkX, chunkZ))));
    }

    private static IntStream streamAreaOrigins(int minChunk, int lengthChunks) {
        return IntStream.iterate(
                minChunk - minChunk % AreaId.SIDE_CHUNKS,
                origin -> origin < minChunk + lengthChunks,
                origin -> origin + AreaId.SIDE_CHUNKS);
    }
}
