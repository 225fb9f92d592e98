package dev.wildhearth.simulation;

import java.time.Duration;

/** The delay and bandwidth of all that one node sends. By default it has no delay and no limit. */
public final class Uplink {
    /** Connections share a link packet by packet, so a message of this size waits only for its own connection. */
    private static final int PACKET_BYTES = 1500;

    private long delayNanos;
    private double nanosPerByte;
    private long busyUntilNanos;

    Uplink() {}

    public void setDelay(Duration delay) {
        delayNanos = delay.toNanos();
    }

    public void setBandwidth(long bytesPerSecond) {
        nanosPerByte = 1e9 / bytesPerSecond;
    }

    public void clearFaults() {
        delayNanos = 0;
        nanosPerByte = 0;
        busyUntilNanos = 0;
    }

    /** Returns the time until the message has left the link. */
    long transmitBytes(int byteCount, long nowNanos) {
        busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + Math.round(byteCount * nanosPerByte);
        return delayNanos + (byteCount <= PACKET_BYTES ? 0 : busyUntilNanos - nowNanos);
    }
}
