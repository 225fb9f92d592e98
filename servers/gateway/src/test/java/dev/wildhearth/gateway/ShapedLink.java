package dev.wildhearth.gateway;

import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/** A player's network: a downlink with a rate and a queue, and a delay with jitter in each direction. It keeps the order. */
final class ShapedLink {
    static final int ONE_MEGABIT = 125_000;
    static final int ONE_GIGABIT = 125_000_000;

    /** Beyond what routers and proxies hold, output waits in the gateway. */
    private static final long QUEUE_NANOS = Duration.ofSeconds(1).toNanos();

    private static final int PACKET_PAYLOAD_BYTES = 1448;
    private static final int PACKET_HEADER_BYTES = 66;

    private record Transmission(long endNanos, int byteCount) {}

    private final class Direction {
        private final ArrayDeque<Runnable> deliveries = new ArrayDeque<>();
        private long lastArrivalNanos;

        void deliverAfterDelay(long departureNanos, Runnable delivery) {
            long delayNanos = roundTrip.toNanos() / 2 + random.nextLong(jitter.toNanos() / 2 + 1);
            lastArrivalNanos = Math.max(lastArrivalNanos, Math.max(departureNanos, stallEndNanos) + delayNanos);
            deliveries.add(delivery);
            loop.schedule(
                    Duration.ofNanos(lastArrivalNanos - loop.getMonotonicNanos()),
                    () -> deliveries.remove().run());
        }
    }

    int bytesPerSecond;
    Duration roundTrip;

    /** The upper bound of a random addition to the round trip. */
    Duration jitter = Duration.ZERO;

    /** What the link passes without delay after an idle period, as a token bucket does. */
    int burstBytes;

    private final EventLoop loop;
    private final RandomGenerator random;
    private final Direction uplink = new Direction();
    private final Direction downlink = new Direction();
    private final ArrayDeque<Transmission> transmissions = new ArrayDeque<>();
    private long idleNanos;
    private long stallEndNanos;

    ShapedLink(EventLoop loop, RandomGenerator random, int bytesPerSecond, Duration roundTrip) {
        this.loop = loop;
        this.random = random;
        this.bytesPerSecond = bytesPerSecond;
        this.roundTrip = roundTrip;
    }

    void stall(Duration duration) {
        stallEndNanos = loop.getMonotonicNanos() + duration.toNanos();
        idleNanos = Math.max(idleNanos, stallEndNanos);
    }

    boolean isStalled() {
        return loop.getMonotonicNanos() < stallEndNanos;
    }

    void sendUp(Runnable delivery) {
        uplink.deliverAfterDelay(loop.getMonotonicNanos(), delivery);
    }

    void sendDown(int byteCount, Runnable delivery) {
        long nowNanos = loop.getMonotonicNanos();
        long wireBytes = byteCount + (long) Math.ceilDiv(byteCount, PACKET_PAYLOAD_BYTES) * PACKET_HEADER_BYTES;
        idleNanos = Math.max(idleNanos, nowNanos - computeNanos(burstBytes)) + computeNanos(wireBytes);
        transmissions.add(new Transmission(idleNanos, byteCount));
        downlink.deliverAfterDelay(Math.max(idleNanos, nowNanos), delivery);
    }

    /** Returns the bytes that the link's queue has no space for yet. */
    long getRefusedBytes() {
        long limitNanos = loop.getMonotonicNanos() + QUEUE_NANOS;
        transmissions.removeIf(transmission -> transmission.endNanos() <= limitNanos);
        return transmissions.stream().mapToLong(Transmission::byteCount).sum();
    }

    private long computeNanos(long byteCount) {
        return byteCount * 1_000_000_000L / bytesPerSecond;
    }
}
