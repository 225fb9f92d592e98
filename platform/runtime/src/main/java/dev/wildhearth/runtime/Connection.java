package dev.wildhearth.runtime;

/**
 * An authenticated, ordered message stream. The peer receives a prefix of what was sent, after an unbounded delay.
 * The transport closes a silent connection only after several seconds, so protocols need their own timeouts.
 *
 * @param <S> messages that this side sends
 */
public interface Connection<S> {
    NodeId getPeer();

    /**
     * Encodes and queues {@code message}, also while connecting; does nothing once closed. Messages sent in one
     * iteration of the event loop share a system call. The connection closes if its queue exceeds a hard limit.
     */
    void send(S message);

    /** Returns whether the send queue is short. Bulk senders wait for {@link ConnectionHandler#onWritable}. */
    boolean isWritable();

    /** Returns whether bytes of a message that is still incomplete have arrived since the previous call. */
    default boolean pollPartialMessage() {
        return false;
    }

    /** Closes the connection after attempting to send what is queued. The local handler gets no further callback. */
    void close();
}
