package dev.wildhearth.engine;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation.SetBlock;
import dev.wildhearth.world.Mutation.SetBlockData;
import dev.wildhearth.world.undo.UndoKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A rule's access to one block's data. */
record BlockDataAccess(WorkingSet workingSet, Chunk chunk, int blockIndex) implements CustomData {
    @Override
    public byte[] getValue(String key) {
        workingSet.countAccess();
        return chunk.getBlockData().getValue(blockIndex, key);
    }

    @Override
    public void setValue(String key, byte[] value) {
        CustomDataAccess.requireValidUnicode(key);
        CustomDataAccess.rejectUndoKey(key);
        var change = new SetBlockData(blockIndex, key, value.clone());
        boolean isChanged = !Arrays.equals(change.value(), getValue(key));
        // An undo must see a player's write of an equal value. A machine step or block update without effect stays
        // idle.
        if (!isChanged && !workingSet.isPlayerEdit()) {
            return;
        }
        if (isChanged && change.isPublic()) {
            workingSet.getResource(chunk.getId(), true);
            workingSet.applyMutation(chunk, new SetBlock(blockIndex, chunk.getBlock(blockIndex)));
        }
        workingSet.applyMutation(chunk, change);
    }

    @Override
    public List<String> listKeys(String prefix) {
        workingSet.countAccess();
        var keys = new ArrayList<>(chunk.getBlockData().listKeys(blockIndex, prefix));
        keys.removeIf(key -> key.startsWith(UndoKeys.PREFIX));
        return keys;
    }

    /** The caller must set the block, as {@link SetBlockData} requires. */
    void removeAllValues() {
        listKeys("").forEach(key -> workingSet.applyMutation(chunk, new SetBlockData(blockIndex, key, new byte[0])));
    }
}
