package dev.wildhearth.checker;

import dev.wildhearth.checker.format.StorageRecord.Commit;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts the copies of each entity in all chunks, after every log position. An edit that raises the count spawns the
 * entity, which only one may do, and an undo step may restore a removed one. Registering is thread-safe.
 */
final class EntityCensus {
    private static final Commit INITIAL_STATE = new Commit(0, 0, 0, 0, 0);

    private static final class History {
        /** How each edit changed the number of copies. It omits those that changed nothing, such as a crossing. */
        final Map<Commit, Integer> countChanges = new HashMap<>(2);

        final LongOpenHashSet stepTicks = new LongOpenHashSet(0);
    }

    private final Map<Long, History> historiesById = new HashMap<>();
    private final Findings findings;

    EntityCensus(Findings findings) {
        this.findings = findings;
    }

    void registerInitialChange(Effect.Change change) {
        if (change instanceof Effect.EntityChange entity) {
            registerCopy(INITIAL_STATE, entity);
        }
    }

    void registerEffect(Effect effect) {
        for (Effect.Change change : effect.changes()) {
            if (change instanceof Effect.EntityChange entity) {
                registerCopy(effect.commit(), entity);
            } else if (change instanceof Effect.EntityStep step) {
                registerStep(effect.commit(), step);
            }
        }
    }

    /** Call it after every partition has been replayed. */
    synchronized void checkEntities() {
        historiesById.forEach(this::checkHistory);
    }

    private synchronized void registerCopy(Commit commit, Effect.EntityChange change) {
        getHistory(change.entityId())
                .countChanges
                .merge(
                        commit,
                        change.exists() ? 1 : -1,
                        (first, second) -> first + second == 0 ? null : first + second);
        if (change.exists() && commit.ruleId() == CrossingModel.RULE_ID) {
            findings.addStatistic("entity_crossing_count", 1);
        }
    }

    private synchronized void registerStep(Commit commit, Effect.EntityStep step) {
        findings.addStatistic("entity_step_count", 1);
        if (step.entityId() == 0 || !getHistory(step.entityId()).stepTicks.add(step.tick())) {
            findings.addViolation(
                    Invariant.EXACTLY_ONCE,
                    "entity step was saved twice, or without its entity: step=" + step + " commit=" + commit);
        }
    }

    private History getHistory(long entityId) {
        return historiesById.computeIfAbsent(entityId, _ -> new History());
    }

    private void checkHistory(long entityId, History history) {
        var changesByPosition = new TreeMap<Long, Integer>();
        var spawns = new ArrayList<Commit>();
        history.countChanges.forEach((commit, countChange) -> {
            changesByPosition.merge(commit.position(), countChange, Integer::sum);
            if (countChange > 0 && !UndoModel.isUndoStep(commit)) {
                spawns.add(commit);
            }
        });
        if (!changesByPosition.isEmpty()
                && (spawns.size() != 1 || spawns.getFirst().position() != changesByPosition.firstKey())) {
            findings.addViolation(
                    Invariant.ENTITY_UNIQUENESS,
                    "entity does not start with exactly one spawn: entityId=" + entityId + " spawns=" + spawns);
        }
        int copyCount = 0;
        for (Map.Entry<Long, Integer> change : changesByPosition.entrySet()) {
            copyCount += change.getValue();
            if (copyCount > 1) {
                findings.addViolation(
                        Invariant.ENTITY_UNIQUENESS,
                        "entity exists more than once: entityId=%d position=%d copyCount=%d"
                                .formatted(entityId, change.getKey(), copyCount));
                return;
            }
        }
        findings.addStatistic("entity_count", copyCount);
    }
}
