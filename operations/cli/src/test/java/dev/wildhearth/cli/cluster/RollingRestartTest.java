package dev.wildhearth.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RollingRestartTest {
    @ParameterizedTest
    @CsvSource({"3000, 2400", "199, 0"})
    void waitsUntilBusyGatewayHasThreeQuartersOfItsPlayers(int previousPlayerCount, int expectedPlayerCount) {
        var playerCount = new AtomicInteger();

        RollingRestart.waitForRefill(previousPlayerCount, () -> playerCount.addAndGet(800));

        assertThat(playerCount).hasValue(expectedPlayerCount);
    }
}
