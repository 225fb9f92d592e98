package dev.wildhearth.cluster.leader;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the latest leader of the lock service or the commit log. It stays connected to every replica, and a
 * new leader announces itself, so a failover costs neither a timeout nor a handshake.
 */
public final class LeaderConnection<Q, R> {
    /**
     * A message whose sender now accepts requests, and may have dropped earlier ones. The replica that announced the
     * highest epoch is the latest leader. The sender has confirmed its leadership since it accepted the connection.
     */
    public interface Announcement {
        long epoch();
    }

    /** A message whose sender has stopped leading. */
    public interface Resignation {}

    /** Every replica sends a message at least this often, so that a client replaces a broken connection early. */
    public static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);

    /** The shortest time between a client's batches of requests, which bounds the leader's packet rate. */
    public static final Duration REQUEST_INTERVAL = Duration.ofMillis(1);

    private static final Duration CHECK_PERIOD = Duration.ofMillis(200);

    /** Silence is counted in checks, so that a local pause does not count against the replica. */
    private static final int SILENCE_TIMEOUT_CHECKS = 8;

    /** Each attempt without an answer extends the timeout, up to this many checks, for slow handshakes. */
    private static final int MAX_EXTRA_CHECKS = 12;

    private final NodeContext context;
    private final Role replicaRole;
    private final Protocol<Q, R> protocol;
    private final Runnable onEpochStarted;
    private final Consumer<R> onLeaderMessage;
    private final Map<NodeId, ReplicaLink> links = new TreeMap<>();
    private EventLoop.Timer checkTimer;
    private @Nullable ReplicaLink leaderLink;
    private long epoch;
    private long leaderMessageCount;

    /** {@code onEpochStarted} must resend all unanswered requests. */
    public LeaderConnection(
            NodeContext context,
            Role replicaRole,
            Protocol<Q, R> protocol,
            Runnable onEpochStarted,
            Consumer<R> onLeaderMessage) {
        this.context = context;
        this.replicaRole = replicaRole;
        this.protocol = protocol;
        this.onEpochStarted = onEpochStarted;
        this.onLeaderMessage = onLeaderMessage;
        checkTimer = context.loop().schedule(Duration.ZERO, this::checkLinks);
    }

    /** Sends {@code request}, or drops it while no leader is known. */
    public void send(Q request) {
        if (leaderLink != null) {
            requireNonNull(leaderLink.connection).send(request);
        }
    }

    /** Sends {@code request} to each replica that has answered on its current connection. */
    public void broadcastRequest(Q request) {
        links.values().stream()
                .filter(link -> link.hasAnswered)
                .forEach(link -> requireNonNull(link.connection).send(request));
    }

    /** Returns whether the leader and a majority of the replicas have answered on their current connections. */
    public boolean reachesLeaderAndMajority() {
        return leaderLink != null
                && 2 * links.values().stream().filter(link -> link.hasAnswered).count() > links.size();
    }

    public long getEpoch() {
        return epoch;
    }

    /** Counts the messages of leaders, heartbeats included. */
    public long getLeaderMessageCount() {
        return leaderMessageCount;
    }

    public Optional<NodeId> findLeader() {
        return Optional.ofNullable(leaderLink).map(link -> link.replica);
    }

    /** Returns the other replicas whose connections have delivered a recent heartbeat. */
    public List<NodeId> listResponsiveFollowers() {
        return links.values().stream()
                .filter(link -> !link.equals(leaderLink)
                        && link.hasAnswered
                        && link.silentCheckCount <= SILENCE_TIMEOUT_CHECKS / 2)
                .map(link -> link.replica)
                .toList();
    }

    public void close() {
        checkTimer.cancel();
        links.values().forEach(ReplicaLink::disconnect);
    }

    private void checkLinks() {
        List<NodeId> replicas = context.topology().getNodes(replicaRole);
        replicas.forEach(replica -> links.computeIfAbsent(replica, ReplicaLink::new));
        links.values().forEach(ReplicaLink::checkSilence);
        // A replica that left the topology may lead until its removal commits, so its connection is kept while open.
        links.values().removeIf(link -> link.connection == null && !replicas.contains(link.replica));
        links.values().forEach(ReplicaLink::ensureConnected);
        checkTimer = context.loop().schedule(CHECK_PERIOD, this::checkLinks);
    }

    private final class ReplicaLink implements ConnectionHandler<R> {
        private final NodeId replica;
        private @Nullable Connection<Q> connection;
        private int silentCheckCount;
        private int timeoutCount;
        private boolean hasAnswered;

        /** The epoch when the connection was opened. Only a group whose disks were rolled back announces a lower one. */
        private long minExpectedEpoch;

        ReplicaLink(NodeId replica) {
            this.replica = replica;
        }

        @Override
        public void onMessage(R message) {
            silentCheckCount = 0;
            timeoutCount = 0;
            hasAnswered = true;
            if (message instanceof Announcement announcement) {
                if (announcement.epoch() < minExpectedEpoch) {
                    // The group learns of its rollback from this client's requests.
                    epoch = 0;
                    links.values().forEach(link -> link.minExpectedEpoch = 0);
                }
                if (announcement.epoch() > epoch || (announcement.epoch() == epoch && leaderLink == null)) {
                    epoch = announcement.epoch();
                    leaderLink = this;
                    onEpochStarted.run();
                }
            } else if (message instanceof Resignation) {
                clearLeadership();
            } else if (equals(leaderLink)) {
                onLeaderMessage.accept(message);
            }
            if (equals(leaderLink)) {
                leaderMessageCount++;
            }
        }

        @Override
        public void onClose() {
            connection = null;
            hasAnswered = false;
            clearLeadership();
        }

        void clearLeadership() {
            if (equals(leaderLink)) {
                leaderLink = null;
            }
        }

        void ensureConnected() {
            if (connection == null) {
                silentCheckCount = 0;
                minExpectedEpoch = epoch;
                connection = context.network().connect(replica, protocol, this);
            }
        }

        void checkSilence() {
            if (connection != null && connection.pollPartialMessage()) {
                silentCheckCount = 0;
            }
            if (++silentCheckCount > SILENCE_TIMEOUT_CHECKS + Math.min(timeoutCount, MAX_EXTRA_CHECKS)) {
                timeoutCount++;
                disconnect();
            }
        }

        void disconnect() {
            if (connection != null) {
                connection.close();
                onClose();
            }
        }
    }
}
