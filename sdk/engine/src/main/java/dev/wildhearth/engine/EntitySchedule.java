package dev.wildhearth.engine;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.Motion;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the crossings and steps that are due in one chunk. It remembers the steps that it has started, because one that
 * changes nothing leaves no trace in the chunk. Losing that memory only repeats such a step.
 */
public final class EntitySchedule {
    /** The next ticks are {@link Motion#NO_TICK} if there are none. They do not cover the entities that are crossing. */
    public record Plan(List<EntityEdit> dueEdits, long nextCrossingTick, long nextStepTick) {}

    /** Has each entity of the last plan, with 0 if it has started no step. */
    private Long2LongMap startedTicksById = Long2LongMaps.EMPTY_MAP;

    /** Plans for the entities whose ids pass {@code idFilter}. {@code players} is null if only crossings are to run. */
    public Plan planEdits(
            Engine engine, Chunk chunk, long tick, LongPredicate idFilter, @Nullable PlayerPositions players) {
        var dueEdits = new ArrayList<EntityEdit>();
        var startedTicks = new Long2LongOpenHashMap(chunk.getEntities().size());
        long nextCrossingTick = Motion.NO_TICK;
        long nextStepTick = Motion.NO_TICK;
        for (EntityState entity : chunk.getEntities().asMap().values()) {
            if (!idFilter.test(entity.id())) {
                continue;
            }
            long exitTick = entity.motion().findExitTick(chunk.getId(), tick);
            if (exitTick == tick) {
                dueEdits.add(new EntityEdit.Crossing(
                        entity,
                        chunk.getId(),
                        entity.motion().computePosition(tick).getChunkId(),
                        !startedTicksById.containsKey(entity.id())));
                continue;
            }
            nextCrossingTick = Math.min(nextCrossingTick, exitTick);
            long startedTick = startedTicksById.get(entity.id());
            EntityType type = engine.getRules().findEntityType(entity.type());
            if (type != null && players != null) {
                long dueTick = type.computeDueTick(entity.id(), tick);
                if (dueTick > Math.max(entity.lastStepTick(), startedTick) && isActive(entity, type, tick, players)) {
                    dueEdits.add(new EntityEdit.Step(
                            entity, chunk.getId(), type.rule().ruleId(), dueTick, startedTick == 0));
                    startedTick = dueTick;
                }
                nextStepTick = Math.min(nextStepTick, dueTick + type.periodTicks());
            }
            startedTicks.put(entity.id(), startedTick);
        }
        startedTicksById = startedTicks;
        return new Plan(dueEdits, nextCrossingTick, nextStepTick);
    }

    private static boolean isActive(EntityState entity, EntityType type, long tick, PlayerPositions players) {
        return players.streamPlayersNear(
                        entity.motion().computePosition(tick).toBlockPosition(), type.activationRadiusBlocks())
                .findAny()
                .isPresent();
    }
}
