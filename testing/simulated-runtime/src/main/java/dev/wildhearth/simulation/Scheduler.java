package dev.wildhearth.simulation;

import java.util.PriorityQueue;

/** Virtual time and its event queue. Events with equal times run in the order in which they were scheduled. */
final class Scheduler {
    private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNanos == other.timeNanos
                    ? Long.compare(sequence, other.sequence)
                    : Long.compare(timeNanos, other.timeNanos);
        }
    }

    private static final int MAX_EVENTS_PER_INSTANT = 10_000_000;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long nextSequence;
    private int instantEventCount;
    private long traceHash;

    long getNowNanos() {
        return nowNanos;
    }

    void schedule(long delayNanos, Runnable task) {
        events.add(new Event(nowNanos + Math.max(0, delayNanos), nextSequence++, task));
    }

    /** Runs the next event, or returns false after advancing to {@code deadlineNanos} if none is due by then. */
    boolean runNextEvent(long deadlineNanos) {
        Event event = events.peek();
        if (event == null || event.timeNanos() > deadlineNanos) {
            nowNanos = Math.max(nowNanos, deadlineNanos);
            return false;
        }
        events.remove();
        instantEventCount = event.timeNanos() == nowNanos ? instantEventCount + 1 : 0;
        if (instantEventCount > MAX_EVENTS_PER_INSTANT) {
            throw new IllegalStateException("tasks reschedule themselves without delay: timeNanos=" + nowNanos);
        }
        nowNanos = event.timeNanos();
        recordTrace(nowNanos + event.sequence());
        event.task().run();
        return true;
    }

    void recordTrace(long value) {
        traceHash = Long.rotateLeft(traceHash ^ value, 23) * 0x9E3779B97F4A7C15L;
    }

    long getTraceHash() {
        return traceHash;
    }
}
