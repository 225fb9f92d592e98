package dev.wildhearth.chunkstore.storage;

import java.nio.ByteBuffer;

/** RocksDB's keys: the table (1 byte), partition (2) and row key (8), in big-endian order. */
final class RowKeys {
    /** Takes the place of the table in the keys of {@link ContinuityChain}. */
    static final int CHAIN_PREFIX = 0xff;

    private static final int PREFIX_BYTES = 3;
    private static final int KEY_BYTES = PREFIX_BYTES + Long.BYTES;

    private RowKeys() {}

    @SuppressWarnings("EnumOrdinal")
    static int getPrefix(Table table) {
        return table.ordinal();
    }

    static byte[] encodeKey(Table table, int partition, long rowKey) {
        return encodeKey(getPrefix(table), partition, rowKey);
    }

    static byte[] encodeKey(int prefix, int partition, long rowKey) {
        return ByteBuffer.allocate(KEY_BYTES)
                .put((byte) prefix)
                .putShort((short) partition)
                .putLong(rowKey)
                .array();
    }

    /** Returns a key that directly follows a row's and belongs to no row, so that scans skip it. */
    static byte[] encodeMarkerKey(Table table, int partition, long rowKey, long fileId) {
        return ByteBuffer.allocate(KEY_BYTES + Long.BYTES)
                .put(encodeKey(table, partition, rowKey))
                .putLong(fileId)
                .array();
    }

    static boolean isMarker(byte[] key) {
        return key.length > KEY_BYTES;
    }

    static long decodeRowKey(byte[] key) {
        return ByteBuffer.wrap(key).getLong(PREFIX_BYTES);
    }
}
