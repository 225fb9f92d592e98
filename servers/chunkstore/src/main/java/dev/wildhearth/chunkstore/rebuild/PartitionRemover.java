package dev.wildhearth.chunkstore.rebuild;

import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.peer.PeerClient;
import dev.wildhearth.chunkstore.peer.PeerProtocol;
import dev.wildhearth.runtime.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes copies that are no longer assigned to this store. The local map may be stale, so it never suffices: every
 * store that it lists must confirm that it serves the partition, that its own map omits this store too, and that it has
 * flushed everything that this store had when it asked first.
 */
public final class PartitionRemover {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionRemover.class);

    private final StoreContext context;
    private final PeerClient client;

    /** The position of each copy that was unassigned at the previous check. */
    private Map<Partition, Long> previousPositions = new HashMap<>();

    public PartitionRemover(StoreContext context, PeerClient client) {
        this.context = context;
        this.client = client;
    }

    public void checkPartitions() {
        var positions = new HashMap<Partition, Long>();
        for (Partition partition : context.partitions().getAll()) {
            if (!partition.isAssigned && !context.getPeers(partition.index).isEmpty()) {
                positions.put(partition, partition.getPosition());
                Long previousPosition = previousPositions.get(partition);
                if (previousPosition != null) {
                    requestConfirmation(partition, previousPosition, context.getPeers(partition.index));
                }
            }
        }
        previousPositions = positions;
    }

    private void requestConfirmation(Partition partition, long minPosition, List<NodeId> peers) {
        client.sendRequest(peers.getFirst(), new PeerProtocol.Describe(partition.index), response -> {
            boolean isConfirmed = response instanceof PeerProtocol.Description description
                    && !description.isRequesterAssigned()
                    && description.flushedPosition() >= minPosition;
            if (!isConfirmed || partition.isAssigned || partition.isClosed()) {
                return;
            }
            if (peers.size() > 1) {
                requestConfirmation(partition, minPosition, peers.subList(1, peers.size()));
            } else {
                LOGGER.info("Deleting a copy that other stores have taken over: partition={}", partition.index);
                context.partitions().closePartition(partition);
                context.storage().submitCommand(rows -> Partition.deleteFrom(rows, partition.index), () -> {});
            }
        });
    }
}
