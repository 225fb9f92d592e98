package dev.wildhearth.simulator.view;

import static dev.wildhearth.simulator.TestCluster.createStone;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.PredictedView;
import dev.wildhearth.client.WorldView;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.PlayerUpdate;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A player has chests open that reach the gateway from different stores, while items move between them. */
class ItemViewConsistencyTest {
    private static final int AREA_SIDE_BLOCKS = AreaId.SIDE_CHUNKS * BlockPosition.CHUNK_SIDE;
    private static final List<Position> CHESTS = IntStream.range(0, 8)
            .mapToObj(index -> Actions.createPosition(index / 2 * AREA_SIDE_BLOCKS, 240, index % 2 * AREA_SIDE_BLOCKS))
            .toList();
    private static final int INITIAL_COUNT = 300;
    private static final int TOTAL_COUNT = INITIAL_COUNT * (CHESTS.size() + 1);

    @Test
    void showsConstantTotalDuringTransfersOfAllGateways() {
        try (var cluster = new TestCluster()) {
            var observer = new Observer(cluster);
            List<PlayerClient> neighbors = List.of(cluster.startClient(2, 0), cluster.startClient(3, 1));
            cluster.simulation.getNetwork().setDelay(Duration.ofNanos(100_000), Duration.ofMillis(5));
            var random = new Random(1);

            for (int step = 0; step < 400; step++) {
                for (PlayerClient neighbor : neighbors) {
                    int sourceIndex = random.nextInt(CHESTS.size());
                    Position target = CHESTS.get((sourceIndex + random.nextInt(1, CHESTS.size())) % CHESTS.size());
                    var _ = neighbor.getSdk()
                            .submitAsync(Actions.transferItems(CHESTS.get(sourceIndex), target, createStone(1)));
                }
                Position chest = CHESTS.get(random.nextInt(CHESTS.size()));
                if (step % 5 == 0) {
                    var _ = observer.client.getSdk().submitAsync(Actions.exchangeItems(chest, createStone(1), null));
                }
                if (step % 20 == 7) {
                    observer.client.getSdk().closeContainer(chest);
                    observer.client.getSdk().openContainer(chest);
                }
                cluster.runMillis(20);
            }

            cluster.assertInvariantsHold();
            assertThat(observer.totals).hasSizeGreaterThan(100).containsOnly(TOTAL_COUNT);
        }
    }

    @Test
    void ownInventoryChangeNeverFollowsItsReplyWhileChestsChange() {
        try (var cluster = new TestCluster()) {
            var observer = new Observer(cluster);

            depositWhileChestsChange(cluster, observer);

            // A store can deliver the change before the reply arrives, so it may be in an earlier frame.
            long includedNumber = 0;
            int replyCount = 0;
            for (ServerFrame frame : observer.frames) {
                for (PlayerUpdate update : frame.getPlayerUpdatesList()) {
                    includedNumber = update.getLastSequenceNumber();
                }
                for (EditReply reply : frame.getEditRepliesList()) {
                    assertThat(includedNumber).as("last edit in the inventory").isEqualTo(reply.getSequenceNumber());
                    replyCount++;
                }
            }
            assertThat(replyCount).isEqualTo(50);
        }
    }

    /** The stores' delay exceeds the network's jitter, so no store delivers a change before its reply. */
    @Test
    void ownInventoryChangeSharesFrameWithReplyThatPrecedesStores() {
        try (var cluster = new TestCluster()) {
            var observer = new Observer(cluster);
            for (NodeId storeId : cluster.servers.getNodeIds(Role.CHUNKSTORE)) {
                cluster.simulation.getNetwork().setIngressDelay(storeId, Duration.ofMillis(5));
            }

            depositWhileChestsChange(cluster, observer);

            assertThat(observer.frames)
                    .filteredOn(frame -> frame.getEditRepliesCount() > 0)
                    .hasSize(50)
                    .allMatch(frame -> frame.getPlayerUpdatesCount() == 1);
        }
    }

    @Test
    void predictsDepositOnceIfItsChangePrecedesItsReply() {
        try (var cluster = new TestCluster()) {
            var view = new PredictedView();
            var shownCounts = new HashSet<List<Integer>>();
            Position chest = CHESTS.getFirst();
            PlayerClient client = cluster.startClient(
                    1,
                    ClientSettings.DEFAULTS.withViewRadiusChunks(0).withInitialGatewayIndex(0),
                    view,
                    new ClientListener() {
                        @Override
                        public void onFrame(ServerFrame frame, int frameBytes) {
                            shownCounts.add(List.of(
                                    countItems(view.getInventory()),
                                    countItems(view.getContainer(chest).orElse(List.of()))));
                        }
                    });
            cluster.saveEdit(client, Actions.grantItems(List.of(createStone(INITIAL_COUNT)), 0, 0));
            cluster.saveEdit(client, Town.installChest(chest, INITIAL_COUNT, 0));
            client.getSdk().openContainer(chest);
            cluster.runMillis(500);
            shownCounts.clear();
            Fault replyDelay = cluster.links.blockOneWay(
                    cluster.servers.getNodeIds(Role.WORKER), cluster.servers.getNodeIds(Role.GATEWAY));

            var result = client.getSdk().submitAsync(Actions.exchangeItems(chest, createStone(1), null));
            cluster.waitUntil(() -> countItems(view.getConfirmedView().getInventory()) == INITIAL_COUNT - 1);
            assertThat(result).isNotDone();
            replyDelay.reversal().run();
            cluster.waitUntil(result::isDone);

            assertThat(shownCounts).containsExactly(List.of(INITIAL_COUNT - 1, INITIAL_COUNT + 1));
            assertThat(view.getPredictedEditCount()).isZero();
        }
    }

    /** The observer makes 50 deposits in the first chest, while a player of another gateway changes the other chests. */
    private static void depositWhileChestsChange(TestCluster cluster, Observer observer) {
        PlayerClient neighbor = cluster.startClient(2, 1);

        for (int step = 0; step < 200; step++) {
            var _ = neighbor.getSdk()
                    .submitAsync(Actions.transferItems(
                            CHESTS.get(1 + step % 7), CHESTS.get(1 + (step + 1) % 7), createStone(1)));
            if (step % 4 == 0) {
                var _ = observer.client
                        .getSdk()
                        .submitAsync(Actions.exchangeItems(CHESTS.getFirst(), createStone(1), null));
            }
            cluster.runMillis(13);
        }
        cluster.runMillis(200);
    }

    private static int countItems(List<Items> slots) {
        return slots.stream().mapToInt(Items::getCount).sum();
    }

    /** Records the item total of each frame after which all chests are open. */
    private static final class Observer implements ClientListener {
        final WorldView view = new WorldView();
        final List<Integer> totals = new ArrayList<>();
        final List<ServerFrame> frames = new ArrayList<>();
        final PlayerClient client;

        Observer(TestCluster cluster) {
            client = cluster.startClient(
                    1, ClientSettings.DEFAULTS.withViewRadiusChunks(0).withInitialGatewayIndex(0), view, this);
            cluster.saveEdit(client, Actions.grantItems(List.of(createStone(INITIAL_COUNT)), 0, 0));
            for (Position chest : CHESTS) {
                cluster.saveEdit(client, Town.installChest(chest, INITIAL_COUNT, 0));
                client.getSdk().openContainer(chest);
            }
            cluster.runMillis(500);
            totals.clear();
            frames.clear();
        }

        int countChestItems(Position chest) {
            return countItems(view.getContainer(chest).orElseThrow());
        }

        @Override
        public void onFrame(ServerFrame frame, int frameBytes) {
            frames.add(frame);
            if (CHESTS.stream().allMatch(chest -> view.getContainer(chest).isPresent())) {
                totals.add(countItems(view.getInventory())
                        + CHESTS.stream().mapToInt(this::countChestItems).sum());
            }
        }
    }
}
