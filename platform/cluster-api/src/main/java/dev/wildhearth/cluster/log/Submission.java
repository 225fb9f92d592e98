package dev.wildhearth.cluster.log;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.DecodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A decoded {@link Batch} whose deltas stay in the encoded array. A worker encodes a batch once, and the same bytes are
 * its resend buffer, the request and the log command.
 */
public record Submission(long wallClockMillis, Guards guards, List<DeltaRange> partitions) {
    /** The first byte of the encoding, which no other log command starts with. A new format takes a new tag. */
    public static final int FORMAT_TAG = 0;

    public static final int MAX_BYTES = 15 << 20;

    private static final int ESTIMATED_ELEMENT_BYTES = 24;
    private static final Codec<Header> HEADER_CODEC = Codecs.derive(Header.class);

    /** Identifies a batch. A session's streams, and a stream's batches, are numbered from 1. */
    public record Header(SessionId sessionId, long streamNumber, long sequenceNumber) {}

    /** The components of each {@link Batch.Guard}, in parallel arrays. */
    public record Guards(long[] resourceIds, long[] tokens, long[] expectedVersions, int[] writeCounts) {}

    /** The location of one partition's deltas in the encoded array. */
    public record DeltaRange(int partition, int offset, int length) {}

    /** Encodes {@code batch}. Above {@link #MAX_BYTES} only the header is kept, so the log refuses it in order. */
    public static byte[] encode(Header header, Batch batch) {
        var writer =
                new ByteWriter(ESTIMATED_ELEMENT_BYTES * (2 + batch.guards().size()));
        writer.writeInt(FORMAT_TAG);
        HEADER_CODEC.write(writer, header);
        int headerBytes = writer.size();
        writer.writeLong(batch.wallClockMillis());
        writer.writeInt(batch.guards().size());
        for (Batch.Guard guard : batch.guards()) {
            writer.writeLong(guard.resourceId().value());
            writer.writeLong(guard.token().value());
            writer.writeLong(guard.expectedVersion());
            writer.writeInt(guard.writeCount());
        }
        writer.writeInt(batch.partitions().size());
        long totalBytes = writer.size();
        for (Batch.PartitionDeltas partition : batch.partitions()) {
            totalBytes += ByteWriter.computeVarintBytes(partition.partition());
            totalBytes += ByteWriter.computePrefixedBytes(partition.deltas());
        }
        if (totalBytes > MAX_BYTES) {
            return Arrays.copyOf(writer.getBuffer(), headerBytes);
        }
        var output = new ByteWriter((int) totalBytes);
        output.writeRaw(writer.getBuffer(), 0, writer.size());
        for (Batch.PartitionDeltas partition : batch.partitions()) {
            output.writeInt(partition.partition());
            output.writeBytes(partition.deltas());
        }
        return output.getBuffer();
    }

    /** Reads the start of an encoding. */
    public static Header readHeader(ByteReader reader) {
        int formatTag = reader.readInt();
        if (formatTag != FORMAT_TAG) {
            throw new DecodingException("unknown submission format: formatTag=" + formatTag);
        }
        return HEADER_CODEC.read(reader);
    }

    /** Reads and validates what follows the header. */
    public static Submission readBody(ByteReader reader, int partitionCount) {
        if (!reader.hasRemaining()) {
            throw new DecodingException("batch exceeds the size limit: maxBytes=" + MAX_BYTES);
        }
        long wallClockMillis = reader.readLong();
        int guardCount = reader.readLength();
        var guards = new Guards(new long[guardCount], new long[guardCount], new long[guardCount], new int[guardCount]);
        for (int index = 0; index < guardCount; index++) {
            guards.resourceIds()[index] = reader.readLong();
            guards.tokens()[index] = reader.readLong();
            guards.expectedVersions()[index] = reader.readLong();
            guards.writeCounts()[index] = reader.readIndex(Integer.MAX_VALUE);
        }
        int rangeCount = reader.readIndex(partitionCount + 1);
        if (guardCount == 0 && rangeCount > 0) {
            throw new DecodingException("batch has deltas but no guard: partitionCount=" + rangeCount);
        }
        List<DeltaRange> ranges = new ArrayList<>(rangeCount);
        var seenPartitions = new BitSet(partitionCount);
        for (int index = 0; index < rangeCount; index++) {
            int partition = reader.readIndex(partitionCount);
            if (seenPartitions.get(partition)) {
                throw new DecodingException("batch repeats a partition: partition=" + partition);
            }
            seenPartitions.set(partition);
            int length = reader.readLength();
            ranges.add(new DeltaRange(partition, reader.getOffset(), length));
            reader.skipBytes(length);
        }
        return new Submission(wallClockMillis, guards, ranges);
    }
}
