package dev.wildhearth.runtime;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection open to any of several nodes. It moves to the next candidate when the connection closes or the
 * peer sends nothing for {@code silenceTimeout}, so the listening side must send heartbeats.
 */
public final class FailoverConnection<Q, R> {
    /** Receives the events of the current connection. */
    public interface Listener<R> {
        /** A new connection is opening. The listener sends its subscription and all unanswered requests. */
        void onConnect(NodeId peer);

        void onMessage(R message);
    }

    private static final long MIN_RECONNECT_DELAY_NANOS = 20_000_000;
    private static final long MAX_RECONNECT_DELAY_NANOS = 250_000_000;
    /** Each attempt costs a TLS handshake, so the delay grows to this fraction of the outage so far. */
    private static final int OUTAGE_TO_DELAY_RATIO = 8;
    /** A connection that lasts this long ends an outage. */
    private static final long STABLE_CONNECTION_NANOS = 1_000_000_000;
    /** Silence is counted in checks instead of elapsed time, so that a local pause does not count against the peer. */
    private static final int CHECKS_PER_TIMEOUT = 4;
    /** Each attempt without an answer extends the timeout, up to this many checks, for slow handshakes. */
    private static final int MAX_EXTRA_CHECKS = 8;

    private final NodeContext context;
    private final Protocol<Q, R> protocol;
    private final Supplier<List<NodeId>> candidates;
    private final Listener<R> listener;
    private final EventLoop.Timer silenceTimer;
    private EventLoop.Timer connectTimer;
    private @Nullable Connection<Q> connection;
    private @Nullable NodeId lastPeer;
    private int silentCheckCount;
    private int timeoutCount;
    private boolean hasPartialMessage;
    private long connectedAtNanos;
    private long outageStartNanos;

    /** Connects on a later iteration of the event loop, starting with the first of {@code candidates}. */
    public FailoverConnection(
            NodeContext context,
            Protocol<Q, R> protocol,
            Supplier<List<NodeId>> candidates,
            Duration silenceTimeout,
            Listener<R> listener) {
        this.context = context;
        this.protocol = protocol;
        this.candidates = candidates;
        this.listener = listener;
        connectedAtNanos = context.loop().getMonotonicNanos();
        outageStartNanos = connectedAtNanos;
        connectTimer = context.loop().schedule(Duration.ZERO, () -> connect(Optional.empty()));
        silenceTimer =
                context.loop().scheduleRepeating(silenceTimeout.dividedBy(CHECKS_PER_TIMEOUT), this::checkSilence);
    }

    /** Sends {@code message}, or drops it between connections. */
    public void send(Q message) {
        if (connection != null) {
            connection.send(message);
        }
    }

    /** Abandons the current peer for {@code preferredPeer}, such as a leader hint, or else for the next candidate. */
    public void switchPeer(Optional<NodeId> preferredPeer) {
        disconnect();
        long nowNanos = context.loop().getMonotonicNanos();
        if (nowNanos - connectedAtNanos > STABLE_CONNECTION_NANOS) {
            outageStartNanos = nowNanos;
        }
        long backoffNanos = preferredPeer.isPresent() ? 0 : (nowNanos - outageStartNanos) / OUTAGE_TO_DELAY_RATIO;
        var delay = Duration.ofNanos(Math.clamp(backoffNanos, MIN_RECONNECT_DELAY_NANOS, MAX_RECONNECT_DELAY_NANOS));
        connectTimer = context.loop().schedule(delay, () -> connect(preferredPeer));
    }

    /** Returns whether a change of peer is known to discard part of a message. */
    public boolean hasPartialMessage() {
        return hasPartialMessage;
    }

    public void close() {
        disconnect();
        silenceTimer.cancel();
    }

    private void disconnect() {
        hasPartialMessage = false;
        connectTimer.cancel();
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    private void connect(Optional<NodeId> preferredPeer) {
        List<NodeId> nodes = candidates.get();
        if (nodes.isEmpty()) {
            switchPeer(preferredPeer);
            return;
        }
        int nextIndex = lastPeer == null ? 0 : (nodes.indexOf(lastPeer) + 1) % nodes.size();
        NodeId peer = preferredPeer.orElse(nodes.get(nextIndex));
        lastPeer = peer;
        connectedAtNanos = context.loop().getMonotonicNanos();
        silentCheckCount = 0;
        connection = context.network().connect(peer, protocol, new ConnectionHandler<>() {
            @Override
            public void onMessage(R message) {
                silentCheckCount = 0;
                timeoutCount = 0;
                hasPartialMessage = false;
                listener.onMessage(message);
            }

            @Override
            public void onClose() {
                switchPeer(Optional.empty());
            }
        });
        listener.onConnect(peer);
    }

    private void checkSilence() {
        if (connection != null && connection.pollPartialMessage()) {
            silentCheckCount = 0;
            hasPartialMessage = true;
        }
        if (connection != null && ++silentCheckCount > CHECKS_PER_TIMEOUT + Math.min(timeoutCount, MAX_EXTRA_CHECKS)) {
            timeoutCount++;
            switchPeer(Optional.empty());
        }
    }
}
