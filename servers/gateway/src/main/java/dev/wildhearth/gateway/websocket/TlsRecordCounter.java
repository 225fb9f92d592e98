package dev.wildhearth.gateway.websocket;

import io.netty.buffer.ByteBuf;

/** Finds the small records in one socket's TLS input. Each costs a decryption, however little it carries. */
final class TlsRecordCounter {
    /** Limits on bytes bound the number of larger records. */
    private static final int SMALL_RECORD_BYTES = 512;

    /** A header has the type, the version, and the body's length in its last two bytes. */
    private static final int HEADER_BYTES = 5;

    private static final int APPLICATION_DATA_TYPE = 23;

    private int headerOffset;
    private int lastTwoHeaderBytes;
    private int remainingBodyBytes;

    /** Returns whether {@code input}, which has not been counted yet, is exactly one record of application data. */
    boolean isSingleDataRecord(ByteBuf input) {
        int index = input.readerIndex();
        return headerOffset == 0
                && remainingBodyBytes == 0
                && input.readableBytes() > HEADER_BYTES
                && input.getByte(index) == APPLICATION_DATA_TYPE
                && input.getUnsignedShort(index + HEADER_BYTES - Short.BYTES) == input.readableBytes() - HEADER_BYTES;
    }

    /** Returns how many headers of small records end in {@code input}, which continues the previous call's. */
    int countSmallRecords(ByteBuf input) {
        int recordCount = 0;
        int index = input.readerIndex();
        while (index < input.writerIndex()) {
            if (remainingBodyBytes > 0) {
                int skippedBytes = Math.min(remainingBodyBytes, input.writerIndex() - index);
                remainingBodyBytes -= skippedBytes;
                index += skippedBytes;
            } else {
                lastTwoHeaderBytes = (lastTwoHeaderBytes << Byte.SIZE | input.getUnsignedByte(index++)) & 0xffff;
                if (++headerOffset == HEADER_BYTES) {
                    headerOffset = 0;
                    remainingBodyBytes = lastTwoHeaderBytes;
                    recordCount += remainingBodyBytes < SMALL_RECORD_BYTES ? 1 : 0;
                }
            }
        }
        return recordCount;
    }
}
