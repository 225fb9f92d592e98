package dev.wildhearth.cluster.lock;

import dev.wildhearth.runtime.EventLoop;

/**
 * The time of gateways' stamps and edits' deadlines. The lock leader and the workers exchange it like the {@link WorldClock},
 * and gateways follow the workers. It is not stored, but starts from the Unix time whenever no running node has it, so that it
 * counts a complete outage, during which clients' edits age.
 */
public final class DeadlineClock extends SharedClock {
    public DeadlineClock(EventLoop loop) {
        super(loop);
    }

    /** Sets this clock back to {@code maxNanos} if it is later. Only a gateway may, because no node adopts its readings. */
    public void limitTo(long maxNanos) {
        offsetNanos -= Math.max(0, getNanos() - maxNanos);
    }
}
