package dev.wildhearth.chunkstore.peer;

import dev.wildhearth.chunkstore.comparison.ComparisonClient;
import dev.wildhearth.chunkstore.comparison.ComparisonProtocol;
import dev.wildhearth.chunkstore.partition.StoreContext;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Establishes that two peers have intact copies of a partition. That a peer serves its copy proves nothing, because it
 * may not have met its own damage yet, so each must have passed a comparison after the first request.
 */
public final class PeerConfirmer {
    private static final int REQUIRED_CONFIRMATION_COUNT = 2;

    /** Every verified copy has a higher compared position. */
    private static final long ANY_POSITION = -1;

    private final StoreContext context;
    private final LongSupplier logPosition;
    private final ComparisonClient client;

    /** By partition: the end of the log at the first request since {@link #discardConfirmations}. */
    private final Map<Integer, Long> firstPositions = new HashMap<>();

    /** {@code logPosition} supplies the highest known position of the log, or -1. */
    public PeerConfirmer(StoreContext context, LongSupplier logPosition) {
        this.context = context;
        this.logPosition = logPosition;
        client = new ComparisonClient(context.node());
    }

    /** Makes the next request for {@code partition} require a new comparison. */
    public void discardConfirmations(int partition) {
        firstPositions.remove(partition);
    }

    /** Tells {@code callback} whether the copies are confirmed by now. The caller repeats the request until they are. */
    public void confirmCopies(int partition, Consumer<Boolean> callback) {
        if (!context.isAssignmentKnown() || logPosition.getAsLong() < 0) {
            callback.accept(false);
            return;
        }
        // One damaged file can cover partitions that this store does not hold, whose stores need not read them.
        long afterPosition = context.isAssigned(partition, context.node().nodeId())
                ? firstPositions.computeIfAbsent(partition, _ -> logPosition.getAsLong())
                : ANY_POSITION;
        client.sendRequests(
                context.listComparedPeers(partition),
                new ComparisonProtocol.Confirm(partition, afterPosition),
                responses ->
                        callback.accept(Collections.frequency(responses.values(), new ComparisonProtocol.Confirmed())
                                >= REQUIRED_CONFIRMATION_COUNT));
    }
}
