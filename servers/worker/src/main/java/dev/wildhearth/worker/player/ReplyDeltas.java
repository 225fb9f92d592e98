package dev.wildhearth.worker.player;

import dev.wildhearth.cluster.edit.DeltaSummary;
import dev.wildhearth.cluster.store.CommittedDelta;
import java.util.ArrayList;
import java.util.List;

/** What a reply says of its edit's deltas: all of them, or else a summary of each, or else nothing. */
final class ReplyDeltas {
    /** Larger deltas would delay the replies behind them, and reach the gateway through the stores. */
    private static final int MAX_DELTA_BYTES = 8 << 10;

    /** Likewise for the resources and containers that the summaries name. */
    private static final int MAX_SUMMARY_ENTRY_COUNT = 1024;

    private final List<CommittedDelta> deltas = new ArrayList<>();
    private List<DeltaSummary> summaries = List.of();
    private int deltaBytes;
    private int summaryEntryCount;

    void addDelta(CommittedDelta delta, int byteCount) {
        deltas.add(delta);
        deltaBytes += byteCount;
        if (deltaBytes > MAX_DELTA_BYTES) {
            deltas.forEach(this::addSummary);
            deltas.clear();
        }
    }

    List<CommittedDelta> getDeltas() {
        return deltas;
    }

    List<DeltaSummary> getSummaries() {
        return summaryEntryCount <= MAX_SUMMARY_ENTRY_COUNT ? summaries : List.of();
    }

    private void addSummary(CommittedDelta committed) {
        if (summaries.isEmpty()) {
            summaries = new ArrayList<>();
        }
        summaries.add(DeltaSummary.of(committed.delta()));
        summaryEntryCount += 1 + summaries.getLast().containerKeys().size();
    }
}
