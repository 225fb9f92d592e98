package dev.wildhearth.worker;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Leases in approximate order of their last use. A use only writes a timestamp, because relinking would cost two cache
 * misses. A lease moves to the end later, when it is found at the front with a use since it was linked.
 */
final class RecencyList {
    /** A lease's membership in one list. */
    static final class Node {
        private final Lease lease;
        private @Nullable Node previous;
        private @Nullable Node next;

        /** Ascending along the list. */
        private long linkNanos;

        private Node(Lease lease) {
            this.lease = lease;
        }
    }

    private static final int MAX_CHECKS_PER_CALL = 4096;

    /** An idle lease is found at most this fraction of the idle timeout late. */
    private static final int CHECKS_PER_IDLE_TIMEOUT = 4;

    private final long idleTimeoutNanos;
    private final ToLongFunction<Lease> getLastUseNanos;
    private @Nullable Node first;
    private @Nullable Node last;
    private int size;

    RecencyList(Duration idleTimeout, ToLongFunction<Lease> getLastUseNanos) {
        this.getLastUseNanos = getLastUseNanos;
        idleTimeoutNanos = idleTimeout.toNanos();
    }

    int size() {
        return size;
    }

    Node addLease(Lease lease, long nowNanos) {
        var node = new Node(lease);
        linkLast(node, nowNanos);
        return node;
    }

    void removeNode(Node node) {
        if (node.previous == null) {
            first = node.next;
        } else {
            node.previous.next = node.next;
        }
        if (node.next == null) {
            last = node.previous;
        } else {
            node.next.previous = node.previous;
        }
        node.previous = null;
        node.next = null;
        size--;
    }

    /** Passes idle leases, and more while {@code isFull} holds, to {@code evictor}, which must remove their nodes. */
    void evictLeases(long nowNanos, BooleanSupplier isFull, Consumer<Lease> evictor) {
        for (int count = Math.min(2 * size, MAX_CHECKS_PER_CALL); count > 0 && first != null; count--) {
            Node node = first;
            boolean needsSpace = isFull.getAsBoolean();
            if (!needsSpace && nowNanos - node.linkNanos < idleTimeoutNanos / CHECKS_PER_IDLE_TIMEOUT) {
                return;
            }
            long lastUseNanos = getLastUseNanos.applyAsLong(node.lease);
            boolean isIdle = nowNanos - lastUseNanos > idleTimeoutNanos;
            if ((isIdle || (needsSpace && lastUseNanos <= node.linkNanos)) && !node.lease.isBusy()) {
                evictor.accept(node.lease);
            } else {
                removeNode(node);
                linkLast(node, nowNanos);
            }
        }
    }

    private void linkLast(Node node, long nowNanos) {
        node.linkNanos = nowNanos;
        node.previous = last;
        if (last == null) {
            first = node;
        } else {
            last.next = node;
        }
        last = node;
        size++;
    }
}
