package dev.wildhearth.world;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A map in two sorted arrays. It has no node per entry, so a lookup costs fewer cache misses than in a tree. */
final class SortedIntMap<V> {
    private int[] keys = IntArrays.EMPTY_ARRAY;
    private @Nullable Object[] values = ObjectArrays.EMPTY_ARRAY;
    private int size;

    @Nullable
    V get(int key) {
        return getValueAt(Arrays.binarySearch(keys, 0, size, key));
    }

    int size() {
        return size;
    }

    int prefetchArrays() {
        return keys.length + values.length;
    }

    @Nullable
    V getFirstValue() {
        return size == 0 ? null : getValueAt(0);
    }

    /** Sets the value of {@code key}, or removes it if {@code value} is null. Returns the previous value. */
    @Nullable
    V put(int key, @Nullable V value) {
        int index = Arrays.binarySearch(keys, 0, size, key);
        V previousValue = getValueAt(index);
        if (index >= 0 && value != null) {
            values[index] = value;
        } else if (index >= 0) {
            moveEntries(index + 1, index);
            values[--size] = null;
        } else if (value != null) {
            insertEntry(-index - 1, key, value);
        }
        return previousValue;
    }

    /** Returns a view in ascending key order, which is valid until the next change. */
    Int2ObjectMap<V> asMap() {
        return Int2ObjectMaps.unmodifiable(new Int2ObjectArrayMap<V>(keys, values, size));
    }

    int getKeyAt(int index) {
        return keys[index];
    }

    /** Returns null if {@code index} is negative. */
    @SuppressWarnings("unchecked")
    @Nullable
    V getValueAt(int index) {
        return index < 0 ? null : (V) values[index];
    }

    private void insertEntry(int index, int key, V value) {
        keys = IntArrays.grow(keys, size + 1);
        values = ObjectArrays.ensureCapacity(values, keys.length);
        moveEntries(index, index + 1);
        keys[index] = key;
        values[index] = value;
        size++;
    }

    private void moveEntries(int sourceIndex, int targetIndex) {
        System.arraycopy(keys, sourceIndex, keys, targetIndex, size - sourceIndex);
        System.arraycopy(values, sourceIndex, values, targetIndex, size - sourceIndex);
    }
}
