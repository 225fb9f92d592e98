package dev.wildhearth.schematic;

import dev.wildhearth.cluster.store.StoreAdminProtocol.ExportPage;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;

/** Reads chunks from the stores' snapshot at one log position, so that an item on its way between two is in exactly one. */
public record AreaReader(WorldSettings world, PageSource snapshot) {
    /** Returns a partition's written resources from {@code startKey}, by ascending key. It blocks. */
    public interface PageSource {
        ExportPage exportPage(int partition, long startKey);
    }

    /**
     * Returns the chunks of {@code box} that were ever written. Those with generated terrain lack it. {@code onProgress}
     * receives the number of chunks that are done.
     */
    Map<ResourceId, Chunk> readStoredChunks(WorldBox box, IntConsumer onProgress) {
        var keysByPartition = new TreeMap<Integer, NavigableSet<Long>>();
        box.listChunks()
                .forEach(id -> keysByPartition
                        .computeIfAbsent(world.getPartition(id), _ -> new TreeSet<>())
                        .add(id.value()));
        var chunks = new HashMap<ResourceId, Chunk>();
        int doneCount = 0;
        for (Map.Entry<Integer, NavigableSet<Long>> partition : keysByPartition.entrySet()) {
            NavigableSet<Long> keys = partition.getValue();
            while (!keys.isEmpty()) {
                ExportPage page = snapshot.exportPage(partition.getKey(), keys.first());
                for (ResourceImage image : page.images()) {
                    if (keys.contains(image.resourceId().value())) {
                        chunks.put(image.resourceId(), (Chunk) image.toResource());
                    }
                }
                NavigableSet<Long> doneKeys =
                        page.nextKey().map(key -> keys.headSet(key, false)).orElse(keys);
                doneCount += doneKeys.size();
                doneKeys.clear();
                onProgress.accept(doneCount);
            }
        }
        return chunks;
    }
}
