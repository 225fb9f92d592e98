package dev.wildhearth.undo;

import dev.wildhearth.world.Motion;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditEffect.LocationChange;
import dev.wildhearth.world.undo.EditEffect.ValueChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives an entity that returns with items the age that it had at its removal. Its rule might otherwise expire it at once. */
final class EntityAges {
    private final Map<Long, Long> elapsedTicksByPosition = new HashMap<>();

    void readRemovalTimes(UndoClients clients, List<EditEffect> effects) {
        long[] positions = effects.stream()
                .filter(effect -> effect.locations().stream().anyMatch(change -> restoresLoadedEntity(effect, change)))
                .mapToLong(effect -> effect.id().position())
                .toArray();
        if (positions.length > 0) {
            long nowMillis = clients.getWallClockMillis();
            History.listBatchQueries(positions)
                    .forEach(query -> clients.readBatchTimes(query)
                            .forEach((position, millis) -> elapsedTicksByPosition.put(
                                    position, Math.max(0, nowMillis - millis) * Motion.TICKS_PER_SECOND / 1000)));
        }
    }

    EditEffect advanceSpawnTicks(EditEffect effect) {
        long elapsedTicks = elapsedTicksByPosition.getOrDefault(effect.id().position(), 0L);
        return elapsedTicks == 0
                ? effect
                : effect.withLocations(effect.locations().stream()
                        .map(change -> restoresLoadedEntity(effect, change)
                                ? new LocationChange(
                                        change.location(),
                                        change.values().stream()
                                                .map(value -> advanceSpawnTick(value, elapsedTicks))
                                                .toList(),
                                        change.isOverwritten())
                                : change)
                        .toList());
    }

    private static ValueChange advanceSpawnTick(ValueChange value, long elapsedTicks) {
        return value.oldValue() instanceof Mutation.SetEntity set
                ? new ValueChange(
                        new Mutation.SetEntity(
                                set.entityKey(),
                                set.entity().map(entity -> entity.withSpawnTick(entity.spawnTick() + elapsedTicks))),
                        value.newValue())
                : value;
    }

    private static boolean restoresLoadedEntity(EditEffect effect, LocationChange change) {
        return change.findRemovedEntity().isPresent()
                && effect.listWithdrawals().stream()
                        .anyMatch(
                                withdrawal -> withdrawal.holding().getLocation().equals(change.location()));
    }
}
