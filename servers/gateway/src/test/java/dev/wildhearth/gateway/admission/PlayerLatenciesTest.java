package dev.wildhearth.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlayerLatenciesTest {
    private static final int PLAYER_COUNT = 1000;
    private static final long LOW_NANOS = 5_000_000;
    private static final long HIGH_NANOS = 200_000_000;

    private final PlayerLatencies latencies = new PlayerLatencies();

    @Test
    void countsFrequentEditsOfOnePlayerOnce() {
        recordLatencies(PLAYER_COUNT, LOW_NANOS);

        for (int update = 0; update < 10; update++) {
            recordLatencies(PLAYER_COUNT / 10, HIGH_NANOS);
            assertThat(latencies.updateMedianNanos(PLAYER_COUNT)).isEqualTo(LOW_NANOS);
        }
    }

    @Test
    void detectsOverloadOfPlayersWhoEditEveryTenSeconds() {
        long medianNanos = 0;
        for (int playerId = 1; playerId <= PLAYER_COUNT / 5; playerId++) {
            latencies.recordLatency(playerId, HIGH_NANOS);
            if (playerId % 10 == 0) {
                medianNanos = latencies.updateMedianNanos(PLAYER_COUNT);
            }
        }

        assertThat(medianNanos).isEqualTo(HIGH_NANOS);
    }

    @Test
    void discardsSamplesAfterFiveSeconds() {
        recordLatencies(PLAYER_COUNT, HIGH_NANOS);
        for (int update = 0; update < 50; update++) {
            assertThat(latencies.updateMedianNanos(PLAYER_COUNT)).isEqualTo(HIGH_NANOS);
        }

        assertThat(latencies.updateMedianNanos(PLAYER_COUNT)).isZero();
    }

    private void recordLatencies(int playerCount, long latencyNanos) {
        IntStream.range(0, playerCount).forEach(playerId -> latencies.recordLatency(playerId, latencyNanos));
    }
}
