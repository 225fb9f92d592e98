package dev.wildhearth.node.plugin;

import dev.wildhearth.engine.RuleNotReadyException;
import dev.wildhearth.node.plugin.SuspendedCallers.TimeLimit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Restricts all callers of a rule whose call found the heap exhausted. No time limit bounds what a rule retains, so it runs again
 * only once the heap is free. It then has the short limit, because the collections of further faults pause the process.
 */
final class HeapSuspension {
    private static final Future<BooleanSupplier> NOT_RECOVERED = CompletableFuture.completedFuture(() -> false);

    /** Whether the heap is free after the latest fault, or null before the first. */
    private volatile @Nullable Future<BooleanSupplier> recovery;

    /** The rule stays suspended if {@code startRecoveryCheck} throws, and while the resulting condition is false. */
    void recordFault(Supplier<Future<BooleanSupplier>> startRecoveryCheck) {
        recovery = NOT_RECOVERED;
        recovery = startRecoveryCheck.get();
    }

    /** Returns the highest limit of any caller. Throws {@link RuleNotReadyException} while a check is in progress. */
    TimeLimit selectMaxLimit() {
        Future<BooleanSupplier> check = recovery;
        if (check == null) {
            return TimeLimit.FULL;
        }
        return switch (check.state()) {
            case RUNNING -> throw new RuleNotReadyException();
            case SUCCESS -> check.resultNow().getAsBoolean() ? TimeLimit.SHORT : TimeLimit.ZERO;
            case FAILED, CANCELLED -> TimeLimit.ZERO;
        };
    }
}
