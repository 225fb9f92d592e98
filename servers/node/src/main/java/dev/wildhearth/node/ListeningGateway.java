package dev.wildhearth.node;

import dev.wildhearth.gateway.Gateway;
import dev.wildhearth.gateway.websocket.WebSocketServer;
import dev.wildhearth.runtime.Degradation;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Reachability;
import dev.wildhearth.runtime.Server;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * A gateway with its players' sockets. It listens only once the cluster first serves it: until then no login can
 * succeed, and repeated handshakes would take the processors from the nodes that are starting.
 */
final class ListeningGateway implements Server {
    /** Starts listening for players. */
    interface SocketOpener {
        WebSocketServer openSockets() throws IOException;
    }

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final EventLoop loop;
    private final Gateway gateway;
    private final SocketOpener opener;
    private @Nullable WebSocketServer sockets;

    /** Throws if {@code address}, on which {@code opener} listens later, cannot be bound. */
    ListeningGateway(EventLoop loop, Gateway gateway, InetSocketAddress address, SocketOpener opener)
            throws IOException {
        this.loop = loop;
        this.gateway = gateway;
        this.opener = opener;
        WebSocketServer.checkAddress(address);
        listenWhenServing();
    }

    @Override
    public State getState() {
        State state = gateway.getState();
        return state == State.SERVING && sockets == null ? State.RECOVERING : state;
    }

    @Override
    public Degradation getDegradation() {
        return gateway.getDegradation();
    }

    @Override
    public Reachability getReachability() {
        return gateway.getReachability();
    }

    @Override
    public List<String> getProblems() {
        return gateway.getProblems();
    }

    /** Stops only once the gateway's last frames have left its socket threads. */
    @Override
    public void stop(Runnable onStopped) {
        gateway.stop(() -> {
            if (sockets == null) {
                onStopped.run();
            } else {
                loop.createBlockingExecutor("shutdown", 1)
                        .submit(Executors.callable((Runnable) sockets::close), _ -> onStopped.run());
            }
        });
    }

    private void listenWhenServing() {
        if (gateway.getState() != State.SERVING) {
            loop.schedule(POLL_INTERVAL, this::listenWhenServing);
            return;
        }
        try {
            sockets = opener.openSockets();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
