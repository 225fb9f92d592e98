package dev.wildhearth.protocol.limit;

/** The fixed limits on what a client sends, which gateways enforce and the SDK observes. */
public final class RequestLimits {
    public static final int MAX_PAYLOAD_BYTES = 8 << 10;

    /** The lowest value of {@code Hello.max_frame_bytes}, other than 0. */
    public static final int MIN_SERVER_FRAME_LIMIT_BYTES = 1024;

    private static final int BYTES_PER_REQUEST = 1024;
    private static final int EDITS_PER_REQUEST = 16;
    private static final int FIELDS_PER_REQUEST = 128;

    private RequestLimits() {}

    /** Returns how many requests a frame counts as. {@code fieldCount} includes nested and unknown fields. */
    public static int computeRequestCount(int sizeBytes, int fieldCount, int editCount, int openedContainerCount) {
        return 1
                + sizeBytes / BYTES_PER_REQUEST
                + openedContainerCount
                + Math.max(editCount / EDITS_PER_REQUEST, fieldCount / FIELDS_PER_REQUEST);
    }
}
