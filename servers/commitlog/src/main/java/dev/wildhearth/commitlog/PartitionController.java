package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.InitialMapFile;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.log.PartitionMap.Move;
import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs on the leader, and proposes the first partition map and each step of every move. */
final class PartitionController {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionController.class);

    private final Leadership leadership;
    private final PartitionTable partitions;
    private final Disk disk;
    private final Topology topology;
    private final StoreLiveness liveness;
    private final int maxConcurrentMoves;

    /** By partition, the log position when its joining copy became complete. The copy serves once it has flushed that. */
    private final Map<Integer, Long> catchUpPositions = new HashMap<>();

    PartitionController(
            Leadership leadership,
            PartitionTable partitions,
            NodeContext context,
            StoreLiveness liveness,
            int maxConcurrentMoves) {
        this.leadership = leadership;
        this.partitions = partitions;
        disk = context.disk();
        topology = context.topology();
        this.liveness = liveness;
        this.maxConcurrentMoves = maxConcurrentMoves;
    }

    void onLeadershipGained() {
        catchUpPositions.clear();
        proposeChanges();
    }

    void proposeChanges() {
        if (partitions.getPartition(0).getCopies().isEmpty()) {
            if (!topology.getNodes(Role.CHUNKSTORE).isEmpty()) {
                PartitionMap map = InitialMapFile.readMap(disk)
                        .orElseGet(() -> PartitionMap.createInitial(topology, partitions.getPartitionCount()));
                leadership.proposeCommand(new LogCommand.InitializeMap(map));
            }
            return;
        }
        Set<NodeId> memberStores = liveness.listMemberStores();
        for (int index = 0; index < partitions.getPartitionCount(); index++) {
            advanceMove(index, memberStores);
        }
        for (LogCommand.StartMove command :
                new MovePlanner(partitions, topology, liveness).planMoves(maxConcurrentMoves)) {
            LOGGER.info("starting a move: partition={} move={}", command.partition(), command.move());
            catchUpPositions.remove(command.partition());
            leadership.proposeCommand(command);
        }
    }

    private void advanceMove(int index, Set<NodeId> memberStores) {
        Partition partition = partitions.getPartition(index);
        Move move = partition.getAssignment().move().orElse(null);
        if (move == null) {
            return;
        }
        Partition.Copy copy = partition.getCopy(move.joiningStore());
        boolean isComplete = partition.isComplete(copy);
        boolean hasSource = !partition.getAssignment().servingStores().stream().allMatch(liveness::isSilent);
        if (!memberStores.contains(copy.store()) || liveness.isSilent(copy.store()) || !(isComplete || hasSource)) {
            // A move that cannot progress must not count against the limit on concurrent moves.
            leadership.proposeCommand(new LogCommand.CancelMove(index, move));
        } else if (isComplete
                && copy.position() >= catchUpPositions.computeIfAbsent(index, _ -> partitions.getPosition())) {
            leadership.proposeCommand(new LogCommand.FinishMove(index, move));
        }
    }
}
