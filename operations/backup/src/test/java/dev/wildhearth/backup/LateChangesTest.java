package dev.wildhearth.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A moment has its own world time and cluster version, however late its changes were saved. */
class LateChangesTest {
    private static final Duration FOREVER = Duration.ofDays(1000);

    @TempDir
    private Path root;

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, true", "4, true"})
    void restoresWorldTimeAndVersionOfEachMoment(long seed, boolean isGapFilled) throws Exception {
        var source = new ClusterDirectory(root.resolve("source"));
        DurableFiles.replaceFile(source.getConfigFile(), "hosts: []");
        var world = new InMemoryWorld(source, Duration.ofHours(1));
        var series = new BackupSeries(root.resolve("series"));
        var random = new SplittableRandom(seed);
        long finalizedPosition;
        try (var backup = new ContinuousBackup(
                world, series.directory(), new ContinuousBackup.Schedule(Duration.ofSeconds(10), FOREVER, FOREVER))) {
            world.clusterVersion = 2;
            world.appendBatches(2);
            backup.updateSeries();
            world.appendBatches(random.nextInt(2, 8));
            world.advanceTime(Duration.ofMinutes(random.nextInt(100)));
            FinalizationPoint.recordPoint(world, 3);
            finalizedPosition = world.fetchPosition();
            world.clusterVersion = 3;
            world.appendBatches(random.nextInt(2, 8));
            // A repeated command must not move the point.
            FinalizationPoint.recordPoint(world, 3);
            if (isGapFilled) {
                backup.writeFullBackup();
                world.advanceTime(Duration.ofHours(5));
                new ChangeWriter(world, series).fillGap(series.findBase(2), series.findBase(Long.MAX_VALUE));
            }
            world.appendBatches(2);
            world.advanceTime(Duration.ofHours(5));
            backup.updateSeries();
        }

        for (long position = 2; position <= world.fetchPosition(); position++) {
            RestorePoint point = series.findPoint(position);
            long worldMillis = world.getTime(position).toEpochMilli();
            assertThat(point.getWorldMillis()).as("position=%d", position).isBetween(worldMillis, worldMillis + 1000);
            assertThat(point.requireClusterVersion()).isEqualTo(position <= finalizedPosition ? 2 : 3);
            assertThat(point.requireTrustedData(TestKeys.loadTrust(source))).isZero();
            assertThat(series.findPoint(world.getTime(position).plusSeconds(30)).getPosition())
                    .isEqualTo(position);
        }
        Instant idleTime = world.getCurrentTime().minusSeconds(60);
        assertThat(series.findPoint(idleTime).getWorldMillis()).isEqualTo(idleTime.toEpochMilli());
        assertThat(series.findLatestPoint().getWorldMillis())
                .isEqualTo(world.getCurrentTime().toEpochMilli());
    }
}
