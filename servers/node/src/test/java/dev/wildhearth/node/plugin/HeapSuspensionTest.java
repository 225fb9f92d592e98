package dev.wildhearth.node.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.engine.RuleNotReadyException;
import dev.wildhearth.node.plugin.SuspendedCallers.TimeLimit;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapSuspensionTest {
    private final HeapSuspension suspension = new HeapSuspension();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void defersCallsUntilRecoveryCheckCompletes(boolean hasRecovered) {
        var check = new CompletableFuture<BooleanSupplier>();
        suspension.recordFault(() -> check);
        assertThatThrownBy(suspension::selectMaxLimit).isInstanceOf(RuleNotReadyException.class);

        check.complete(() -> hasRecovered);

        assertThat(suspension.selectMaxLimit()).isEqualTo(hasRecovered ? TimeLimit.SHORT : TimeLimit.ZERO);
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
