package dev.wildhearth.api;

import java.util.List;

/** Named values that are saved atomically with the rest of a transaction. */
public interface CustomData {
    /** Returns a copy of the value, which is empty if {@code key} is absent. */
    byte[] getValue(String key);

    /** Stores a copy of {@code value}. An empty value removes the entry. */
    void setValue(String key, byte[] value);

    default void removeValue(String key) {
        setValue(key, new byte[0]);
    }

    /** Returns the keys that start with {@code prefix}, in ascending order. */
    List<String> listKeys(String prefix);
}
