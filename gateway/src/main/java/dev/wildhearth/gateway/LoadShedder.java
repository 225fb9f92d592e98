package dev.wildhearth.gateway;

import dev.wildhearth.protocol.Disconnect;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells players to reconnect elsewhere while this gateway is congested and two thirds of the others have capacity. */
final class LoadShedder {
    private static final Logger LOG = LoggerFactory.getLogger(LoadShedder.class);
    private static final Disconnect CONGESTED =
            RefusalException.createUnavailable("the gateway is congested").toDisconnect().toBuilder()
                    .setIsPaced(true)
                    .build();

    private static final Duration CHECK_PERIOD = Duration.ofMillis(50);

    private static final double FRACTION_PER_SECOND = 0.05;

    /** Limits the sum of all gateways' fractions, because the stores serve a whole view for each player that moves. */
    private static final double TOTAL_FRACTION_PER_SECOND = 0.1;

    /** A saturated event loop runs checks late. A batch makes up for at most this much time. */
    private static final double MAX_BATCH_SECONDS = 0.5;

    private static final Duration MIN_CONGESTION_DURATION = Duration.ofSeconds(3);
    private static final long MIN_CONNECTION_AGE_NANOS = Duration.ofSeconds(10).toNanos();

    /** The floor is the peers' mean player count divided by this, so a slow route does not empty a gateway. */
    private static final int FLOOR_DIVISOR = 3;

    /** Fewer returned players than this, such as tools that use one address, do not suspend shedding. */
    private static final int MIN_RETURNED_PLAYER_COUNT = 10;

    private final GatewayServices services;
    private final FlushDelay flushDelay;
    private final LoadExchange peers;
    private final Supplier<List<PlayerSession>> activeSessions;

    /** One of these that has come back may know no other gateway, so it stays. */
    private final RecentPlayers shedPlayers;

    private long lastCheckNanos;
    private long lastUncongestedNanos;
    private boolean isEpisodeLogged;

    /** The fraction of a player that earlier checks have left over. */
    private double remainder;

    /** {@code activeSessions} lists the oldest connection first. */
    LoadShedder(
            GatewayServices services,
            FlushDelay flushDelay,
            LoadExchange peers,
            Supplier<List<PlayerSession>> activeSessions) {
        this.services = services;
        this.flushDelay = flushDelay;
        this.peers = peers;
        this.activeSessions = activeSessions;
        shedPlayers = new RecentPlayers(services.loop());
    }

    void start() {
        services.loop().scheduleRepeating(CHECK_PERIOD, this::checkCongestion);
    }

    private void checkCongestion() {
        long nowNanos = services.loop().getMonotonicNanos();
        if (!flushDelay.isCongested()) {
            lastUncongestedNanos = nowNanos;
            isEpisodeLogged = false;
        } else if (nowNanos - lastUncongestedNanos >= MIN_CONGESTION_DURATION.toNanos()
                && !flushDelay.isCongestionReceding()) {
            int peerCount = peers.countPeers();
            long unavailableCount = peerCount - peers.countPeersWithCapacity(MIN_CONGESTION_DURATION);
            if (peerCount > 0 && 3 * unavailableCount <= peerCount) {
                shedBatch(nowNanos, Math.min(FRACTION_PER_SECOND, TOTAL_FRACTION_PER_SECOND / (unavailableCount + 1)));
            }
        }
        lastCheckNanos = nowNanos;
    }

    private void shedBatch(long nowNanos, double fractionPerSecond) {
        List<PlayerSession> sessions = activeSessions.get();
        if (haveMostShedPlayersReturned(sessions)) {
            return;
        }
        int minPlayerCount = (int) Math.ceil(peers.computeMeanPlayerCount() / FLOOR_DIVISOR);
        double elapsedSeconds = Math.min(MAX_BATCH_SECONDS, (nowNanos - lastCheckNanos) / 1e9);
        double quota = remainder + sessions.size() * fractionPerSecond * elapsedSeconds;
        remainder = quota % 1;
        List<PlayerSession> batch = sessions.stream()
                .filter(session -> nowNanos - session.getOpenNanos() >= MIN_CONNECTION_AGE_NANOS
                        && !shedPlayers.contains(session.getPlayerId()))
                .limit(Math.clamp((long) sessions.size() - minPlayerCount, 0, (int) quota))
                .toList();
        if (!batch.isEmpty() && !isEpisodeLogged) {
            isEpisodeLogged = true;
            LOG.warn("congested; shedding players: playerCount={} minPlayerCount={}", sessions.size(), minPlayerCount);
        }
        for (PlayerSession session : batch) {
            shedPlayers.recordPlayer(session.getPlayerId());
            services.metrics().shedPlayers.increment();
            session.disconnect(CONGESTED);
        }
    }

    /** Shedding then only adds logins. The limit is three quarters, because a balancer of two gateways returns half. */
    private boolean haveMostShedPlayersReturned(List<PlayerSession> sessions) {
        long returnedCount = sessions.stream()
                .filter(session -> shedPlayers.contains(session.getPlayerId()))
                .count();
        return returnedCount >= MIN_RETURNED_PLAYER_COUNT && 4 * returnedCount > 3L * shedPlayers.size();
    }
}
