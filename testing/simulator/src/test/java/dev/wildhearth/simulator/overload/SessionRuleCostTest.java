package dev.wildhearth.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SessionRuleCostTest {
    private static final int VALUE_BYTES = 1 << 20;

    @Test
    void repeatedLoginsWriteWithinThePlayersBudget() {
        var ruleRunCount = new AtomicInteger();
        try (var cluster = PluginAssembly.startCluster(
                SimulationSettings.DEFAULTS.withWorkerCount(1),
                registry -> registry.addLoginRule(2000, transaction -> {
                    byte[] value = new byte[VALUE_BYTES];
                    value[0] = (byte) ruleRunCount.incrementAndGet();
                    transaction.getPlayerData(transaction.getActor().playerId()).setValue("key", value);
                }))) {
            int loginCount = 7;
            Duration duration = cluster.measureDuration(() -> {
                for (int count = 0; count < loginCount; count++) {
                    cluster.logIn(2).getSdk().close();
                    cluster.runMillis(100);
                }
            });

            // The burst is 20 s, and the last login is charged after it.
            long costPerSecond = SimulationSettings.DEFAULTS.worker().limits().playerCostPerSecond();
            assertThat(duration.toSeconds() + 1)
                    .isGreaterThan((loginCount - 1L) * (VALUE_BYTES / 1024) / costPerSecond - 20);
            assertThat(cluster.measureDuration(() -> cluster.logIn(3))).isLessThan(Duration.ofSeconds(1));
        }
    }
}
