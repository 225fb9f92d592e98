package dev.wildhearth.backup;

import dev.wildhearth.chunkstore.rebuild.PartitionImporter;
import dev.wildhearth.chunkstore.storage.RocksRowStore;
import dev.wildhearth.chunkstore.storage.StoreIdentity;
import dev.wildhearth.cluster.log.InitialMapFile;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.launcher.WorldSection;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.VersionFiles;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDisk;
import dev.wildhearth.runtime.disk.ProcessLock;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Fills the initial databases of a restored cluster's stores. A store has a progress directory until it is full, and does
 * not start with one. That directory names the restore point, and has a file for each complete partition.
 */
public final class StoreLoader {
    private static final long DATABASE_MEMORY_BYTES = 256L << 20;
    private static final String POINT_FILE_NAME = "point";
    private static final String BASE_FILE_NAME = "base-position";
    private static final String RESULT_PREFIX = "partition-";
    private static final Codec<RestorePoint.Subtotals> SUBTOTALS_CODEC = Codecs.derive(RestorePoint.Subtotals.class);
    private static final Codec<ItemCounter.Subtotal> SUBTOTAL_CODEC = Codecs.derive(ItemCounter.Subtotal.class);

    /** The open database of a store that is being loaded. */
    private record Target(RocksRowStore rows, Path progressDirectory) {
        Path getResultFile(int partition) {
            return progressDirectory.resolve(RESULT_PREFIX + partition);
        }
    }

    private final RestorePoint point;
    private final ClusterDirectory directory;
    private final WorldSettings world;
    private final PartitionMap map;
    private final List<NodeId> stores;

    public StoreLoader(RestorePoint point, ClusterDirectory directory) {
        this.point = point;
        this.directory = directory;
        ClusterConfig config = directory.loadConfig();
        world = WorldSection.readSettings(directory, config);
        map = PartitionMap.createInitial(config, world.partitionCount());
        stores = config.getNodes(Role.CHUNKSTORE);
    }

    /** Keeps every store from starting until it is loaded, and records which partitions each gets. */
    void prepareStores(LoadPlan plan) throws IOException {
        Stream.concat(
                        stores.stream().map(directory::getPendingRestoreDirectory),
                        directory.loadConfig().getTargetNodes(Role.COMMITLOG).stream()
                                .map(directory::getBootstrapDirectory))
                .forEach(stateDirectory -> InitialMapFile.writeMap(stateDirectory, map));
        for (NodeId store : stores) {
            Path progressDirectory = directory.getPendingRestoreDirectory(store);
            plan.writeTo(progressDirectory);
            DurableFiles.replaceFile(progressDirectory.resolve(POINT_FILE_NAME), describePoint(plan));
        }
    }

    /** Release 0.5.0 would load a copy without the bans, and refuses this text. */
    private String describePoint(LoadPlan plan) {
        int pendingCount = plan.pendingPlayerIds().size();
        return point.describeContents() + (pendingCount == 0 ? "" : " pending_erasure_count=" + pendingCount);
    }

    /** Loads the stores that wait in this directory, all at once, and returns them. */
    public List<NodeId> loadStores(ProgressListener progress) throws IOException {
        var _ = point.requireClusterVersion();
        List<NodeId> pendingStores = stores.stream()
                .filter(store -> Files.exists(directory.getPendingRestoreDirectory(store)))
                .toList();
        if (pendingStores.isEmpty()) {
            return pendingStores;
        }
        LoadPlan plan = LoadPlan.readFrom(directory.getPendingRestoreDirectory(pendingStores.getFirst()));
        for (NodeId store : pendingStores) {
            requireSamePoint(store, plan);
        }
        plan.verifyPoint(point);
        int clusterVersion = plan.requireClusterVersion(point);
        Runnable onLoaded = progress.startPhase(
                ProgressListener.Phase.RESTORING,
                pendingStores.stream()
                        .mapToInt(store -> listPartitions(store).size())
                        .sum());
        List<RestorePoint.Subtotals> subtotals;
        try (var resources = new ResourceStack()) {
            var targetsByPartition = new TreeMap<Integer, List<Target>>();
            for (NodeId store : pendingStores) {
                Target target = openTarget(store, resources);
                listPartitions(store)
                        .forEach(partition -> targetsByPartition
                                .computeIfAbsent(partition, _ -> new ArrayList<>())
                                .add(target));
            }
            List<Map.Entry<Integer, List<Target>>> tasks = List.copyOf(targetsByPartition.entrySet());
            subtotals = ParallelTasks.runTasks(
                    tasks.size(),
                    ParallelTasks.CORE_COUNT,
                    index -> loadPartition(
                            tasks.get(index).getKey(), tasks.get(index).getValue(), plan, onLoaded));
        }
        // The manifest has no census of a part of the world.
        if (subtotals.size() == world.partitionCount()) {
            var _ = point.verifyCensus(subtotals);
        }
        for (NodeId store : pendingStores) {
            new VersionFiles(new FileDisk(directory.getBootstrapDirectory(store))).writeActiveVersion(clusterVersion);
            DurableFiles.deleteAtomically(directory.getPendingRestoreDirectory(store));
        }
        return pendingStores;
    }

    private void requireSamePoint(NodeId store, LoadPlan plan) throws BackupException {
        String expectedPoint = DurableFiles.readText(
                directory.getPendingRestoreDirectory(store).resolve(POINT_FILE_NAME));
        if (!expectedPoint.equals(describePoint(plan))) {
            throw new BackupException(
                    "the cluster was restored from another backup or position: expected=[%s] actual=[%s]"
                            .formatted(expectedPoint, describePoint(plan)));
        }
    }

    private Target openTarget(NodeId store, ResourceStack resources) throws IOException {
        Path progressDirectory = directory.getPendingRestoreDirectory(store);
        ProcessLock lock = ProcessLock.tryAcquire(progressDirectory.resolve("lock"))
                .orElseThrow(() -> new BackupException("another command is loading the store: id=" + store));
        resources.addResource(lock);
        RocksRowStore rows = openDatabase(store);
        resources.addResource(rows);
        if (rows.getRepairCount() > 0 || rows.hasQuarantine()) {
            throw new BackupException("a partly loaded store is damaged; start the restore anew: directory="
                    + directory.getBootstrapDirectory(store));
        }
        StoreIdentity.verifyIdentity(rows, world);
        StoreIdentity.writeIdentity(rows, world);
        return new Target(rows, progressDirectory);
    }

    /** Discards an interrupted load from another full backup, whose subtotals and encodings differ. */
    private RocksRowStore openDatabase(NodeId store) throws IOException {
        Path progressDirectory = directory.getPendingRestoreDirectory(store);
        Path baseFile = progressDirectory.resolve(BASE_FILE_NAME);
        String basePosition = Long.toString(point.getBase().getManifest().getPosition());
        if (!Files.exists(baseFile) || !DurableFiles.readText(baseFile).equals(basePosition)) {
            DurableFiles.deleteRecursively(baseFile);
            Stream.concat(
                            BackupSeries.listMatches(progressDirectory, RESULT_PREFIX + "\\d+").stream(),
                            DurableFiles.listDirectory(directory.getBootstrapDirectory(store)).stream())
                    .filter(entry -> !entry.equals(progressDirectory))
                    .forEach(DurableFiles::deleteRecursively);
            DurableFiles.replaceFile(baseFile, basePosition);
        }
        return new RocksRowStore(directory.getBootstrapDirectory(store), world.partitionCount(), DATABASE_MEMORY_BYTES);
    }

    /** Reads {@code partition} once for all of {@code targets} that lack it. */
    private RestorePoint.Subtotals loadPartition(int partition, List<Target> targets, LoadPlan plan, Runnable onLoaded)
            throws IOException {
        try (var resources = new ResourceStack()) {
            var importers = new LinkedHashMap<Target, PartitionImporter>();
            for (Target target : targets) {
                if (!Files.exists(target.getResultFile(partition))) {
                    var importer = new PartitionImporter(target.rows(), world, partition);
                    resources.addResource(importer::close);
                    importers.put(target, importer);
                }
            }
            if (!importers.isEmpty()) {
                importPartition(partition, importers, plan);
            }
        }
        targets.forEach(_ -> onLoaded.run());
        return SUBTOTALS_CODEC.decode(DurableFiles.readBytes(targets.getFirst().getResultFile(partition)));
    }

    private void importPartition(int partition, SequencedMap<Target, PartitionImporter> importers, LoadPlan plan)
            throws IOException {
        List<ResourceId> bannedRecordIds = plan.pendingPlayerIds().stream()
                .map(ResourceId::ofPlayer)
                .filter(recordId -> world.getPartition(recordId) == partition)
                .toList();
        var output = new PartitionOutput(bannedRecordIds, image -> {
            for (PartitionImporter importer : importers.values()) {
                importer.addResource(image);
            }
        });
        RestorePoint.Subtotals subtotals =
                point.replayPartition(partition, importers.firstEntry().getKey().progressDirectory(), output);
        byte[] expectedItems = SUBTOTAL_CODEC.encode(subtotals.result());
        for (Map.Entry<Target, PartitionImporter> entry : importers.entrySet()) {
            if (!Arrays.equals(SUBTOTAL_CODEC.encode(entry.getValue().completeCopy()), expectedItems)) {
                throw new BackupException("a copy has other items than were written to it: partition=" + partition);
            }
            DurableFiles.replaceFile(
                    entry.getKey().getResultFile(partition),
                    new ByteArrayInputStream(SUBTOTALS_CODEC.encode(subtotals)));
        }
    }

    private List<Integer> listPartitions(NodeId store) {
        PartitionMap recordedMap = InitialMapFile.readMap(new FileDisk(directory.getPendingRestoreDirectory(store)))
                .orElse(map);
        return IntStream.range(0, world.partitionCount())
                .filter(partition ->
                        recordedMap.assignments().get(partition).servingStores().contains(store))
                .boxed()
                .toList();
    }
}
