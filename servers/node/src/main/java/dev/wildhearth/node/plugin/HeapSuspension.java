package dev.wildhearth.node.plugin;

import dev.wildhearth.engine.RuleNotReadyException;
import dev.wildhearth.node.plugin.HeapRecoveryCheck.Recovery;
import dev.wildhearth.node.plugin.SuspendedCallers.TimeLimit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Restricts all callers of a rule whose call found the heap exhausted. No time limit bounds what a rule retains, so it runs again
 * only once the heap is free. It then has the short limit, because the collections of further faults pause the process. The exception is
 * a first fault with a delayed recovery, which suggests that other code held the memory. A rule's own cache can cause that too.
 */
final class HeapSuspension {
    private static final Future<Supplier<Recovery>> NOT_RECOVERED =
            CompletableFuture.completedFuture(() -> Recovery.PENDING);

    /** Whether the heap is free after the latest fault, or null before the first. */
    private volatile @Nullable Future<Supplier<Recovery>> recovery;

    private volatile boolean hasRepeatedFault;

    /** The rule stays suspended if {@code startRecoveryCheck} throws, and while the recovery is pending. */
    void recordFault(Supplier<Future<Supplier<Recovery>>> startRecoveryCheck) {
        hasRepeatedFault = hasFault();
        recovery = NOT_RECOVERED;
        recovery = startRecoveryCheck.get();
    }

    boolean hasFault() {
        return recovery != null;
    }

    /** Returns the highest limit of any caller. Throws {@link RuleNotReadyException} while a check is in progress. */
    TimeLimit selectMaxLimit() {
        Future<Supplier<Recovery>> check = recovery;
        if (check == null) {
            return TimeLimit.FULL;
        }
        return switch (check.state()) {
            case RUNNING -> throw new RuleNotReadyException();
            case SUCCESS ->
                switch (check.resultNow().get()) {
                    case PENDING -> TimeLimit.ZERO;
                    case IMMEDIATE -> TimeLimit.SHORT;
                    case DELAYED -> hasRepeatedFault ? TimeLimit.SHORT : TimeLimit.FULL;
                };
            case FAILED, CANCELLED -> TimeLimit.ZERO;
        };
    }
}
