package dev.wildhearth.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The player uses every credit, and each window is answered at once after a round trip. */
class EditCreditsTest {
    private final EditCredits credits = new EditCredits(0);
    private long nowNanos;
    private long submissionIntervalMillis = 20;
    private long gatewayDelayMillis;

    @ParameterizedTest
    @CsvSource({"20, 128", "200, 128", "500, 11", "1250, 7", "4000, 6"})
    void convergesOnWindowThatDependsOnDelayInCluster(long delayMillis, int expectedSize) {
        for (int round = 0; round < 40; round++) {
            runRound(0, delayMillis, delayMillis);
        }

        assertThat(credits.getWindowSize()).isBetween(expectedSize, expectedSize + 1);
        assertThat(getCreditCount()).isBetween(expectedSize, expectedSize + 1);
    }

    @ParameterizedTest
    @CsvSource({"0, 128", "150, 11"})
    void addsCreditsForRoundTripUnlessGatewayDelayExplainsIt(long delayMillis, int expectedSize) {
        gatewayDelayMillis = delayMillis;
        for (int round = 0; round < 40; round++) {
            runRound(0, 10, 500);
        }

        assertThat(getCreditCount()).isBetween(expectedSize, expectedSize + 1);
    }

    @Test
    void reportedRoundTripDoesNotEnlargeWindowAtWorkers() {
        for (int round = 0; round < 40; round++) {
            runRound(0, 10, 4000);
        }

        assertThat(getCreditCount()).isEqualTo(EditWindow.SIZE);
        assertThat(credits.getWindowSize()).isEqualTo(EditWindow.SIZE * 250 / 4000 + 6);
    }

    @Test
    void refusesWhileWaitGrowsAndStopsAfterwards() {
        for (long waitMillis = 0; waitMillis <= 1200; waitMillis += 150) {
            runRound(waitMillis, 300, 300);
        }
        assertThat(credits.toMessage(0).getMaxWaitMillis()).isEqualTo(300);

        for (int round = 0; round < 11; round++) {
            runRound(0, 300, 300);
        }

        assertThat(credits.toMessage(0).getMaxWaitMillis()).isZero();
    }

    @Test
    void refusesNothingIfBacklogGrowsByFewEdits() {
        submissionIntervalMillis = 400;

        for (long waitMillis = 0; waitMillis <= 3000; waitMillis += 150) {
            runRound(waitMillis, 300, 300);
        }

        assertThat(credits.isRefusing()).isFalse();
    }

    /** The gateway measures only 160 ms of each round trip; the rest is spent in its sockets. */
    @Test
    void refusesWhenEveryRoundTripIsAsLongAsOutage() {
        gatewayDelayMillis = 100;

        for (long waitMillis = 0; waitMillis <= 3600; waitMillis += 1200) {
            runRound(waitMillis, 60, 2000);
        }

        assertThat(credits.isRefusing()).isTrue();
    }

    @Test
    void refusesNothingWhileBacklogOfOutageDrains() {
        runRound(0, 4000, 4000);

        assertBacklogDrainsWithoutRefusals();
    }

    @Test
    void refusesNothingWhileBacklogOfTwoOutagesDrains() {
        runRound(0, 2000, 2000);
        runRound(1800, 2000, 2000);

        assertBacklogDrainsWithoutRefusals();
    }

    private void assertBacklogDrainsWithoutRefusals() {
        for (long waitMillis = 3500; waitMillis >= 0; waitMillis -= 100) {
            runRound(waitMillis, 300, 300);
            assertThat(credits.isRefusing()).isFalse();
        }
    }

    @Test
    void refusesIfBacklogOfOutageGrows() {
        runRound(0, 2000, 2000);

        for (int round = 0; round < 20; round++) {
            runRound(1900 + 60 * round, 300, 300);
        }

        assertThat(credits.isRefusing()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {10, 200})
    void refusesNothingWithoutStandingQueue(long serverLatencyMillis) {
        for (long waitMillis = 0; waitMillis <= 9000; waitMillis += 300) {
            runRound(waitMillis, serverLatencyMillis, 600);
            assertThat(credits.isRefusing()).isFalse();
        }
    }

    private int getCreditCount() {
        return (int) credits.toMessage(0).getMaxSequenceNumber();
    }

    private void runRound(long waitMillis, long serverLatencyMillis, long roundTripMillis) {
        int editCount = getCreditCount();
        for (int index = 0; index < editCount; index++) {
            credits.recordDispatch(MILLISECONDS.toNanos(waitMillis), waitMillis / submissionIntervalMillis, nowNanos);
        }
        nowNanos += MILLISECONDS.toNanos(roundTripMillis);
        for (int index = 0; index < editCount; index++) {
            credits.recordReply(
                    MILLISECONDS.toNanos(serverLatencyMillis),
                    MILLISECONDS.toNanos(gatewayDelayMillis),
                    MILLISECONDS.toNanos(roundTripMillis - serverLatencyMillis),
                    nowNanos);
        }
    }
}
