package dev.wildhearth.backup;

import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.Census;
import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.launcher.plugin.PluginActivation;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** The world at one log position: a full backup, and the changes after it. */
public final class RestorePoint {
    /** Each core sorts one partition at a time, and buffers take up to four times their contents. */
    private static final long SORT_BUFFER_BYTES =
            Math.clamp(Runtime.getRuntime().maxMemory() / ParallelTasks.CORE_COUNT / 8, 4L << 20, 256L << 20);

    /** The items of one partition in the full backup, and at the point's position. */
    record Subtotals(ItemCounter.Subtotal base, ItemCounter.Subtotal result) {}

    private final Backup base;
    private final List<ChangeFile> changeFiles;
    private final long position;
    private final OptionalLong requestedMillis;

    RestorePoint(Backup base, List<ChangeFile> changeFiles, long position) {
        this(base, changeFiles, position, OptionalLong.empty());
    }

    /** {@code requestedMillis} selects among the plug-ins that ran while the log was at {@code position}. */
    RestorePoint(Backup base, List<ChangeFile> changeFiles, long position, OptionalLong requestedMillis) {
        this.base = base;
        this.changeFiles = changeFiles;
        this.position = position;
        this.requestedMillis = requestedMillis;
    }

    public static RestorePoint of(Backup backup) {
        return new RestorePoint(backup, List.of(), backup.getManifest().getPosition());
    }

    public Backup getBase() {
        return base;
    }

    public long getPosition() {
        return position;
    }

    /**
     * Verifies every checksum, decodes every resource, compares the full backup's items with its manifest, and replays
     * the changes. Returns the census at this point.
     */
    public Census verifyContents(ProgressListener progress) throws IOException {
        var _ = base.verifyPluginJars();
        for (PluginActivation activation : new LinkedHashSet<>(listActivations())) {
            var _ = getPluginArchive().verifyJars(activation.version());
        }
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

    /** Returns the jars that the workers ran at this point. */
    List<Path> verifyPluginJars() throws IOException {
        Optional<PluginActivation> activation = findLastActivation();
        return activation.isPresent()
                ? getPluginArchive().verifyJars(activation.get().version())
                : base.verifyPluginJars();
    }

    /** Returns whether the jars of {@link #verifyPluginJars} are known to have been deployed. */
    boolean hasDeployedPlugins() throws IOException {
        return findLastActivation()
                        .map(PluginActivation::rolloutNumber)
                        .orElse(base.getManifest().rolloutNumber())
                > 0;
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

    /** Identifies the contents, wherever the files are. */
    String describeContents() {
        int timeline = BackupTimelines.parseNumber(getSeries());
        return "instance_id=%d position=%d".formatted(base.getManifest().world().instanceId(), position)
                + (timeline == 1 ? "" : " timeline=" + timeline);
    }

    Subtotals readPartition(int partition, Path temporaryDirectory, PartitionFile.ImageConsumer consumer)
            throws IOException {
        var baseCounter = new ItemCounter();
        var resultCounter = new ItemCounter();
        try (var deltas = new DeltaSorter(temporaryDirectory, SORT_BUFFER_BYTES)) {
            sortDeltas(partition, deltas);
            base.readPartition(partition, image -> {
                long id = image.resourceId().value();
                createResources(deltas, id - 1, resultCounter, consumer);
                Resource resource = image.toResource();
                baseCounter.addResource(resource);
                boolean isChanged = deltas.findNextId().equals(OptionalLong.of(id));
                deltas.applyDeltas(resource);
                resultCounter.addResource(resource);
                consumer.accept(isChanged ? ResourceImage.of(resource) : image);
            });
            createResources(deltas, Long.MAX_VALUE, resultCounter, consumer);
        }
        return new Subtotals(baseCounter.toSubtotal(), resultCounter.toSubtotal());
    }

    private Optional<PluginActivation> findLastActivation() throws IOException {
        for (PluginActivation activation : listActivations().reversed()) {
            if (includesTime(activation.wallClockMillis())) {
                return Optional.of(activation);
            }
        }
        return Optional.empty();
    }

    private List<PluginActivation> listActivations() {
        return changeFiles.stream()
                .flatMap(file -> file.header().origin().activations().stream())
                .toList();
    }

    private BackupSeries getSeries() {
        return new BackupSeries(DurableFiles.getParent(base.getDirectory()));
    }

    private PluginArchive getPluginArchive() {
        return getSeries().getPluginArchive();
    }

    private boolean includesTime(long millis) throws IOException {
        if (requestedMillis.isPresent()) {
            return millis <= requestedMillis.getAsLong();
        }
        for (ChangeFile file : changeFiles.reversed()) {
            if ((file.getRange().endPosition() <= position && file.getRange().endMillis() >= millis)
                    || file.hasRecordAfter(millis - 1, position)) {
                return true;
            }
        }
        return false;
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
    private static void createResources(
            DeltaSorter deltas, long maxId, ItemCounter counter, PartitionFile.ImageConsumer consumer)
            throws IOException {
        for (OptionalLong id = deltas.findNextId();
                id.isPresent() && id.getAsLong() <= maxId;
                id = deltas.findNextId()) {
            Resource resource = Resource.createInitial(new ResourceId(id.getAsLong()));
            deltas.applyDeltas(resource);
            counter.addResource(resource);
            consumer.accept(ResourceImage.of(resource));
        }
    }
}
