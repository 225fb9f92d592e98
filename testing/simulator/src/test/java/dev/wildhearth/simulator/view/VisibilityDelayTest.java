package dev.wildhearth.simulator.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.gateway.routing.RoutingMode;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.NaturalBlocks;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The delay that timers and messages cause. CPU time is not simulated. */
class VisibilityDelayTest {
    private static final int PLAYER_COUNT = 16;
    private static final int EDITS_PER_PLAYER = 60;
    private static final Duration MAX_DELAY = Duration.ofMillis(200);

    private int checkedEditCount;

    @ParameterizedTest
    @EnumSource
    void showsSavedEditOnAllGatewaysWithin200Millis(RoutingMode routing) {
        try (var cluster = new TestCluster(SimulationSettings.DEFAULTS.withRouting(routing))) {
            List<PlayerClient> players = IntStream.range(0, PLAYER_COUNT)
                    .mapToObj(index -> cluster.startClient(index + 1, index % 2))
                    .toList();
            players.forEach(player -> cluster.saveEdit(
                    player, Actions.grantItems(List.of(TestCluster.createStone(EDITS_PER_PLAYER)), 0, 0)));
            cluster.waitUntil(
                    () -> players.stream().allMatch(player -> player.getView().getLoadedChunkCount() == 9));

            for (int index = 0; index < PLAYER_COUNT * EDITS_PER_PLAYER; index++) {
                Position block = Town.createPosition(index % 31 - 15, Town.BUILDING_HEIGHT, index % 32 - 16);
                players.get(index % PLAYER_COUNT)
                        .getSdk()
                        .submit(Actions.placeBlock(block, NaturalBlocks.STONE), result -> {
                            assertThat(result).matches(EditResult::isSaved);
                            cluster.servers
                                    .getAdminContext()
                                    .loop()
                                    .schedule(MAX_DELAY, () -> assertVisible(block, players));
                        });
                // The pauses cover edits that no later one flushes.
                cluster.runMillis(index % 50 == 0 ? 500 : 7);
            }

            cluster.waitUntil(() -> checkedEditCount == PLAYER_COUNT * EDITS_PER_PLAYER);
        }
    }

    private void assertVisible(Position block, List<PlayerClient> players) {
        assertThat(players)
                .allMatch(
                        player -> player.getView().getBlock(block).orElseThrow() == NaturalBlocks.STONE,
                        "shows the block");
        checkedEditCount++;
    }
}
