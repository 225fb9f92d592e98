package dev.wildhearth.world.imports;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.Since;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ChunkBox;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.UndoKeys;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The part of an import that is in one chunk. It is one edit, which also leaves a {@link Receipt} in the chunk, so it takes
 * effect once however often it is sent.
 *
 * @param terrain an encoding whose blocks outside {@code box} are ignored
 * @param contents the containers in {@code box}, each followed by its slots, and the block data. A stack with any unique id
 *     becomes a unique item with a new id.
 */
public record ChunkImport(
        String importId, ResourceId chunkId, ChunkBox box, byte[] terrain, List<Mutation.Reversible> contents) {
    public static final int CLUSTER_VERSION = 2;
    public static final int BOX_CLUSTER_VERSION = 3;

    private static final Codec<Receipt> RECEIPT_CODEC = Codecs.derive(Receipt.class);

    /**
     * What an import has changed in a chunk. It outlasts the import's audit record, so an undo reads the box from it.
     *
     * @param runId identifies the command that did it
     * @param box absent before {@link #BOX_CLUSTER_VERSION}
     * @param chunkVersion the chunk's version after the import, or 0 without {@code box}
     */
    @Since(CLUSTER_VERSION)
    public record Receipt(
            long runId,
            ImportCounts counts,
            @Since(BOX_CLUSTER_VERSION) Optional<ChunkBox> box,
            @Since(BOX_CLUSTER_VERSION) long chunkVersion) {}

    /** Returns the receipts of all imports into {@code chunk}, by their keys in the data of block 0. */
    public static Map<String, Receipt> listReceipts(Chunk chunk) {
        return chunk.getBlockData().listKeys(0, UndoKeys.IMPORT_PREFIX).stream()
                .collect(Collectors.toMap(
                        key -> key,
                        key -> RECEIPT_CODEC.decode(chunk.getBlockData().getValue(0, key))));
    }

    /** {@code chunk} is not changed yet. */
    public Receipt createReceipt(long runId, Chunk chunk, int clusterVersion) {
        return clusterVersion < BOX_CLUSTER_VERSION
                ? new Receipt(runId, countChanges(chunk), Optional.empty(), 0)
                : new Receipt(runId, countChanges(chunk), Optional.of(box), chunk.getVersion() + 1);
    }

    /** Returns the receipt of this import, if {@code chunk} has it. */
    public Optional<Receipt> findReceipt(Chunk chunk) {
        byte[] value = chunk.getBlockData().getValue(0, UndoKeys.IMPORT_PREFIX + importId);
        return value.length == 0 ? Optional.empty() : Optional.of(RECEIPT_CODEC.decode(value));
    }

    public Mutation.SetBlockData encodeReceipt(Receipt receipt) {
        return new Mutation.SetBlockData(0, UndoKeys.IMPORT_PREFIX + importId, RECEIPT_CODEC.encode(receipt));
    }

    /** Counts what this import would change in {@code chunk}. */
    public ImportCounts countChanges(Chunk chunk) {
        int[] containerKeys = listReplacedContainers(chunk);
        long destroyedItemCount = 0;
        for (int key : containerKeys) {
            destroyedItemCount += chunk.getContainers().get(key).getSlots().stream()
                    .mapToLong(ItemStack::count)
                    .sum();
        }
        return new ImportCounts(
                1,
                contents.stream()
                        .filter(Mutation.SetContainer.class::isInstance)
                        .count(),
                contents.stream()
                        .mapToLong(mutation -> mutation instanceof Mutation.SetSlot set
                                ? set.stack().count()
                                : 0)
                        .sum(),
                containerKeys.length,
                destroyedItemCount,
                listReplacedMachines(chunk).length);
    }

    public int[] listReplacedContainers(Chunk chunk) {
        return chunk.getContainers().keySet().intStream().filter(box::contains).toArray();
    }

    public int[] listReplacedMachines(Chunk chunk) {
        return chunk.getMachines()
                .keySet()
                .intStream()
                .filter(index -> box.contains(index)
                        && !ChunkAttachments.isGameMachine(
                                index, chunk.getMachines().get(index)))
                .toArray();
    }
}
