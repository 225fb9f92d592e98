package dev.wildhearth.runtime;

/**
 * Receives one connection's events. No callback runs inside a call to the {@link Connection}.
 *
 * @param <M> messages that this side receives
 */
public interface ConnectionHandler<M> {
    void onMessage(M message);

    /** The connection failed to open, broke or was closed by the peer. This is the last callback. */
    void onClose();

    default void onWritable() {}
}
