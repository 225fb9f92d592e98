package dev.wildhearth.chunkstore.storage;

/** Part of an atomic write. */
public sealed interface RowChange {
    /** Sets a row. An empty {@code value} deletes it. */
    record Put(Table table, int partition, long key, byte[] value) implements RowChange {}

    /** Deletes the rows with keys below {@code endKey}. */
    record DeleteBelow(Table table, int partition, long endKey) implements RowChange {}
}
