package dev.wildhearth.evidence;

import dev.wildhearth.checker.format.EvidenceFiles;
import dev.wildhearth.checker.format.StorageManifest;
import dev.wildhearth.checker.format.StorageManifest.Partition;
import dev.wildhearth.checker.format.StorageManifest.Replica;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.StoreAdminClient;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Copies audit trails and exports from the chunk stores to an evidence directory. It never waits for the network, so a
 * simulation can run it with a direct executor.
 */
final class StorageCollector {
    private static final int MIN_CONCURRENT_PARTITIONS = 32;

    private final StoreAdminClient stores;
    private final WorldSettings world;
    private final List<List<NodeId>> storesByPartition;
    private final Executor executor;
    private final StorageConverter converter;

    /**
     * Creates a collector.
     *
     * @param storesByPartition the stores that serve each partition
     * @param executor converts and compresses the evidence
     */
    StorageCollector(
            StoreAdminClient stores, WorldSettings world, List<List<NodeId>> storesByPartition, Executor executor) {
        this.stores = stores;
        this.world = world;
        this.storesByPartition = storesByPartition;
        this.executor = executor;
        converter = new StorageConverter(world);
    }

    /** Exports the world at a marker before the run. Returns the number of exported chunks. */
    CompletableFuture<Long> collectInitialState(Path directory, long markerPosition) {
        var chunkCount = new AtomicLong();
        Path stateDirectory = directory.resolve(EvidenceFiles.INITIAL_STATE);
        return collectPartitions(partition -> {
                    // The first copies of all partitions are in one zone.
                    List<NodeId> copies = storesByPartition.get(partition);
                    NodeId store = copies.get(Math.floorMod(HashCommon.murmurHash3(partition), copies.size()));
                    var replica = new Replica(store.toString(), partition, 0);
                    return writeReplica(
                                    stateDirectory,
                                    replica,
                                    writer -> stores.exportAbbreviated(store, partition, markerPosition, image -> {
                                        chunkCount.addAndGet(image.resourceId().isChunk() ? 1 : 0);
                                        writer.addImage(image, StorageConverter::convertInitialImage);
                                    }))
                            .thenApply(_ -> new Partition(partition, 0, List.of(replica)));
                })
                .thenAccept(partitions -> new StorageManifest(
                                Verifier.WORLD_CODEC.encode(world), markerPosition, markerPosition, 1, partitions)
                        .writeTo(stateDirectory))
                .thenApply(_ -> chunkCount.get());
    }

    /** Collects each replica's export at a marker, and its trail since the initial state in {@code directory}, if any. */
    CompletableFuture<Void> collectFinalState(Path directory, long markerPosition, int expectedReplicaCount) {
        Path initialState = directory.resolve(EvidenceFiles.INITIAL_STATE);
        long startPosition = Files.exists(initialState)
                ? StorageManifest.readFrom(initialState).endPosition()
                : 0;
        Path stateDirectory = directory.resolve(EvidenceFiles.FINAL_STATE);
        var query = AuditQuery.ofPositions(startPosition, markerPosition);
        return collectPartitions(partition -> listReplicas(partition, query)
                        .thenCompose(replicas -> collectReplicas(stateDirectory, partition, replicas, query)))
                .thenAccept(partitions -> new StorageManifest(
                                Verifier.WORLD_CODEC.encode(world),
                                startPosition,
                                markerPosition,
                                expectedReplicaCount,
                                partitions)
                        .writeTo(stateDirectory));
    }

    private CompletableFuture<List<Partition>> collectPartitions(IntFunction<CompletableFuture<Partition>> collector) {
        // With fewer partitions in progress than there are stores, some disks would be idle.
        int concurrentCount = Math.max(
                MIN_CONCURRENT_PARTITIONS,
                Math.toIntExact(storesByPartition.stream()
                        .flatMap(List::stream)
                        .distinct()
                        .count()));
        var partitions = new ArrayList<CompletableFuture<Partition>>();
        IntStream.range(0, world.partitionCount())
                .forEach(partition -> partitions.add(
                        partition < concurrentCount
                                ? collector.apply(partition)
                                : partitions
                                        .get(partition - concurrentCount)
                                        .thenCompose(_ -> collector.apply(partition))));
        return joinAll(partitions);
    }

    /** Returns the partition's replicas, the one with the longest trail first. */
    private CompletableFuture<List<Replica>> listReplicas(int partition, AuditQuery query) {
        AuditQuery emptyQuery = query.withPositions(query.endPosition(), query.endPosition());
        return joinAll(storesByPartition.get(partition).stream()
                        .map(store -> stores.readAuditTrail(store, partition, emptyQuery, _ -> {})
                                .thenApply(
                                        trimmedPosition -> describeReplica(store, partition, query, trimmedPosition)))
                        .toList())
                .thenApply(replicas -> replicas.stream()
                        .sorted(Comparator.comparingLong(Replica::trimmedPosition))
                        .toList());
    }

    private Replica describeReplica(NodeId store, int partition, AuditQuery query, long trimmedPosition) {
        boolean isComplete = trimmedPosition <= Math.max(query.afterPosition(), world.getInitialCounter());
        return new Replica(store.toString(), partition, isComplete ? 0 : trimmedPosition);
    }

    private CompletableFuture<Partition> collectReplicas(
            Path stateDirectory, int partition, List<Replica> replicas, AuditQuery query) {
        // Retention may trim a trail while it is read, so each replica is described again afterwards.
        Replica[] readReplicas = new Replica[replicas.size()];
        return joinAll(IntStream.range(0, replicas.size())
                        .mapToObj(index -> writeReplica(stateDirectory, replicas.get(index), writer -> {
                            NodeId store = NodeId.parse(replicas.get(index).store());
                            return stores.readAuditTrail(
                                            store,
                                            partition,
                                            query,
                                            record -> writer.addAuditRecord(record, index == 0))
                                    .thenCompose(trimmedPosition -> {
                                        readReplicas[index] = describeReplica(store, partition, query, trimmedPosition);
                                        return stores.exportAbbreviated(
                                                store,
                                                partition,
                                                query.endPosition(),
                                                image -> writer.addImage(image, converter::convertFinalImage));
                                    });
                        }))
                        .toList())
                .thenApply(deltaCounts -> new Partition(
                        partition,
                        deltaCounts.stream().mapToLong(Long::longValue).sum(),
                        List.of(readReplicas)));
    }

    /** Returns the number of deltas that {@code reader} added to the replica's file. */
    private CompletableFuture<Long> writeReplica(
            Path stateDirectory, Replica replica, Function<ReplicaWriter, CompletableFuture<Void>> reader) {
        var writer = new ReplicaWriter(replica.resolveFile(stateDirectory), executor);
        CompletableFuture<Void> reading = reader.apply(writer);
        // The file is closed even if reading fails.
        return reading.handle((_, _) -> writer)
                .thenCompose(ReplicaWriter::closeFile)
                .thenCombine(reading, (deltaCount, _) -> deltaCount);
    }

    private static <T> CompletableFuture<List<T>> joinAll(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }
}
