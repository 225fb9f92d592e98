package dev.wildhearth.backup;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A world whose batch at each position gives two players that many items, and is stamped that many intervals after the start. */
final class InMemoryWorld implements ChangeSource {
    static final WorldSettings WORLD = new WorldSettings(7, 1, 64, 4, 0, 99);

    private final Instant startTime = Instant.now();
    private final List<List<ResourceDelta>> batches = new CopyOnWriteArrayList<>();
    private final ClusterDirectory directory;
    private final Duration batchInterval;
    volatile long trimmedPosition;

    InMemoryWorld(ClusterDirectory directory, Duration batchInterval) {
        this.directory = directory;
        this.batchInterval = batchInterval;
    }

    void appendEmptyBatches(int count) {
        batches.addAll(Collections.nCopies(count, List.of()));
    }

    void appendBatches(int count) {
        for (int index = 0; index < count; index++) {
            int position = batches.size() + 1;
            SortedMap<Long, Resource> resources = replayBatches(batches.size());
            batches.add(Stream.of(1 + position * 7 % 23, 100 + position % 3)
                    .map(playerId -> ResourceId.ofPlayer(playerId))
                    .map(id -> new ResourceDelta(
                            id,
                            resources
                                            .getOrDefault(id.value(), Resource.createInitial(id))
                                            .getVersion()
                                    + 1,
                            new FencingToken(1),
                            new ResourceDelta.Cause(1, position, 1, 2),
                            List.of(new Mutation.SetSlot(PlayerRecord.INVENTORY_KEY, 0, ItemStack.of(1, position)))))
                    .toList());
        }
    }

    Instant getTime(long position) {
        return startTime.plus(batchInterval.multipliedBy(position));
    }

    SortedMap<Long, Resource> replayBatches(long position) {
        var resources = new TreeMap<Long, Resource>();
        batches.stream()
                .limit(position)
                .flatMap(List::stream)
                .forEach(delta -> resources
                        .computeIfAbsent(delta.resourceId().value(), _ -> Resource.createInitial(delta.resourceId()))
                        .apply(delta));
        return resources;
    }

    AuditRecord createRecord(int position, IntPredicate isPartitionIncluded) {
        var deltas = new ByteWriter();
        batches.get(position - 1).stream()
                .filter(delta -> isPartitionIncluded.test(WORLD.getPartition(delta.resourceId())))
                .forEach(delta -> ResourceDelta.CODEC.write(deltas, delta));
        return new AuditRecord(position, getTime(position).toEpochMilli(), deltas.toByteArray());
    }

    @Override
    public WorldSettings getWorld() {
        return WORLD;
    }

    @Override
    public long fetchPosition() {
        return batches.size();
    }

    @Override
    public StoreAdminProtocol.AuditPage readChanges(StoreAdminProtocol.ReadChanges request) {
        int endPosition = (int) Math.min(request.endPosition(), request.afterPosition() + 4);
        return new StoreAdminProtocol.AuditPage(
                IntStream.rangeClosed((int) request.afterPosition() + 1, endPosition)
                        .mapToObj(position -> createRecord(position, partition -> partition == request.partition()))
                        .filter(record -> record.deltas().length > 0)
                        .toList(),
                trimmedPosition,
                Optional.of(AuditQuery.ofPositions(endPosition, request.endPosition()))
                        .filter(_ -> endPosition < request.endPosition()));
    }

    @Override
    public Manifest writeFullBackup(Path outputDirectory) throws IOException {
        long position = fetchPosition();
        var snapshot = new Snapshot(WORLD, position, replayBatches(position).values());
        return new BackupWriter(snapshot, directory, 1 << 20, 2, (_, _, _) -> {}).writeBackup(outputDirectory);
    }

    @Override
    public int getThreadCount() {
        return 3;
    }

    private record Snapshot(WorldSettings world, long position, Collection<Resource> resources)
            implements WorldSnapshot {
        @Override
        public StoreAdminProtocol.ExportPage exportPage(int partition, long startKey) {
            return new StoreAdminProtocol.ExportPage(
                    streamResources(partition).map(ResourceImage::of).toList(), Optional.empty());
        }

        @Override
        public ItemCounter.Subtotal countItems(int partition) {
            var counter = new ItemCounter();
            streamResources(partition).forEach(counter::addResource);
            return counter.toSubtotal();
        }

        @Override
        public void copyPlugins(Path outputDirectory) {}

        private Stream<Resource> streamResources(int partition) {
            return resources.stream().filter(resource -> world.getPartition(resource.getId()) == partition);
        }
    }
}
