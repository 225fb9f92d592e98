package dev.wildhearth.gateway.view;

/** Schedules one connection's next flush. The earliest request decides, and that flush writes everything that waits. */
public interface FlushRequester {
    /** Schedules a flush after the flush delay. */
    void requestDelayedFlush();

    /** Schedules a flush after the delay for distant changes, which is longer under load. */
    void requestDistantFlush();

    /** Schedules a flush without a delay, for a view that lacks chunks. */
    void requestLoadFlush();

    /** Loads what a request uses into the processor's cache. The result is meaningless. */
    int prefetchDeadline();
}
