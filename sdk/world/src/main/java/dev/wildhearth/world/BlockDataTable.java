package dev.wildhearth.world;

import dev.wildhearth.world.Mutation.SetBlockData;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.ArrayList;
import java.util.List;

/** The data that is attached to the blocks of one chunk. It is part of the chunk's state, and so is always loaded. */
public final class BlockDataTable {
    /** Viewers receive the entries whose keys have this prefix. */
    public static final String PUBLIC_PREFIX = "client/";

    /** Limit on {@link #getPublicBytes}. A gateway holds that much for each subscribed chunk. */
    public static final int MAX_PUBLIC_BYTES = 128 << 10;

    /** Shared by the chunks without data, and never changed. */
    static final BlockDataTable EMPTY = new BlockDataTable();

    private final Int2ObjectSortedMap<CustomDataTable> tablesByBlockIndex = new Int2ObjectAVLTreeMap<>();
    private int publicBytes;

    BlockDataTable() {}

    public boolean isEmpty() {
        return tablesByBlockIndex.isEmpty();
    }

    /** Returns a copy of the value, which is empty if {@code key} is absent. */
    public byte[] getValue(int blockIndex, String key) {
        CustomDataTable table = tablesByBlockIndex.get(blockIndex);
        return table == null ? new byte[0] : table.getValue(key);
    }

    /** Returns a block's keys that start with {@code prefix}, in ascending order. */
    public List<String> listKeys(int blockIndex, String prefix) {
        CustomDataTable table = tablesByBlockIndex.get(blockIndex);
        return table == null ? List.of() : table.listKeys(prefix);
    }

    public boolean hasKeyWithPrefix(int blockIndex, String prefix) {
        CustomDataTable table = tablesByBlockIndex.get(blockIndex);
        return table != null && table.hasKeyWithPrefix(prefix);
    }

    /** Returns the entries of all blocks whose keys start with {@code prefix}, by block index and then key. */
    public List<SetBlockData> listEntries(String prefix) {
        var entries = new ArrayList<SetBlockData>();
        tablesByBlockIndex.forEach((blockIndex, table) -> table.listKeys(prefix)
                .forEach(key -> entries.add(new SetBlockData(blockIndex, key, table.getValue(key)))));
        return entries;
    }

    /** Returns the part of {@link Resource#getContentBytes} that is public block data. */
    public int getPublicBytes() {
        return publicBytes;
    }

    /** Returns the growth of the chunk's content in bytes, which may be negative. */
    int applyChange(SetBlockData change) {
        CustomDataTable table =
                tablesByBlockIndex.computeIfAbsent(change.blockIndex(), (int _) -> new CustomDataTable());
        int previousLength = table.setValue(change.key(), change.value());
        if (table.size() == 0) {
            tablesByBlockIndex.remove(change.blockIndex());
        }
        int addedBytes = Resource.computeEntryBytes(change.key(), change.value().length)
                - Resource.computeEntryBytes(change.key(), previousLength);
        publicBytes += change.isPublic() ? addedBytes : 0;
        return addedBytes;
    }
}
