package dev.wildhearth.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContinuousBackupTest {
    private static final Duration FOREVER = Duration.ofDays(1000);

    @TempDir
    private Path root;

    private InMemoryWorld world;
    private BackupSeries series;

    /** Leaves a full backup at position 5, and change files that end at 15 and 25. */
    @BeforeEach
    void writeSeries() throws Exception {
        var source = new ClusterDirectory(root.resolve("source"));
        DurableFiles.replaceFile(source.getConfigFile(), "hosts: []");
        world = new InMemoryWorld(source, Duration.ofHours(1));
        series = new BackupSeries(root.resolve("series"));
        for (int batchCount : List.of(5, 10, 10)) {
            world.appendBatches(batchCount);
            updateSeries();
        }
    }

    @Test
    void restoresEveryPositionAndTime() throws IOException {
        for (int position = 5; position < 25; position++) {
            assertRestores(series.findPoint(position), position);
            assertRestores(series.findPoint(world.getTime(position)), position);
            assertRestores(series.findPoint(world.getTime(position + 1L).minusMillis(1)), position);
        }
        assertRestores(series.findLatestPoint(), 25);
    }

    @Test
    void refusesMomentOutsideSeries() {
        assertThatThrownBy(() -> series.findPoint(4)).hasMessageContaining("no complete full backup");
        assertThatThrownBy(() -> series.findPoint(Instant.EPOCH)).hasMessageContaining("no complete full backup");
        assertThatThrownBy(() -> series.findPoint(26)).hasMessageContaining("end_position=25");
        assertThatThrownBy(() -> series.findPoint(world.getTime(26))).hasMessageContaining("ends before");
    }

    @Test
    void refusesToReplayAcrossMissingFile() throws IOException {
        Files.delete(series.listChangeFiles().getFirst());

        assertThatThrownBy(series::findLatestPoint).hasMessageContaining("gap");
        assertThatThrownBy(series::listEndPoints).hasMessageContaining("gap");
        assertThatThrownBy(() -> series.findPoint(20)).hasMessageContaining("gap");
        assertRestores(series.findPoint(5), 5);
    }

    @Test
    void damagedChangeFileNeverGivesWrongWorld() throws IOException {
        Path file = series.listChangeFiles().getLast();
        byte[] original = Files.readAllBytes(file);
        int refusalCount = 0;
        for (int offset = 0; offset < original.length; offset += 7) {
            byte[] damaged = original.clone();
            damaged[offset] ^= 4;
            Files.write(file, damaged);
            try {
                assertRestores(series.findLatestPoint(), 25);
            } catch (BackupException e) {
                assertThat(e).hasMessageContaining(file.toString());
                refusalCount++;
            }
        }
        assertThat(refusalCount).isGreaterThan(original.length / 20);
    }

    @Test
    void failsAtGapUntilNextFullBackup() throws Exception {
        world.appendBatches(10);
        world.trimmedPosition = 26;
        assertThatThrownBy(this::updateSeries).hasMessageContaining("gap_end_position=26");
        assertRestores(series.findLatestPoint(), 25);

        try (ContinuousBackup backup = openBackup(FOREVER, FOREVER)) {
            backup.writeFullBackup();
        }
        world.appendBatches(5);
        updateSeries();

        assertThat(series.listEndPoints()).extracting(RestorePoint::getPosition).containsExactly(25L, 40L);
        assertRestores(series.findPoint(20), 20);
        assertRestores(series.findPoint(38), 38);
        assertThatThrownBy(() -> series.findPoint(30)).hasMessageContaining("gap");
    }

    @Test
    void restoresTimeOfOutageThatEndsWithFullBackup() throws Exception {
        world = new InMemoryWorld(new ClusterDirectory(root.resolve("source")), Duration.ZERO);
        series = new BackupSeries(root.resolve("interrupted-series"));
        world.appendBatches(5);
        updateSeries();
        world.appendEmptyBatches(ContinuousBackup.MAX_POSITIONS_PER_FILE);
        world.appendBatches(5);
        Instant outageTime = Instant.now();

        try (ContinuousBackup backup = openBackup(FOREVER, FOREVER)) {
            backup.writeFullBackup();
            backup.updateSeries(Instant.now());
        }

        assertThat(series.listChangeFiles()).hasSize(2);
        assertRestores(series.findPoint(outageTime), world.fetchPosition());
    }

    @Test
    void prunesOnlyWhatNextFullBackupReplaces() throws Exception {
        try (ContinuousBackup backup = openBackup(FOREVER, Duration.ZERO)) {
            backup.updateSeries(world.getTime(25));
        }
        assertRestores(series.findPoint(6), 6);

        try (ContinuousBackup backup = openBackup(Duration.ofHours(1), FOREVER)) {
            backup.updateSeries(world.getTime(25));
            Polling.waitUntil(
                    () -> Backup.isComplete(series.directory().resolve("full-000002")),
                    Duration.ofMinutes(1),
                    () -> "no second full backup");
        }
        world.appendBatches(5);
        updateSeries();
        assertRestores(series.findPoint(6), 6);

        try (ContinuousBackup backup = openBackup(FOREVER, Duration.ofHours(1))) {
            backup.updateSeries(world.getTime(30));
        }
        assertThat(series.listFullBackups()).hasSize(1);
        assertThat(series.listChangeFiles()).hasSize(1);
        assertRestores(series.findPoint(27), 27);
    }

    @Test
    void refusesSecondCommand() throws IOException {
        try (var _ = openBackup(FOREVER, FOREVER)) {
            assertThatThrownBy(this::updateSeries).hasMessageContaining("another backup is running");
        }
    }

    @Test
    void sortsDeltasThatExceedItsBuffer() throws IOException {
        var actual = new ArrayList<Resource>();
        try (var sorter = new DeltaSorter(root, 150)) {
            for (int position = 1; position <= 25; position++) {
                sorter.addRecord(world.createRecord(position, _ -> true));
            }
            sorter.flushRun();
            while (sorter.findNextId().isPresent()) {
                actual.add(Resource.createInitial(
                        new ResourceId(sorter.findNextId().orElseThrow())));
                sorter.applyDeltas(actual.getLast());
            }
        }
        assertThat(actual).map(ResourceImage::encodeState).containsExactlyElementsOf(encodeStates(25));
    }

    private ContinuousBackup openBackup(Duration fullInterval, Duration retention) throws IOException {
        return new ContinuousBackup(world, series.directory(), new ContinuousBackup.Schedule(fullInterval, retention));
    }

    private void updateSeries() throws IOException, InterruptedException {
        try (ContinuousBackup backup = openBackup(FOREVER, FOREVER)) {
            backup.updateSeries(world.getTime(world.fetchPosition()));
        }
    }

    private void assertRestores(RestorePoint point, long expectedPosition) throws IOException {
        var actualStates = new TreeMap<Long, byte[]>();
        for (int partition = 0; partition < InMemoryWorld.WORLD.partitionCount(); partition++) {
            var ids = new ArrayList<Long>();
            point.readPartition(partition, root, image -> {
                ids.add(image.resourceId().value());
                actualStates.put(image.resourceId().value(), image.state());
            });
            assertThat(ids).isSorted().doesNotHaveDuplicates();
        }
        assertThat(point.getPosition()).isEqualTo(expectedPosition);
        assertThat(actualStates.keySet())
                .isEqualTo(world.replayBatches(expectedPosition).keySet());
        assertThat(actualStates.values()).containsExactlyElementsOf(encodeStates(expectedPosition));
    }

    private List<byte[]> encodeStates(long position) {
        return world.replayBatches(position).values().stream()
                .map(ResourceImage::encodeState)
                .toList();
    }
}
