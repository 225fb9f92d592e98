package dev.wildhearth.engine;

import dev.wildhearth.api.Entity;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.util.function.BiConsumer;

/**
 * An edit that a worker makes for one entity. It is planned from a copy that may be outdated, so each run checks that
 * it is still due, and otherwise changes nothing. It therefore takes effect once, however many workers attempt it.
 */
public sealed interface EntityEdit {
    EntityState entity();

    /** Returns the chunk that stored the entity when the edit was planned. */
    ResourceId chunkId();

    int ruleId();

    /** Returns whether this is the entity's first such edit here, which may have blocked another worker. */
    boolean isIsolated();

    PreparedEdit prepareRun(Engine engine);

    /** Moves an entity to the next chunk of its path, which was {@code targetChunkId}. Interceptors see it.
     * {@code startedStepTick} is the due tick of the last step that the planner has started, or 0. */
    record Crossing(
            EntityState entity, ResourceId chunkId, ResourceId targetChunkId, boolean isIsolated, long startedStepTick)
            implements EntityEdit {
        @Override
        public int ruleId() {
            return ResourceDelta.Cause.CROSSING_RULE_ID;
        }

        @Override
        public PreparedEdit prepareRun(Engine engine) {
            PreparedEdit edit = prepareEdit(engine, this, (workingSet, entry) -> {
                var origin = new EditOrigin(
                        ruleId(),
                        null,
                        workingSet.getEntities().computePosition(entry).toBlockPosition(),
                        isIsolated);
                workingSet.getEntities().setMotion(entry, entry.getState().motion());
                workingSet.getEntities().getVersioner().excludeMutations();
                workingSet.interceptChanges(origin);
            });
            edit.getResources().addResource(targetChunkId, false);
            return edit;
        }

        /** Returns the edit that follows a rejected run. It ends the motion at the border, and runs no interceptor. */
        public PreparedEdit prepareStop(Engine engine) {
            return prepareEdit(engine, this, (workingSet, entry) -> {
                EntityOperations entities = workingSet.getEntities();
                Motion motion = entry.getState().motion();
                if (motion.equals(entity.motion())) {
                    EntityPosition exit = PathExit.findNextPosition(motion, chunkId, entities.getTick());
                    entities.setMotion(entry, Motion.ofRest(exit.clampToChunk(chunkId)));
                    entities.getVersioner().excludeMutations();
                }
            });
        }
    }

    /** Runs an entity's rule for {@code dueTick}. The entity records that tick, unless the step has no effect. */
    record Step(EntityState entity, ResourceId chunkId, int ruleId, long dueTick, boolean isIsolated)
            implements EntityEdit {
        @Override
        public PreparedEdit prepareRun(Engine engine) {
            return prepareEdit(engine, this, (workingSet, entry) -> {
                EntityType type = workingSet.rules.findEntityType(entity.type());
                if (type == null
                        || type.rule().ruleId() != ruleId
                        || entry.getState().lastStepTick() >= dueTick) {
                    return;
                }
                if (entity.ownerId() != Entity.NO_OWNER && workingSet.environment.isOwnerSuspended(entity.ownerId())) {
                    throw new RuleNotReadyException();
                }
                var origin = new EditOrigin(
                        ruleId(),
                        null,
                        workingSet.getEntities().computePosition(entry).toBlockPosition(),
                        isIsolated);
                workingSet.getEntities().getVersioner().excludeMotion(entity.id());
                type.rule()
                        .selectForm(isIsolated)
                        .stepEntity(
                                workingSet.getEntities().createAccess(entry),
                                new InterceptorContext(workingSet, origin));
                workingSet.interceptChanges(origin);
                recordStep(workingSet);
            });
        }

        private void recordStep(WorkingSet workingSet) {
            EntityOperations.Entry entry = workingSet.getEntities().findEntry(entity.id(), chunkId);
            if (entry != null
                    && (workingSet.hasChanges() || !workingSet.output.messages().isEmpty())) {
                workingSet.applyMutation(entry.chunk(), new Mutation.SetEntityStepTick(entry.key(), dueTick));
            }
        }
    }

    private static PreparedEdit prepareEdit(
            Engine engine, EntityEdit edit, BiConsumer<WorkingSet, EntityOperations.Entry> body) {
        return new PreparedEdit(
                new ResourceSet(engine.getWorld(), edit.chunkId()), QuotaLedger.NO_PAYER, workingSet -> {
                    EntityOperations.Entry entry =
                            workingSet.getEntities().findEntry(edit.entity().id(), edit.chunkId());
                    if (entry != null) {
                        workingSet.machineOwnerId = edit.entity().ownerId();
                        body.accept(workingSet, entry);
                    }
                });
    }
}
