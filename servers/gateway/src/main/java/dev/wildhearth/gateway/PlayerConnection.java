package dev.wildhearth.gateway;

/** The sending side of a player's connection. Its methods are called on the gateway's event loop, and never call back. */
public interface PlayerConnection {
    /** Receives the values that {@link #requestReceipt} has sent. */
    interface ReceiptListener {
        /** {@code waitNanos} is how long ago the receipt reached this gateway. */
        void onReceipt(long value, long waitNanos);
    }

    /** Limit on one frame from a client. */
    int MAX_CLIENT_FRAME_BYTES = 128 << 10;

    /** Queues a copy of the first {@code length} bytes of {@code frame}, as one frame. */
    void send(byte[] frame, int length);

    /** Like {@link #send}, but the frame may overtake those of other connections. */
    default void sendReply(byte[] frame, int length) {
        send(frame, length);
    }

    /** Returns false if the transport has no receipts. Otherwise {@code listener} gets them, on the event loop. */
    default boolean trySubscribeToReceipts(ReceiptListener listener) {
        return false;
    }

    /** Asks the client to return {@code value} as a receipt once it has received all earlier frames. */
    default void requestReceipt(long value) {}

    /** Returns whether the thread that writes this connection and others is behind. */
    default boolean isWriterSaturated() {
        return false;
    }

    /** Returns how long input currently waits for the event loop, plus how long output waits for its thread. */
    default long getTransportDelayNanos() {
        return 0;
    }

    /** Identifies the client's network. Work without a token is shared fairly among these values. */
    default String getSourceAddress() {
        return "";
    }

    /** Reports that a player's limits now cover this connection, so those of unauthenticated connections end. */
    default void markAuthenticated() {}

    /** Returns whether a keepalive of the transport has arrived since the last call. */
    default boolean takeKeepalive() {
        return false;
    }

    /** Asks the client's transport for a keepalive. */
    default void requestKeepalive() {}

    /** Returns how many bytes of the sent frames the network has not accepted yet. */
    long getQueuedBytes();

    /** Closes the connection after attempting to send what is queued. */
    void close();
}
