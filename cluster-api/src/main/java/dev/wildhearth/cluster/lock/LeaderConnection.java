package dev.wildhearth.cluster.lock;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.FailoverConnection;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a connection to the lock service's leader. A connection is served in at most one leadership term. */
public final class LeaderConnection<Q, R> {
    private final FailoverConnection<Q, LeaderMessage<R>> connection;
    private final EventLoop loop;
    private final long silenceTimeoutNanos;
    private final Consumer<NodeId> onAccepted;
    private final Consumer<R> onResponse;
    private @Nullable NodeId peer;

    /** The previous peer, if it led and then fell silent. A follower is silent during an election that it may win. */
    private @Nullable NodeId silentLeader;

    private long lastMessageNanos;
    private boolean isAccepted;

    /** {@code onAccepted} receives each leader that accepts a connection, and resends what is unanswered. */
    public LeaderConnection(
            NodeContext context,
            Protocol<Q, LeaderMessage<R>> protocol,
            Duration silenceTimeout,
            Consumer<NodeId> onAccepted,
            Consumer<R> onResponse) {
        loop = context.loop();
        silenceTimeoutNanos = silenceTimeout.toNanos();
        this.onAccepted = onAccepted;
        this.onResponse = onResponse;
        connection = new FailoverConnection<>(
                context, protocol, () -> context.topology().getNodes(Role.LOCK), silenceTimeout, new PeerListener());
    }

    /** Sends {@code request}, or drops it while no leader has accepted the connection. */
    public void send(Q request) {
        if (isAccepted) {
            connection.send(request);
        }
    }

    /** Moves to {@code leader}, which another connection has found, without waiting for a timeout. */
    void followLeader(NodeId leader) {
        if (!isAccepted || !leader.equals(peer)) {
            connection.switchPeer(Optional.of(leader));
        }
    }

    public void close() {
        connection.close();
    }

    private final class PeerListener implements FailoverConnection.Listener<LeaderMessage<R>> {
        @Override
        public void onConnect(NodeId newPeer) {
            boolean wasSilent = loop.getMonotonicNanos() - lastMessageNanos >= silenceTimeoutNanos;
            silentLeader = isAccepted && wasSilent ? peer : null;
            peer = newPeer;
            isAccepted = false;
        }

        @Override
        public void onMessage(LeaderMessage<R> message) {
            lastMessageNanos = loop.getMonotonicNanos();
            switch (message) {
                case LeaderMessage.Heartbeat<R> _ -> {
                    if (!isAccepted) {
                        isAccepted = true;
                        onAccepted.accept(requireNonNull(peer));
                    }
                }
                case LeaderMessage.Redirect<R> redirect -> {
                    // A follower names a paused leader until the election. Returning to it would cost another timeout.
                    if (!redirect.leader().equals(silentLeader)) {
                        followLeader(redirect.leader());
                    }
                }
                case LeaderMessage.Payload<R> payload -> onResponse.accept(payload.response());
            }
        }
    }
}
