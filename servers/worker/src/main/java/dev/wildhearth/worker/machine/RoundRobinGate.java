package dev.wildhearth.worker.machine;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Admits steps against an allowance that they may exhaust. Steps are due in a fixed order, so the first ones would take all
 * of it. Its last part is therefore reserved for the sources that have had no step in the current round.
 */
final class RoundRobinGate {
    private final Set<Object> admittedSources = new HashSet<>();
    private boolean wasExhausted;

    /** {@code source} is a machine, an entity or a chunk's block updates, or null if its step was admitted before. */
    boolean tryAdmit(@Nullable Object source, long remainingAmount, long reservedAmount) {
        wasExhausted |= remainingAmount <= 0;
        return remainingAmount > reservedAmount
                || (remainingAmount > 0 && (source == null || admittedSources.add(source)));
    }

    /** A round ends with the first tick in which the allowance sufficed for all sources that it had not admitted yet. */
    void finishTick() {
        if (!wasExhausted) {
            admittedSources.clear();
        }
        wasExhausted = false;
    }
}
