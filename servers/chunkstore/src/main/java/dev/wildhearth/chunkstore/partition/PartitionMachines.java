package dev.wildhearth.chunkstore.partition;

import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The machines of one partition. All of them are in memory, and in {@link Table#MACHINES} as of the last flush. */
public final class PartitionMachines {
    private static final Codec<List<MachineIndex.Entry>> CODEC =
            Codecs.createListCodec(Codecs.derive(MachineIndex.Entry.class));

    /** A listing ends with the chunk that reaches this many machines, which bounds the size of a reply. */
    private static final int MAX_LISTED_MACHINE_COUNT = 4096;

    /** By chunk id: the digest, then each entry's block index and schedule. As objects they would be most of a store's heap. */
    private final Long2ObjectOpenHashMap<long[]> listingsByChunk = new Long2ObjectOpenHashMap<>();

    /**
     * By chunk id: the chunks whose listings are outdated. A listing is rebuilt only for a reader or a checkpoint, so a delta
     * does not cost time in proportion to its chunk's machines.
     */
    private final Long2ObjectOpenHashMap<Chunk> changedChunksById = new Long2ObjectOpenHashMap<>();

    /** Every worker asks for the areas after a restart, and each listing would visit all machines. */
    private long @Nullable [] cachedAreas;

    /** Returns the value of a chunk's row, which is empty without machines, pending block updates and entities. */
    public static byte[] encodeRow(Chunk chunk) {
        return chunk.getMachines().isEmpty()
                        && chunk.getBlockUpdates().isEmpty()
                        && chunk.getEntities().size() == 0
                ? new byte[0]
                : CODEC.encode(listEntries(chunk));
    }

    void restoreRow(Row row) {
        listingsByChunk.put(row.key(), packListing(CODEC.decode(row.value())));
        cachedAreas = null;
    }

    /** Retains {@code chunk} until {@link #refreshListing}. The caller repeats this call after each change of its entries. */
    public void markChunkChanged(Chunk chunk) {
        changedChunksById.put(chunk.getId().value(), chunk);
    }

    /** Rebuilds the listing of {@code chunkId} if it is outdated. */
    public void refreshListing(ResourceId chunkId) {
        long key = chunkId.value();
        Chunk chunk = changedChunksById.remove(key);
        if (chunk == null) {
            return;
        }
        List<MachineIndex.Entry> entries = listEntries(chunk);
        long[] listing = entries.isEmpty() ? null : packListing(entries);
        long[] previous = listing == null ? listingsByChunk.remove(key) : listingsByChunk.put(key, listing);
        if ((previous == null) != entries.isEmpty()) {
            cachedAreas = null;
        }
    }

    public MachineIndex.Listing listMachines(AreaId areaId, List<MachineIndex.KnownChunk> knownChunks) {
        var changedChunks = new ArrayList<MachineIndex.ChunkListing>();
        var knownDigests = new HashMap<ResourceId, Long>();
        for (MachineIndex.KnownChunk known : knownChunks) {
            refreshListing(known.chunkId());
            knownDigests.put(known.chunkId(), known.digest());
            if (!listingsByChunk.containsKey(known.chunkId().value())) {
                changedChunks.add(new MachineIndex.ChunkListing(known.chunkId(), 0, List.of()));
            }
        }
        int machineCount = 0;
        long endKey = new AreaId(areaId.mortonCode() + 1).getFirstChunk().value();
        for (long key = areaId.getFirstChunk().value(); key < endKey; key++) {
            var chunkId = new ResourceId(key);
            refreshListing(chunkId);
            long[] listing = chunkId.isChunk() ? listingsByChunk.get(key) : null;
            if (listing != null && !Long.valueOf(listing[0]).equals(knownDigests.get(chunkId))) {
                if (machineCount >= MAX_LISTED_MACHINE_COUNT) {
                    return new MachineIndex.Listing(changedChunks, false);
                }
                MachineIndex.ChunkListing chunk = unpackListing(chunkId, listing);
                machineCount += chunk.entries().size();
                changedChunks.add(chunk);
            }
        }
        return new MachineIndex.Listing(changedChunks, true);
    }

    /** Returns the Morton codes of the areas that have machines. The caller must not modify them. */
    public long[] listAreas() {
        for (long key : changedChunksById.keySet().toLongArray()) {
            refreshListing(new ResourceId(key));
        }
        if (cachedAreas == null) {
            cachedAreas = listingsByChunk
                    .keySet()
                    .longStream()
                    .map(key -> AreaId.ofChunk(new ResourceId(key)).mortonCode())
                    .sorted()
                    .distinct()
                    .toArray();
        }
        return cachedAreas;
    }

    private static long[] packListing(List<MachineIndex.Entry> entries) {
        long[] listing = new long[1 + 2 * entries.size()];
        int index = 1;
        for (MachineIndex.Entry entry : entries) {
            long schedule = ((long) entry.schedule().periodTicks() << Integer.SIZE)
                    | entry.schedule().phaseTicks();
            listing[0] = HashCommon.murmurHash3(HashCommon.murmurHash3(listing[0] + entry.blockIndex()) + schedule);
            listing[index++] = entry.blockIndex();
            listing[index++] = schedule;
        }
        return listing;
    }

    private static MachineIndex.ChunkListing unpackListing(ResourceId chunkId, long[] listing) {
        var entries = new ArrayList<MachineIndex.Entry>(listing.length / 2);
        for (int index = 1; index < listing.length; index += 2) {
            var schedule = new Machine.Schedule((int) (listing[index + 1] >>> Integer.SIZE), (int) listing[index + 1]);
            entries.add(new MachineIndex.Entry(chunkId, (int) listing[index], schedule));
        }
        return new MachineIndex.ChunkListing(chunkId, listing[0], entries);
    }

    private static List<MachineIndex.Entry> listEntries(Chunk chunk) {
        var entries = new ArrayList<MachineIndex.Entry>();
        for (Int2ObjectMap.Entry<Machine> machine : chunk.getMachines().int2ObjectEntrySet()) {
            entries.add(new MachineIndex.Entry(
                    chunk.getId(), machine.getIntKey(), machine.getValue().schedule()));
        }
        MachineIndex.Entry.ofBlockUpdates(chunk).ifPresent(entries::add);
        MachineIndex.Entry.ofEntities(chunk).ifPresent(entries::add);
        return entries;
    }
}
