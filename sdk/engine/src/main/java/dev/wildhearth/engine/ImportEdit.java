package dev.wildhearth.engine;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.world.BlockUpdateQueue;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Terrain;
import dev.wildhearth.world.imports.ChunkAttachments;
import dev.wildhearth.world.imports.ChunkImport;
import dev.wildhearth.world.undo.UndoKeys;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a box of one chunk, unless the chunk has the import's receipt. It runs no game rule or interceptor, and no quota
 * refuses it. Like a machine's step, it is deferred while an undo pauses the chunk.
 */
public final class ImportEdit {
    private final ChunkImport chunkImport;
    private final long runId;
    private final PreparedEdit edit;

    // The results of the last run.
    private ChunkImport.@Nullable Receipt receipt;
    private Mutation.@Nullable ReplaceBlocks blocks;

    public ImportEdit(Engine engine, ChunkImport chunkImport, long runId) {
        this.chunkImport = chunkImport;
        this.runId = runId;
        edit = engine.prepareEdit(chunkImport.chunkId(), QuotaLedger.NO_PAYER, resources -> {
            // The removed containers and machines are refunded in their owners' records.
            resources.setMaxSize(UndoRule.MAX_RESOURCE_COUNT);
            resources.addResource(chunkImport.chunkId(), true);
            return this::replaceContents;
        });
    }

    public PreparedEdit getEdit() {
        return edit;
    }

    /**
     * Must follow a run that was applied. It replaces the blocks, which no rollback could restore, adds that mutation to
     * the run's {@code changes}, and returns the chunk's receipt.
     */
    public ChunkImport.Receipt finishRun(List<ResourceChange> changes) {
        if (blocks != null) {
            ResourceChange.applyMutation(changes, changes.getFirst().resource(), blocks);
        }
        return requireNonNull(receipt);
    }

    private void replaceContents(WorkingSet workingSet) {
        workingSet.requireClusterVersion("world import", ChunkImport.CLUSTER_VERSION);
        workingSet.notifiesBlocks = false;
        var chunk = (Chunk) workingSet.getResource(chunkImport.chunkId(), true);
        blocks = null;
        receipt = chunkImport.findReceipt(chunk).orElse(null);
        if (receipt != null) {
            return;
        }
        receipt = chunkImport.createReceipt(runId, chunk, workingSet.environment.getClusterVersion());
        // This makes the chunk the first changed resource.
        workingSet.applyMutation(chunk, chunkImport.encodeReceipt(receipt));
        removeContainers(workingSet, chunk);
        removeAttachments(workingSet, chunk);
        chunkImport.contents().forEach(mutation -> addContents(workingSet, chunk, mutation));
        Terrain merged = chunk.getTerrain()
                .withBox(chunk.getBlockChanges(), chunkImport.box(), Terrain.wrap(chunkImport.terrain()));
        blocks = new Mutation.ReplaceBlocks(chunkImport.box(), merged.getEncoding());
    }

    /** All slots are emptied first, because a store validates each slot against the preceding changes of containers. */
    private void removeContainers(WorkingSet workingSet, Chunk chunk) {
        int[] containerKeys = chunkImport.listReplacedContainers(chunk);
        for (int key : containerKeys) {
            List<ItemStack> slots = requireNonNull(chunk.getContainer(key)).getSlots();
            for (int slotIndex = 0; slotIndex < slots.size(); slotIndex++) {
                if (!slots.get(slotIndex).isEmpty()) {
                    workingSet.ledger.addItems(slots.get(slotIndex));
                    workingSet.applyMutation(chunk, new Mutation.SetSlot(key, slotIndex, ItemStack.EMPTY));
                }
            }
        }
        for (int key : containerKeys) {
            workingSet.applyMutation(chunk, new Mutation.SetContainer(key, Optional.empty()));
        }
    }

    /** Removes the machines, block data and pending updates in the box, apart from the {@link ChunkAttachments}. */
    private void removeAttachments(WorkingSet workingSet, Chunk chunk) {
        for (int blockIndex : chunkImport.listReplacedMachines(chunk)) {
            workingSet.applyMutation(chunk, new Mutation.SetMachine(blockIndex, Optional.empty()));
        }
        for (Mutation.SetBlockData entry : chunk.getBlockData().listEntries("")) {
            if (isReplaceable(entry) && !ChunkAttachments.isChunkData(entry.blockIndex())) {
                workingSet.applyMutation(
                        chunk, new Mutation.SetBlockData(entry.blockIndex(), entry.key(), new byte[0]));
            }
        }
        for (Mutation.SetBlockUpdate update : chunk.getBlockUpdates().listUpdates()) {
            if (chunkImport.box().contains(update.blockIndex())) {
                workingSet.applyMutation(
                        chunk, new Mutation.SetBlockUpdate(update.blockIndex(), BlockUpdateQueue.NO_TICK));
            }
        }
    }

    private void addContents(WorkingSet workingSet, Chunk chunk, Mutation.Reversible mutation) {
        switch (mutation) {
            case Mutation.SetContainer set
            when chunkImport.box().contains(set.containerKey()) && chunk.getContainer(set.containerKey()) == null ->
                workingSet.applyMutation(chunk, set);
            case Mutation.SetSlot(int key, int slotIndex, ItemStack stack)
            when chunkImport.box().contains(key) -> {
                ItemStack created = stack.uniqueId() == 0
                        ? stack
                        : new ItemStack(stack.type(), 1, workingSet.environment.allocateUniqueItemId());
                workingSet.ledger.subtractItems(created);
                workingSet.applyMutation(chunk, new Mutation.SetSlot(key, slotIndex, created));
            }
            case Mutation.SetBlockData set
            when isReplaceable(set) -> {
                CustomDataAccess.requireValidUnicode(set.key());
                if (!ChunkAttachments.isChunkData(set.blockIndex())) {
                    workingSet.applyMutation(chunk, set);
                }
            }
            default ->
                throw new IllegalArgumentException(
                        "contents are outside the box, repeated or have a reserved key: mutation=" + mutation);
        }
    }

    private boolean isReplaceable(Mutation.SetBlockData entry) {
        return chunkImport.box().contains(entry.blockIndex()) && !entry.key().startsWith(UndoKeys.PREFIX);
    }
}
