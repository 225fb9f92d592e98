package dev.wildhearth.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * The nodes that the cluster has judged slow, as far as this node knows. They are alive, and at most half of their role.
 * Callers prefer other nodes, and fall back to a slow one. Safety never depends on a verdict.
 */
public final class SlowNodes {
    /** What is measured about a node, over one second. */
    public enum Signal {
        /** The mean time in which the node answers a ping. */
        ROUND_TRIP,
        /** The longest delay of a timer on the node's event loop. It shows the stalls that pings may miss. */
        LOOP_LAG,
        /** The mean age of a Raft replica's oldest unfinished write. */
        WRITE_AGE;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * A decision and its evidence.
     *
     * @param delayMicros the node's value of {@code signal} when it was judged
     * @param typicalDelayMicros the median value in its role at that time
     */
    public record Verdict(NodeId nodeId, Signal signal, long delayMicros, long typicalDelayMicros) {
        public String formatEvidence() {
            return String.format(
                    Locale.ROOT,
                    "signal=%s delay_millis=%.1f typical_delay_millis=%.1f",
                    signal,
                    delayMicros / 1e3,
                    typicalDelayMicros / 1e3);
        }
    }

    private final List<Runnable> listeners = new ArrayList<>();
    private List<Verdict> verdicts = List.of();

    /** Is cheap enough for every request. */
    public boolean contains(NodeId nodeId) {
        return !verdicts.isEmpty() && findVerdict(nodeId).isPresent();
    }

    public Optional<Verdict> findVerdict(NodeId nodeId) {
        for (Verdict verdict : verdicts) {
            if (verdict.nodeId().equals(nodeId)) {
                return Optional.of(verdict);
            }
        }
        return Optional.empty();
    }

    public List<Verdict> getVerdicts() {
        return verdicts;
    }

    /** Registers {@code listener} to run after each change. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    public void replaceVerdicts(List<Verdict> newVerdicts) {
        if (!newVerdicts.equals(verdicts)) {
            verdicts = List.copyOf(newVerdicts);
            List.copyOf(listeners).forEach(Runnable::run);
        }
    }
}
