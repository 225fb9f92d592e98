package dev.wildhearth.simulator.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A block reads the adjacent chunk, copies its neighbor's input, and rejects each update without one. */
class RejectedBlockUpdateTest {
    private static final int PLACE_ID = 1000;
    private static final int SET_INPUT_ID = 1001;
    private static final int BLOCK_TYPE = 500;
    private static final Position POSITION = Actions.createPosition(32, 220, 40);
    private static final BlockPosition INPUT_POSITION = new BlockPosition(33, 220, 40);

    @Test
    void rejectionRemovesNoLaterNotification() {
        try (TestCluster cluster =
                PluginAssembly.startCluster(SimulationSettings.DEFAULTS, RejectedBlockUpdateTest::registerRules)) {
            PlayerClient player = cluster.logIn(1);
            player.getSdk().moveTo(POSITION);
            long tickNanos = Machine.Schedule.TICK_DURATION.toNanos();
            cluster.simulation.runFor(Duration.ofNanos(tickNanos - cluster.simulation.getNowNanos() % tickNanos));

            // Within one tick, worker 0 schedules the update, and worker 1 takes the adjacent chunk.
            cluster.saveEdit(player, cluster.routeToWorker(0, PluginAssembly.createAction(PLACE_ID, 0)));
            cluster.saveEdit(
                    player, cluster.routeToWorker(1, Town.installChest(Actions.createPosition(20, 220, 40), 1, 0)));
            // The update pins both chunks during its load, so the input waits until the rule has rejected the update.
            Fault loadDelay = cluster.links.blockBothWays(
                    List.of(TestCluster.getWorkerId(0)), cluster.servers.getNodeIds(Role.CHUNKSTORE));
            cluster.runMillis(100);
            var input =
                    cluster.startEdit(player, cluster.routeToWorker(1, PluginAssembly.createAction(SET_INPUT_ID, 0)));
            assertThat(input).isNotDone();
            loadDelay.reversal().run();
            cluster.waitUntilSaved(input);
            cluster.runMillis(5000);

            assertThat(player.getView().getBlockData(POSITION)).containsKey("client/output");
        }
    }

    private static void registerRules(GameRegistry registry) {
        BlockPosition block = TestCluster.toBlockPosition(POSITION);
        registry.addAction(
                PLACE_ID,
                PluginAssembly.createRule((_, _) -> {}, (_, transaction) -> transaction.setBlock(block, BLOCK_TYPE)));
        registry.addAction(
                SET_INPUT_ID,
                PluginAssembly.createRule(
                        (_, _) -> {},
                        (_, transaction) ->
                                transaction.getBlockData(INPUT_POSITION).setValue("input", new byte[] {1})));
        registry.addBlockRule(1002, Set.of(BLOCK_TYPE), (position, transaction) -> {
            var _ = transaction.getBlock(new BlockPosition(31, 220, 40));
            byte[] input = transaction.getBlockData(INPUT_POSITION).getValue("input");
            if (input.length == 0) {
                throw new RejectionException("no input");
            }
            transaction.getBlockData(position).setValue("client/output", input);
        });
    }
}
