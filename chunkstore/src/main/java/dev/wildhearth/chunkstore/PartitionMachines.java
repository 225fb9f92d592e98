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

/** The machines of one partition. All of them are in memory, and in {@link Table#MACHINES} as of the last flush. */
final class PartitionMachines {
    private static final Codec<List<MachineIndex.Entry>> CODEC =
            Codecs.createListCodec(Codecs.derive(MachineIndex.Entry.class));

    private final Long2ObjectAVLTreeMap<List<MachineIndex.Entry>> entriesByChunk = new Long2ObjectAVLTreeMap<>();

    /** Returns the value of a chunk's row, which is empty without machines. */
    static byte[] encodeRow(Chunk chunk) {
        return chunk.getMachines().isEmpty() ? new byte[0] : CODEC.encode(listEntries(chunk));
    }

    void restoreRow(Row row) {
        entriesByChunk.put(row.key(), CODEC.decode(row.value()));
    }

    /** Indexes the machines of {@code chunk}, and returns whether the index changed. */
    boolean updateChunk(Chunk chunk) {
        long key = chunk.getId().value();
        List<MachineIndex.Entry> entries = listEntries(chunk);
        return entries.isEmpty()
                ? entriesByChunk.remove(key) != null
                : !entries.equals(entriesByChunk.put(key, entries));
    }

    List<MachineIndex.Entry> listMachines(AreaId areaId) {
        long endKey = new AreaId(areaId.mortonCode() + 1).getFirstChunk().value();
        return entriesByChunk.subMap(areaId.getFirstChunk().value(), endKey).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the Morton codes of the areas that have machines. */
    long[] listAreas() {
        return entriesByChunk
                .keySet()
                .longStream()
                .map(key -> AreaId.ofChunk(new ResourceId(key)).mortonCode())
                .distinct()
                .toArray();
    }

    private static List<MachineIndex.Entry> listEntries(Chunk chunk) {
        return chunk.getMachines().int2ObjectEntrySet().stream()
                .map(machine -> new MachineIndex.Entry(
                        chunk.getId(), machine.getIntKey(), machine.getValue().schedule()))
                .toList();
    }
}
