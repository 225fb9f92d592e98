package dev.wildhearth.runtime;

import java.util.function.Function;

/** Opens and accepts connections between nodes. Each connection has its own socket. */
public interface Network {
    /** Accepts connections for {@code protocol}; {@code acceptor} creates the handler of each. */
    <Q, R> void listen(Protocol<Q, R> protocol, Function<Connection<R>, ConnectionHandler<Q>> acceptor);

    /** Starts connecting. A failure is reported by {@link ConnectionHandler#onClose}. */
    <Q, R> Connection<Q> connect(NodeId peer, Protocol<Q, R> protocol, ConnectionHandler<R> handler);
}
