package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The machines of one partition. All of them are in memory, and in {@link Table#MACHINES} as of the last flush. */
final class PartitionMachines {
    private static final Codec<List<MachineIndex.Entry>> CODEC =
            Codecs.createListCodec(Codecs.derive(MachineIndex.Entry.class));

    private final Long2ObjectAVLTreeMap<List<MachineIndex.Entry>> entriesByChunk = new Long2ObjectAVLTreeMap<>();

    /** Every worker asks for the areas after a restart, and each listing would visit all machines. */
    private long @Nullable [] cachedAreas;

    /** Returns the value of a chunk's row, which is empty without machines. */
    static byte[] encodeRow(Chunk chunk) {
        return chunk.getMachines().isEmpty() ? new byte[0] : CODEC.encode(listEntries(chunk));
    }

    void restoreRow(Row row) {
        entriesByChunk.put(row.key(), CODEC.decode(row.value()));
        cachedAreas = null;
    }

    /** Indexes the machines of {@code chunk}, and returns whether the index changed. */
    boolean updateChunk(Chunk chunk) {
        long key = chunk.getId().value();
        List<MachineIndex.Entry> entries = listEntries(chunk);
        boolean isChanged = entries.isEmpty()
                ? entriesByChunk.remove(key) != null
                : !entries.equals(entriesByChunk.put(key, entries));
        if (isChanged) {
            cachedAreas = null;
        }
        return isChanged;
    }

    List<MachineIndex.Entry> listMachines(AreaId areaId) {
        long endKey = new AreaId(areaId.mortonCode() + 1).getFirstChunk().value();
        return entriesByChunk.subMap(areaId.getFirstChunk().value(), endKey).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the Morton codes of the areas that have machines. The caller must not modify them. */
    long[] listAreas() {
        if (cachedAreas == null) {
            cachedAreas = entriesByChunk
                    .keySet()
                    .longStream()
                    .map(key -> AreaId.ofChunk(new ResourceId(key)).mortonCode())
                    .distinct()
                    .toArray();
        }
        return cachedAreas;
    }

    private static List<MachineIndex.Entry> listEntries(Chunk chunk) {
        return chunk.getMachines().int2ObjectEntrySet().stream()
                .map(machine -> new MachineIndex.Entry(
                        chunk.getId(), machine.getIntKey(), machine.getValue().schedule()))
                .toList();
    }
}
