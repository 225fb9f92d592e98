package dev.wildhearth.simulator.player;

import static dev.wildhearth.client.Actions.createPosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.Transaction;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Teleport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An honest player in front of a wall at x=103, on a whole cluster. All durations are simulated. */
class MovementCheckTest {
    private static final int ACTION_ID = 1000;
    private static final long PLAYER_ID = PlayerTransport.FIRST_ORDINARY_PLAYER_ID;

    private final List<EditResult> results = new ArrayList<>();
    private Consumer<Transaction> actionBody = _ -> {};
    private final TestCluster cluster = PluginAssembly.startCluster(SimulationSettings.DEFAULTS, registry -> {
        registry.addAction(
                ACTION_ID, PluginAssembly.createRule((_, _) -> {}, (_, transaction) -> actionBody.accept(transaction)));
        registry.enableMovementCheck();
    });
    private final PlayerClient administrator = cluster.logIn(1);

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void acceptsOfflineWalkAroundWall() {
        WildhearthClient player = logInBeforeWall();

        player.reconnect();
        player.moveTo(createPosition(102, 220, 56));
        player.moveTo(createPosition(104, 220, 56));
        player.moveTo(createPosition(104, 220, 40));
        submitEdit(player);
        cluster.runMillis(5000);

        assertThat(player.getPosition()).contains(createPosition(104, 220, 40));
        assertThat(results).singleElement().matches(EditResult::isSaved);
    }

    @Test
    void acceptsOfflineWalkIntoUnloadedChunks() {
        WildhearthClient player = logInBeforeWall();

        player.reconnect();
        for (int x = 100; x >= 48; x -= 4) {
            player.moveTo(createPosition(x, 220, 40));
        }
        cluster.runMillis(5000);

        assertThat(player.getPosition()).contains(createPosition(48, 220, 40));
    }

    @Test
    void acceptsMoveThroughBlocksThatEarlierEditRemoves() {
        WildhearthClient player = logInBeforeWall();
        actionBody = transaction -> {
            transaction.setBlock(new BlockPosition(103, 220, 40), 0);
            transaction.setBlock(new BlockPosition(103, 221, 40), 0);
        };

        submitEdit(player);
        player.moveTo(createPosition(103, 220, 40));
        cluster.runMillis(2000);

        assertThat(player.getPosition()).contains(createPosition(103, 220, 40));
    }

    @Test
    void acceptsMoveThroughBlocksThatRetriedEditRemoves() {
        WildhearthClient player = logInBeforeWall();
        exhaustEditRate(player);
        actionBody = transaction -> {
            transaction.setBlock(new BlockPosition(103, 220, 40), 0);
            transaction.setBlock(new BlockPosition(103, 221, 40), 0);
        };

        submitEdit(player);
        cluster.runMillis(300);
        assertThat(results).as("results while the rate is exhausted").hasSize(1);
        player.moveTo(createPosition(103, 220, 40));
        submitEdit(player);
        cluster.waitUntil(() -> results.size() == 3);

        assertThat(results).map(EditResult::reason).containsOnly("");
        assertThat(player.getPosition()).contains(createPosition(103, 220, 40));
    }

    /** The delays cover the phases of the interval at which waiting frames are polled. */
    @ParameterizedTest
    @ValueSource(ints = {300, 305, 310, 315})
    void savesMovesAtLogoutAfterRetriedEdit(int moveDelayMillis) {
        WildhearthClient player = logInBeforeWall();
        actionBody = transaction ->
                transaction.getBlockData(new BlockPosition(103, 210, 40)).setValue("padding", new byte[500 << 10]);
        submitEdit(player);
        cluster.waitUntil(() -> results.size() == 1);
        actionBody = _ -> {};
        player.submit(PluginAssembly.createAction(ACTION_ID, 0), _ -> player.close());
        cluster.runMillis(moveDelayMillis);

        player.moveTo(createPosition(94, 220, 40));
        cluster.runMillis(10_000);

        assertThat(cluster.logIn(PLAYER_ID).getSdk().getPosition()).contains(createPosition(94, 220, 40));
    }

    @Test
    void rejectsEditBehindWall() {
        WildhearthClient player = logInBeforeWall();

        submitEdit(player);
        player.moveTo(createPosition(104, 220, 40));
        submitEdit(player);
        cluster.runMillis(2000);

        assertThat(player.getPosition()).contains(createPosition(102, 220, 40));
        assertThat(results).map(EditResult::isSaved).containsExactly(true, false);
    }

    @Test
    void rejectsEditFromBeforeTeleportDuringReconnection() {
        WildhearthClient player = logInBeforeWall();
        actionBody = transaction -> transaction.teleportPlayer(PLAYER_ID, new BlockPosition(200, 220, 40));
        var _ = administrator.getSdk().submitAsync(PluginAssembly.createAction(ACTION_ID, 0));

        player.reconnect();
        submitEdit(player);
        cluster.runMillis(3000);

        assertThat(results).map(EditResult::reason).containsExactly(Teleport.STALE_POSITION.reason());
    }

    @Test
    void doesNotReplayLoopThroughDoorThatWasClosedSince() {
        WildhearthClient player = logInBeforeWall();
        setDoor(0);
        player.moveTo(createPosition(104, 220, 40));
        player.moveTo(createPosition(102, 220, 40));
        setDoor(1);

        player.moveTo(createPosition(101, 220, 40));
        cluster.runMillis(2000);

        assertThat(player.getPosition()).contains(createPosition(101, 220, 40));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void staysBehindWallAfterCrashWithIncompleteHistory(boolean isCorrected) {
        WildhearthClient player = logInBeforeWall();
        walkTo(player, 102, 45);
        submitEdit(player);
        walkTo(player, 102, 56);
        walkTo(player, 104, 56);
        walkTo(player, 104, 45);
        if (isCorrected) {
            walkTo(player, 103, 45);
        } else {
            for (int moveCount = 1; moveCount <= 2100; moveCount++) {
                player.moveTo(createPosition(104 + moveCount % 2, 220, 45));
                cluster.runMillis(55);
            }
        }

        cluster.restartAfterPowerLoss();
        submitEdit(player);
        cluster.waitUntil(() -> results.size() == 2);

        assertThat(player.getPosition()).contains(createPosition(104, 220, 45));
        assertThat(results).allMatch(EditResult::isSaved);
    }

    @Test
    void staysBehindWallIfSaveAtCorrectionIsLost() {
        WildhearthClient player = logInBeforeWall();
        ClusterNode gateway = cluster.servers.getNodes(Role.GATEWAY).getFirst();
        cluster.links.blockOneWay(List.of(gateway.getId()), cluster.servers.getNodeIds(Role.WORKER));
        walkAroundWall(player);
        player.moveTo(createPosition(103, 220, 40));
        cluster.runMillis(100);

        gateway.crashProcess();
        submitEdit(player);
        cluster.waitUntil(() -> results.size() == 1);

        assertThat(player.getPosition()).contains(createPosition(104, 220, 40));
        assertThat(results).allMatch(EditResult::isSaved);
    }

    @Test
    void resumesBeforeOriginOfRetriedEdit() {
        WildhearthClient player = logInBeforeWall();
        setDoor(0);
        walkTo(player, 104, 40);
        walkTo(player, 102, 40);
        setDoor(1);
        exhaustEditRate(player);
        submitEdit(player);
        cluster.runMillis(100);
        walkAroundWall(player);

        player.reconnect();
        cluster.waitUntil(() -> results.size() == 2);
        cluster.runMillis(3000);

        assertThat(results).allMatch(EditResult::isSaved);
        assertThat(player.getPosition()).contains(createPosition(104, 220, 40));
    }

    @Test
    void staysBehindDoorThatWasClosedBeforeGatewayCrashed() {
        WildhearthClient player = logInBeforeWall();
        setDoor(0);
        walkTo(player, 104, 40);
        setDoor(1);

        cluster.restartAfterPowerLoss();
        submitEdit(player);
        cluster.waitUntil(() -> results.size() == 1);

        assertThat(player.getPosition()).contains(createPosition(104, 220, 40));
        assertThat(results).allMatch(EditResult::isSaved);
    }

    private void exhaustEditRate(WildhearthClient player) {
        // The cost of these bytes exhausts the player's edit rate.
        actionBody = transaction ->
                transaction.getBlockData(new BlockPosition(103, 210, 40)).setValue("padding", new byte[500 << 10]);
        submitEdit(player);
        cluster.waitUntil(() -> results.size() == 1);
        actionBody = _ -> {};
    }

    private void walkAroundWall(WildhearthClient player) {
        player.moveTo(createPosition(102, 220, 56));
        player.moveTo(createPosition(104, 220, 56));
        player.moveTo(createPosition(104, 220, 40));
        cluster.runMillis(100);
    }

    private void walkTo(WildhearthClient player, int x, int z) {
        player.moveTo(createPosition(x, 220, z));
        cluster.runMillis(2000);
    }

    private void setDoor(int blockType) {
        actionBody = transaction -> {
            transaction.setBlock(new BlockPosition(103, 220, 40), blockType);
            transaction.setBlock(new BlockPosition(103, 221, 40), blockType);
        };
        cluster.saveEdit(administrator, PluginAssembly.createAction(ACTION_ID, 0));
        cluster.runMillis(500);
    }

    private void submitEdit(WildhearthClient player) {
        player.submit(PluginAssembly.createAction(ACTION_ID, 0), results::add);
    }

    private WildhearthClient logInBeforeWall() {
        actionBody = transaction -> {
            for (int index = 0; index < 900; index++) {
                transaction.setBlock(new BlockPosition(103, 205 + index / 30, 25 + index % 30), 1);
            }
            transaction.teleportPlayer(PLAYER_ID, new BlockPosition(102, 220, 40));
        };
        cluster.saveEdit(administrator, PluginAssembly.createAction(ACTION_ID, 0));
        actionBody = _ -> {};
        WildhearthClient player = cluster.logIn(PLAYER_ID).getSdk();
        cluster.runMillis(6000);
        return player;
    }
}
