package dev.wildhearth.world;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A resource's custom data. Each entry is one array that holds its encoding: the length-prefixed key, then the
 * length-prefixed value. A value of unchanged length is overwritten in place, which gives the garbage collector no work.
 */
final class CustomDataTable {
    private static final byte[] ABSENT = new byte[0];
    private static final byte[][] NO_ENTRIES = new byte[0][];

    /** The first {@code size} elements are in ascending order of key bytes. They are never shared with a caller. */
    private byte[][] entries = NO_ENTRIES;

    private int size;

    /** Returns a copy of the value, which is empty if {@code key} is absent. */
    byte[] getValue(String key) {
        int index = findIndex(key.getBytes(StandardCharsets.UTF_8));
        return index < 0 ? ABSENT : skipKey(entries[index]).readBytes();
    }

    /** Stores a copy of {@code value}, or removes the entry if that is empty. Returns the previous value's length. */
    int setValue(String key, byte[] value) {
        byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
        int index = findIndex(keyBytes);
        if (index < 0) {
            if (value.length > 0) {
                insertEntry(-index - 1, encodeEntry(keyBytes, value));
            }
            return 0;
        }
        byte[] entry = entries[index];
        int previousLength = skipKey(entry).readLength();
        if (value.length == previousLength) {
            System.arraycopy(value, 0, entry, entry.length - value.length, value.length);
        } else if (value.length > 0) {
            entries[index] = encodeEntry(keyBytes, value);
        } else {
            System.arraycopy(entries, index + 1, entries, index, --size - index);
            entries[size] = ABSENT;
        }
        return previousLength;
    }

    /** Returns the keys that start with {@code prefix}, in the natural order of strings. */
    List<String> listKeys(String prefix) {
        var keys = new ArrayList<String>();
        int prefixIndex = findIndex(prefix.getBytes(StandardCharsets.UTF_8));
        for (int index = prefixIndex < 0 ? -prefixIndex - 1 : prefixIndex; index < size; index++) {
            String key = new ByteReader(entries[index]).readString();
            if (!key.startsWith(prefix)) {
                break;
            }
            keys.add(key);
        }
        keys.sort(null);
        return keys;
    }

    boolean hasKeyWithPrefix(String prefix) {
        int prefixIndex = findIndex(prefix.getBytes(StandardCharsets.UTF_8));
        int index = prefixIndex < 0 ? -prefixIndex - 1 : prefixIndex;
        return index < size && new ByteReader(entries[index]).readString().startsWith(prefix);
    }

    /** Returns the encoding of a list of {@link Mutation.SetCustomData}, or an empty array if there is no entry. */
    byte[] encodeEntries() {
        if (size == 0) {
            return ABSENT;
        }
        int byteCount = ByteWriter.computeVarintBytes(size);
        for (int index = 0; index < size; index++) {
            byteCount += entries[index].length;
        }
        var writer = new ByteWriter(byteCount);
        writer.writeInt(size);
        for (int index = 0; index < size; index++) {
            writer.writeRaw(entries[index], 0, entries[index].length);
        }
        return writer.getBuffer();
    }

    int size() {
        return size;
    }

    int prefetchArray() {
        return entries.length;
    }

    int prefetchFirstEntry() {
        if (size == 0) {
            return 0;
        }
        byte[] entry = entries[0];
        return entry[entry.length / 3] + entry[2 * entry.length / 3] + entry[entry.length - 1];
    }

    /** Returns a result like that of {@link Arrays#binarySearch(int[], int)}. */
    private int findIndex(byte[] key) {
        int lowIndex = 0;
        int highIndex = size;
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            int order = compareKey(entries[middleIndex], key);
            if (order == 0) {
                return middleIndex;
            } else if (order < 0) {
                lowIndex = middleIndex + 1;
            } else {
                highIndex = middleIndex;
            }
        }
        return -lowIndex - 1;
    }

    private void insertEntry(int index, byte[] entry) {
        entries = ObjectArrays.grow(entries, size + 1);
        System.arraycopy(entries, index, entries, index + 1, size++ - index);
        entries[index] = entry;
    }

    private static int compareKey(byte[] entry, byte[] key) {
        var reader = new ByteReader(entry);
        int keyLength = reader.readLength();
        return Arrays.compareUnsigned(entry, reader.getOffset(), reader.getOffset() + keyLength, key, 0, key.length);
    }

    private static ByteReader skipKey(byte[] entry) {
        var reader = new ByteReader(entry);
        reader.skipBytes(reader.readLength());
        return reader;
    }

    private static byte[] encodeEntry(byte[] key, byte[] value) {
        var writer = new ByteWriter(ByteWriter.computePrefixedBytes(key) + ByteWriter.computePrefixedBytes(value));
        writer.writeBytes(key);
        writer.writeBytes(value);
        return writer.getBuffer();
    }
}
