package dev.wildhearth.runtime;

import java.util.function.Consumer;
import java.util.function.Function;

/** Opens and accepts connections between nodes. Each connection has its own socket. */
public interface Network {
    /** Returns this node's cluster version, which its connections exchange with their peers. */
    ClusterVersion getClusterVersion();

    /** Accepts connections for {@code protocol}; {@code acceptor} creates the handler of each. */
    <Q, R> void listen(Protocol<Q, R> protocol, Function<Connection<R>, ConnectionHandler<Q>> acceptor);

    /** Starts connecting. A failure is reported by {@link ConnectionHandler#onClose}. */
    <Q, R> Connection<Q> connect(NodeId peer, Protocol<Q, R> protocol, ConnectionHandler<R> handler);

    /**
     * Attempts a connection to {@code peer}, and sends nothing on it. {@code onResult} later receives true only if the
     * peer's machine refused it, as it does when no process listens on the port.
     */
    void probePort(NodeId peer, Consumer<Boolean> onResult);
}
