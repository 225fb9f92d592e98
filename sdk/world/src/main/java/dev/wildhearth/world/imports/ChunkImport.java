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
import java.util.Optional;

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

    private static final Codec<Receipt> RECEIPT_CODEC = Codecs.derive(Receipt.class);

    /** What an import has changed in a chunk. {@code runId} identifies the command that did it. */
    @Since(CLUSTER_VERSION)
    public record Receipt(long runId, ImportCounts counts) {}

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
