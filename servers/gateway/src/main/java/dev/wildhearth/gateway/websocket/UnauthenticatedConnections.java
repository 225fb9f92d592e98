package dev.wildhearth.gateway.websocket;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * Bounds the memory of the connections that have not presented a valid token. Above the budget, the source address that
 * uses most of it loses connections, so a flood from some addresses does not keep out the others. Within one address,
 * such as a proxy's, large connections go first, then slow ones, and then the newest. If that address has one ordinary
 * connection, it has merely progressed furthest, so the choice is among all addresses. Thread-safe.
 */
final class UnauthenticatedConnections {
    /** The TLS state and the pipeline of a connection that has sent nothing. */
    static final int BASE_COST_BYTES = 32 << 10;

    /** A buffer for incomplete input doubles when it grows. */
    private static final int COST_PER_INPUT_BYTE = 2;

    /** More than the handshakes and the hello of a view with radius 16. */
    private static final int LARGE_INPUT_BYTES = 32 << 10;

    /** Closing younger connections first lets a mass reconnect finish the handshakes that it has started. */
    static final long SLOW_AGE_NANOS = Duration.ofSeconds(2).toNanos();

    /** One connection's share of the budget. */
    final class Reservation {
        private final Source source;
        private final Runnable closer;
        private final long openNanos = clock.getAsLong();
        private long inputBytes;

        private Reservation(Source source, Runnable closer) {
            this.source = source;
            this.closer = closer;
        }

        void addInput(int byteCount) {
            synchronized (UnauthenticatedConnections.this) {
                if (source.connections.contains(this)) {
                    inputBytes += byteCount;
                    if (inputBytes > LARGE_INPUT_BYTES) {
                        source.largeConnections.add(this);
                    }
                    addCost(source, (long) COST_PER_INPUT_BYTE * byteCount);
                    enforceBudget();
                }
            }
        }

        /** Ends the accounting, because the connection is authenticated or closed. It may be called again. */
        void release() {
            synchronized (UnauthenticatedConnections.this) {
                if (source.connections.remove(this)) {
                    source.largeConnections.remove(this);
                    allConnections.remove(this);
                    addCost(source, -BASE_COST_BYTES - COST_PER_INPUT_BYTE * inputBytes);
                }
            }
        }
    }

    private static final class Source {
        final String address;

        /** Oldest first. */
        final SequencedSet<Reservation> connections = new LinkedHashSet<>();

        final SequencedSet<Reservation> largeConnections = new LinkedHashSet<>();
        long costBytes;

        Source(String address) {
            this.address = address;
        }
    }

    private final long budgetBytes;
    private final LongSupplier clock;
    private final Map<String, Source> sourcesByAddress = new HashMap<>();
    private final TreeSet<Source> sourcesByCost = new TreeSet<>(
            Comparator.<Source>comparingLong(source -> source.costBytes).thenComparing(source -> source.address));

    /** Oldest first. */
    private final SequencedSet<Reservation> allConnections = new LinkedHashSet<>();

    private long totalCostBytes;

    /** {@code clock} returns monotonic nanoseconds. */
    UnauthenticatedConnections(long budgetBytes, LongSupplier clock) {
        this.budgetBytes = budgetBytes;
        this.clock = clock;
    }

    /** {@code closer} closes the connection without blocking. It can run on any thread, and during this call. */
    synchronized Reservation addConnection(String sourceAddress, Runnable closer) {
        Source source = sourcesByAddress.computeIfAbsent(sourceAddress, Source::new);
        var reservation = new Reservation(source, closer);
        source.connections.add(reservation);
        allConnections.add(reservation);
        addCost(source, BASE_COST_BYTES);
        enforceBudget();
        return reservation;
    }

    /** Closes the connection that goes first, if there is any. */
    synchronized void evictConnection() {
        if (sourcesByCost.isEmpty()) {
            return;
        }
        Source source = sourcesByCost.last();
        SequencedSet<Reservation> candidates = source.connections.size() > 1 ? source.connections : allConnections;
        Reservation evicted;
        if (!source.largeConnections.isEmpty()) {
            evicted = source.largeConnections.getFirst();
        } else if (clock.getAsLong() - candidates.getFirst().openNanos >= SLOW_AGE_NANOS) {
            evicted = candidates.getFirst();
        } else {
            evicted = candidates.getLast();
        }
        evicted.release();
        evicted.closer.run();
    }

    private void enforceBudget() {
        while (totalCostBytes > budgetBytes) {
            evictConnection();
        }
    }

    private void addCost(Source source, long addedBytes) {
        sourcesByCost.remove(source);
        source.costBytes += addedBytes;
        totalCostBytes += addedBytes;
        if (source.connections.isEmpty()) {
            sourcesByAddress.remove(source.address);
        } else {
            sourcesByCost.add(source);
        }
    }
}
