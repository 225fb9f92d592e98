package dev.wildhearth.engine;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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

    /** What the schedule remembers of one entity. */
    private static final class Progress {
        /** 0 if no step has started. */
        long startedTick;

        /** The entity is forgotten after the first plan with a higher number that lacks it. */
        long planNumber;

        /** {@code exitTick} is this motion's first one from {@code searchTick} on. */
        @Nullable
        Motion motion;

        long searchTick;
        long exitTick;

        long findExitTick(Motion currentMotion, ResourceId chunkId, long tick) {
            if (!currentMotion.equals(motion) || tick < searchTick || tick > exitTick) {
                motion = currentMotion;
                searchTick = tick;
                exitTick = currentMotion.findExitTick(chunkId, tick);
            }
            return exitTick;
        }
    }

    private final Long2ObjectMap<Progress> progressById = new Long2ObjectOpenHashMap<>(2);
    private long planNumber;

    /** Continues the steps of the entity that {@code crossing} is about to bring here, so that its next one is not isolated. */
    public void expectArrival(EntityEdit.Crossing crossing) {
        var progress = new Progress();
        progress.startedTick = crossing.startedStepTick();
        // A plan that is already queued runs before the crossing.
        progress.planNumber = planNumber + 1;
        progressById.put(crossing.entity().id(), progress);
    }

    /** Plans for the entities whose ids pass {@code idFilter}. {@code players} is null if only crossings are to run. */
    public Plan planEdits(
            Engine engine, Chunk chunk, long tick, LongPredicate idFilter, @Nullable PlayerPositions players) {
        var dueEdits = new ArrayList<EntityEdit>();
        long nextCrossingTick = Motion.NO_TICK;
        long nextStepTick = Motion.NO_TICK;
        int stayingCount = 0;
        planNumber++;
        for (EntityState entity : chunk.getEntities().asMap().values()) {
            if (!idFilter.test(entity.id())) {
                continue;
            }
            Progress progress = progressById.get(entity.id());
            boolean isNew = progress == null;
            if (progress == null) {
                progress = new Progress();
                progressById.put(entity.id(), progress);
            }
            long exitTick = progress.findExitTick(entity.motion(), chunk.getId(), tick);
            if (exitTick == tick) {
                ResourceId targetId = PathExit.findNextPosition(entity.motion(), chunk.getId(), tick)
                        .getChunkId();
                dueEdits.add(new EntityEdit.Crossing(entity, chunk.getId(), targetId, isNew, progress.startedTick));
                progressById.remove(entity.id());
                continue;
            }
            stayingCount++;
            progress.planNumber = planNumber;
            nextCrossingTick = Math.min(nextCrossingTick, exitTick);
            EntityType type = engine.getRules().findEntityType(entity.type());
            if (type != null && players != null) {
                long dueTick = type.computeDueTick(entity.id(), tick);
                if (dueTick > Math.max(entity.lastStepTick(), progress.startedTick)
                        && isActive(entity, type, tick, players)) {
                    dueEdits.add(new EntityEdit.Step(
                            entity, chunk.getId(), type.rule().ruleId(), dueTick, progress.startedTick == 0));
                    progress.startedTick = dueTick;
                }
                nextStepTick = Math.min(nextStepTick, dueTick + type.periodTicks());
            }
        }
        if (progressById.size() > stayingCount) {
            progressById.values().removeIf(progress -> progress.planNumber < planNumber);
        }
        return new Plan(dueEdits, nextCrossingTick, nextStepTick);
    }

    private static boolean isActive(EntityState entity, EntityType type, long tick, PlayerPositions players) {
        return players.hasPlayerNear(
                entity.motion().computePosition(tick).toBlockPosition(), type.activationRadiusBlocks());
    }
}
