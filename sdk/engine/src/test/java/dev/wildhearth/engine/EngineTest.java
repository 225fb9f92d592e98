package dev.wildhearth.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Rule;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class EngineTest {
    private static final BlockPosition POSITION = new BlockPosition(20, 220, 20);
    private static final Actor ACTOR = new Actor(1, POSITION, List.of());
    private static final ItemStack STONES = ItemStack.of(NaturalBlocks.STONE, 10);
    private static final int ACTION_ID = 1000;

    private Consumer<ActionTransaction> ruleBody;
    private final GamePlugin plugin = registry -> registry.addAction(ACTION_ID, new Rule<byte[], ActionTransaction>() {
        @Override
        public byte[] decodePayload(byte[] payload) {
            return payload;
        }

        @Override
        public void apply(byte[] payload, ActionTransaction transaction) {
            ruleBody.accept(transaction);
        }
    });
    private final TestWorld world = new TestWorld(plugin);

    static Stream<Arguments> listFaultyRules() {
        return Stream.of(
                createCase(
                        "items are not conserved",
                        transaction -> transaction.getInventory(2).addItems(STONES)),
                createCase("items are not conserved", transaction -> transaction.removeContainer(POSITION)),
                createCase("items are not conserved", transaction -> transaction.declareCreated(STONES)),
                createCase("items are not conserved", transaction -> {
                    ItemStack item = transaction.createUniqueItem(7);
                    transaction.getInventory(1).addItems(item);
                    transaction.getInventory(2).addItems(item);
                }),
                createCase("only createUniqueItem", transaction -> transaction.declareCreated(new ItemStack(7, 1, 99))),
                createCase(
                        "contents do not fit",
                        transaction -> transaction.getContainer(POSITION).setSpec(new ContainerSpec(1, 1, 0))),
                createCase(
                        "stack is too large",
                        transaction -> transaction.getInventory(1).setSlot(0, STONES.withCount(65))),
                createCase(
                        "exception=ArrayIndexOutOfBounds",
                        transaction -> transaction.getInventory(1).setSlot(36, STONES)),
                createCase("exception=StackOverflowError", EngineTest::recurseWithoutEnd),
                createCase("outside the world", transaction -> transaction.getBlock(new BlockPosition(200_000, 0, 0))),
                createCase(
                        "edit is too large",
                        transaction -> transaction.getChunkData(POSITION).setValue("key", new byte[5 << 20])),
                createCase(
                        "not valid Unicode",
                        transaction -> transaction
                                .getChunkData(POSITION)
                                .setValue(String.valueOf(Character.MIN_SURROGATE), new byte[1])),
                createCase(
                        "too many resources",
                        transaction -> LongStream.rangeClosed(1, 256).forEach(transaction::getInventory)),
                createCase(
                        "too many operations",
                        transaction -> Stream.generate(() -> POSITION).forEach(transaction::getBlock)));
    }

    @ParameterizedTest
    @MethodSource("listFaultyRules")
    void rejectsFaultyRuleAndUndoesItsChanges(String expectedReason, Consumer<ActionTransaction> fault) {
        world.giveItems(1, STONES);

        Outcome outcome = runRule(transaction -> {
            transaction.setBlock(POSITION, NaturalBlocks.STONE);
            transaction.getPlayerData(1).setValue("key", new byte[] {1});
            transaction.setMachine(POSITION, new Machine(5, "", new Machine.Schedule(1, 0), new byte[0]));
            transaction
                    .getActorInventory()
                    .moveItems(STONES, transaction.createContainer(POSITION, new ContainerSpec(2, 8, 0)));
            fault.accept(transaction);
        });

        assertThat(outcome.status()).isEqualTo(Outcome.Status.REJECTED);
        assertThat(outcome.reason()).contains(expectedReason);
        world.update(transaction -> {
            assertThat(transaction.getInventory(1).getUsedSlotCount()).isEqualTo(1);
            assertThat(transaction.getInventory(1).getSlot(0)).isEqualTo(STONES);
            assertThat(transaction.getInventory(2).getUsedSlotCount()).isZero();
            assertThat(transaction.getBlock(POSITION)).isEqualTo(NaturalBlocks.AIR);
            assertThat(transaction.findContainer(POSITION)).isEmpty();
            assertThat(transaction.findMachine(POSITION)).isEmpty();
            assertThat(transaction.getPlayerData(1).listKeys("")).isEmpty();
        });
    }

    @Test
    void rejectsEditPastSizeLimitEvenIfRuleCatchesRejection() {
        world.update(transaction -> transaction.getChunkData(POSITION).setValue("first", new byte[3 << 20]));

        Outcome outcome = runRule(transaction -> assertThatThrownBy(
                        () -> transaction.getChunkData(POSITION).setValue("second", new byte[2 << 20]))
                .hasMessageContaining("resource is full"));

        assertThat(outcome.reason()).contains("IllegalStateException");
        world.update(transaction ->
                assertThat(transaction.getChunkData(POSITION).listKeys("")).containsExactly("first"));
    }

    @Test
    void refusesTransactionKeptAfterItsEdit() {
        var retained = new ArrayList<Inventory>();
        runRule(transaction -> retained.add(transaction.getActorInventory()));

        assertThatThrownBy(() -> retained.getFirst().addItems(STONES)).hasMessage("transaction has ended");
    }

    @Test
    void rejectsUnknownAction() {
        assertThat(world.runAction(ACTOR, 77, new byte[0]).reason()).isEqualTo("unknown action: actionId=77");
    }

    @Test
    void restartsRuleThatUsesUnavailableResource() {
        var player = (PlayerRecord) Resource.createInitial(ResourceId.ofPlayer(1));
        var engine = new Engine(new RuleRegistry(List.of(plugin)), WorldSettings.DEFAULTS, Quotas.DEFAULTS);
        ruleBody = transaction -> {
            transaction.declareCreated(STONES);
            transaction.getActorInventory().addItems(STONES);
            assertThatThrownBy(() -> transaction.getBlock(POSITION)).isInstanceOf(RejectionException.class);
        };
        PreparedEdit edit = engine.prepareAction(ACTOR, 1, ACTION_ID, new byte[0], false);

        assertThat(engine.executeEdit(edit, new SingleResourceEnvironment(player)))
                .isEqualTo(new ExecutionResult.Incomplete());

        assertThat(player.getInventory().getSlots()).isEmpty();
        assertThat(edit.getResources().getResourceId(0)).isEqualTo(POSITION.getChunkId());
        assertThat(edit.getResources().needsBlocks(0)).isTrue();
    }

    private Outcome runRule(Consumer<ActionTransaction> body) {
        ruleBody = body;
        return world.runAction(ACTOR, ACTION_ID, new byte[0]);
    }

    private static Arguments createCase(String expectedReason, Consumer<ActionTransaction> fault) {
        return Arguments.of(expectedReason, fault);
    }

    private static void recurseWithoutEnd(ActionTransaction transaction) {
        if (transaction.getSequenceNumber() > 0) {
            recurseWithoutEnd(transaction);
        }
    }

    private record SingleResourceEnvironment(Resource resource) implements Environment {
        @Override
        public Resource findResource(ResourceId resourceId) {
            return resourceId.equals(resource.getId()) ? resource : null;
        }

        @Override
        public long allocateUniqueItemId() {
            return 1;
        }

        @Override
        public long getWallClockMillis() {
            return 0;
        }
    }
}
