package dev.wildhearth.checker;

import dev.wildhearth.checker.format.Location;
import dev.wildhearth.checker.format.Write;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;

/** What a worker's own edit of an entity may change: it moves one entity whole to another chunk, or stops it. */
final class CrossingModel {
    static final int RULE_ID = 998;

    private CrossingModel() {}

    static void expectCrossing(EditChanges changes) {
        List<EditChanges.EntityMove> moves = changes.getEntityMoves();
        if (moves.isEmpty()) {
            if (changes.getData().size() == 1) {
                changes.getData().keySet().removeIf(key -> key.key().endsWith("/" + Write.EntityWrite.MOTION_NAME));
            }
            return;
        }
        moves.sort(Comparator.comparing(EditChanges.EntityMove::isArrival));
        EditChanges.EntityMove departure = moves.getFirst();
        EditChanges.EntityMove arrival = moves.getLast();
        if (moves.size() != 2
                || departure.isArrival()
                || !arrival.isArrival()
                || departure.entityId() != arrival.entityId()
                || departure.location().resourceId() == arrival.location().resourceId()) {
            changes.reportMismatch("crossing does not move one entity between two chunks: moves=" + moves);
            return;
        }
        moves.clear();
        if (changes.getContainers().remove(departure.location(), false)) {
            changes.expectContainer(arrival.location(), true);
            changes.expectContentsMove(departure.location(), arrival.location());
        }
        expectDataMove(changes, departure.location(), arrival.location());
    }

    private static void expectDataMove(EditChanges changes, Location source, Location target) {
        String sourcePrefix = Write.EntityWrite.formatKeyPrefix(source.index());
        String targetPrefix = Write.EntityWrite.formatKeyPrefix(target.index());
        new LinkedHashMap<>(changes.getData()).forEach((key, removal) -> {
            if (key.resourceId() == source.resourceId() && key.key().startsWith(sourcePrefix)) {
                changes.getData().remove(key);
                Effect.DataChange copy = changes.getData()
                        .remove(new EditChanges.DataKey(
                                target.resourceId(), targetPrefix + key.key().substring(sourcePrefix.length())));
                if (copy == null || !Arrays.equals(copy.value(), removal.previousValue())) {
                    changes.reportMismatch("crossing has changed an entity's data: key=" + key);
                }
            }
        });
    }
}
