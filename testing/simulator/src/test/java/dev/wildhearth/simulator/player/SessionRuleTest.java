package dev.wildhearth.simulator.player;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.CustomData;
import dev.wildhearth.client.Actions;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.FaultSchedule;
import dev.wildhearth.simulator.undo.UndoOperator;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each rule appends a letter to the player's data: s for the spawn, i for a login and o for a logout. */
public class SessionRuleTest {
    public static final String KEY = "events";

    private static final long PLAYER_ID = 1;

    private final TestCluster cluster = PluginAssembly.startCluster(SimulationSettings.DEFAULTS, registry -> {
        registry.setSpawnRule(3000, transaction -> {
            appendEvent(transaction, "s");
            return new BlockPosition(700, 240, 700);
        });
        registry.addLoginRule(3001, transaction -> {
            appendEvent(transaction, "x");
            transaction.getActorInventory().addItems(ItemStack.of(NaturalBlocks.STONE, 1));
        });
        registry.addLoginRule(3002, transaction -> appendEvent(transaction, "i"));
        registry.addLogoutRule(3003, transaction -> appendEvent(transaction, "o"));
    });
    private final UndoOperator operator = new UndoOperator(cluster.servers);

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void runsEachRuleOnceAndSkipsOnlyTheOneThatFails() {
        PlayerClient client = cluster.logIn(PLAYER_ID);
        cluster.runMillis(500);
        assertThat(readEvents()).isEqualTo("si");
        assertThat(client.getSdk().getPosition()).contains(Actions.createPosition(700, 240, 700));
        client.getSdk().close();
        cluster.runMillis(500);
        assertThat(readEvents()).isEqualTo("sio");
        cluster.logIn(PLAYER_ID);
        cluster.runMillis(500);
        assertThat(readEvents()).isEqualTo("sioi");
        cluster.assertInvariantsHold();
    }

    @Test
    void runsAMissedLogoutWithTheNextLogin() {
        PlayerClient client = cluster.logIn(PLAYER_ID);
        cluster.servers.getNodes(Role.GATEWAY).forEach(ClusterNode::crashProcess);
        client.getSdk().close();
        cluster.restartAfterPowerLoss();
        assertThat(readEvents()).isEqualTo("si");
        cluster.logIn(PLAYER_ID);
        cluster.runMillis(500);
        assertThat(readEvents()).isEqualTo("sioi");
    }

    @Test
    void alternatesLoginsAndLogoutsUnderFaults() {
        Choices choices = cluster.servers.getChoices();
        var faults = new FaultSchedule(cluster.servers);
        var clients = new ArrayList<>(List.of(cluster.logIn(PLAYER_ID)));
        faults.startFaults();
        for (int count = 0; count < 150; count++) {
            cluster.simulation.runFor(choices.drawDuration(5, 1000));
            PlayerClient client = choices.drawElement(clients);
            switch (choices.random().nextInt(3)) {
                case 0 -> clients.add(cluster.startClient(PLAYER_ID, count % 2));
                case 1 -> client.getSdk().close();
                default -> client.getSdk().reconnect();
            }
            clients.removeIf(other -> other.isClosed() && !other.equals(clients.getLast()));
        }
        faults.stopFaults();
        clients.forEach(client -> client.getSdk().close());
        cluster.servers.waitUntilServing();
        cluster.logIn(PLAYER_ID);
        cluster.runMillis(500);
        assertThat(readEvents()).matches("si(oi){10,}");
    }

    private String readEvents() {
        return new String(
                operator.readResource(ResourceId.ofPlayer(PLAYER_ID)).getCustomValue(KEY), StandardCharsets.UTF_8);
    }

    /** It also uses a chunk, so that the rule is restarted. */
    public static void appendEvent(ActionTransaction transaction, String event) {
        CustomData data = transaction.getPlayerData(transaction.getActor().playerId());
        byte[] events =
                (new String(data.getValue(KEY), StandardCharsets.UTF_8) + event).getBytes(StandardCharsets.UTF_8);
        data.setValue(KEY, events);
        transaction.getChunkData(transaction.getActor().position()).setValue(KEY, events);
    }
}
