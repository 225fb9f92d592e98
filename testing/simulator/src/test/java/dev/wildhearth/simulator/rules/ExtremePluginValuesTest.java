package dev.wildhearth.simulator.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.MachineTransaction;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.world.Audience;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.ResourceId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** No value from a plug-in causes an exception in the commit, storage or loading of its edit. */
class ExtremePluginValuesTest {
    private static final int ACTION_ID = 1000;
    private static final int MACHINE_ID = 1001;
    private static final int BLOCK_TYPE = 500;
    private static final BlockPosition POSITION = new BlockPosition(40, 220, 40);
    private static final Machine.Schedule EVERY_TICK = new Machine.Schedule(1, 0);
    private static final List<Long> PLAYER_IDS = List.of(Long.MIN_VALUE, -1L, ResourceId.MAX_PLAYER_ID, Long.MAX_VALUE);
    private static final List<String> STRINGS = List.of("", "\0\n\"\\", "\uD800", "\uFFFF".repeat(64));

    /** An exception whose {@link #getMessage} throws another one of its kind. */
    private static final class UnreadableError extends Error {
        private static final long serialVersionUID = 1;

        @Override
        public String getMessage() {
            throw new UnreadableError();
        }
    }

    /** The payload is the machine's owner. */
    private static final class OwnedMachineRule implements Rule<Long, MachineTransaction> {
        @Override
        public Long decodePayload(byte[] payload) {
            return ByteBuffer.wrap(payload).getLong();
        }

        @Override
        public OptionalLong findOwner(Long ownerId) {
            return OptionalLong.of(ownerId);
        }

        @Override
        public void apply(Long ownerId, MachineTransaction transaction) {
            BlockPosition position = transaction.getMachinePosition();
            transaction.setBlock(position, transaction.getBlock(position) == 1 ? 2 : 1);
        }
    }

    private Consumer<Transaction> actionBody = _ -> {};

    private final TestCluster cluster = PluginAssembly.startCluster(SimulationSettings.DEFAULTS, this::registerRules);
    private final PlayerClient player = cluster.logIn(1);

    /** {@link TestCluster#close} fails if a node has terminated, or a worker has caught an unexpected exception. */
    @AfterEach
    void reloadResourcesAndCloseCluster() {
        cluster.runMillis(1000);
        cluster.restartAfterPowerLoss();
        assertThat(runEdit(transaction -> transaction.setBlock(POSITION, 1))).matches(EditResult::isSaved);
        cluster.runMillis(1000);
        cluster.close();
    }

    @Test
    void rejectsMachineWithoutSchedule() {
        EditResult result = runEdit(transaction -> transaction.setMachine(POSITION, createMachine("test", null, 1)));

        assertThat(result.reason()).isEqualTo("rule failed: exception=NullPointerException");
    }

    @Test
    void rejectsEditWhoseExceptionThrowsErrors() {
        EditResult result = runEdit(_ -> {
            throw new IllegalArgumentException() {
                private static final long serialVersionUID = 1;

                @Override
                public String getMessage() {
                    throw new UnreadableError();
                }
            };
        });

        assertThat(result.reason()).isEqualTo("rule failed: its exception cannot be read");
    }

    @Test
    void runsMachinesWithExtremeOwnersLabelsAndSchedules() {
        EditResult result = runEdit(transaction -> {
            for (int index = 0; index < PLAYER_IDS.size(); index++) {
                transaction.setMachine(
                        new BlockPosition(40, 200 + index, 40),
                        createMachine(STRINGS.get(index), EVERY_TICK, PLAYER_IDS.get(index)));
            }
            transaction.setMachine(
                    POSITION, createMachine("test", new Machine.Schedule(Integer.MAX_VALUE, Integer.MAX_VALUE - 1), 1));
            transaction.setMachine(
                    new BlockPosition(41, 220, 40), new Machine(Integer.MIN_VALUE, "test", EVERY_TICK, new byte[0]));
        });
        cluster.runMillis(3000);

        assertThat(result).matches(EditResult::isSaved);
    }

    @Test
    void answersEditsWithExtremeContainersKeysAndMessages() {
        for (long playerId : PLAYER_IDS) {
            runEdit(transaction -> transaction.createContainer(
                    new BlockPosition(40, Long.bitCount(playerId), 40), new ContainerSpec(1, 1, playerId)));
            runEdit(transaction -> transaction.teleportPlayer(playerId, POSITION));
        }
        for (String text : STRINGS) {
            runEdit(transaction -> transaction.getChunkData(POSITION).setValue(text, new byte[1]));
            runEdit(transaction -> transaction.getBlockData(POSITION).setValue("client/" + text, new byte[1]));
            runEdit(transaction -> transaction.getPlayerData(1).setValue("client/" + text, new byte[1]));
            runEdit(transaction -> transaction.sendMessage(Audience.ofEveryone(), text, new byte[0]));
            runEdit(_ -> {
                throw new IllegalArgumentException(text);
            });
        }

        assertThat(runEdit(transaction -> {
                    var items = ItemStack.of(Integer.MAX_VALUE, Integer.MAX_VALUE);
                    transaction.declareCreated(items);
                    transaction
                            .createContainer(POSITION, new ContainerSpec(1, Integer.MAX_VALUE, 0))
                            .addItems(items);
                    transaction.setBlock(new BlockPosition(41, 220, 40), BLOCK_TYPE);
                    int maxCoordinate = ResourceId.MAX_SIDE_CHUNKS * BlockPosition.CHUNK_SIDE - 1;
                    transaction.sendMessage(
                            Audience.ofArea(new BlockPosition(maxCoordinate, 0, 0), Audience.MAX_RADIUS_BLOCKS),
                            "topic",
                            new byte[0]);
                }))
                .matches(EditResult::isSaved);
    }

    private static Machine createMachine(String label, Machine.Schedule schedule, long ownerId) {
        return new Machine(
                MACHINE_ID,
                label,
                schedule,
                ByteBuffer.allocate(Long.BYTES).putLong(ownerId).array());
    }

    private EditResult runEdit(Consumer<Transaction> body) {
        actionBody = body;
        return cluster.runEdit(player, PluginAssembly.createAction(ACTION_ID, 0));
    }

    private void registerRules(GameRegistry registry) {
        registry.addAction(
                ACTION_ID,
                PluginAssembly.<ActionTransaction>createRule(
                        (_, _) -> {}, (_, transaction) -> actionBody.accept(transaction)));
        registry.addMachine(MACHINE_ID, new OwnedMachineRule());
        registry.addBlockRule(
                1002,
                Set.of(BLOCK_TYPE),
                (position, transaction) -> transaction.scheduleBlockUpdate(position, Integer.MAX_VALUE));
    }
}
