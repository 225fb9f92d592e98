package dev.wildhearth.runtime.transport;

/** The array from which all {@link FrameDecoder}s of an event loop decode. A codec copies what it keeps, so one suffices. */
final class PayloadBuffer {
    /** Holds the pages of a rebuild or a backup, which would otherwise double those jobs' garbage. */
    private static final int MAX_KEPT_BYTES = 3 << 20;

    private final int initialBytes;
    private byte[] array;

    PayloadBuffer(int initialBytes) {
        this.initialBytes = initialBytes;
        array = new byte[initialBytes];
    }

    int getInitialBytes() {
        return initialBytes;
    }

    /** Returns an array of at least {@code length} bytes, which the next call may return again. */
    byte[] selectArray(int length) {
        if (length > MAX_KEPT_BYTES) {
            return new byte[length];
        }
        if (length > array.length) {
            array = new byte[Math.min(MAX_KEPT_BYTES, length + length / 4)];
        }
        return array;
    }
}
