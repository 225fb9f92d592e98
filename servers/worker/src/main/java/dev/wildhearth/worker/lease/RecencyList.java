package dev.wildhearth.worker.lease;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Elements in approximate order of their last use. A use only writes a timestamp, because relinking would cost two cache
 * misses. An element moves to the end later, when it is found at the front with a use since it was linked.
 */
final class RecencyList<T> {
    /** An element's membership in one list. */
    static final class Node<T> {
        private final T element;
        private @Nullable Node<T> previous;
        private @Nullable Node<T> next;

        /** Ascending along the list. */
        private long linkNanos;

        private Node(T element) {
            this.element = element;
        }
    }

    private static final int MAX_CHECKS_PER_CALL = 4096;

    /** An idle element is found at most this fraction of the idle timeout late. */
    private static final int CHECKS_PER_IDLE_TIMEOUT = 4;

    private final long idleTimeoutNanos;
    private final ToLongFunction<T> getLastUseNanos;
    private final Predicate<T> isBusy;
    private @Nullable Node<T> first;
    private @Nullable Node<T> last;
    private int size;

    RecencyList(Duration idleTimeout, ToLongFunction<T> getLastUseNanos, Predicate<T> isBusy) {
        this.isBusy = isBusy;
        this.getLastUseNanos = getLastUseNanos;
        idleTimeoutNanos = idleTimeout.toNanos();
    }

    int size() {
        return size;
    }

    Node<T> addElement(T element, long nowNanos) {
        var node = new Node<>(element);
        linkLast(node, nowNanos);
        return node;
    }

    void removeNode(Node<T> node) {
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

    /** Passes idle elements, and more while {@code isFull} holds, to {@code evictor}, which must remove their nodes. */
    void evictElements(long nowNanos, BooleanSupplier isFull, Consumer<T> evictor) {
        for (int count = Math.min(2 * size, MAX_CHECKS_PER_CALL); count > 0 && first != null; count--) {
            Node<T> node = first;
            boolean needsSpace = isFull.getAsBoolean();
            if (!needsSpace && nowNanos - node.linkNanos < idleTimeoutNanos / CHECKS_PER_IDLE_TIMEOUT) {
                return;
            }
            long lastUseNanos = getLastUseNanos.applyAsLong(node.element);
            boolean isIdle = nowNanos - lastUseNanos > idleTimeoutNanos;
            if ((isIdle || (needsSpace && lastUseNanos <= node.linkNanos)) && !isBusy.test(node.element)) {
                evictor.accept(node.element);
            } else {
                removeNode(node);
                linkLast(node, nowNanos);
            }
        }
    }

    private void linkLast(Node<T> node, long nowNanos) {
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
