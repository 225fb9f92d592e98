package dev.wildhearth.backup;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.log.RolloutStart;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.Census;
import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.launcher.TerrainJar;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** The world at one log position: a full backup, and the changes after it. */
public final class RestorePoint {
    /** Each core sorts one partition at a time, and buffers take up to four times their contents. */
    private static final long SORT_BUFFER_BYTES =
            Math.clamp(Runtime.getRuntime().maxMemory() / ParallelTasks.CORE_COUNT / 8, 4L << 20, 256L << 20);

    /** The items of one partition in the full backup, and at the point's position. */
    record Subtotals(ItemCounter.Subtotal base, ItemCounter.Subtotal result) {}

    /** A jar of the backup, with its name in a cluster directory and the SHA-256 digest that was found trustworthy. */
    record CodeFile(Path source, String name, String digest) {}

    private final Backup base;
    private final List<ChangeFile> changeFiles;
    private final long position;
    private final PluginChoice plugins;

    /** The files whose times have selected this point. */
    private final List<ChangeFile.Reference> timeEvidence;

    /** The time that has selected this point, 0 for a position, or the highest value for the backup's end. */
    private final long minLogMillis;

    private RestorePoint(
            Backup base,
            List<ChangeFile> changeFiles,
            long position,
            PluginChoice plugins,
            List<ChangeFile.Reference> timeEvidence,
            long minLogMillis) {
        this.timeEvidence = timeEvidence;
        this.minLogMillis = minLogMillis;
        this.base = base;
        this.changeFiles = changeFiles;
        this.position = position;
        this.plugins = plugins;
    }

    public static RestorePoint of(Backup backup) {
        return atPosition(backup, List.of(), backup.getManifest().getPosition());
    }

    /** Has the plug-ins that ran the batch at {@code position}, which is in the last of {@code changeFiles}. */
    static RestorePoint atPosition(Backup base, List<ChangeFile> changeFiles, long position) {
        return new RestorePoint(
                base,
                changeFiles,
                position,
                selectPlugins(changeFiles, start -> PluginChoice.getStatus(start, position)),
                List.of(),
                0);
    }

    /** Also has the plug-ins that were deployed after the batch at {@code position}, where {@code changeFiles} end. */
    static RestorePoint atEnd(Backup base, List<ChangeFile> changeFiles, long position) {
        return new RestorePoint(
                base,
                changeFiles,
                position,
                selectPlugins(
                        changeFiles,
                        start -> start.position() <= position
                                ? PluginChoice.Status.STARTED
                                : PluginChoice.getStatus(start, position)),
                List.of(),
                Long.MAX_VALUE);
    }

    /** Selects {@code version} where the backup does not record which of several versions ran. */
    public RestorePoint withPluginVersion(String version) throws IOException {
        return plugins.candidates().isEmpty() && base.computePluginVersion().equals(version)
                ? this
                : withTimeResult(plugins.selectVersion(version), timeEvidence, minLogMillis);
    }

    RestorePoint withTimeResult(PluginChoice newPlugins, List<ChangeFile.Reference> newEvidence, long requestedMillis) {
        return new RestorePoint(base, changeFiles, position, newPlugins, newEvidence, requestedMillis);
    }

    public Backup getBase() {
        return base;
    }

    /** Returns the world time from which a restored world continues, or 0 if the backup has none. */
    long getWorldMillis() throws IOException {
        long worldMillis =
                WorldTimeEstimate.computeWorldMillis(base.getManifest(), changeFiles, position, minLogMillis);
        return worldMillis > 0 ? worldMillis : base.readInitialWorldMillis();
    }

    /** Returns the time at which the last file that this point needs ends, by the commit log's clock. */
    public Instant getFilesEndTime() {
        return changeFiles.isEmpty()
                ? base.getManifest().getCreationTime()
                : Instant.ofEpochMilli(changeFiles.getLast().getRange().endMillis());
    }

    /** Returns the cluster version with which a restored cluster starts, and fails if this release lacks it. */
    int requireClusterVersion() throws BackupException {
        return Math.max(
                requireDataVersion(),
                changeFiles.isEmpty() ? 0 : changeFiles.getLast().header().clusterVersion());
    }

    /** Returns the cluster version that the data needs. A file without records may be from a finalization that was rolled back. */
    int requireDataVersion() throws BackupException {
        int version = base.getManifest().clusterVersion();
        Manifest.requireSupportedVersion(version, base.getDirectory());
        for (ChangeFile file : changeFiles) {
            Manifest.requireSupportedVersion(file.header().clusterVersion(), file.path());
            if (file.hasRecords()) {
                version = Math.max(version, file.header().clusterVersion());
            }
        }
        return Math.max(version, Release.CURRENT.minClusterVersion());
    }

    public long getPosition() {
        return position;
    }

    /**
     * Verifies every checksum, decodes every resource, compares the full backup's items with its manifest, and replays
     * the changes. Returns the census at this point.
     */
    public Census verifyContents(ProgressListener progress) throws IOException {
        var _ = requireClusterVersion();
        base.verifySignature();
        var _ = base.verifyPluginJars();
        for (String version : listPluginVersions()) {
            var _ = getPluginArchive().verifyJars(version);
        }
        base.verifyNotes();
        var _ = base.verifyTerrainJar();
        int partitionCount = base.getManifest().world().partitionCount();
        Runnable onVerified = progress.startPhase(ProgressListener.Phase.VERIFYING, partitionCount);
        Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));
        return verifyCensus(ParallelTasks.runTasks(partitionCount, ParallelTasks.CORE_COUNT, partition -> {
            Subtotals subtotals = readPartition(partition, temporaryDirectory, _ -> {});
            onVerified.run();
            return subtotals;
        }));
    }

    /** Like {@link #verifyContents}, but the result is empty if a running continuous backup prunes the point meanwhile. */
    public Optional<Census> verifyUnlessPruned(ProgressListener progress) throws IOException {
        try {
            return Optional.of(verifyContents(progress));
        } catch (IOException e) {
            if (base.isPruned()) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /**
     * Fails unless {@code trust} accepts the full backup, and the change files that this point has or was selected by. Returns the
     * number of those that have no signature, because release 0.5.0 or an earlier one has written them.
     */
    public int requireTrustedData(BackupTrust trust) throws IOException {
        trust.requireTrustedData(base);
        var verifier = new ChangeVerifier(base, trust);
        if (!trust.acceptsUnsigned()) {
            verifier.verifyChain(changeFiles);
            for (ChangeFile.Reference reference : timeEvidence) {
                verifier.verifyFile(reference.openFile());
            }
        }
        return verifier.getUnsignedFileCount();
    }

    /**
     * Like {@link #requireTrustedData}, unless the point was pruned. The authorities of {@code trust}, if any, must also have signed
     * every version of the plug-ins from the full backup up to this point.
     */
    public int verifySignatures(BackupTrust trust) throws IOException {
        try {
            int unsignedFileCount = requireTrustedData(trust);
            for (String version : trust.hasAuthorities() ? listPluginVersions() : List.<String>of()) {
                var _ = requireTrustedJars(getPluginArchive().verifyJars(version), Optional.of(version), trust);
            }
            return unsignedFileCount;
        } catch (IOException e) {
            if (!base.isPruned()) {
                throw e;
            }
            return 0;
        }
    }

    /** Returns the code that a restore installs, if {@code trust} accepts it. */
    List<CodeFile> listTrustedCode(BackupTrust trust) throws IOException {
        List<CodeFile> files = requireTrustedJars(
                verifyPluginJars(), plugins.requireRollout(position).map(RolloutStart::version), trust);
        Optional<Path> terrainJar = base.verifyTerrainJar();
        if (terrainJar.isPresent()) {
            trust.requireTrustedCode(terrainJar.get(), List.of(base.getChecksums()));
            files.add(new CodeFile(
                    terrainJar.get(),
                    TerrainJar.FILE_NAME,
                    requireNonNull(base.getChecksums().digestsByFileName().get(TerrainJar.FILE_NAME))));
        }
        return files;
    }

    /** The full backup's list counts for an archived version too, so that each new one renews the current jars' signature. */
    private List<CodeFile> requireTrustedJars(List<Path> jars, Optional<String> archivedVersion, BackupTrust trust)
            throws IOException {
        var files = new ArrayList<CodeFile>();
        if (jars.isEmpty()) {
            return files;
        }
        Path directory = DurableFiles.getParent(jars.getFirst());
        Map<String, String> digests = ChecksumList.computeJarDigests(jars);
        trust.requireTrustedCode(
                directory,
                Stream.concat(
                                Stream.of(base.getChecksums()).filter(checksums -> checksums.hasPlugins(digests)),
                                archivedVersion.stream()
                                        .flatMap(
                                                version -> getPluginArchive().listChecksums(version, digests).stream()))
                        .toList());
        digests.forEach((name, digest) -> files.add(
                new CodeFile(directory.resolve(name.substring(Backup.PLUGIN_PREFIX.length())), name, digest)));
        return files;
    }

    /** Returns the jars that the workers ran at this point. */
    List<Path> verifyPluginJars() throws IOException {
        Optional<RolloutStart> rollout = plugins.requireRollout(position);
        return rollout.isPresent() ? getPluginArchive().verifyJars(rollout.get().version()) : base.verifyPluginJars();
    }

    /** Returns whether the jars of {@link #verifyPluginJars} are known to have been deployed. */
    boolean hasDeployedPlugins() throws IOException {
        return plugins.requireRollout(position)
                        .map(RolloutStart::number)
                        .orElse(base.getManifest().rolloutNumber())
                > 0;
    }

    /** Returns the version of the jars of {@link #verifyPluginJars}. */
    String findPluginVersion() throws IOException {
        Optional<RolloutStart> rollout = plugins.requireRollout(position);
        return rollout.isPresent() ? rollout.get().version() : base.computePluginVersion();
    }

    /** Compares the subtotals of all partitions with the manifest, and returns the census at this point. */
    Census verifyCensus(List<Subtotals> partitions) throws BackupException {
        var baseCounter = new ItemCounter();
        var resultCounter = new ItemCounter();
        for (Subtotals subtotals : partitions) {
            baseCounter.addSubtotal(subtotals.base());
            resultCounter.addSubtotal(subtotals.result());
        }
        base.getManifest().verifyCensus(baseCounter);
        return resultCounter.toCensus(position);
    }

    /** Returns the incarnation of the log that has assigned the position, or 0 if it is unknown. */
    long findIncarnation() {
        return changeFiles.isEmpty()
                ? base.getManifest().logIncarnation()
                : changeFiles.getLast().findIncarnation(position);
    }

    /** Returns the players whom the world itself lists as erased. It reads a partition for each 4,096 of them, and one more. */
    Set<Long> readErasedPlayerIds(Path temporaryDirectory) throws IOException {
        if (requireClusterVersion() < ErasedPlayers.CLUSTER_VERSION) {
            return Set.of();
        }
        Function<ResourceId, Resource> reader = id -> readResource(id, temporaryDirectory);
        try {
            return ErasedPlayers.readFrom(reader.apply(ErasedPlayers.COUNTER_ID), reader)
                    .playerIds();
        } catch (UncheckedIOException e) {
            throw requireNonNull(e.getCause());
        }
    }

    private Resource readResource(ResourceId id, Path temporaryDirectory) {
        var resources = new ArrayList<>(List.of(Resource.createInitial(id)));
        try {
            var _ = readPartition(base.getManifest().world().getPartition(id), temporaryDirectory, image -> {
                if (image.resourceId().equals(id)) {
                    resources.add(image.toResource());
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return resources.getLast();
    }

    /** Identifies the contents, wherever the files are. */
    String describeContents() {
        int timeline = BackupTimelines.parseNumber(getSeries());
        return "instance_id=%d position=%d".formatted(base.getManifest().world().instanceId(), position)
                + (timeline == 1 ? "" : " timeline=" + timeline);
    }

    Subtotals readPartition(int partition, Path temporaryDirectory, PartitionFile.ImageConsumer consumer)
            throws IOException {
        return replayPartition(partition, temporaryDirectory, new PartitionOutput(List.of(), consumer));
    }

    Subtotals replayPartition(int partition, Path temporaryDirectory, PartitionOutput output) throws IOException {
        var baseCounter = new ItemCounter();
        try (var deltas = new DeltaSorter(temporaryDirectory, SORT_BUFFER_BYTES)) {
            sortDeltas(partition, deltas);
            base.readPartition(partition, image -> {
                long id = image.resourceId().value();
                createResources(deltas, id - 1, output);
                Resource resource = image.toResource();
                baseCounter.addResource(resource);
                boolean isChanged = deltas.findNextId().equals(OptionalLong.of(id));
                deltas.applyDeltas(resource);
                output.addResource(resource, isChanged ? Optional.empty() : Optional.of(image));
            });
            createResources(deltas, Long.MAX_VALUE, output);
        }
        return new Subtotals(baseCounter.toSubtotal(), output.finishPartition());
    }

    /** Each file lists the plug-ins at its start too, so the last one decides. */
    private static PluginChoice selectPlugins(
            List<ChangeFile> files, Function<RolloutStart, PluginChoice.Status> statusGetter) {
        return files.isEmpty()
                ? PluginChoice.FULL_BACKUP
                : PluginChoice.FULL_BACKUP.applyRollouts(files.getLast(), statusGetter);
    }

    /** Omits the versions that were replaced before the full backup, which the first file may overlap. */
    private List<String> listPluginVersions() {
        var versions = new LinkedHashSet<String>();
        for (ChangeFile file : changeFiles) {
            for (RolloutStart rollout : file.header().origin().rolloutStarts().reversed()) {
                versions.add(rollout.version());
                if (rollout.position() < base.getManifest().getPosition()) {
                    break;
                }
            }
        }
        return List.copyOf(versions);
    }

    private BackupSeries getSeries() {
        return new BackupSeries(DurableFiles.getParent(base.getDirectory()));
    }

    private PluginArchive getPluginArchive() {
        return getSeries().getPluginArchive();
    }

    private void sortDeltas(int partition, DeltaSorter deltas) throws IOException {
        long endPosition = base.getManifest().getPosition();
        for (ChangeFile file : changeFiles) {
            // A range that was saved again, because its first file was unreadable, overlaps that file.
            long afterPosition = endPosition;
            endPosition = file.getRange().endPosition();
            file.readPages(partition, records -> {
                for (AuditRecord record : records) {
                    if (record.position() > afterPosition && record.position() <= position) {
                        deltas.addRecord(record);
                    }
                }
            });
        }
        deltas.flushRun();
    }

    /** Passes on the resources up to {@code maxId} that were first written after the full backup. */
    private static void createResources(DeltaSorter deltas, long maxId, PartitionOutput output) throws IOException {
        for (OptionalLong id = deltas.findNextId();
                id.isPresent() && id.getAsLong() <= maxId;
                id = deltas.findNextId()) {
            Resource resource = Resource.createInitial(new ResourceId(id.getAsLong()));
            deltas.applyDeltas(resource);
            output.addResource(resource, Optional.empty());
        }
    }
}
