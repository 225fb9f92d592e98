package dev.wildhearth.simulator;

import static dev.wildhearth.simulator.TestCluster.createStone;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.WorldView;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.testing.KnownBug;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A player has chests in several partitions open, while a player of another gateway transfers items between them. */
class PartialEditViewTest {
    private static final int AREA_SIDE_BLOCKS = AreaId.SIDE_CHUNKS * BlockPosition.CHUNK_SIDE;
    private static final List<Position> CHESTS = IntStream.range(0, 8)
            .mapToObj(index -> Actions.createPosition(index / 2 * AREA_SIDE_BLOCKS, 240, index % 2 * AREA_SIDE_BLOCKS))
            .toList();

    @Test
    @KnownBug(id = "client-46", failure = "item totals of the view")
    void showsConstantTotalWhileOneStoreLags() {
        try (var cluster = new TestCluster()) {
            var view = new WorldView();
            var totals = new HashSet<Integer>();
            PlayerClient observer = cluster.startClient(
                    1,
                    ClientSettings.DEFAULTS.withViewRadiusChunks(0).withInitialGatewayIndex(0),
                    view,
                    new ClientListener() {
                        @Override
                        public void onFrame(ServerFrame frame, int frameBytes) {
                            totals.add(countItems(view));
                        }
                    });
            for (Position chest : CHESTS) {
                cluster.saveEdit(observer, Town.installChest(chest, 100, 0));
                observer.getSdk().openContainer(chest);
            }
            PlayerClient neighbor = cluster.startClient(2, 1);
            cluster.waitUntil(() -> countItems(view) == 100 * CHESTS.size());
            totals.clear();

            for (NodeId store : cluster.servers.getNodeIds(Role.CHUNKSTORE)) {
                Fault lag = cluster.links.blockOneWay(List.of(store), List.of(new NodeId(Role.GATEWAY, 0)));
                cluster.saveEdits(
                        neighbor,
                        CHESTS.stream()
                                .skip(1)
                                .map(target -> Actions.transferItems(CHESTS.getFirst(), target, createStone(1)))
                                .toList());
                cluster.runMillis(1000);
                lag.reversal().run();
                cluster.runMillis(1000);
            }

            cluster.assertInvariantsHold();
            assertThat(totals).as("item totals of the view").containsExactly(100 * CHESTS.size());
        }
    }

    private static int countItems(WorldView view) {
        return CHESTS.stream()
                .flatMap(chest -> view.getContainer(chest).orElse(List.of()).stream())
                .mapToInt(Items::getCount)
                .sum();
    }
}
