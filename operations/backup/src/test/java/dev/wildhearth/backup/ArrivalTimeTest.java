package dev.wildhearth.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores to times within one long change file, as after an outage of the continuous backup. */
class ArrivalTimeTest {
    private static final Duration BATCH_INTERVAL = Duration.ofSeconds(3);
    private static final Duration IDLE_TIME = Duration.ofMinutes(1);

    private final InMemoryWorld world;
    private final BackupSeries series;

    ArrivalTimeTest(@TempDir Path root) {
        var source = new ClusterDirectory(root.resolve("source"));
        DurableFiles.replaceFile(source.getConfigFile(), "hosts: []");
        world = new InMemoryWorld(source, BATCH_INTERVAL);
        series = new BackupSeries(root.resolve("series"));
    }

    @BeforeEach
    void startSeries() throws Exception {
        updateSeries();
        world.appendBatches(2);
    }

    @Test
    void refusesTimeAtWhichWorkerClockWasAhead() throws Exception {
        finishSeriesWithWorkerOffset(Duration.ofSeconds(15));

        assertRefuses(getTimeAfter(7), "position 3");
    }

    @Test
    void restoresByArrivalWhileWorkerClockWasBehind() throws Exception {
        finishSeriesWithWorkerOffset(Duration.ofSeconds(-15));

        assertThat(findPosition(getTimeAfter(7))).isEqualTo(7);
        assertRefuses(world.getTime(8).plusMillis(500), "position 8");
    }

    @ParameterizedTest
    @ValueSource(ints = {-15, 15})
    void refusesTimeAfterStepOfLogClockThatNoChangeFileShows(int stepSeconds) throws Exception {
        world.advanceTime(IDLE_TIME);
        world.logClockOffset = Duration.ofSeconds(stepSeconds);
        world.appendBatches(10);
        world.logClockOffset = Duration.ZERO;
        finishSeries();

        assertRefuses(getTimeAfter(7), "position 3");
    }

    @ParameterizedTest
    @ValueSource(ints = {-15, 15})
    void refusesTimeAfterStepOfClockThatLeaderAndWorkerShare(int stepSeconds) throws Exception {
        world.advanceTime(IDLE_TIME);
        world.logClockOffset = Duration.ofSeconds(stepSeconds);
        world.setWorkerClockOffset(world.logClockOffset);
        world.appendBatches(10);
        world.logClockOffset = Duration.ZERO;
        world.setWorkerClockOffset(Duration.ZERO);
        finishSeries();

        assertRefuses(getTimeAfter(7), "position 3");
    }

    @ParameterizedTest
    @ValueSource(ints = {-15, 15})
    void refusesOnlyTimesNextToLeaderThatStartedWithWorkersWrongClock(int offsetSeconds) throws Exception {
        world.advanceTime(IDLE_TIME);
        world.startsWithLogClockOffset = true;
        world.logClockOffset = Duration.ofSeconds(offsetSeconds);
        world.setWorkerClockOffset(world.logClockOffset);
        world.appendBatches(10);
        world.logClockOffset = Duration.ZERO;
        world.setWorkerClockOffset(Duration.ZERO);
        finishSeries();

        for (int position = 2; position <= 12; position++) {
            assertRefuses(getTimeAfter(position), "backup host");
        }
        assertThat(findPosition(getTimeAfter(1))).isEqualTo(1);
        assertThat(findPosition(getTimeAfter(13))).isEqualTo(13);
    }

    @Test
    void restoresEveryPositionAroundChangeOfLeader() throws Exception {
        updateSeries();
        world.appendBatches(3);
        world.startsWithLogClockOffset = true;
        world.logClockOffset = Duration.ofMillis(1);
        finishSeries();

        for (int position = 1; position < world.fetchPosition(); position++) {
            assertThat(findPosition(getTimeAfter(position))).isEqualTo(position);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTimeAtWhichLeaderAndOneOfTwoWorkersWereAhead(boolean startsWithOffset) throws Exception {
        world.advanceTime(IDLE_TIME);
        world.startsWithLogClockOffset = startsWithOffset;
        world.logClockOffset = Duration.ofSeconds(15);
        for (int index = 0; index < 10; index++) {
            world.setWorkerClockOffset(index % 2 == 0 ? world.logClockOffset : Duration.ZERO);
            world.appendBatches(1);
        }
        world.logClockOffset = Duration.ZERO;
        finishSeries();

        assertRefuses(getTimeAfter(7), "contradicts another clock");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresEveryPositionAroundDelayedBatch(boolean endsFileDuringDelay) throws Exception {
        world.appendBatches(3);
        if (endsFileDuringDelay) {
            updateSeries();
        }
        world.setWorkerClockOffset(Duration.ofSeconds(-8));
        world.appendBatches(1);
        world.setWorkerClockOffset(Duration.ZERO);
        finishSeries();

        for (int position = 1; position < world.fetchPosition(); position++) {
            assertThat(findPosition(getTimeAfter(position))).isEqualTo(position);
        }
    }

    @Test
    void restoresTimeNextToOnlyBatchThatCommittedLate() throws Exception {
        world.advanceTime(IDLE_TIME);
        updateSeries();
        world.setWorkerClockOffset(Duration.ofSeconds(-8));
        world.appendBatches(1);
        world.advanceTime(IDLE_TIME);
        updateSeries();

        assertThat(findPosition(getTimeAfter(3))).isEqualTo(3);
    }

    @Test
    void refusesOnlyTimesNextToBatchesWithoutArrivalTime() throws Exception {
        world.appendBatches(5);
        world.trimmedArrivalPosition = 4;
        finishSeries();

        assertRefuses(world.getTime(1).minusSeconds(1), "no arrival time");
        assertRefuses(getTimeAfter(4), "no arrival time");
        assertThat(findPosition(getTimeAfter(5))).isEqualTo(5);
    }

    private Instant getTimeAfter(long position) {
        return world.getTime(position).plus(BATCH_INTERVAL.dividedBy(2));
    }

    private long findPosition(Instant time) throws IOException {
        return series.findPoint(time).getPosition();
    }

    private void assertRefuses(Instant time, String expectedReason) {
        assertThatThrownBy(() -> findPosition(time)).hasMessageContainingAll("--position", expectedReason);
    }

    /** The idle periods keep the batches' times in order. */
    private void finishSeriesWithWorkerOffset(Duration offset) throws IOException, InterruptedException {
        world.advanceTime(IDLE_TIME);
        world.setWorkerClockOffset(offset);
        world.appendBatches(10);
        world.setWorkerClockOffset(Duration.ZERO);
        finishSeries();
    }

    private void finishSeries() throws IOException, InterruptedException {
        world.advanceTime(IDLE_TIME);
        world.appendBatches(2);
        updateSeries();
    }

    private void updateSeries() throws IOException, InterruptedException {
        var schedule = new ContinuousBackup.Schedule(Duration.ofSeconds(10), Duration.ofDays(1), Duration.ofDays(7));
        try (var backup = new ContinuousBackup(world, series.directory(), schedule)) {
            backup.updateSeries();
        }
    }
}
