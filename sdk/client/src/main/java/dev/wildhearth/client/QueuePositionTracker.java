package dev.wildhearth.client;

import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** Remembers a waiting client's position, which its gateway keeps for 10 minutes, while attempts go to other gateways. */
final class QueuePositionTracker {
    private record Report(int gatewayIndex, int position) {}

    /** Rising positions must not keep a client moving, so it only tries the former gateway and comes back. */
    private static final int MAX_RETURN_COUNT = 2;

    private @Nullable Report lastReport;

    /** The consecutive reports after which the client has changed gateways. */
    private int returnCount;

    /** Whether the current attempt has left the position in {@link #lastReport} for a better one. */
    private boolean isReturning;

    /** Records a report, and returns the other gateway that the client should try for a better position, if any. */
    OptionalInt recordPosition(int gatewayIndex, int position) {
        Report previous = lastReport;
        lastReport = new Report(gatewayIndex, position);
        if (previous != null
                && previous.gatewayIndex() != gatewayIndex
                && previous.position() < position
                && returnCount < MAX_RETURN_COUNT) {
            isReturning = true;
            returnCount++;
            return OptionalInt.of(previous.gatewayIndex());
        }
        isReturning = false;
        returnCount = 0;
        return OptionalInt.empty();
    }

    /** Returns the gateway that the failed attempt had left, if it was such a return. */
    OptionalInt recordFailure() {
        boolean wasReturning = isReturning;
        isReturning = false;
        return wasReturning && lastReport != null ? OptionalInt.of(lastReport.gatewayIndex()) : OptionalInt.empty();
    }

    void recordLogin() {
        lastReport = null;
        isReturning = false;
        returnCount = 0;
    }
}
