package dev.wildhearth.worker.machine;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Admits steps against an allowance that they may exhaust. Steps are due in a fixed order, so the first ones would take all
 * of it. Its last part is therefore reserved for the sources that have had no step in the current round.
 */
final class RoundRobinGate {
    /** A waiting source that asks no more within this time, such as a removed machine, no longer keeps the round open. */
    private static final int MAX_WAITING_TICKS = 600;

    private final Set<Object> admittedSources = new HashSet<>();

    /** The sources that have had only refusals in this round, by the tick of the last one, in ascending order. */
    private final SequencedMap<Object, Long> waitingSources = new LinkedHashMap<>();

    private long tickCount;
    private boolean wasExhausted;

    /** {@code source} is a machine, an entity or a chunk's block updates, or null if its step was admitted before. */
    boolean tryAdmit(@Nullable Object source, long remainingAmount, long reservedAmount) {
        if (remainingAmount <= 0) {
            wasExhausted = true;
            if (source != null && !admittedSources.contains(source)) {
                waitingSources.putLast(source, tickCount);
            }
            return false;
        }
        if (source == null) {
            return true;
        }
        if (!waitingSources.isEmpty()) {
            waitingSources.remove(source);
        }
        return remainingAmount > reservedAmount || admittedSources.add(source);
    }

    /** A round ends with the first tick in which the allowance sufficed, once no source waits for its turn. */
    void finishTick() {
        tickCount++;
        while (!waitingSources.isEmpty()
                && tickCount - waitingSources.firstEntry().getValue() > MAX_WAITING_TICKS) {
            waitingSources.pollFirstEntry();
        }
        if (!wasExhausted && waitingSources.isEmpty()) {
            admittedSources.clear();
        }
        wasExhausted = false;
    }
}
