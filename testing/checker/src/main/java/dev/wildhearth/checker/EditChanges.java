package dev.wildhearth.checker;

import dev.wildhearth.checker.Effect.BlockChange;
import dev.wildhearth.checker.Effect.DataChange;
import dev.wildhearth.checker.format.Location;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one edit that are not yet explained. A model takes out each change that the action defines, and reports
 * those that it cannot find. The edit is correct if nothing is reported and nothing remains.
 */
final class EditChanges {
    /** One kind of item in one container. */
    record Holding(Location container, Item item) {}

    record DataKey(long resourceId, String key) {}

    /** An entity entered {@code location}, or left it. */
    record EntityMove(Location location, long entityId, boolean isArrival) {}

    /** Net changes; none is 0. */
    private final Map<Holding, Long> items = new LinkedHashMap<>(4);
    /** Each block's changes in order; no list is empty. */
    private final Map<Location, List<BlockChange>> blocks = new LinkedHashMap<>(2);

    private final Map<Location, Boolean> containers = new LinkedHashMap<>(2);
    private final Map<Location, Optional<MachineDefinition>> machines = new LinkedHashMap<>(2);
    private final Map<DataKey, DataChange> data = new LinkedHashMap<>(2);
    private final List<EntityMove> entityMoves = new ArrayList<>(0);

    /** By item type: how many the action creates, or destroys if negative. */
    private final Map<Integer, Long> definedTotals = new HashMap<>(2);

    private @Nullable String mismatch;

    EditChanges(List<Effect> effects) {
        for (Effect effect : effects) {
            for (Effect.Change change : effect.changes()) {
                addChange(effect.resourceId(), change);
            }
        }
    }

    /** The getters return the live collections, from which a model removes what it has explained. */
    Map<Holding, Long> getItems() {
        return items;
    }

    Map<Location, List<BlockChange>> getBlocks() {
        return blocks;
    }

    Map<Location, Boolean> getContainers() {
        return containers;
    }

    Map<Location, Optional<MachineDefinition>> getMachines() {
        return machines;
    }

    Map<DataKey, DataChange> getData() {
        return data;
    }

    List<EntityMove> getEntityMoves() {
        return entityMoves;
    }

    Map<Integer, Long> getDefinedTotals() {
        return definedTotals;
    }

    void reportMismatch(String description) {
        if (mismatch == null) {
            mismatch = description;
        }
    }

    /** Expects {@code count} new items in {@code container}, or their destruction if it is negative. */
    void expectCreation(Location container, Item item, long count) {
        addItems(new Holding(container, item), -count);
        definedTotals.merge(item.type(), count, Long::sum);
    }

    /** Expects {@code count} new unique items, whose ids the server chooses. */
    void expectUniqueCreation(Location container, int itemType, int count) {
        List<Holding> created = items.keySet().stream()
                .filter(holding -> holding.container().equals(container)
                        && holding.item().type() == itemType
                        && holding.item().uniqueId() != 0)
                .toList();
        if (created.size() != count) {
            reportMismatch("unique items differ: expectedCount=" + count + " actual=" + created);
        }
        created.forEach(holding -> addItems(holding, -1));
        definedTotals.merge(itemType, (long) count, Long::sum);
    }

    void expectMove(Location source, Location target, Item item, long count) {
        addItems(new Holding(source, item), count);
        addItems(new Holding(target, item), -count);
    }

    /** Expects whatever left {@code source} to have entered {@code target}. */
    void expectContentsMove(Location source, Location target) {
        new LinkedHashMap<>(items).forEach((holding, count) -> {
            if (holding.container().equals(source) && count < 0) {
                expectMove(source, target, holding.item(), -count);
            }
        });
    }

    /** Expects one change of the block to {@code blockType}, and returns its previous type. */
    int expectBlock(Location location, int blockType, IntPredicate isValidPreviousType) {
        List<BlockChange> changes = Objects.requireNonNullElse(blocks.remove(location), List.of());
        if (changes.size() != 1
                || changes.getFirst().type() != blockType
                || !isValidPreviousType.test(changes.getFirst().previousType())) {
            reportMismatch(
                    "block differs: location=%s expectedType=%d actual=%s".formatted(location, blockType, changes));
        }
        return changes.isEmpty() ? 0 : changes.getFirst().previousType();
    }

    void expectContainer(Location location, boolean exists) {
        if (!containers.remove(location, exists)) {
            reportMismatch("container was not " + (exists ? "created" : "removed") + ": location=" + location);
        }
    }

    void expectMachine(Location location, MachineDefinition machine) {
        if (!machines.remove(location, Optional.of(machine))) {
            reportMismatch("machine differs: location=%s expected=%s actual=%s".formatted(location, machine, machines));
        }
    }

    /** Describes the first reported mismatch, or else the changes that remain. */
    Optional<String> findMismatch() {
        if (mismatch != null
                || (items.isEmpty()
                        && blocks.isEmpty()
                        && containers.isEmpty()
                        && machines.isEmpty()
                        && data.isEmpty()
                        && entityMoves.isEmpty())) {
            return Optional.ofNullable(mismatch);
        }
        return Optional.of("unexplained changes: excessItems=%s blocks=%s containers=%s machines=%s data=%s entities=%s"
                .formatted(items, blocks, containers, machines, data.keySet(), entityMoves));
    }

    private void addChange(long resourceId, Effect.Change change) {
        switch (change) {
            case BlockChange block ->
                blocks.computeIfAbsent(new Location(resourceId, block.index()), _ -> new ArrayList<>(1))
                        .add(block);
            case Effect.ItemChange(int index, Item item, int previousCount, int count) ->
                addItems(new Holding(new Location(resourceId, index), item), (long) count - previousCount);
            case Effect.ContainerChange(int index, boolean exists) ->
                containers.put(new Location(resourceId, index), exists);
            case Effect.MachineChange machine ->
                machines.put(new Location(resourceId, machine.index()), machine.machine());
            case DataChange entry -> data.putIfAbsent(new DataKey(resourceId, entry.key()), entry);
            case Effect.EntityChange(int index, long entityId, boolean exists) ->
                entityMoves.add(new EntityMove(new Location(resourceId, index), entityId, exists));
            case Effect.OutcomeChange _, Effect.PrivateAccess _, Effect.EntityStep _ -> {}
        }
    }

    private void addItems(Holding holding, long count) {
        if (items.merge(holding, count, Long::sum) == 0) {
            items.remove(holding);
        }
    }
}
