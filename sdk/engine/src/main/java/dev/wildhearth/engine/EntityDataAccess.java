package dev.wildhearth.engine;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.Entity;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.world.BlockDataTable;
import dev.wildhearth.world.Mutation;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** A rule's access to one entity's data. */
record EntityDataAccess(EntityAccess entity) implements CustomData {
    private static final int ENTRY_OVERHEAD_BYTES = 16;

    @Override
    public byte[] getValue(String key) {
        EntityOperations.Entry entry = entity.getEntry();
        return entry.chunk().getEntities().getValue(entry.key(), key);
    }

    @Override
    public void setValue(String key, byte[] value) {
        CustomDataAccess.requireValidUnicode(key);
        byte[] previousValue = getValue(key);
        // An undo must see a player's write of an equal value. A step without effect stays idle.
        if (Arrays.equals(value, previousValue) && !entity.workingSet().isPlayerEdit()) {
            return;
        }
        int addedBytes = computeEntryBytes(key, value) - computeEntryBytes(key, previousValue);
        if (addedBytes > 0) {
            requireRoom("", addedBytes, Entity.MAX_DATA_BYTES);
            if (key.startsWith(BlockDataTable.PUBLIC_PREFIX)) {
                requireRoom(BlockDataTable.PUBLIC_PREFIX, addedBytes, Entity.MAX_PUBLIC_DATA_BYTES);
            }
        }
        EntityOperations.Entry entry = entity.getEntry();
        entity.workingSet().applyMutation(entry.chunk(), new Mutation.SetEntityData(entry.key(), key, value.clone()));
    }

    @Override
    public List<String> listKeys(String prefix) {
        EntityOperations.Entry entry = entity.getEntry();
        return entry.chunk().getEntities().listDataKeys(entry.key(), prefix);
    }

    private void requireRoom(String prefix, int addedBytes, int maxBytes) {
        long sizeBytes = addedBytes
                + listKeys(prefix).stream()
                        .mapToLong(key -> computeEntryBytes(key, getValue(key)))
                        .sum();
        if (sizeBytes > maxBytes) {
            throw new RejectionException("entity has too much data: prefix=%s sizeBytes=%d maxBytes=%d"
                    .formatted(prefix, sizeBytes, maxBytes));
        }
    }

    private static int computeEntryBytes(String key, byte[] value) {
        return value.length == 0
                ? 0
                : ENTRY_OVERHEAD_BYTES + key.getBytes(StandardCharsets.UTF_8).length + value.length;
    }
}
