package dev.wildhearth.checker;

import dev.wildhearth.checker.EditChanges.Holding;
import dev.wildhearth.checker.format.Location;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The machines that existed during the run, and what one step of each may change. Thread-safe. */
final class MachineModel {
    private final Map<Location, List<MachineDefinition>> machinesByContainer = new ConcurrentHashMap<>();

    /** Registers the machine that {@code change} starts, if any. */
    void registerChange(Effect.Change change) {
        if (change
                        instanceof
                        Effect.MachineChange(int _, Optional<MachineDefinition> _, Optional<MachineDefinition> machine)
                && machine.isPresent()) {
            for (Location container : machine.get().containers()) {
                machinesByContainer.merge(
                        container,
                        List.of(machine.get()),
                        (first, second) ->
                                Stream.concat(first.stream(), second.stream()).toList());
            }
        }
    }

    /** The trail does not name a step's machine, so any machine that is linked to a changed container may explain it. */
    EditChanges explainStep(int ruleId, List<Effect> effects) {
        var changes = new EditChanges(effects);
        if (ruleId == CrossingModel.RULE_ID) {
            CrossingModel.expectCrossing(changes);
            return changes;
        }
        if (!MachineDefinition.isBuiltIn(ruleId)) {
            ActionModel.expectPluginRule(ruleId, changes);
            return changes;
        }
        List<MachineDefinition> candidates = changes.getItems().keySet().stream()
                .map(holding -> machinesByContainer.getOrDefault(holding.container(), List.of()))
                .min(Comparator.comparingInt(List::size))
                .orElse(List.of());
        boolean isCreating =
                changes.getItems().values().stream().mapToLong(Long::longValue).sum() != 0;
        for (MachineDefinition machine : candidates) {
            if (machine.ruleId() != ruleId) {
                continue;
            }
            if (isCreating) {
                changes.expectCreation(machine.containers().getFirst(), machine.createdItem(), machine.createdCount());
            }
            if (isValidFlow(machine, changes.getItems())) {
                changes.getItems().clear();
                return changes;
            }
            changes = new EditChanges(effects);
        }
        return changes;
    }

    /** Returns whether moving at most one item across each link can have the net effect {@code items}. */
    private static boolean isValidFlow(MachineDefinition machine, Map<Holding, Long> items) {
        List<Location> containers = machine.containers();
        long[] gainedCounts = new long[containers.size()];
        long[] lostCounts = new long[containers.size()];
        var totals = new HashMap<Item, Long>();
        for (Map.Entry<Holding, Long> entry : items.entrySet()) {
            int index = containers.indexOf(entry.getKey().container());
            if (index < 0) {
                return false;
            }
            gainedCounts[index] += Math.max(0, entry.getValue());
            lostCounts[index] += Math.max(0, -entry.getValue());
            totals.merge(entry.getKey().item(), entry.getValue(), Long::sum);
        }
        // linkFlow is the number of items that cross the link after a container, less those that enter the first.
        long linkFlow = 0;
        long minFlow = 0;
        long maxFlow = 0;
        boolean hasRepeatedContainer = false;
        for (int index = 0; index < containers.size(); index++) {
            int occurrenceCount = Collections.frequency(containers, containers.get(index));
            if (Math.max(gainedCounts[index], lostCounts[index]) > occurrenceCount) {
                return false;
            }
            hasRepeatedContainer |= occurrenceCount > 1;
            linkFlow += lostCounts[index] - gainedCounts[index];
            minFlow = Math.min(minFlow, linkFlow);
            maxFlow = Math.max(maxFlow, linkFlow);
        }
        boolean isForward = maxFlow - minFlow <= 1 && (machine.isRing() || minFlow == 0);
        return (isForward || hasRepeatedContainer) && totals.values().stream().allMatch(total -> total == 0);
    }
}
