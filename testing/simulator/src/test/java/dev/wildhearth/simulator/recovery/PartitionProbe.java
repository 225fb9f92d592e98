package dev.wildhearth.simulator.recovery;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Finds what players experience: for each partition, a new player of that partition logs in and edits one of its chunks. */
final class PartitionProbe {
    private final TestCluster cluster;
    private final WorldSettings world;
    private final RandomGenerator random;
    private long lastPlayerId;
    private int nextHeight = Town.BUILDING_HEIGHT;

    PartitionProbe(TestCluster cluster) {
        this.cluster = cluster;
        world = cluster.servers.getSettings().world();
        random = cluster.simulation.getRandom();
    }

    /** Returns the partitions whose edit is not saved within {@code timeout}. Each player also gets {@code itemTypeCount} items. */
    Set<Integer> findFailingPartitions(Duration timeout, int itemTypeCount) {
        Set<Integer> failingPartitions = new TreeSet<>();
        List<PlayerClient> players = new ArrayList<>();
        List<Items> items = IntStream.range(0, itemTypeCount)
                .mapToObj(index -> Actions.createItems(1001 + index, 1))
                .toList();
        nextHeight++;
        for (int partition = 0; partition < world.partitionCount(); partition++) {
            failingPartitions.add(partition);
            PlayerClient player = startPlayer(partition, timeout);
            players.add(player);
            if (random.nextBoolean()) {
                player.getSdk().submit(Actions.grantItems(items, 1000, 64), _ -> {});
            }
            submitEdit(player, Town.installChest(drawPosition(partition), 1, 0), partition, failingPartitions);
        }
        cluster.simulation.runUntil(failingPartitions::isEmpty, timeout);
        Set<Integer> result = new TreeSet<>(failingPartitions);
        failingPartitions.clear();
        players.forEach(player -> player.getSdk().close());
        return result;
    }

    private PlayerClient startPlayer(int partition, Duration timeout) {
        do {
            lastPlayerId++;
        } while (world.getPartition(ResourceId.ofPlayer(lastPlayerId)) != partition);
        int gatewayIndex =
                random.nextInt(cluster.servers.getNodeIds(Role.GATEWAY).size());
        return cluster.startClient(
                lastPlayerId,
                ClientSettings.DEFAULTS
                        .withViewRadiusChunks(1)
                        .withInitialGatewayIndex(gatewayIndex)
                        .withEditTimeout(timeout.multipliedBy(2)));
    }

    /** Repeats an edit that has expired while it waited for a resource. */
    private void submitEdit(PlayerClient player, Action edit, int partition, Set<Integer> failingPartitions) {
        player.getSdk().submit(edit, result -> {
            if (result.isSaved()) {
                failingPartitions.remove(partition);
            } else if (failingPartitions.contains(partition)) {
                submitEdit(player, edit, partition, failingPartitions);
            }
        });
    }

    private Position drawPosition(int partition) {
        int sideChunks = SimulationSettings.WORLD_SIDE_CHUNKS;
        while (true) {
            int chunkIndex = random.nextInt(sideChunks * sideChunks);
            if (world.getPartition(ResourceId.ofChunk(chunkIndex % sideChunks, chunkIndex / sideChunks)) == partition) {
                return TestCluster.createChunkPosition(chunkIndex, nextHeight);
            }
        }
    }
}
