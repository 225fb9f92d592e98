package dev.wildhearth.runtime.transport;

import dev.wildhearth.runtime.config.HeapBudget;
import java.time.Duration;

/** Timeouts and queue bounds that the real and the simulated transport share. */
public final class TransportLimits {
    /** An idle connection sends one ping per period. */
    public static final Duration KEEPALIVE_PERIOD = Duration.ofSeconds(1);

    /** A connection closes after this many consecutive periods without input. A local pause counts as one period. */
    public static final int MAX_SILENT_PERIODS = 5;

    /** Each side of a connection sends a full TCP segment of pings before its first frame, and then once in this many periods. */
    public static final int PADDING_PERIODS = 4;

    /** The least size of that padding, which is the segment size of Ethernet. */
    public static final int MIN_PADDING_BYTES = 1460;

    /** A connection becomes unwritable above this many queued bytes. */
    public static final int HIGH_WATERMARK_BYTES = 2 << 20;

    /** An unwritable connection becomes writable below this many queued bytes. */
    public static final int LOW_WATERMARK_BYTES = 1 << 20;

    /** A connection closes when a message is sent while more than this many bytes are queued. */
    public static final long MAX_QUEUED_BYTES = HeapBudget.limitBytes(64 << 20, 4);

    private TransportLimits() {}
}
