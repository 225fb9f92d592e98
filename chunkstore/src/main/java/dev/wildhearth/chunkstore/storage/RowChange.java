package dev.wildhearth.chunkstore.storage;

/** Part of an atomic write. */
public sealed interface RowChange {
    /** Returns the size of the value that this change writes. */
    default int getValueBytes() {
        return switch (this) {
            case Put put -> put.value().length;
            case Append append -> append.value().length;
            case DeleteBelow _ -> 0;
        };
    }

    /** Sets a row. An empty {@code value} deletes it. */
    record Put(Table table, int partition, long key, byte[] value) implements RowChange {}

    /** Adds {@code value} to the end of a row, without reading it. A repeated write can add it twice. */
    record Append(Table table, int partition, long key, byte[] value) implements RowChange {}

    /** Deletes the rows with keys below {@code endKey}. */
    record DeleteBelow(Table table, int partition, long endKey) implements RowChange {}
}
