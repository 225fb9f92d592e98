package dev.wildhearth.node.plugin;

import dev.wildhearth.engine.RuleNotReadyException;
import dev.wildhearth.node.plugin.SuspendedCallers.TimeLimit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Restricts all callers of a rule that has exhausted the heap. No time limit bounds what a rule retains, so it runs again
 * only once the heap is free. It then has the short limit, because the collections of further faults pause the process.
 */
final class HeapSuspension {
    private static final Future<Boolean> NOT_RECOVERED = CompletableFuture.completedFuture(false);

    /** Whether the heap is free after the latest fault, or null before the first. */
    private volatile @Nullable Future<Boolean> recovery;

    /** The rule stays suspended if {@code startRecoveryCheck} throws, or its result is not true. */
    void recordFault(Supplier<Future<Boolean>> startRecoveryCheck) {
        recovery = NOT_RECOVERED;
        recovery = startRecoveryCheck.get();
    }

    /** Returns the highest limit of any caller. Throws {@link RuleNotReadyException} while a check is in progress. */
    TimeLimit selectMaxLimit() {
        Future<Boolean> check = recovery;
        if (check == null) {
            return TimeLimit.FULL;
        }
        return switch (check.state()) {
            case RUNNING -> throw new RuleNotReadyException();
            case SUCCESS -> check.resultNow() ? TimeLimit.SHORT : TimeLimit.ZERO;
            case FAILED, CANCELLED -> TimeLimit.ZERO;
        };
    }
}
