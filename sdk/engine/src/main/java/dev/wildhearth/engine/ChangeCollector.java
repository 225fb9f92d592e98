package dev.wildhearth.engine;

import dev.wildhearth.api.WorldChange;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Mutation.SetBlock;
import dev.wildhearth.world.Mutation.SetBlockData;
import dev.wildhearth.world.Mutation.SetContainer;
import dev.wildhearth.world.Mutation.SetMachine;
import dev.wildhearth.world.Mutation.SetSlot;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.UndoKeys;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives net changes by comparing the oldest values in the end of an undo log with the chunks' current values. */
final class ChangeCollector {
    /** What a mutation overwrites. {@code dataKey} is empty unless {@code kind} is that of block data. */
    private record Target(ResourceId chunkId, int blockIndex, Class<?> kind, String dataKey) {}

    /** The original state of a container, as far as it was overwritten. */
    private static final class OriginalContainer {
        final Chunk chunk;
        final int blockIndex;
        final Int2ObjectMap<ItemStack> slots = new Int2ObjectLinkedOpenHashMap<>(2);

        @Nullable
        SetContainer spec;

        OriginalContainer(Chunk chunk, int blockIndex) {
            this.chunk = chunk;
            this.blockIndex = blockIndex;
        }
    }

    private final List<WorldChange> changes = new ArrayList<>();
    private final Set<Target> visitedTargets = new HashSet<>();
    private final Map<BlockPosition, OriginalContainer> containers = new LinkedHashMap<>();

    private ChangeCollector() {}

    /** Returns the changes in the order of their first mutations, except that those of containers and entities are last. */
    static List<WorldChange> collectChanges(WorkingSet workingSet, List<WorkingSet.UndoEntry> undoLog) {
        var collector = new ChangeCollector();
        var entities = new EntityChangeCollector();
        for (WorkingSet.UndoEntry entry : undoLog) {
            if (entry.resource() instanceof Chunk chunk && !entities.tryAddOriginal(chunk, entry.inverse())) {
                collector.addOriginal(chunk, entry.inverse());
            }
        }
        collector.containers.forEach(collector::addContainerChange);
        entities.addChanges(workingSet, collector.changes);
        return Collections.unmodifiableList(collector.changes);
    }

    private void addOriginal(Chunk chunk, Mutation.Reversible original) {
        switch (original) {
            case SetBlock block when isFirstVisit(chunk, block.blockIndex(), block, "") -> addBlockChange(chunk, block);
            case SetBlockData data when data.key().startsWith(UndoKeys.PREFIX) -> {}
            case SetBlockData data
            when isFirstVisit(chunk, data.blockIndex(), data, data.key()) -> addDataChange(chunk, data);
            case SetMachine machine
            when isFirstVisit(chunk, machine.blockIndex(), machine, "") -> addMachineChange(chunk, machine);
            case SetSlot slot ->
                getContainer(chunk, slot.containerKey()).slots.putIfAbsent(slot.slotIndex(), slot.stack());
            case SetContainer spec
            when isFirstVisit(chunk, spec.containerKey(), spec, "") ->
                getContainer(chunk, spec.containerKey()).spec = spec;
            // Repeated mutations of one target.
            case SetBlock _, SetBlockData _, SetMachine _, SetContainer _ -> {}
            // Interceptors see neither of the first two, and EntityChangeCollector has the third.
            case Mutation.SetCustomData _, Mutation.SetBlockUpdate _, Mutation.OfEntity _ -> {}
        }
    }

    private boolean isFirstVisit(Chunk chunk, int blockIndex, Mutation mutation, String dataKey) {
        return visitedTargets.add(new Target(chunk.getId(), blockIndex, mutation.getClass(), dataKey));
    }

    private OriginalContainer getContainer(Chunk chunk, int blockIndex) {
        return containers.computeIfAbsent(toPosition(chunk, blockIndex), _ -> new OriginalContainer(chunk, blockIndex));
    }

    private void addBlockChange(Chunk chunk, SetBlock original) {
        int type = chunk.getBlock(original.blockIndex());
        if (type != original.blockType()) {
            changes.add(
                    new WorldChange.BlockChange(toPosition(chunk, original.blockIndex()), original.blockType(), type));
        }
    }

    private void addDataChange(Chunk chunk, SetBlockData original) {
        byte[] value = chunk.getBlockData().getValue(original.blockIndex(), original.key());
        if (!Arrays.equals(value, original.value())) {
            changes.add(new WorldChange.BlockDataChange(
                    toPosition(chunk, original.blockIndex()),
                    original.key(),
                    original.value().clone(),
                    value));
        }
    }

    private void addMachineChange(Chunk chunk, SetMachine original) {
        Optional<Machine> machine = Optional.ofNullable(chunk.getMachine(original.blockIndex()));
        if (!machine.equals(original.machine())) {
            changes.add(new WorldChange.MachineChange(
                    toPosition(chunk, original.blockIndex()),
                    original.machine().map(RuleContext::copyMachine),
                    machine.map(RuleContext::copyMachine)));
        }
    }

    private void addContainerChange(BlockPosition position, OriginalContainer original) {
        Container container = original.chunk.getContainer(original.blockIndex);
        Optional<ContainerSpec> spec = Optional.ofNullable(container).map(Container::getSpec);
        Optional<ContainerSpec> previousSpec = original.spec == null ? spec : original.spec.spec();
        Map<ItemStack, Long> differences = computeDifferences(original.slots, container);
        if (!differences.isEmpty() || !spec.equals(previousSpec)) {
            changes.add(new WorldChange.ContainerChange(
                    position, previousSpec, spec, listItems(differences, 1), listItems(differences, -1)));
        }
    }

    /** Returns the change of each item in the slots that differ from {@code originalSlots}. Each key has count 1. */
    static Map<ItemStack, Long> computeDifferences(
            Int2ObjectMap<ItemStack> originalSlots, @Nullable Container container) {
        var differences = new LinkedHashMap<ItemStack, Long>(4);
        originalSlots.forEach((slotIndex, previousStack) -> {
            ItemStack stack =
                    container == null || slotIndex >= container.getSpec().slotCount()
                            ? ItemStack.EMPTY
                            : container.getSlot(slotIndex);
            if (!stack.equals(previousStack)) {
                addDifference(differences, stack, 1);
                addDifference(differences, previousStack, -1);
            }
        });
        return differences;
    }

    private static void addDifference(Map<ItemStack, Long> differences, ItemStack stack, long sign) {
        if (!stack.isEmpty()) {
            differences.merge(stack.withCount(1), sign * stack.count(), Long::sum);
        }
    }

    /** Returns the differences that have {@code sign}. A total beyond the range of {@code int} takes several stacks. */
    static List<ItemStack> listItems(Map<ItemStack, Long> differences, long sign) {
        var items = new ArrayList<ItemStack>();
        differences.forEach((item, difference) -> {
            for (long count = sign * difference; count > 0; count -= Integer.MAX_VALUE) {
                items.add(item.withCount(Math.clamp(count, 1, Integer.MAX_VALUE)));
            }
        });
        return List.copyOf(items);
    }

    private static BlockPosition toPosition(Chunk chunk, int blockIndex) {
        return BlockPosition.ofBlockIndex(chunk.getId(), blockIndex);
    }
}
