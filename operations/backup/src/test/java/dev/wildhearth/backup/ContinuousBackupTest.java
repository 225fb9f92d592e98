package dev.wildhearth.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void refusesOnlyPointsOfLaterRelease() throws Exception {
        world.clusterVersion = Release.CURRENT.maxClusterVersion() + 1;
        world.appendBatches(10);
        updateSeries();

        assertThatThrownBy(() -> assertRestores(series.findLatestPoint(), 35))
                .hasMessageContaining("needs a later release")
                .hasMessageContaining("cluster_version=" + world.clusterVersion);
        assertRestores(series.findPoint(25), 25);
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
        Files.delete(series.getChangeDirectory().resolve(ChangeFile.formatName(15)));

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
    void namesChangeFileWhoseEntryIsEmpty() throws IOException {
        Path file = series.listChangeFiles().getLast();
        corruptPages(file, "");

        assertThatThrownBy(() -> readStates(series.findLatestPoint()))
                .isInstanceOf(BackupException.class)
                .hasMessageContainingAll("damaged change file", file.toString());
    }

    @Test
    void namesChangeFileWhoseDirectoryPointsAtAnotherEntry() throws IOException {
        Path file = series.listChangeFiles().getLast();
        byte[] contents = Files.readAllBytes(file);
        String text = new String(contents, StandardCharsets.ISO_8859_1);
        String directorySignature = "PK\1\2";
        int firstOffset = text.indexOf(directorySignature);
        int secondOffset = text.indexOf(directorySignature, firstOffset + 1);
        // A directory record has the entry's sizes at byte 20, and its offset at byte 42.
        System.arraycopy(contents, secondOffset + 20, contents, firstOffset + 20, 8);
        System.arraycopy(contents, secondOffset + 42, contents, firstOffset + 42, 4);
        Files.write(file, contents);

        assertThatThrownBy(() -> readStates(series.findLatestPoint()))
                .isInstanceOf(BackupException.class)
                .hasMessageContainingAll("damaged change file", file.toString());
    }

    @Test
    void restoresTimeBeforeFileWithDamagedPages() throws IOException {
        corruptPages(series.listChangeFiles().getLast());

        assertRestores(series.findPoint(world.getTime(15)), 15);
        assertThatThrownBy(() -> series.findPoint(world.getTime(16)))
                .hasMessageContainingAll("damaged change file", "end_position=15");
    }

    @Test
    void refusesTimeInDamagedFileAfterClockWasAhead() throws Exception {
        world.logClockOffset = Duration.ofDays(8);
        updateSeries();
        world.logClockOffset = Duration.ZERO;
        world.appendBatches(10);
        updateSeries();
        corruptPages(series.listChangeFiles().getLast());

        assertThatThrownBy(() -> series.findPoint(world.getTime(30))).hasMessageContaining("damaged change file");
    }

    @Test
    void retriesScheduledFullBackupWhileChangesAreUnavailable() throws Exception {
        world.appendBatches(10);
        world.unavailablePosition = 26;
        var hasFailed = new AtomicBoolean();
        world.onFullBackup = () -> {
            if (!hasFailed.getAndSet(true)) {
                throw new ClusterException("full backup failed");
            }
        };
        var errorMessages = new HashSet<String>();

        try (ContinuousBackup backup = openBackup(Duration.ofHours(1), FOREVER)) {
            Instant deadline = Instant.now().plusSeconds(30);
            while (series.listFullBackups().size() < 2 && Instant.now().isBefore(deadline)) {
                try {
                    backup.updateSeries();
                } catch (ClusterException e) {
                    errorMessages.add(String.valueOf(e.getMessage()));
                }
            }
        }

        assertThat(errorMessages).contains("full backup failed");
        assertRestores(series.findLatestPoint(), 35);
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
        Instant outageTime = world.getTime(0).plusSeconds(1);
        world.advanceTime(Duration.ofSeconds(2));

        try (ContinuousBackup backup = openBackup(FOREVER, FOREVER)) {
            backup.writeFullBackup();
            backup.updateSeries();
        }

        assertThat(series.listChangeFiles())
                .map(ChangeFile::parseEndPosition)
                .containsExactly(5L, world.fetchPosition() - 5, world.fetchPosition());
        assertRestores(series.findPoint(outageTime), world.fetchPosition());
    }

    @Test
    void prunesOnlyWhatNextFullBackupReplaces() throws Exception {
        try (ContinuousBackup backup = openBackup(FOREVER, Duration.ZERO)) {
            backup.updateSeries();
        }
        assertRestores(series.findPoint(6), 6);

        try (ContinuousBackup backup = openBackup(Duration.ofHours(1), FOREVER)) {
            backup.updateSeries();
            Polling.waitUntil(
                    () -> Backup.isComplete(series.directory().resolve("full-000002")),
                    Duration.ofMinutes(1),
                    () -> "no second full backup");
        }
        world.appendBatches(5);
        updateSeries();
        assertRestores(series.findPoint(6), 6);

        try (ContinuousBackup backup = openBackup(FOREVER, Duration.ofHours(1))) {
            backup.updateSeries();
        }
        assertThat(series.listFullBackups()).hasSize(1);
        assertThat(series.listChangeFiles()).map(ChangeFile::parseEndPosition).containsExactly(25L, 25L, 25L, 30L, 30L);
        assertRestores(series.findPoint(27), 27);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 9})
    void continuesInNewTimelineAfterRollback(int newBatchCount) throws Exception {
        List<byte[]> discardedStates = encodeStates(25);
        world.rollBackLog(20);
        world.appendBatches(newBatchCount);
        assertThatThrownBy(this::updateSeries).hasMessageContaining("rolled back");

        writeFullBackup();
        world.appendBatches(2);
        updateSeries();

        var timelines = new BackupTimelines(series.directory());
        assertRestores(timelines.listSeries().getLast().findLatestPoint(), 22L + newBatchCount);
        assertRestores(timelines.findPoint(world.getTime(18)), 18);
        assertThat(readStates(series.findLatestPoint()).values()).containsExactlyElementsOf(discardedStates);

        pruneSeries(Duration.ZERO);
        assertThat(timelines.listSeries()).containsExactly(timelines.getSeries(2));
        updateSeries();
        assertRestores(timelines.getSeries(2).findLatestPoint(), 22L + newBatchCount);
    }

    @Test
    void savesNoFileThatWasReadDuringRollback() throws Exception {
        world.appendBatches(5);
        var isRolledBack = new AtomicBoolean();
        world.onRead = () -> {
            synchronized (this) {
                if (!isRolledBack.getAndSet(true)) {
                    world.rollBackLog(27);
                    world.appendBatches(5);
                }
            }
        };

        assertThatThrownBy(this::updateSeries).hasMessageContaining("rolled back");
        assertRestores(series.findLatestPoint(), 25);
    }

    @Test
    void followsNewFullBackupWhileStoreIsDownAndFillsGapLater() throws Exception {
        world.appendBatches(10);
        world.unavailablePosition = 26;
        try (ContinuousBackup backup = openBackup(FOREVER, FOREVER)) {
            backup.writeFullBackup();
            world.appendBatches(5);
            backup.updateSeries();
            assertRestores(series.findLatestPoint(), 40);
            assertThatThrownBy(() -> series.findPoint(30)).hasMessageContaining("gap");

            world.unavailablePosition = 0;
            Instant deadline = Instant.now().plusSeconds(60);
            while (!series.hasChangesAt(30) && Instant.now().isBefore(deadline)) {
                backup.updateSeries();
            }
        }
        assertRestores(series.findPoint(30), 30);
        assertThat(series.listEndPoints()).extracting(RestorePoint::getPosition).containsExactly(35L, 40L);
    }

    @Test
    void continuesFromNewFullBackupWhileChangesAreUnconfirmed() throws Exception {
        world.appendBatches(10);
        world.unconfirmedPosition = 30;
        try (ContinuousBackup backup = openBackup(FOREVER, FOREVER)) {
            updateSeriesUntil(backup, () -> series.listFullBackups().size() > 1);
            world.appendBatches(5);
            updateSeriesUntil(backup, () -> series.hasChangesAt(40));
            assertRestores(series.findLatestPoint(), 40);
            assertThatThrownBy(() -> series.findPoint(30)).hasMessageContaining("gap");

            world.unconfirmedPosition = 0;
            updateSeriesUntil(backup, () -> series.hasChangesAt(30));
        }
        assertRestores(series.findPoint(30), 30);
        assertThat(series.listFullBackups()).hasSize(2);
    }

    @Test
    void startsNoFullBackupForOtherReadFailures() throws Exception {
        world.appendBatches(10);
        world.unavailablePosition = 30;
        var fullBackupCount = new AtomicInteger();
        world.onFullBackup = fullBackupCount::incrementAndGet;

        assertThatThrownBy(this::updateSeries).isInstanceOf(ClusterException.class);

        assertThat(fullBackupCount).hasValue(0);
    }

    @Test
    void restoresTimeAfterClocksWereAheadOnce() throws Exception {
        world.appendBatches(2);
        world.logClockOffset = Duration.ofDays(8);
        world.hostClockOffset = world.logClockOffset;
        updateSeries();
        world.hostClockOffset = Duration.ZERO;
        world.logClockOffset = Duration.ZERO;
        world.appendBatches(8);
        updateSeries();
        world.appendBatches(5);
        updateSeries();

        assertRestores(series.findPoint(world.getTime(22)), 22);
        assertThatThrownBy(() -> series.findPoint(world.getTime(32)))
                .hasMessageContainingAll("has stepped", "position_by_workers=32");
        assertRestores(series.findPoint(world.getTime(37)), 37);
        assertThatThrownBy(() -> series.findPoint(world.getTime(41))).hasMessageContaining("ends before");
    }

    @Test
    void restoresTimeBeforeFullBackupWhoseClockWasBehind() throws Exception {
        world.logClockOffset = Duration.ofHours(-10);
        writeFullBackup();

        assertRestores(series.findPoint(world.getTime(18)), 18);
    }

    @Test
    void prunesNothingWhileWallClocksAreAhead() throws Exception {
        writeFullBackup();
        world.hostClockOffset = Duration.ofDays(30);
        pruneSeries(Duration.ofDays(7));
        world.logClockOffset = Duration.ofDays(30);
        pruneSeries(Duration.ofDays(7));
        world.rebootHost();
        pruneSeries(Duration.ofDays(7));
        world.hostClockOffset = Duration.ZERO;
        pruneSeries(Duration.ofDays(7));

        assertRestores(series.findPoint(6), 6);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prunesNothingUntilBothWallClocksShowRetention(boolean isHostClockBehind) throws Exception {
        writeFullBackup();
        world.advanceTime(Duration.ofDays(8));
        world.hostClockOffset = Duration.ofDays(isHostClockBehind ? -2 : 0);
        world.logClockOffset = Duration.ofDays(isHostClockBehind ? 0 : -2);

        pruneSeries(Duration.ofDays(7));
        assertRestores(series.findPoint(6), 6);

        world.advanceTime(Duration.ofDays(2));
        pruneSeries(Duration.ofDays(7));
        assertThat(series.listFullBackups()).hasSize(1);
    }

    @Test
    void prunesNothingBeforeFullBackupWhoseClocksWereBehind() throws Exception {
        world.logClockOffset = Duration.ofDays(-30);
        world.hostClockOffset = world.logClockOffset;
        writeFullBackup();
        world.logClockOffset = Duration.ZERO;
        world.hostClockOffset = Duration.ZERO;

        pruneSeries(Duration.ofDays(7));

        assertRestores(series.findPoint(6), 6);
    }

    @Test
    void prunesByCountOfChangeFilesAfterReboot() throws Exception {
        writeFullBackup();
        world.rebootHost();
        for (int intervalCount = 1; intervalCount <= 7; intervalCount++) {
            assertThat(series.listFullBackups()).hasSize(2);
            world.advanceTime(Duration.ofSeconds(10));
            pruneSeries(Duration.ofMinutes(1));
        }

        assertThat(series.listFullBackups()).hasSize(1);
    }

    @Test
    void omitsNoEditsAfterBatchOfWorkerWhoseClockWasAhead() throws Exception {
        world.appendBatches(1);
        world.setWorkerClockOffset(Duration.ofHours(16));
        world.appendBatches(1);
        world.setWorkerClockOffset(Duration.ZERO);
        for (int fileCount = 0; fileCount < 2; fileCount++) {
            world.appendBatches(10);
            updateSeries();
        }

        assertRestores(series.findPoint(world.getTime(40)), 40);
        assertThatThrownBy(() -> series.findPoint(world.getTime(30)))
                .hasMessageContainingAll("--position", "position_by_workers=26", "max_position_by_log=37");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTimeBeyondEndIfClockWasAheadForLastFile(boolean isHostClockAhead) throws Exception {
        world.appendBatches(2);
        world.logClockOffset = Duration.ofDays(8);
        world.hostClockOffset = isHostClockAhead ? world.logClockOffset : Duration.ZERO;
        updateSeries();

        assertThatThrownBy(() -> series.findPoint(world.getTime(40))).hasMessageContaining("ends before");
    }

    @Test
    void refusesTimeThatTwoTimelinesHave() throws Exception {
        // The clocks return to the snapshot's time, as this world's do.
        world.rollBackLog(20);
        world.appendBatches(1);
        writeFullBackup();
        world.appendBatches(5);
        updateSeries();

        assertThatThrownBy(() -> new BackupTimelines(series.directory()).findPoint(world.getTime(23)))
                .hasMessageContainingAll("--timeline", "timelines=[1, 2]");
    }

    @Test
    void listsEndPointsAfterAllListedFullBackupsWerePruned() throws Exception {
        // Reading this pipe suspends the reader after it has listed the full backups.
        Path pipe =
                Files.createDirectory(series.directory().resolve("full-000000")).resolve(ChecksumList.FILE_NAME);
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        var reading = new FutureTask<>(series::listEndPoints);
        Thread.ofPlatform().daemon().start(reading);

        try (var _ = Files.newOutputStream(pipe)) {
            Files.delete(pipe);
            world.appendBatches(5);
            writeFullBackup();
            pruneSeries(Duration.ZERO);
        }

        assertThat(reading.get()).extracting(RestorePoint::getPosition).containsExactly(30L);
    }

    @Test
    void requiresVersionWhereRollbackHasLostStartOfDeployment() throws Exception {
        world.deployPlugins("first");
        world.appendBatches(5);
        world.deployPlugins("second");
        world.appendBatches(2);
        world.loseLastRolloutStart(28);
        world.appendBatches(1);
        updateSeries();

        assertThat(readPlugins(series.findPoint(28))).containsExactly("first");
        assertThat(readPlugins(series.findPoint(33))).containsExactly("second");
        assertThatThrownBy(() -> readPlugins(series.findPoint(30))).hasMessageContaining("--plugin-version");
        assertThatThrownBy(() -> readPlugins(series.findPoint(world.getTime(30))))
                .hasMessageContaining("--plugin-version");
        assertThatThrownBy(() -> series.findPoint(30).withPluginVersion("0")).hasMessageContaining("versions=[");
        assertThat(readPlugins(series.findPoint(30)
                        .withPluginVersion(series.findPoint(28).findPluginVersion())))
                .containsExactly("first");
    }

    /** Release 0.3.0 wrote the resource's files: those of {@link #writeSeries}, and two that end at 35 and 40. */
    @Test
    void continuesSeriesOfFormatVersion2() throws Exception {
        DurableFiles.deleteRecursively(series.directory());
        DurableFiles.linkDirectory(Path.of("src/test/resources/series-v2"), series.directory());
        world.appendBatches(3);
        world.deployPlugins("first");
        world.appendBatches(12);
        world.loseLastRolloutStart(0);
        Instant fullBackupTime = series.findBase(5).getManifest().getCreationTime();
        for (int position = 6; position < 40; position++) {
            assertRestores(series.findPoint(fullBackupTime.plus(Duration.ofHours(position - 5))), position);
        }
        assertThat(readPlugins(series.findLatestPoint())).containsExactly("first");
        world.appendBatches(5);

        updateSeries();

        assertRestores(series.findLatestPoint(), 45);
        assertThat(series.findLatestPoint().verifyContents((_, _, _) -> {}).position())
                .isEqualTo(45);
        assertThat(readPlugins(series.findPoint(25))).isEmpty();
        assertThatThrownBy(() -> readPlugins(series.findPoint(30))).hasMessageContaining("--plugin-version");
        assertThat(readPlugins(series.findPoint(36))).containsExactly("first");
        assertThat(readPlugins(series.findPoint(41))).containsExactly("first");
    }

    @Test
    void restoresReportedTimeOfIdleWorld() throws Exception {
        for (int minutes = 1; minutes <= 3; minutes++) {
            world.advanceTime(Duration.ofMinutes(1));
            updateSeries();

            assertRestores(series.findPoint(world.fetchHead().getTime()), 25);
        }
    }

    @Test
    void prunesEvenIfNoFileCanBeSaved() throws Exception {
        writeFullBackup();
        world.appendBatches(5);
        Files.createDirectory(series.getChangeDirectory().resolve(".partial"));

        assertThatThrownBy(() -> pruneSeries(Duration.ZERO)).isInstanceOf(IOException.class);
        assertThat(series.listFullBackups()).hasSize(1);
    }

    @Test
    void deletesRemainderOfInterruptedPruning() throws Exception {
        writeFullBackup();
        Path remainder = series.directory().resolve(".full-000001.deleted");
        Files.move(series.directory().resolve("full-000001"), remainder);

        updateSeries();

        assertThat(remainder).doesNotExist();
    }

    @Test
    void savesRangeOfTruncatedLastFileAgain() throws Exception {
        Path file = series.listChangeFiles().getLast();
        byte[] original = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(original, original.length - 100));
        world.appendBatches(5);

        updateSeries();

        assertRestores(series.findPoint(20), 20);
        assertRestores(series.findLatestPoint(), 30);
        // An off-site copy has the intact file and the one that overlaps it.
        Files.write(file, original);
        assertRestores(series.findLatestPoint(), 30);
    }

    @Test
    void startsWithNewFullBackupInsteadOfOneFromBeforeGap() throws Exception {
        Path interrupted = series.selectFullDirectory();
        world.writeFullBackup(interrupted, QualifiedPosition.NONE).writeTo(interrupted.resolve(".partial"));
        Files.delete(interrupted.resolve(ChecksumList.FILE_NAME));
        world.appendBatches(10);
        world.trimmedPosition = 30;

        writeFullBackup();
        updateSeries();

        assertRestores(series.findLatestPoint(), 35);
        assertThat(interrupted).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest.json", "partition-0002.zst"})
    void restoresAcrossPartlyCopiedFullBackup(String missingFileName) throws Exception {
        writeFullBackup();
        world.appendBatches(5);
        updateSeries();
        Files.delete(series.directory().resolve("full-000002").resolve(missingFileName));

        assertRestores(series.findPoint(world.getTime(10)), 10);
        assertRestores(series.findLatestPoint(), 30);
        assertThatThrownBy(series::requireUsableFullBackups).hasMessageContaining(missingFileName);
    }

    @Test
    void skipsPointThatIsPrunedDuringVerification() throws Exception {
        writeFullBackup();
        List<RestorePoint> points = series.listEndPoints();
        pruneSeries(Duration.ZERO);

        assertThat(points.getFirst().verifyUnlessPruned((_, _, _) -> {})).isEmpty();
        assertThat(points.getLast().verifyUnlessPruned((_, _, _) -> {})).isPresent();
    }

    @Test
    void restoresPluginsOfEachMoment() throws Exception {
        for (String contents : List.of("first", "second", "third")) {
            world.appendBatches(3);
            world.deployPlugins(contents);
        }
        world.advanceTime(Duration.ofMinutes(1));
        updateSeries();

        assertThat(readPlugins(series.findPoint(28))).isEmpty();
        assertThat(readPlugins(series.findPoint(29))).containsExactly("first");
        assertThat(readPlugins(series.findPoint(world.getTime(31)))).containsExactly("first");
        assertThat(readPlugins(series.findPoint(world.getTime(31).plusSeconds(1))))
                .containsExactly("second");
        assertThat(readPlugins(series.findPoint(32))).containsExactly("second");
        assertThat(readPlugins(series.findLatestPoint())).containsExactly("third");

        Files.writeString(series.findPoint(29).verifyPluginJars().getFirst(), "damaged");
        assertThatThrownBy(() -> series.findLatestPoint().verifyContents((_, _, _) -> {}))
                .hasMessageContaining("plug-ins");
    }

    @Test
    void trustsArchivedPluginsOnlyWithTheirSignature() throws Exception {
        world.deployPlugins("first");
        world.appendBatches(5);
        updateSeries();
        BackupTrust trust = TestKeys.loadTrust(world.getDirectory());
        RestorePoint point = series.findLatestPoint();
        point.verifySignatures(trust);
        Path versionDirectory =
                DurableFiles.getParent(point.listTrustedCode(trust).getFirst().source());
        assertThatThrownBy(() -> point.listTrustedCode(BackupTrust.NO_CODE)).hasMessageContaining("--authority");

        var otherDirectory = new ClusterDirectory(root.resolve("other"));
        TestKeys.createKeys(otherDirectory);
        ChecksumList.readFrom(versionDirectory).writeFiles(BackupSigner.loadFrom(otherDirectory));
        assertThatThrownBy(() -> point.verifySignatures(trust)).hasMessageContaining("no administrator");
        assertThatThrownBy(() -> point.listTrustedCode(trust)).hasMessageContaining("no administrator");

        // A right signature of other files.
        point.getBase().getChecksums().copyFiles(versionDirectory);
        assertThatThrownBy(() -> point.listTrustedCode(trust)).hasMessageContaining("no administrator");
    }

    @Test
    void savesEditsOnlyWithTheirPlugins() throws Exception {
        world.deployPlugins("first");
        world.appendBatches(5);
        world.areJarsUnavailable = true;

        assertThatThrownBy(this::updateSeries).isInstanceOf(ClusterException.class);

        assertRestores(series.findLatestPoint(), 25);
        assertThatThrownBy(() -> series.findPoint(28)).hasMessageContaining("ends before");
        assertThatThrownBy(() -> series.findPoint(world.getTime(30))).hasMessageContaining("ends before");

        world.areJarsUnavailable = false;
        updateSeries();

        assertRestores(series.findLatestPoint(), 30);
        assertThat(readPlugins(series.findPoint(25))).isEmpty();
        assertThat(readPlugins(series.findPoint(28))).containsExactly("first");
        assertThat(readPlugins(series.findPoint(world.getTime(28)))).containsExactly("first");
    }

    /** The resource's files have the batches of {@link #writeSeries}. */
    @Test
    void continuesSeriesOfFormatVersion1() throws Exception {
        DurableFiles.deleteRecursively(series.directory());
        DurableFiles.linkDirectory(Path.of("src/test/resources/series-v1"), series.directory());
        assertRestores(series.findLatestPoint(), 25);
        world.appendBatches(5);

        updateSeries();

        assertRestores(series.findPoint(20), 20);
        assertRestores(series.findLatestPoint(), 30);
    }

    @Test
    void completesInterruptedLoadFromNewerFullBackup() throws IOException {
        var target = new ClusterDirectory(root.resolve("target"));
        new Restorer(series.findPoint(25), BackupTrust.NO_CODE, false, (_, _, _) -> {})
                .restoreCluster(
                        target,
                        new ClusterSpec(3, 3, 1, 1, 3, 16_000, false, Map.of()).createConfig(target.getConfigFile()));
        assertThatThrownBy(() -> new StoreLoader(series.findPoint(25), target)
                        .loadStores((_, completedCount, totalCount) -> {
                            if (completedCount == totalCount) {
                                throw new IllegalStateException("interrupted");
                            }
                        }))
                .hasMessage("interrupted");
        writeFullBackup();

        assertThat(new StoreLoader(series.findPoint(25), target).loadStores((_, _, _) -> {}))
                .hasSize(3);
    }

    @Test
    void restorePointHasWorldTimeOfItsLastFile() throws IOException {
        long baseMillis = series.findPoint(25).getBase().getManifest().worldTimeMillis();

        assertThat(baseMillis).isPositive();
        assertThat(series.findPoint(25).getWorldMillis()).isGreaterThan(baseMillis);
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

    @Test
    void savesPositionsThatAcceptedRollbackSkipsInOneFile() throws Exception {
        world.skipPositions(2 * ContinuousBackup.MAX_POSITIONS_PER_FILE);
        world.appendBatches(2);

        updateSeries();

        assertThat(series.listChangeFiles())
                .map(ChangeFile::parseEndPosition)
                .endsWith(25L, world.fetchPosition() - 1, world.fetchPosition());
        assertRestores(series.findPoint(world.fetchPosition()), world.fetchPosition());
    }

    private ContinuousBackup openBackup(Duration fullInterval, Duration retention) throws IOException {
        return new ContinuousBackup(
                world,
                series.directory(),
                new ContinuousBackup.Schedule(Duration.ofSeconds(10), fullInterval, retention));
    }

    private void updateSeries() throws IOException, InterruptedException {
        try (ContinuousBackup backup = openBackup(FOREVER, FOREVER)) {
            backup.updateSeries();
        }
    }

    /** Repeats failed updates, as {@code backup follow} does. */
    private static void updateSeriesUntil(ContinuousBackup backup, Callable<Boolean> condition) throws Exception {
        Instant deadline = Instant.now().plusSeconds(60);
        String lastFailure = "none";
        while (!condition.call()) {
            assertThat(Instant.now()).as("last_failure=%s", lastFailure).isBefore(deadline);
            try {
                backup.updateSeries();
            } catch (ClusterException e) {
                lastFailure = e.toString();
            }
        }
    }

    private void writeFullBackup() throws IOException {
        try (ContinuousBackup backup = openBackup(FOREVER, FOREVER)) {
            backup.writeFullBackup();
        }
    }

    private void pruneSeries(Duration retention) throws IOException, InterruptedException {
        try (ContinuousBackup backup = openBackup(FOREVER, retention)) {
            backup.updateSeries();
        }
    }

    private static void corruptPages(Path changeFile) throws IOException {
        corruptPages(changeFile, "not a Zstandard frame");
    }

    private static void corruptPages(Path changeFile, String contents) throws IOException {
        try (var archive = FileSystems.newFileSystem(changeFile)) {
            for (int partition = 0; partition < InMemoryWorld.WORLD.partitionCount(); partition++) {
                Path page = archive.getPath(partition + "/0");
                if (Files.exists(page)) {
                    Files.writeString(page, contents);
                }
            }
        }
    }

    private static List<String> readPlugins(RestorePoint point) throws IOException {
        return point.verifyPluginJars().stream().map(DurableFiles::readText).toList();
    }

    private SortedMap<Long, byte[]> readStates(RestorePoint point) throws IOException {
        var actualStates = new TreeMap<Long, byte[]>();
        for (int partition = 0; partition < InMemoryWorld.WORLD.partitionCount(); partition++) {
            var ids = new ArrayList<Long>();
            point.readPartition(partition, root, image -> {
                ids.add(image.resourceId().value());
                actualStates.put(image.resourceId().value(), image.state());
            });
            assertThat(ids).isSorted().doesNotHaveDuplicates();
        }
        return actualStates;
    }

    private void assertRestores(RestorePoint point, long expectedPosition) throws IOException {
        SortedMap<Long, byte[]> actualStates = readStates(point);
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
