package dev.wildhearth.simulator.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.NamedRecord;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.testing.KnownBug;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.ResourceId;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A logout rule stores each player's stones, and a login rule returns them. A thief has taken some from a chest. */
class UndoSessionStorageTest {
    private static final long THIEF_ID = 1;
    private static final long OTHER_ID = 2;
    private static final int CREATE_ID = 3000;
    private static final int FILL_ID = 3001;
    private static final int STEAL_ID = 3002;
    private static final int LOGOUT_ID = 3004;
    private static final int LOOT_COUNT = 10;
    private static final int OWN_COUNT = 5;
    private static final String COUNT_KEY = "stored_count";
    private static final ItemStack STONE = ItemStack.of(1, 1);
    private static final ContainerSpec SPEC = new ContainerSpec(9, 64, ContainerSpec.NO_OWNER);
    private static final BlockPosition CHEST = new BlockPosition(100, 240, 100);

    enum Storage {
        RECORD,
        RECORD_WITH_COUNT,
        BLOCK_WITH_COUNT,
        SHARED_RECORD_WITH_COUNT
    }

    private Storage storage;
    private TestCluster cluster;
    private UndoOperator operator;

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"RECORD, 0", "RECORD, 2", "RECORD_WITH_COUNT, 1", "BLOCK_WITH_COUNT, 1"})
    void returnsStoredLootOnce(Storage newStorage, int laterSessionCount) {
        stealAndLogOut(newStorage, laterSessionCount);

        assertThat(undoThief().keptSessionEdits()).isEmpty();
        undoThief();

        assertThat(countStones(CHEST.getChunkId())).isEqualTo(LOOT_COUNT);
        assertThat(logInAndCountStones(THIEF_ID)).isEqualTo(OWN_COUNT);
        assertThat(logInAndCountStones(OTHER_ID)).isEqualTo(OWN_COUNT);
    }

    @Test
    void takesNoDepositOfAnotherPlayer() {
        stealAndLogOut(Storage.SHARED_RECORD_WITH_COUNT, 0);

        UndoReport report = undoThief();

        assertThat(report.keptSessionEdits())
                .extracting(UndoReport.KeptSessionEdit::ruleId)
                .containsExactly(LOGOUT_ID);
        assertThat(countStones(CHEST.getChunkId()) + logInAndCountStones(THIEF_ID))
                .isEqualTo(LOOT_COUNT + OWN_COUNT);
        assertThat(logInAndCountStones(OTHER_ID)).isEqualTo(OWN_COUNT);
    }

    @Test
    @KnownBug(id = "undo-70", failure = "stones in the chest")
    void returnsLootFromSharedRecord() {
        stealAndLogOut(Storage.SHARED_RECORD_WITH_COUNT, 0);

        undoThief();

        assertThat(countStones(CHEST.getChunkId())).as("stones in the chest").isEqualTo(LOOT_COUNT);
    }

    private void stealAndLogOut(Storage newStorage, int laterSessionCount) {
        storage = newStorage;
        cluster = PluginAssembly.startCluster(SimulationSettings.DEFAULTS, this::registerRules);
        operator = new UndoOperator(cluster.servers);
        PlayerClient other = cluster.logIn(OTHER_ID);
        cluster.saveEdit(other, PluginAssembly.createAction(CREATE_ID, 0));
        cluster.saveEdit(other, PluginAssembly.createAction(FILL_ID, LOOT_COUNT));
        logOut(other);
        PlayerClient thief = cluster.logIn(THIEF_ID);
        cluster.saveEdit(thief, PluginAssembly.createAction(STEAL_ID, LOOT_COUNT));
        logOut(thief);
        for (int index = 0; index < laterSessionCount; index++) {
            logOut(cluster.logIn(THIEF_ID));
        }
        assertThat(countStones(ResourceId.ofPlayer(THIEF_ID))).isZero();
    }

    private void registerRules(GameRegistry registry) {
        registry.addAction(CREATE_ID, PluginAssembly.createRule((_, _) -> {}, (_, transaction) -> {
            transaction.declareCreated(STONE.withCount(LOOT_COUNT + 2 * OWN_COUNT));
            transaction.getInventory(OTHER_ID).addItems(STONE.withCount(LOOT_COUNT + OWN_COUNT));
            transaction.getInventory(THIEF_ID).addItems(STONE.withCount(OWN_COUNT));
        }));
        registry.addAction(
                FILL_ID,
                PluginAssembly.createRule(
                        (_, _) -> {},
                        (count, transaction) -> moveStones(
                                transaction.getInventory(OTHER_ID), transaction.createContainer(CHEST, SPEC), count)));
        registry.addAction(
                STEAL_ID,
                PluginAssembly.createRule(
                        (_, _) -> {},
                        (count, transaction) -> moveStones(
                                transaction.getContainer(CHEST), transaction.getInventory(THIEF_ID), count)));
        registry.addLoginRule(3003, transaction -> {
            Inventory vault = getVault(transaction);
            byte[] value =
                    transaction.getPlayerData(transaction.getActor().playerId()).getValue(COUNT_KEY);
            long storedCount = value.length == 0 ? 0 : ByteBuffer.wrap(value).getInt();
            long count = vault.countItems(STONE);
            moveStones(
                    vault,
                    transaction.getActorInventory(),
                    storage == Storage.RECORD ? count : Math.min(count, storedCount));
        });
        registry.addLogoutRule(LOGOUT_ID, transaction -> {
            int count = (int) transaction.getActorInventory().countItems(STONE);
            moveStones(transaction.getActorInventory(), getVault(transaction), count);
            if (storage != Storage.RECORD) {
                transaction
                        .getPlayerData(transaction.getActor().playerId())
                        .setValue(COUNT_KEY, PluginAssembly.encodePayload(count));
            }
        });
    }

    private Inventory getVault(ActionTransaction transaction) {
        int playerId = (int) transaction.getActor().playerId();
        if (storage == Storage.BLOCK_WITH_COUNT) {
            var position = new BlockPosition(200 + playerId, 240, 100);
            return transaction.findContainer(position).orElseGet(() -> transaction.createContainer(position, SPEC));
        }
        NamedRecord record = transaction.getOrCreateRecord(
                storage == Storage.SHARED_RECORD_WITH_COUNT ? "vault" : "vault/" + playerId);
        return record.findContainer("items").orElseGet(() -> record.createContainer("items", SPEC));
    }

    private static void moveStones(Inventory source, Inventory target, long count) {
        if (count > 0) {
            source.moveItems(STONE.withCount((int) count), target);
        }
    }

    private void logOut(PlayerClient client) {
        client.getSdk().close();
        cluster.runMillis(1000);
    }

    private UndoReport undoThief() {
        return operator.revertEdits(UndoSelection.ofPlayers(List.of(THIEF_ID)));
    }

    private long logInAndCountStones(long playerId) {
        cluster.logIn(playerId);
        cluster.runMillis(500);
        return countStones(ResourceId.ofPlayer(playerId));
    }

    private long countStones(ResourceId resourceId) {
        return operator.readResource(resourceId).getContainers().values().stream()
                .flatMap(container -> container.getSlots().stream())
                .mapToLong(ItemStack::count)
                .sum();
    }
}
