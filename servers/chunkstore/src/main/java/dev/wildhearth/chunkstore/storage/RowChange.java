package dev.wildhearth.chunkstore.storage;

/** Part of an atomic write. */
public sealed interface RowChange {
    /** Returns the size of the value that this change writes. */
    default int getValueBytes() {
        return this instanceof Update update ? update.value().length : 0;
    }

    /** A change of one row. */
    sealed interface Update extends RowChange {
        Table table();

        int partition();

        long key();

        byte[] value();
    }

    /** Sets a row. An empty {@code value} deletes it. */
    record Put(Table table, int partition, long key, byte[] value) implements Update {}

    /** Adds {@code value} to the end of a row, without reading it. A repeated write can add it twice. */
    record Append(Table table, int partition, long key, byte[] value) implements Update {}

    /** Deletes the rows with keys below {@code endKey}. */
    record DeleteBelow(Table table, int partition, long endKey) implements RowChange {}
}
