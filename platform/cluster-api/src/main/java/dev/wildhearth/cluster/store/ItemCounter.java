package dev.wildhearth.cluster.store;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Resource;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Accumulates a {@link Census}. */
public final class ItemCounter {
    /** The items of some resources. */
    public record Subtotal(List<TypeTotal> totals, long[] uniqueIds, long resourceCount) {}

    /** The number of items of one type. */
    public record TypeTotal(int type, long itemCount) {}

    private final SortedMap<Integer, Long> totalsByType = new TreeMap<>();
    private final LongArrayList uniqueIds = new LongArrayList();
    private long resourceCount;

    public void addResource(Resource resource) {
        resourceCount++;
        for (Container container : resource.getContainers().values()) {
            container.getSlots().forEach(this::addStack);
        }
        if (resource instanceof Chunk chunk) {
            chunk.getEntities().asMap().values().forEach(entity -> uniqueIds.add(entity.id()));
        }
    }

    public void addSubtotal(Subtotal subtotal) {
        subtotal.totals().forEach(total -> totalsByType.merge(total.type(), total.itemCount(), Math::addExact));
        uniqueIds.addElements(uniqueIds.size(), subtotal.uniqueIds());
        resourceCount += subtotal.resourceCount();
    }

    public Subtotal toSubtotal() {
        var totals = new ArrayList<TypeTotal>();
        totalsByType.forEach((type, itemCount) -> totals.add(new TypeTotal(type, itemCount)));
        return new Subtotal(totals, uniqueIds.toLongArray(), resourceCount);
    }

    public Census toCensus(long position) {
        long[] sortedIds = uniqueIds.longStream().sorted().toArray();
        List<Long> duplicateIds = IntStream.range(1, sortedIds.length)
                .filter(index -> sortedIds[index] == sortedIds[index - 1])
                .mapToObj(index -> sortedIds[index])
                .distinct()
                .toList();
        return new Census(position, new TreeMap<>(totalsByType), sortedIds.length, duplicateIds, resourceCount);
    }

    private void addStack(ItemStack stack) {
        if (!stack.isEmpty()) {
            totalsByType.merge(stack.type(), (long) stack.count(), Math::addExact);
        }
        if (stack.uniqueId() != 0) {
            uniqueIds.add(stack.uniqueId());
        }
    }
}
