package dev.wildhearth.cluster.lock;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Confirms pipelined probes. A probe goes to the majority that confirmed the previous one, and to the other replicas
 * only if that majority is late or in a periodic race. Answers count together only if they name the same members, so a removed replica
 * cannot complete a majority with a replica that knows of the removal.
 */
final class MajorityProber {
    private static final Logger LOGGER = LoggerFactory.getLogger(MajorityProber.class);
    private static final long MIN_HEDGE_DELAY_NANOS = Duration.ofMillis(5).toNanos();
    private static final long MAX_HEDGE_DELAY_NANOS = Duration.ofMillis(25).toNanos();

    private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

    /** One probe in this many goes to every replica, so that the fastest majority replaces a busy or distant one. */
    private static final int PROBES_PER_RACE = 32;

    /** The number of samples over which the round trip is averaged. */
    private static final int SMOOTHING_SAMPLE_COUNT = 16;

    private final NodeContext context;
    private final LongConsumer onConfirmed;
    private final Map<NodeId, ProbeChannel> channels = new LinkedHashMap<>();
    private List<NodeId> replicas = List.of();
    private List<NodeId> preferredReplicas = List.of();
    private EventLoop.@Nullable Timer hedgeTimer;
    private long lastNumber;
    private long confirmedNumber;
    private boolean isClosed;

    /** The start of the current wait for a confirmation, during all of which the session was valid. */
    private long waitStartNanos;

    private boolean isStalled;

    /** One unconfirmed probe at a time is timed. */
    private long timedNumber;

    private long timedSendNanos;
    private long meanRoundTripNanos;

    MajorityProber(NodeContext context, LongConsumer onConfirmed) {
        this.context = context;
        this.onConfirmed = onConfirmed;
    }

    long getLastNumber() {
        return lastNumber;
    }

    long sendProbe() {
        if (confirmedNumber == lastNumber) {
            waitStartNanos = context.loop().getMonotonicNanos();
        }
        lastNumber++;
        if (timedNumber <= confirmedNumber) {
            timedNumber = lastNumber;
            timedSendNanos = context.loop().getMonotonicNanos();
        }
        if (!isClosed) {
            maintainConnections();
            sendLastProbe(lastNumber % PROBES_PER_RACE == 0 ? replicas : preferredReplicas);
        }
        return lastNumber;
    }

    /**
     * Records a renewal, which proves that the lock service has a majority. If probes stay unconfirmed in spite of that,
     * this worker cannot reach the majority.
     *
     * @param wasSessionValid whether the previous renewal was still in effect
     */
    void recordRenewal(boolean wasSessionValid) {
        long nowNanos = context.loop().getMonotonicNanos();
        if (!wasSessionValid) {
            waitStartNanos = nowNanos;
        } else if (!isStalled && confirmedNumber < lastNumber && nowNanos - waitStartNanos > STALL_TIMEOUT_NANOS) {
            isStalled = true;
            LOGGER.error(
                    "no majority of lock replicas answers probes, so this worker gives up its areas until one does: replicas={}",
                    replicas);
        }
    }

    /** Returns whether {@link #recordRenewal} has found a stall. The next confirmation ends it. */
    boolean isStalled() {
        return isStalled;
    }

    /** Connects to every replica in the topology, so that a hedged probe needs no handshake. */
    void maintainConnections() {
        List<NodeId> listedReplicas = context.topology().getNodes(Role.LOCK);
        if (!listedReplicas.equals(replicas)) {
            replicas.stream()
                    .filter(replica -> !listedReplicas.contains(replica))
                    .forEach(replica -> requireNonNull(channels.remove(replica)).close());
            listedReplicas.forEach(
                    replica -> channels.putIfAbsent(replica, new ProbeChannel(context, replica, this::countAnswers)));
            replicas = listedReplicas;
            preferredReplicas = listedReplicas;
        }
        long nowNanos = context.loop().getMonotonicNanos();
        channels.values().forEach(channel -> channel.maintainConnection(nowNanos));
    }

    void close() {
        isClosed = true;
        cancelHedge();
        channels.values().forEach(ProbeChannel::close);
    }

    private void sendLastProbe(List<NodeId> recipients) {
        long nowNanos = context.loop().getMonotonicNanos();
        recipients.forEach(replica -> requireNonNull(channels.get(replica)).sendProbe(lastNumber, nowNanos));
        scheduleHedge();
    }

    private void scheduleHedge() {
        if (hedgeTimer == null && confirmedNumber < lastNumber) {
            long awaitedNumber = lastNumber;
            long delayNanos = Math.clamp(2 * meanRoundTripNanos, MIN_HEDGE_DELAY_NANOS, MAX_HEDGE_DELAY_NANOS);
            hedgeTimer = context.loop().schedule(Duration.ofNanos(delayNanos), () -> hedgeProbe(awaitedNumber));
        }
    }

    private void hedgeProbe(long awaitedNumber) {
        hedgeTimer = null;
        if (confirmedNumber < awaitedNumber) {
            maintainConnections();
            sendLastProbe(replicas);
        } else {
            scheduleHedge();
        }
    }

    private void cancelHedge() {
        if (hedgeTimer != null) {
            hedgeTimer.cancel();
            hedgeTimer = null;
        }
    }

    private void recordRoundTrip() {
        long sampleNanos = Math.min(context.loop().getMonotonicNanos() - timedSendNanos, MAX_HEDGE_DELAY_NANOS);
        meanRoundTripNanos += (sampleNanos - meanRoundTripNanos) / SMOOTHING_SAMPLE_COUNT;
    }

    private void countAnswers(List<NodeId> members) {
        var respondents = new ArrayList<NodeId>();
        long lowestNumber = lastNumber;
        for (NodeId member : members) {
            ProbeChannel channel = channels.get(member);
            long answeredNumber = channel == null ? 0 : channel.getAnsweredNumber(members);
            if (answeredNumber > confirmedNumber) {
                respondents.add(member);
                lowestNumber = Math.min(lowestNumber, answeredNumber);
            }
        }
        if (respondents.size() > members.size() / 2) {
            if (confirmedNumber < timedNumber && timedNumber <= lowestNumber) {
                recordRoundTrip();
            }
            // A starved replica answers first now and then, and would delay a later probe until its hedge.
            preferredReplicas = respondents.stream().anyMatch(context.slowNodes()::contains) ? replicas : respondents;
            confirmedNumber = lowestNumber;
            waitStartNanos = context.loop().getMonotonicNanos();
            isStalled = false;
            if (confirmedNumber == lastNumber) {
                cancelHedge();
            }
            onConfirmed.accept(confirmedNumber);
        }
    }
}
