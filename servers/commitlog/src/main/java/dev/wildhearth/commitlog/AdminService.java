package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.LeaderMessage;
import dev.wildhearth.cluster.log.LoadStep;
import dev.wildhearth.cluster.log.LogAdminRequest;
import dev.wildhearth.cluster.log.LogHead;
import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Appends markers, changes histories and reports the status of the storage tier. */
final class AdminService extends LeaderService<LogAdminRequest> {
    private final EventLoop loop;
    private final Topology topology;
    private final StoreLiveness liveness;
    private final HistoryCheck historyCheck;
    private final ArrivalClock arrivalClock;

    AdminService(
            Leadership leadership,
            LogStateMachine state,
            NodeContext context,
            StoreLiveness liveness,
            HistoryCheck historyCheck,
            ArrivalClock arrivalClock) {
        super(leadership, state);
        loop = context.loop();
        topology = context.topology();
        this.liveness = liveness;
        this.historyCheck = historyCheck;
        this.arrivalClock = arrivalClock;
    }

    @Override
    void handleRequest(Connection<LeaderMessage> connection, LogAdminRequest request) {
        switch (request) {
            case LogAdminRequest.AppendMarker(long requestId) ->
                leadership.proposeRequest(LogCommand.CODEC.encode(new LogCommand.AppendMarker(requestId)));
            case LogAdminRequest.AppendLoadStep(long requestId, int partition, LoadStep step) -> {
                if (partition < 0 || partition >= state.getPartitions().getPartitionCount()) {
                    closeConnection(connection);
                } else {
                    leadership.proposeRequest(LogCommand.CODEC.encode(
                            new LogCommand.AppendLoadStep(requestId, partition, LoadStep.CODEC.encode(step))));
                }
            }
            case LogAdminRequest.ChangePartition change -> {
                if (change.partition() < 0
                        || change.partition() >= state.getPartitions().getPartitionCount()) {
                    closeConnection(connection);
                } else {
                    leadership.proposeRequest(LogCommand.CODEC.encode(new LogCommand.ChangePartition(change)));
                }
            }
            case LogAdminRequest.FetchStatus(long requestId) ->
                leadership.confirmLeadership(
                        () -> connection.send(new LeaderMessage.StatusFetched(requestId, createStatus())));
            case LogAdminRequest.FetchLockWitness(long requestId) ->
                leadership.confirmHistory(
                        () -> connection.send(new LeaderMessage.LockWitnessFetched(requestId, state.getLockWitness())));
            case LogAdminRequest.FetchArrivalTimes(long requestId, long afterPosition, long endPosition) ->
                leadership.confirmHistory(() -> connection.send(new LeaderMessage.ArrivalTimesFetched(
                        requestId, state.getArrivals().listTimes(afterPosition, endPosition))));
            case LogAdminRequest.FetchHead(long requestId) -> {
                // Read before the confirmation, because a newer leader may save edits at any later time.
                long wallClockMillis = loop.getWallClockMillis();
                long clockId = arrivalClock.readClockId();
                leadership.confirmHistory(() -> connection.send(new LeaderMessage.HeadFetched(
                        requestId,
                        new LogHead(
                                state.getPartitions().getPosition(),
                                wallClockMillis,
                                state.getIncarnations().listStarts(),
                                state.getRollouts().listStarts(),
                                state.getLockWitness().worldMillis(),
                                clockId))));
            }
        }
    }

    int countUnderReplicatedPartitions() {
        int expectedCount = Math.clamp(topology.getTargetNodes(Role.CHUNKSTORE).size(), 1, PartitionMap.COPY_COUNT);
        return (int) state.getPartitions()
                .streamPartitions()
                .filter(partition -> partition.countCompleteServingCopies()
                        < Math.max(
                                expectedCount,
                                partition.getAssignment().servingStores().size()))
                .count();
    }

    private LogStatus createStatus() {
        PartitionTable partitions = state.getPartitions();
        Map<NodeId, List<Partition>> partitionsByStore = new TreeMap<>();
        topology.getNodes(Role.CHUNKSTORE).forEach(store -> partitionsByStore.put(store, new ArrayList<>()));
        for (Partition partition : partitions.streamPartitions().toList()) {
            for (Partition.Copy copy : partition.getCopies()) {
                partitionsByStore
                        .computeIfAbsent(copy.store(), _ -> new ArrayList<>())
                        .add(partition);
            }
        }
        return new LogStatus(
                partitions.getPosition(),
                partitions.getRetainedBytes(),
                partitions.getBudgetBytes(),
                state.getFenceEntryCount(),
                countUnderReplicatedPartitions(),
                partitions.listBlockedPartitions(),
                IntStream.range(0, partitions.getPartitionCount())
                        .filter(index -> partitions.getPartition(index).lacksCopy())
                        .boxed()
                        .toList(),
                partitions.getMap(),
                partitionsByStore.entrySet().stream()
                        .map(entry -> createStoreStatus(entry.getKey(), entry.getValue()))
                        .toList(),
                state.getHistories().listStoppedPartitions(),
                historyCheck.findWaitReason());
    }

    private LogStatus.Store createStoreStatus(NodeId store, List<Partition> partitions) {
        long[] positions = partitions.stream()
                .filter(partition -> partition.isComplete(partition.getCopy(store)))
                .mapToLong(partition -> partition.getCopy(store).position())
                .toArray();
        long flushedPosition = Arrays.stream(positions).min().orElse(0);
        List<Integer> intactPartitions = IntStream.range(
                        0, state.getPartitions().getPartitionCount())
                .filter(index -> state.getPartitions().getPartition(index).hasIntactCopy(store))
                .boxed()
                .toList();
        return new LogStatus.Store(
                store, liveness.isLive(store), partitions.size(), positions.length, flushedPosition, intactPartitions);
    }
}
