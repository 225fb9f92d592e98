package dev.wildhearth.world;

import static java.util.Objects.requireNonNull;

/** A rule's message to players. It is sent after the edit's commit, at most once, and is never stored. */
public record TransientMessage(Audience audience, String topic, byte[] payload) {
    public static final int MAX_PAYLOAD_BYTES = 1024;

    private static final int OVERHEAD_BYTES = 96;

    public TransientMessage {
        requireNonNull(audience, "audience");
        var _ = ResourceId.encodeName(topic);
        if (payload.length > MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException(
                    "message is too large: sizeBytes=%d maxBytes=%d".formatted(payload.length, MAX_PAYLOAD_BYTES));
        }
    }

    /** Returns an upper bound on the encoding, which is also an estimate of the heap size. */
    public int estimateBytes() {
        return OVERHEAD_BYTES + 3 * topic.length() + payload.length;
    }
}
