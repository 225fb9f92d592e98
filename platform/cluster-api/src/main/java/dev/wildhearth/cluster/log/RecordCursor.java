package dev.wildhearth.cluster.log;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import java.util.Arrays;

/**
 * Iterates over a partition's records, which have one format in the log's memory, its snapshots and the feed: the
 * position, the kind, a batch's wall-clock time, and a batch's deltas or a {@link LoadStep} after their length.
 */
public final class RecordCursor {
    private static final int BATCH_KIND = 0;
    private static final int MARKER_KIND = 1;
    private static final int LOAD_STEP_KIND = 2;
    private static final int KIND_COUNT = 3;

    private final byte[] records;
    private final ByteReader reader;
    private long position;
    private int kind;
    private long wallClockMillis;
    private int payloadBytes;

    /** Starts before the first record in the first {@code length} bytes of {@code records}. */
    public RecordCursor(byte[] records, int length) {
        this(records, 0, length);
    }

    public RecordCursor(byte[] records, int offset, int length) {
        this.records = records;
        reader = new ByteReader(records, offset, length);
    }

    /** Writes all of a batch's record except its deltas. */
    public static void writeBatchHeader(ByteWriter writer, long position, long wallClockMillis, int deltaBytes) {
        writer.writeLong(position);
        writer.writeInt(BATCH_KIND);
        writer.writeLong(wallClockMillis);
        writer.writeInt(deltaBytes);
    }

    public static void writeMarker(ByteWriter writer, long position) {
        writer.writeLong(position);
        writer.writeInt(MARKER_KIND);
    }

    /** Writes all of a load step's record except the encoded step. */
    public static void writeLoadStepHeader(ByteWriter writer, long position, int stepBytes) {
        writer.writeLong(position);
        writer.writeInt(LOAD_STEP_KIND);
        writer.writeInt(stepBytes);
    }

    /** Moves to the next record, and returns whether there is one. */
    public boolean readNext() {
        if (!reader.hasRemaining()) {
            return false;
        }
        position = reader.readLong();
        kind = reader.readIndex(KIND_COUNT);
        wallClockMillis = kind == BATCH_KIND ? reader.readLong() : 0;
        payloadBytes = kind == MARKER_KIND ? 0 : reader.readLength();
        reader.skipBytes(payloadBytes);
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
        byte[] payload = Arrays.copyOfRange(records, getEndOffset() - payloadBytes, getEndOffset());
        switch (kind) {
            case MARKER_KIND -> listener.onMarker(partition, position);
            case LOAD_STEP_KIND -> listener.onLoadStep(partition, position, LoadStep.CODEC.decode(payload));
            default -> listener.onRecord(partition, position, wallClockMillis, payload);
        }
    }
}
