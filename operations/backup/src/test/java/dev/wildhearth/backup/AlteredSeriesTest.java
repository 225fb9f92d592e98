package dev.wildhearth.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import dev.wildhearth.cluster.log.RolloutStart;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.launcher.ErasureList;
import dev.wildhearth.runtime.VersionFiles;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDisk;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whoever can write to a continuous backup can make a restore fail or end earlier, but cannot change its result. */
class AlteredSeriesTest {
    private static final Duration FOREVER = Duration.ofDays(1000);

    private enum Alteration {
        DELETE,
        RENAME,
        COPY_FROM_OTHER_TIMELINE,
        OMIT_RECORDS,
        SELECT_FIRST_PLUGINS,
        SHIFT_TIMES,
        ADD_ERASURE,
        REMOVE_ERASURES,
        REVERT_ERASURES
    }

    /** How a rewritten file is signed. */
    private enum Forgery {
        OTHER_KEY,
        OLD_SIGNATURE,
        NO_SIGNATURE
    }

    private interface Selection {
        RestorePoint findPoint() throws IOException;
    }

    @TempDir
    private Path root;

    private InMemoryWorld world;
    private BackupSeries series;
    private BackupTrust trust;
    private ClusterDirectory otherKeys;
    private final List<Instant> times = new ArrayList<>();

    /** Leaves deployments with and without edits, and an erasure. */
    @BeforeEach
    void writeSeries() throws Exception {
        var source = new ClusterDirectory(root.resolve("source"));
        DurableFiles.replaceFile(source.getConfigFile(), "hosts: []");
        world = new InMemoryWorld(source, Duration.ofHours(1));
        world.clusterVersion = 2;
        trust = TestKeys.loadTrust(source);
        otherKeys = new ClusterDirectory(root.resolve("other"));
        TestKeys.createKeys(otherKeys);
        series = new BackupSeries(root.resolve("series"));
        world.deployPlugins("first");
        world.appendBatches(5);
        updateSeries(series);
        for (int step = 0; step < 6; step++) {
            world.advanceTime(Duration.ofMinutes(5));
            times.add(world.getCurrentTime());
            world.advanceTime(Duration.ofMinutes(5));
            world.deployPlugins("version " + step);
            world.appendBatches(step % 3 == 0 ? 5 : 0);
            if (step == 3) {
                world.erasePlayer(1000);
            }
            world.advanceTime(Duration.ofMinutes(5));
            updateSeries(series);
        }
    }

    @Test
    void restoresOriginalResultOrRefuses() throws Exception {
        var selections = new ArrayList<Selection>();
        Stream.of(7L, 12L, 16L).forEach(position -> selections.add(() -> series.findPoint(position)));
        times.forEach(time -> selections.add(() -> series.findPoint(time)));
        var expectedResults = new ArrayList<String>();
        for (Selection selection : selections) {
            expectedResults.add(describeRestore(selection));
        }
        BackupSeries otherTimeline = writeOtherTimeline();
        BackupSeries original = series;
        var random = new SplittableRandom(1);
        int refusalCount = 0;
        for (int round = 0; round < 54; round++) {
            series = new BackupSeries(copyDirectory(original.directory(), root.resolve("round-" + round)));
            Alteration alteration = Alteration.values()[round % Alteration.values().length];
            alterSeries(alteration, otherTimeline, random);
            for (int index = 0; index < selections.size(); index++) {
                try {
                    assertThat(describeRestore(selections.get(index)))
                            .as("round=%d alteration=%s index=%d", round, alteration, index)
                            .isEqualTo(expectedResults.get(index));
                } catch (BackupException _) {
                    refusalCount++;
                }
            }
        }
        assertThat(refusalCount).isBetween(48, 54 * (selections.size() - 1));
    }

    @Test
    void loadsNoFileThatWasAlteredAfterRestore() throws Exception {
        var target = new ClusterDirectory(root.resolve("target"));
        var _ = new Restorer(series.findPoint(12), trust, false, (_, _, _) -> {})
                .restoreCluster(
                        target,
                        new ClusterSpec(3, 3, 1, 1, 3, 16_000, false, Map.of()).createConfig(target.getConfigFile()));
        BackupSeries original = series;
        for (Forgery forgery : Forgery.values()) {
            series = new BackupSeries(copyDirectory(original.directory(), root.resolve(forgery.name())));
            rewriteFile(
                    series.getChangeDirectory().resolve(ChangeFile.formatName(10)), Alteration.SHIFT_TIMES, forgery);
            assertThatThrownBy(() -> new StoreLoader(series.findPoint(12), target).loadStores((_, _, _) -> {}))
                    .isInstanceOf(BackupException.class);
        }
        TestKeys.signAsPreviousRelease(series.findBase(12).getDirectory(), world.getDirectory());
        assertThatThrownBy(() -> new StoreLoader(series.findPoint(12), target).loadStores((_, _, _) -> {}))
                .hasMessageContaining("unsigned change files");
        BackupSeries otherTimeline = writeOtherTimeline();
        assertThatThrownBy(() -> new StoreLoader(otherTimeline.findPoint(12), target).loadStores((_, _, _) -> {}))
                .hasMessageContaining("another timeline");

        assertThat(new StoreLoader(original.findPoint(12), target).loadStores((_, _, _) -> {}))
                .hasSize(3);
    }

    @Test
    void loadsStoresWithClusterVersionOfRestore() throws Exception {
        world.appendBatches(2);
        updateSeries(series);
        world.clusterVersion = 3;
        updateSeries(series);
        var target = new ClusterDirectory(root.resolve("target"));
        var _ = new Restorer(series.findPoint(world.fetchPosition()), trust, false, (_, _, _) -> {})
                .restoreCluster(
                        target,
                        new ClusterSpec(3, 3, 1, 1, 3, 16_000, false, Map.of()).createConfig(target.getConfigFile()));

        assertThat(new StoreLoader(series.findLatestPoint(), target).loadStores((_, _, _) -> {}))
                .hasSize(3)
                .extracting(store ->
                        VersionFiles.findActiveVersion(new FileDisk(target.getBootstrapDirectory(store)).listFiles()))
                .containsOnly(2);
    }

    @Test
    void ignoresFinalizationThatWasRolledBack() throws Exception {
        for (int clusterVersion : List.of(3, 2)) {
            world.clusterVersion = clusterVersion;
            updateSeries(series);
            assertThat(series.findLatestPoint().requireClusterVersion()).isEqualTo(clusterVersion);
        }
        world.appendBatches(2);
        updateSeries(series);

        assertThat(series.findPoint(world.fetchPosition()).requireClusterVersion())
                .isEqualTo(2);
    }

    @Test
    void countsUnsignedFilesOnlyAfterBackupOfPreviousRelease() throws IOException {
        for (Path file : series.listChangeFiles()) {
            deleteSignature(file);
        }
        Files.delete(series.directory().resolve(SeriesErasures.SIGNED_FILE_NAME));
        assertThatThrownBy(() -> describeRestore(series::findLatestPoint)).hasMessageContaining("has no signature");
        assertThat(series.findLatestPoint().requireTrustedData(BackupTrust.ANY_CODE))
                .isZero();

        TestKeys.signAsPreviousRelease(series.findBase(5).getDirectory(), world.getDirectory());

        assertThat(series.findLatestPoint().requireTrustedData(trust))
                .isEqualTo(series.listChangeFiles().size());
        assertThat(describeRestore(series::findLatestPoint)).contains("[version 5]", "[1000]");
    }

    @Test
    void refusesFileWhoseHeaderEndsBeforeItsName() throws IOException {
        Path path = series.listChangeFiles().getFirst();
        ChangeFile.Header header = ChangeFile.open(path).header();
        ChangeFile.writeFile(
                path,
                world.getWorld(),
                new ChangeFile.Range(0, 4, header.range().endMillis()),
                header.origin(),
                header.endHostTime(),
                header::clusterVersion,
                1,
                (_, _) -> {},
                (_, _) -> SignedText.parse(new byte[0]));
        deleteSignature(path);

        assertThatThrownBy(() -> describeRestore(series::findLatestPoint))
                .hasMessageContaining("header_end_position=4");
    }

    @Test
    void refusesOrReportsUnsignedErasureAfterBackupOfPreviousRelease() throws IOException {
        TestKeys.signAsPreviousRelease(series.findBase(5).getDirectory(), world.getDirectory());
        Files.delete(series.directory().resolve(SeriesErasures.SIGNED_FILE_NAME));
        alterSeries(Alteration.ADD_ERASURE, series, new SplittableRandom(1));
        assertThatThrownBy(() -> findErasures(5)).hasMessageContaining("first_player_id=2000");

        for (Path file : series.listChangeFiles()) {
            deleteSignature(file);
        }

        assertThat(findErasures(5).list().listAllIds()).containsExactly(1000L, 2000L);
        assertThat(String.join("\n", findErasures(5).messages()))
                .contains(
                        "unconfirmed_player_ids=[1000, 2000]",
                        "nothing proves that the backup's erasures are complete");
        assertThat(LaterErasures.verifySeriesList(series.findLatestPoint(), series.directory(), trust))
                .isPresent();
    }

    @Test
    void reportsTimeUpToWhichErasuresAreComplete() throws IOException {
        revertErasures();
        assertThat(findErasures(7).list().listAllIds()).containsExactly(1000L);
        assertThat(findErasures(7).messages())
                .singleElement()
                .asString()
                .contains("end_time=" + world.getCurrentTime());

        List<Path> files = series.listChangeFiles();
        deleteSignature(files.getLast());
        assertThat(findErasures(7).messages()).singleElement().asString().startsWith("Warning:");

        for (Path file : files.subList(4, files.size())) {
            Files.delete(file);
        }
        assertThat(findErasures(7).messages())
                .singleElement()
                .asString()
                .contains("end_time=" + times.get(3).minus(Duration.ofMinutes(5)));
    }

    @Test
    void signsNoErasureThatItHasOnlyRead() throws Exception {
        alterSeries(Alteration.ADD_ERASURE, series, new SplittableRandom(1));
        world.erasePlayer(1001);
        updateSeries(series);

        assertThatThrownBy(() -> describeRestore(series::findLatestPoint)).hasMessageContaining("first_player_id=2000");
        assertThatThrownBy(() -> LaterErasures.verifySeriesList(series.findLatestPoint(), series.directory(), trust))
                .hasMessageContaining("first_player_id=2000");
    }

    @Test
    void signsNoPartitionThatItHasNotWritten() throws IOException {
        Path output = root.resolve("full");
        var writer = new BackupWriter(
                new InMemorySnapshot(InMemoryWorld.WORLD, 10, 20, 20), world.getDirectory(), 1 << 20, 1, (_, _, _) -> {
                    throw new IllegalStateException("interrupted");
                });
        assertThatThrownBy(() -> writer.writeBackup(output)).hasMessage("interrupted");
        Path partitionFile = output.resolve(PartitionFile.formatName(0));
        byte[] original = Files.readAllBytes(partitionFile);
        // Other bytes with the same items pass the census.
        byte[] altered = Zstd.compress(Zstd.decompress(original, 1 << 20), 19);
        assertThat(altered).isNotEqualTo(original);
        Files.write(partitionFile, altered);

        var _ = new BackupWriter(writer.snapshot(), writer.source(), 1 << 20, 1, (_, _, _) -> {}).writeBackup(output);

        assertThat(partitionFile).hasBinaryContent(original);
    }

    @Test
    void signsRedeployedPluginsWithCurrentAuthority() throws Exception {
        TestKeys.createKeys(world.getDirectory());
        BackupTrust previousTrust = trust;
        trust = TestKeys.loadTrust(world.getDirectory());
        world.deployPlugins("current");
        world.appendBatches(2);
        try (ContinuousBackup backup = openBackup(series, FOREVER)) {
            backup.writeFullBackup();
        }
        world.deployPlugins("version 0");
        world.appendBatches(2);
        updateSeries(series);

        assertThat(series.findLatestPoint().verifySignatures(trust)).isZero();
        assertThat(describeRestore(series::findLatestPoint)).contains("[version 0]");
        assertThat(series.findPoint(7).listTrustedCode(previousTrust)).hasSize(1);
    }

    @Test
    void continuesFromFullBackupThatExpiresItsPredecessor() throws Exception {
        world.appendBatches(2);
        try (ContinuousBackup backup = openBackup(series, Duration.ZERO)) {
            backup.writeFullBackup();
            world.appendBatches(2);
            backup.updateSeries();
        }

        assertThat(series.listFullBackups()).hasSize(1);
        assertThat(series.listChangeFiles()).hasSize(1);
        assertThat(ChangeFile.open(series.listChangeFiles().getFirst())
                        .getRange()
                        .afterPosition())
                .isEqualTo(world.fetchPosition() - 2);
    }

    /** Makes the checks of {@code backup restore --authority}. */
    private String describeRestore(Selection selection) throws IOException {
        RestorePoint point = selection.findPoint();
        var _ = point.requireTrustedData(trust);
        var states = new ArrayList<Integer>();
        for (int partition = 0; partition < InMemoryWorld.WORLD.partitionCount(); partition++) {
            var _ = point.readPartition(partition, root, image -> states.add(Arrays.hashCode(image.state())));
        }
        return "position=%d plugins=%s erased_ids=%s states=%s"
                .formatted(
                        point.getPosition(),
                        point.listTrustedCode(trust).stream()
                                .map(file -> DurableFiles.readText(file.source()))
                                .toList(),
                        LaterErasures.findErasures(point, series.directory(), trust, List.of(), false)
                                .list()
                                .listAllIds(),
                        states);
    }

    private LaterErasures findErasures(long position) throws IOException {
        return LaterErasures.findErasures(series.findPoint(position), series.directory(), trust, List.of(), false);
    }

    /** Writes both lists as the administrator had written them before the erasure. */
    private void revertErasures() throws IOException {
        Files.delete(series.directory().resolve(SeriesErasures.SIGNED_FILE_NAME));
        Files.delete(series.directory().resolve(ErasureList.FILE_NAME));
        new SeriesErasures(series.directory(), InMemoryWorld.WORLD.instanceId()).addIds(Set.of(), world.getDirectory());
    }

    private void alterSeries(Alteration alteration, BackupSeries otherTimeline, SplittableRandom random)
            throws IOException {
        List<Path> files = series.listChangeFiles();
        Path file = files.get(random.nextInt(1, files.size()));
        var erasures = new SeriesErasures(series.directory(), InMemoryWorld.WORLD.instanceId());
        switch (alteration) {
            case DELETE -> Files.delete(file);
            case RENAME ->
                Files.copy(files.get(random.nextInt(files.size())), file, StandardCopyOption.REPLACE_EXISTING);
            case COPY_FROM_OTHER_TIMELINE -> {
                Path other = otherTimeline.listChangeFiles().getLast();
                Files.copy(other, file.resolveSibling(other.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
            case ADD_ERASURE ->
                ErasureList.updateList(
                        series.directory(), erasures.instanceId(), list -> list.withConfirmedIds(Set.of(2000L)));
            case REMOVE_ERASURES -> {
                ErasureList.createEmpty(erasures.instanceId()).writeTo(series.directory());
                if (random.nextBoolean()) {
                    erasures.addIds(new TreeSet<>(), otherKeys);
                }
            }
            case REVERT_ERASURES -> revertErasures();
            default -> rewriteFile(file, alteration, Forgery.values()[random.nextInt(Forgery.values().length)]);
        }
    }

    /** Writes a file whose checksums are all right. */
    private void rewriteFile(Path path, Alteration alteration, Forgery forgery) throws IOException {
        ChangeFile file = ChangeFile.open(path);
        ChangeFile.Header header = file.header();
        ChangeFile.Origin origin = header.origin();
        List<RolloutStart> rollouts = alteration == Alteration.SELECT_FIRST_PLUGINS
                ? world.fetchHead().rolloutStarts().subList(0, 1)
                : origin.rolloutStarts();
        long shiftMillis =
                alteration == Alteration.SHIFT_TIMES ? Duration.ofMinutes(8).toMillis() : 0;
        var range = new ChangeFile.Range(
                header.range().afterPosition(),
                header.range().endPosition(),
                header.range().endMillis() + shiftMillis);
        Path copy = root.resolve("forged");
        ChangeFile.writeFile(
                copy,
                world.getWorld(),
                range,
                new ChangeFile.Origin(
                        origin.logIncarnation(),
                        rollouts,
                        origin.worldMillis(),
                        origin.arrivalTimes(),
                        origin.confirmedClockId()),
                header.endHostTime()
                        .map(time -> new HostTime(
                                time.wallClockMillis() + shiftMillis,
                                time.bootId(),
                                time.uptimeMillis() + shiftMillis)),
                header::clusterVersion,
                1,
                (partition, consumer) -> file.readPages(
                        partition,
                        records -> consumer.acceptPage(
                                alteration == Alteration.OMIT_RECORDS ? omitLastRecord(records) : records)),
                (headerDigest, pageListDigest) -> forgery == Forgery.OLD_SIGNATURE
                        ? file.signature().orElseThrow().signedText()
                        : ChangeSignature.createText(
                                BackupSigner.loadFrom(otherKeys),
                                String.valueOf(path.getFileName()),
                                headerDigest,
                                pageListDigest,
                                range,
                                world.fetchHead()));
        if (forgery == Forgery.NO_SIGNATURE) {
            deleteSignature(copy);
        }
        Files.move(copy, path, StandardCopyOption.REPLACE_EXISTING);
    }

    private static List<AuditRecord> omitLastRecord(List<AuditRecord> records) {
        return records.subList(0, records.size() - 1);
    }

    private static void deleteSignature(Path file) throws IOException {
        try (var archive = FileSystems.newFileSystem(file)) {
            Files.delete(archive.getPath("signature-v1"));
        }
    }

    /** Rolls the log back, and saves a history whose last file has the range of one of the original's. */
    private BackupSeries writeOtherTimeline() throws Exception {
        var other = new BackupSeries(root.resolve("other-timeline"));
        world.rollBackLog(8);
        world.appendBatches(2);
        updateSeries(other);
        world.appendBatches(6);
        updateSeries(other);
        return other;
    }

    private void updateSeries(BackupSeries target) throws IOException, InterruptedException {
        try (ContinuousBackup backup = openBackup(target, FOREVER)) {
            backup.updateSeries();
        }
    }

    private ContinuousBackup openBackup(BackupSeries target, Duration retention) throws IOException {
        return new ContinuousBackup(
                world, target.directory(), new ContinuousBackup.Schedule(Duration.ofSeconds(10), FOREVER, retention));
    }

    private static Path copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
        return target;
    }
}
