package dev.wildhearth.cluster.log;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import java.util.Arrays;

/**
 * Iterates over a partition's records, which have one format in the log's memory, its snapshots and the feed: the
 * position, a marker flag and, for a batch, the wall-clock time and the length-prefixed deltas.
 */
public final class RecordCursor {
    private final byte[] records;
    private final ByteReader reader;
    private long position;
    private boolean isMarker;
    private long wallClockMillis;
    private int deltaBytes;

    /** Starts before the first record in the first {@code length} bytes of {@code records}. */
    public RecordCursor(byte[] records, int length) {
        this.records = records;
        reader = new ByteReader(records, 0, length);
    }

    /** Writes all of a batch's record except its deltas. */
    public static void writeBatchHeader(ByteWriter writer, long position, long wallClockMillis, int deltaBytes) {
        writer.writeLong(position);
        writer.writeBoolean(false);
        writer.writeLong(wallClockMillis);
        writer.writeInt(deltaBytes);
    }

    public static void writeMarker(ByteWriter writer, long position) {
        writer.writeLong(position);
        writer.writeBoolean(true);
    }

    /** Moves to the next record, and returns whether there is one. */
    public boolean readNext() {
        if (!reader.hasRemaining()) {
            return false;
        }
        position = reader.readLong();
        isMarker = reader.readBoolean();
        wallClockMillis = isMarker ? 0 : reader.readLong();
        deltaBytes = isMarker ? 0 : reader.readLength();
        reader.skipBytes(deltaBytes);
        return true;
    }

    public long getPosition() {
        return position;
    }

    /** Returns the offset of the first byte after the current record. */
    public int getEndOffset() {
        return reader.getOffset();
    }

    void deliverRecord(int partition, RecordFeed.Listener listener) {
        if (isMarker) {
            listener.onMarker(partition, position);
        } else {
            byte[] deltas = Arrays.copyOfRange(records, getEndOffset() - deltaBytes, getEndOffset());
            listener.onRecord(partition, position, wallClockMillis, deltas);
        }
    }
}
