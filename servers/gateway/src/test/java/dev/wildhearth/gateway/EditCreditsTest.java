package dev.wildhearth.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The player uses every credit, and each window is answered at once after a round trip. */
class EditCreditsTest {
    private final EditCredits credits = new EditCredits(0);
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"20, 128", "200, 128", "500, 11", "1250, 7", "4000, 6"})
    void convergesOnWindowThatDependsOnRoundTrip(long roundTripMillis, int expectedSize) {
        for (int round = 0; round < 40; round++) {
            runRound(0, 10, roundTripMillis);
        }

        assertThat(credits.getWindowSize()).isBetween(expectedSize, expectedSize + 1);
    }

    @Test
    void refusesWhileWaitGrowsAndStopsAfterwards() {
        for (long waitMillis = 0; waitMillis <= 900; waitMillis += 150) {
            runRound(waitMillis, 300, 300);
        }
        assertThat(credits.toMessage(0).getMaxWaitMillis()).isEqualTo(300);

        for (int round = 0; round < 11; round++) {
            runRound(0, 300, 300);
        }

        assertThat(credits.toMessage(0).getMaxWaitMillis()).isZero();
    }

    /** The gateway sees only 60 ms of each round trip; the rest is spent in its sockets. */
    @Test
    void refusesWhenEveryRoundTripIsAsLongAsOutage() {
        for (long waitMillis = 0; waitMillis <= 2400; waitMillis += 1200) {
            runRound(waitMillis, 60, 2000);
        }

        assertThat(credits.isRefusing()).isTrue();
    }

    @Test
    void refusesNothingWhileBacklogOfOutageDrains() {
        runRound(0, 4000, 4000);

        for (long waitMillis = 3500; waitMillis >= 0; waitMillis -= 100) {
            runRound(waitMillis, 300, 300);
            assertThat(credits.isRefusing()).isFalse();
        }
    }

    @Test
    void refusesIfBacklogOfOutageDoesNotDrain() {
        runRound(0, 2000, 2000);

        for (int round = 0; round < 20; round++) {
            runRound(1900, 300, 300);
        }

        assertThat(credits.isRefusing()).isTrue();
    }

    @Test
    void refusesNothingBehindPlayersOwnLink() {
        for (long waitMillis = 0; waitMillis <= 9000; waitMillis += 300) {
            runRound(waitMillis, 10, 600);
            assertThat(credits.isRefusing()).isFalse();
        }
    }

    private void runRound(long waitMillis, long serverLatencyMillis, long roundTripMillis) {
        int editCount = credits.getWindowSize();
        for (int index = 0; index < editCount; index++) {
            credits.recordDispatch(MILLISECONDS.toNanos(waitMillis), nowNanos);
        }
        nowNanos += MILLISECONDS.toNanos(roundTripMillis);
        for (int index = 0; index < editCount; index++) {
            credits.recordReply(MILLISECONDS.toNanos(serverLatencyMillis), 0, nowNanos);
        }
    }
}
