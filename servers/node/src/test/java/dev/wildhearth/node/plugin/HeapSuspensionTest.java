package dev.wildhearth.node.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.engine.RuleNotReadyException;
import dev.wildhearth.node.plugin.HeapRecoveryCheck.Recovery;
import dev.wildhearth.node.plugin.SuspendedCallers.TimeLimit;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapSuspensionTest {
    private final HeapSuspension suspension = new HeapSuspension();

    @ParameterizedTest
    @CsvSource({"PENDING, ZERO", "IMMEDIATE, SHORT", "DELAYED, FULL"})
    void defersCallsUntilRecoveryCheckCompletes(Recovery recovery, TimeLimit expectedLimit) {
        var check = new CompletableFuture<Supplier<Recovery>>();
        suspension.recordFault(() -> check);
        assertThatThrownBy(suspension::selectMaxLimit).isInstanceOf(RuleNotReadyException.class);

        check.complete(() -> recovery);

        assertThat(suspension.selectMaxLimit()).isEqualTo(expectedLimit);
    }

    /** A rule's own cache with an expiry also releases the memory later. */
    @Test
    void restrictsRuleThatExhaustsHeapRepeatedly() {
        for (int faultCount = 0; faultCount < 10; faultCount++) {
            suspension.recordFault(() -> CompletableFuture.completedFuture(() -> Recovery.DELAYED));
        }

        assertThat(suspension.selectMaxLimit())
                .as("limit after repeated faults")
                .isNotEqualTo(TimeLimit.FULL);
    }

    @Test
    void staysSuspendedIfRecoveryCheckCannotStart() {
        assertThatThrownBy(() -> suspension.recordFault(() -> {
                    throw new OutOfMemoryError();
                }))
                .isInstanceOf(OutOfMemoryError.class);

        assertThat(suspension.selectMaxLimit()).isEqualTo(TimeLimit.ZERO);
    }
}
