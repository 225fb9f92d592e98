package dev.wildhearth.gateway;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** A timing wheel: a queue in the order of integer deadlines, with constant time and no allocation for an element. */
final class DeadlineWheel<T> {
    private final @Nullable ArrayDeque<T>[] buckets;

    /** No element has an earlier deadline. */
    private long firstDeadline;

    /** No element has a later deadline. */
    private long lastDeadline;

    private int size;

    @SuppressWarnings("unchecked")
    DeadlineWheel(int bucketCount) {
        buckets = (ArrayDeque<T>[]) new ArrayDeque<?>[bucketCount];
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** Returns the element's deadline. It differs from {@code deadline} only if the wheel cannot span that value. */
    long addElement(T element, long deadline) {
        long fittedDeadline = deadline;
        if (isEmpty()) {
            firstDeadline = deadline;
            lastDeadline = deadline;
        } else {
            fittedDeadline =
                    Math.clamp(deadline, lastDeadline - buckets.length + 1, firstDeadline + buckets.length - 1);
            firstDeadline = Math.min(firstDeadline, fittedDeadline);
            lastDeadline = Math.max(lastDeadline, fittedDeadline);
        }
        getBucket(fittedDeadline).addLast(element);
        size++;
        return fittedDeadline;
    }

    /** The wheel must not be empty. */
    long getFirstDeadline() {
        return firstDeadline;
    }

    /** The wheel must not be empty. */
    T getFirst() {
        return getBucket(firstDeadline).getFirst();
    }

    /** Returns the elements that have the first deadline. */
    Iterable<T> getFirstElements() {
        return getBucket(firstDeadline);
    }

    /** The wheel must not be empty. */
    void removeFirst() {
        getBucket(firstDeadline).removeFirst();
        size--;
        while (size > 0 && getBucket(firstDeadline).isEmpty()) {
            firstDeadline++;
        }
    }

    private ArrayDeque<T> getBucket(long deadline) {
        int index = Math.floorMod(deadline, buckets.length);
        ArrayDeque<T> bucket = buckets[index];
        if (bucket == null) {
            bucket = new ArrayDeque<>();
            buckets[index] = bucket;
        }
        return bucket;
    }
}
