package dev.wildhearth.cluster.health;

import dev.wildhearth.cluster.health.HealthProtocols.Measurement;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.SlowNodes.Verdict;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A lock replica's pings of one node. Only one is outstanding, so a pause of any length gives one sample, and a silent
 * node gives none: it has failed, which sessions and timeouts handle.
 */
final class PingChannel implements ConnectionHandler<HealthProtocols.Pong> {
    /** {@code weightNanos} is the time since the previous sample, because slow answers are also less frequent. */
    private record Sample(long arrivalNanos, long weightNanos, long roundTripMicros, HealthProtocols.Pong pong) {}

    /** A sample counts for this long. */
    static final Duration WINDOW = Duration.ofSeconds(1);

    private static final long RECONNECT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    /** The random number of ticks between pings keeps them out of phase with a periodic stall. */
    private static final int MIN_IDLE_TICKS = 4;

    private static final int MAX_IDLE_TICKS = 9;

    private final NodeContext context;
    private final NodeId nodeId;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private @Nullable Connection<HealthProtocols.Request> connection;

    /** What this connection has carried in the current period of leadership. */
    private @Nullable List<Verdict> sentVerdicts;

    private long nextConnectNanos;
    private long sendNanos;
    private long lastAnswerNanos;
    private int remainingIdleTicks;
    private boolean isAwaitingAnswer;

    /** The first round trip of a connection includes its handshake. */
    private boolean isEstablished;

    PingChannel(NodeContext context, NodeId nodeId) {
        this.context = context;
        this.nodeId = nodeId;
    }

    /** Pings a suspected node at every tick, and any other at every sixth on average. */
    void handleTick(long nowNanos, boolean isSuspected) {
        if (connection == null && nowNanos >= nextConnectNanos) {
            nextConnectNanos = nowNanos + RECONNECT_INTERVAL_NANOS;
            connection = context.network().connect(nodeId, HealthProtocols.PING, this);
        }
        if (connection != null && !isAwaitingAnswer && (--remainingIdleTicks <= 0 || isSuspected)) {
            remainingIdleTicks = context.random().nextInt(MIN_IDLE_TICKS, MAX_IDLE_TICKS);
            isAwaitingAnswer = true;
            sendNanos = nowNanos;
            connection.send(new HealthProtocols.Ping());
        }
    }

    /** Sends {@code verdicts} unless the node has them from this connection. */
    void sendVerdicts(List<Verdict> verdicts) {
        if (connection != null && !verdicts.equals(sentVerdicts)) {
            sentVerdicts = verdicts;
            connection.send(new HealthProtocols.Verdicts(verdicts));
        }
    }

    /** Makes {@link #sendVerdicts} send again, since another leader may have sent other verdicts. */
    void forgetSentVerdicts() {
        sentVerdicts = null;
    }

    /** Summarizes the last {@link #WINDOW}. */
    Optional<Measurement> computeMeasurement(long nowNanos) {
        samples.removeIf(sample -> nowNanos - sample.arrivalNanos() > WINDOW.toNanos());
        double totalWeight = 0;
        double roundTripSum = 0;
        double writeAgeSum = 0;
        long maxLagMicros = 0;
        for (Sample sample : samples) {
            totalWeight += sample.weightNanos();
            roundTripSum += (double) sample.weightNanos() * sample.roundTripMicros();
            writeAgeSum += (double) sample.weightNanos() * sample.pong().writeAgeMicros();
            maxLagMicros = Math.max(maxLagMicros, sample.pong().loopLagMicros());
        }
        return totalWeight == 0
                ? Optional.empty()
                : Optional.of(new Measurement(
                        nodeId,
                        Math.round(roundTripSum / totalWeight),
                        maxLagMicros,
                        Math.round(writeAgeSum / totalWeight),
                        samples.getLast().pong().playerCount()));
    }

    void close() {
        if (connection != null) {
            connection.close();
        }
    }

    @Override
    public void onMessage(HealthProtocols.Pong pong) {
        long nowNanos = context.loop().getMonotonicNanos();
        if (isEstablished) {
            samples.add(new Sample(nowNanos, nowNanos - lastAnswerNanos, (nowNanos - sendNanos) / 1000, pong));
        }
        isEstablished = true;
        isAwaitingAnswer = false;
        lastAnswerNanos = nowNanos;
    }

    @Override
    public void onClose() {
        connection = null;
        sentVerdicts = null;
        isEstablished = false;
        isAwaitingAnswer = false;
        samples.clear();
    }
}
