package dev.wildhearth.simulator.rules;

import static dev.wildhearth.client.Actions.createPosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Teleport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Block updates, block data, teleports and the movement check on a whole cluster. All durations are simulated. */
class BlockRuleAndMovementTest {
    private static final int ACTION_ID = 1000;
    private static final int WIRE = 500;
    private static final String POWER_KEY = "client/power";
    private static final long PLAYER_ID = PlayerTransport.FIRST_ORDINARY_PLAYER_ID;

    private final List<Long> powerTicks = new ArrayList<>();
    private Consumer<Transaction> actionBody = _ -> {};
    private final TestCluster cluster = PluginAssembly.startCluster(SimulationSettings.DEFAULTS, registry -> {
        registry.addAction(
                ACTION_ID, PluginAssembly.createRule((_, _) -> {}, (_, transaction) -> actionBody.accept(transaction)));
        registry.addBlockRule(1001, Set.of(WIRE), this::updateWire);
        registry.enableMovementCheck();
    });
    private final PlayerClient administrator = cluster.logIn(1);

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void signalMovesOneBlockPerTickAcrossChunksAndAreas() {
        startSignal();

        waitForPower(administrator, 159);

        assertThat(powerTicks).hasSize(59).doesNotHaveDuplicates();
        assertThat(powerTicks.getLast() - powerTicks.getFirst()).isEqualTo(58);
        assertThat(administrator.getView().getBlockData(toPosition(159))).containsOnlyKeys(POWER_KEY);
        cluster.assertInvariantsHold();
    }

    @Test
    void signalContinuesAfterPowerLossAndReachesNewViewer() {
        startSignal();
        cluster.runMillis(500);

        cluster.restartAfterPowerLoss();

        waitForPower(administrator, 159);
        PlayerClient viewer = cluster.logIn(2);
        viewer.getSdk().moveTo(toPosition(150));
        waitForPower(viewer, 159);
        assertThat(viewer.getView().getBlockData(toPosition(159))).containsOnlyKeys(POWER_KEY);
        cluster.assertInvariantsHold();
    }

    @Test
    void teleportedPlayerCannotPassWallByMovingOrReconnecting() {
        update(transaction -> {
            IntStream.range(0, 900)
                    .forEach(index ->
                            transaction.setBlock(new BlockPosition(103, 205 + index / 30, 25 + index % 30), 1));
            transaction.teleportPlayer(PLAYER_ID, toBlock(100));
        });
        WildhearthClient player = cluster.logIn(PLAYER_ID).getSdk();
        cluster.runMillis(500);
        assertThat(player.getPosition()).contains(toPosition(100));

        player.moveTo(toPosition(105));
        cluster.runMillis(500);
        assertThat(player.getPosition()).contains(toPosition(102));

        player.moveTo(toPosition(105));
        cluster.restartAfterPowerLoss();
        cluster.waitUntil(() -> player.getPosition().equals(Optional.of(toPosition(102))));
    }

    @Test
    void teleportRejectsEditThatWasMadeBeforeIt() {
        PlayerClient player = cluster.logIn(PLAYER_ID);
        actionBody = transaction -> transaction.teleportPlayer(PLAYER_ID, toBlock(100));

        var _ = player.getSdk().submitAsync(PluginAssembly.createAction(ACTION_ID, 0));
        EditResult staleResult = cluster.runEdit(player, PluginAssembly.createAction(ACTION_ID, 0));

        assertThat(staleResult.reason()).isEqualTo(Teleport.STALE_POSITION.reason());
        cluster.waitUntil(() -> player.getSdk().getPosition().equals(Optional.of(toPosition(100))));
        actionBody = _ -> {};
        cluster.runMillis(500);
        player.getSdk().moveTo(toPosition(101));
        cluster.saveEdit(player, PluginAssembly.createAction(ACTION_ID, 0));
        assertThat(player.getSdk().getPosition()).contains(toPosition(101));
    }

    @Test
    void loginAtDestinationCompletesTeleport() {
        PlayerClient player = cluster.logIn(PLAYER_ID);
        update(transaction -> transaction.teleportPlayer(PLAYER_ID, toBlock(100)));
        cluster.waitUntil(() -> player.getSdk().getPosition().equals(Optional.of(toPosition(100))));
        actionBody = _ -> {};
        cluster.runMillis(1000);

        cluster.restartAfterPowerLoss();
        cluster.waitUntil(player.getSdk()::isConnected);
        cluster.runMillis(1000);
        player.getSdk().moveTo(toPosition(101));

        assertThat(cluster.runEdit(player, PluginAssembly.createAction(ACTION_ID, 0))
                        .reason())
                .isEmpty();
    }

    private void updateWire(BlockPosition position, Transaction transaction) {
        CustomData data = transaction.getBlockData(position);
        byte[] power = transaction.getBlockData(toBlock(position.x() - 1)).getValue(POWER_KEY);
        if (power.length > data.getValue(POWER_KEY).length) {
            data.setValue(POWER_KEY, power);
            data.setValue("private", power);
            // A restarted run is recorded once.
            if (powerTicks.size() == position.x() - 101) {
                powerTicks.add(transaction.getCurrentTick());
            }
        }
    }

    private void startSignal() {
        administrator.getSdk().moveTo(toPosition(150));
        update(transaction -> IntStream.range(100, 160).forEach(x -> transaction.setBlock(toBlock(x), WIRE)));
        cluster.runMillis(1000);
        update(transaction -> transaction.getBlockData(toBlock(100)).setValue(POWER_KEY, new byte[] {1}));
    }

    private void waitForPower(PlayerClient viewer, int x) {
        cluster.waitUntil(() -> viewer.getView().getBlockData(toPosition(x)).containsKey(POWER_KEY));
    }

    private void update(Consumer<Transaction> body) {
        actionBody = body;
        cluster.saveEdit(administrator, PluginAssembly.createAction(ACTION_ID, 0));
    }

    private static BlockPosition toBlock(int x) {
        return new BlockPosition(x, 220, 40);
    }

    private static Position toPosition(int x) {
        return createPosition(x, 220, 40);
    }
}
