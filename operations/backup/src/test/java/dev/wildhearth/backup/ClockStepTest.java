package dev.wildhearth.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.Resource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Steps the clocks of the workers, the log's leader and the backup host during a continuous backup, and compares restores
 * with the true history. Wrong clocks differ from each other, except where all three step together: two equally wrong
 * clocks outvote the third.
 */
class ClockStepTest {
    private static final Duration BATCH_INTERVAL = Duration.ofSeconds(3);
    private static final Duration RETENTION = Duration.ofMinutes(2);
    private static final int UPDATE_COUNT = 20;

    /** Longer than the time between two change files, below which a worker's error can be invisible. */
    private static final Duration STEP_UNIT = Duration.ofSeconds(25);

    private enum Fault {
        NONE,
        WORKER,
        LOG,
        HOST,
        INDEPENDENT,
        SIMULTANEOUS
    }

    private record Deployment(long position, Instant time, String contents) {}

    private final Path root;
    private final InMemoryWorld world;
    private final BackupSeries series;
    private final List<Deployment> deployments = new ArrayList<>();

    ClockStepTest(@TempDir Path root) {
        this.root = root;
        var source = new ClusterDirectory(root.resolve("source"));
        DurableFiles.replaceFile(source.getConfigFile(), "hosts: []");
        world = new InMemoryWorld(source, BATCH_INTERVAL);
        series = new BackupSeries(root.resolve("series"));
    }

    static LongStream listSeeds() {
        // In seeds 57 and 110, the log'"'"'s time decreases just before the requested time.
        return LongStream.concat(LongStream.of(57, 110), LongStream.range(0, Long.getLong("seedCount", 12)));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void restoresTrueHistoryOrRefuses(long seed) throws Exception {
        var random = new Random(seed);
        Fault fault = Fault.values()[(int) (seed % Fault.values().length)];
        var schedule = new ContinuousBackup.Schedule(Duration.ofSeconds(1), Duration.ofDays(100_000), RETENTION);
        try (var backup = new ContinuousBackup(world, series.directory(), schedule)) {
            backup.updateSeries();
            Instant startTime = world.getCurrentTime();
            for (int updateCount = 1; updateCount <= UPDATE_COUNT; updateCount++) {
                for (int eventCount = 0; eventCount < 4; eventCount++) {
                    stepClocks(fault, random);
                    runEvent(random);
                }
                if (random.nextInt(4) == 0) {
                    backup.writeFullBackup();
                }
                backup.updateSeries();
                if (updateCount % 5 == 0) {
                    verifyRestores(fault, startTime, random);
                }
            }
            if (fault == Fault.NONE) {
                world.advanceTime(RETENTION);
                backup.updateSeries();
                assertThat(series.listFullBackups()).hasSize(1);
            }
        }
    }

    private void runEvent(Random random) throws IOException {
        switch (random.nextInt(8)) {
            case 0 -> {
                String contents = "version-" + deployments.size();
                world.advanceTime(Duration.ofSeconds(1));
                world.deployPlugins(contents);
                deployments.add(new Deployment(world.fetchPosition(), world.getCurrentTime(), contents));
            }
            case 1, 2, 3 -> world.advanceTime(Duration.ofMillis(1 + random.nextInt(4000)));
            default -> world.appendBatches(1);
        }
    }

    private void stepClocks(Fault fault, Random random) {
        if (fault == Fault.SIMULTANEOUS) {
            if (random.nextInt(8) == 0) {
                // No clock shows a true time of the history, which would make another moment the right answer.
                Duration offset = Duration.ofDays(30).multipliedBy(random.nextInt(3) - 1);
                world.setWorkerClockOffset(offset);
                world.logClockOffset = offset;
                world.hostClockOffset = offset;
            }
            return;
        }
        boolean isIndependent = fault == Fault.INDEPENDENT;
        if ((isIndependent || fault == Fault.WORKER) && random.nextInt(8) == 0) {
            world.setWorkerClockOffset(selectOffset(random, 1));
        }
        if ((isIndependent || fault == Fault.LOG) && random.nextInt(8) == 0) {
            world.logClockOffset = selectOffset(random, 2);
        }
        if ((isIndependent || fault == Fault.HOST) && random.nextInt(8) == 0) {
            world.hostClockOffset = selectOffset(random, 3);
        }
        if (fault != Fault.HOST && fault != Fault.NONE && random.nextInt(40) == 0) {
            world.rebootHost();
        }
    }

    /** The offsets of different {@code clockNumber}s are both zero, or at least {@link #STEP_UNIT} apart. */
    private static Duration selectOffset(Random random, int clockNumber) {
        long unitCount = clockNumber + List.of(0L, 3L, 300_000L).get(random.nextInt(3));
        return STEP_UNIT.multipliedBy(random.nextBoolean() ? 0 : random.nextBoolean() ? unitCount : -unitCount);
    }

    private void verifyRestores(Fault fault, Instant startTime, Random random) throws IOException {
        Instant endTime = world.getCurrentTime();
        Instant retentionStart = endTime.minus(RETENTION).isAfter(startTime) ? endTime.minus(RETENTION) : startTime;
        // No step may prune a position within the retention, or change its plug-ins.
        for (long position = findTruePosition(retentionStart) + 1; position <= world.fetchPosition(); position++) {
            RestorePoint point = series.findPoint(position);
            // A real full backup has a position of its own, at which no batch ran.
            if (point.getBase().getManifest().getPosition() < position) {
                long batchPosition = position;
                assertPlugins(
                        point,
                        deployments.stream()
                                .filter(deployment -> deployment.position() < batchPosition)
                                .toList());
            }
        }
        assertPlugins(series.findLatestPoint(), deployments);
        for (int sampleCount = 0; sampleCount < 40; sampleCount++) {
            Instant time = endTime.plusMillis(random.nextLong(-RETENTION.toMillis() * 3 / 2, RETENTION.toMillis()));
            RestorePoint point;
            try {
                point = series.findPoint(time);
                var _ = point.findPluginVersion();
            } catch (BackupException e) {
                assertThat(e)
                        .hasMessageFindingMatch(
                                "restore with --position|--plugin-version|ends before|no complete full backup precedes");
                boolean isRetained = !time.isBefore(retentionStart) && !time.isAfter(endTime);
                assertThat(fault == Fault.NONE && isRetained)
                        .as("refused without a fault: %s", e)
                        .isFalse();
                continue;
            }
            assertThat(time).isBeforeOrEqualTo(endTime);
            assertThat(point.getPosition()).as("time=%s", time).isEqualTo(findTruePosition(time));
            assertPlugins(
                    point,
                    deployments.stream()
                            .filter(deployment -> !deployment.time().isAfter(time))
                            .toList());
            if (sampleCount % 10 == 0) {
                assertVersions(point);
            }
        }
    }

    private long findTruePosition(Instant time) {
        return LongStream.rangeClosed(1, world.fetchPosition())
                .filter(position -> !world.getTime(position).isAfter(time))
                .count();
    }

    private void assertVersions(RestorePoint point) throws IOException {
        var expected = world.replayBatches(point.getPosition());
        for (int partition = 0; partition < InMemoryWorld.WORLD.partitionCount(); partition++) {
            point.readPartition(
                    partition,
                    root,
                    image -> assertThat(expected.remove(image.resourceId().value()))
                            .extracting(Resource::getVersion)
                            .isEqualTo(image.toResource().getVersion()));
        }
        assertThat(expected).isEmpty();
    }

    private static void assertPlugins(RestorePoint point, List<Deployment> expectedHistory) throws IOException {
        assertThat(point.verifyPluginJars())
                .as("position=%d", point.getPosition())
                .map(DurableFiles::readText)
                .isEqualTo(expectedHistory.reversed().stream()
                        .limit(1)
                        .map(Deployment::contents)
                        .toList());
    }
}
