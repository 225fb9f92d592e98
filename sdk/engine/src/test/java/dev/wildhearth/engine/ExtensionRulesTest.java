package dev.wildhearth.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.Interceptor;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.api.WorldChange;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockDataTable;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Interceptors, replaced actions, block rules and block data. */
class ExtensionRulesTest {
    private static final int ACTION_ID = 1000;
    private static final BlockPosition POSITION = new BlockPosition(31, 220, 40);
    private static final BlockPosition NEIGHBOR = new BlockPosition(32, 220, 40);
    private static final ItemStack LOGS = ItemStack.of(NaturalBlocks.LOG, 5);

    private Consumer<Transaction> actionBody = _ -> {};

    @Test
    void reportsNetChangesAndThoseOfOtherInterceptors() {
        var actualChanges = new ArrayList<WorldChange>();
        var spec = new ContainerSpec(2, 3, 0);
        TestWorld world = createWorld(registry -> {
            registry.addInterceptor(1002, (_, transaction) -> transaction.setBlock(NEIGHBOR, 7));
            registry.addInterceptor(1001, (changes, _) -> actualChanges.addAll(changes));
        });

        runAction(world, transaction -> {
            List.of(1, 2).forEach(type -> transaction.setBlock(POSITION, type));
            List.of(1, 0).forEach(type -> transaction.setBlock(NEIGHBOR, type));
            transaction.declareCreated(LOGS);
            transaction.createContainer(POSITION, spec).addItems(LOGS);
        });

        assertThat(actualChanges)
                .containsExactly(
                        new WorldChange.BlockChange(POSITION, 0, 2),
                        new WorldChange.ContainerChange(
                                POSITION, Optional.empty(), Optional.of(spec), List.of(LOGS), List.of()),
                        new WorldChange.BlockChange(NEIGHBOR, 0, 7));
    }

    @Test
    void rejectsEditWhoseInterceptorCreatesUndeclaredItems() {
        TestWorld world = createWorld(registry -> registry.addInterceptor(
                1001, (_, transaction) -> transaction.getInventory(1).addItems(LOGS)));

        assertThat(setBlock(world, 1).reason()).startsWith("items are not conserved");
        assertThat(world.getBlock(POSITION)).isEqualTo(NaturalBlocks.AIR);
    }

    @Test
    void endsInterceptorsThatReactToEachOther() {
        Interceptor incrementer =
                (_, transaction) -> transaction.setBlock(POSITION, transaction.getBlock(POSITION) + 1);
        TestWorld world =
                createWorld(registry -> List.of(1001, 1002).forEach(id -> registry.addInterceptor(id, incrementer)));

        assertThat(setBlock(world, 1).reason()).startsWith("interceptors keep changing");
    }

    @Test
    void disablesActionThatIsRegisteredLaterAndRefusesUnknownOne() {
        assertThat(setBlock(createWorld(registry -> registry.disableAction(ACTION_ID)), 1)
                        .reason())
                .startsWith("action is disabled");
        assertThatThrownBy(() -> createWorld(registry -> registry.disableAction(5)))
                .hasMessageStartingWith("no action to replace");
    }

    @Test
    void retriesFaultyBlockUpdateAndDropsRejectedOne() {
        var failures = new ArrayDeque<RuntimeException>(
                List.of(new RuleFaultException("fault"), new RejectionException("rejection")));
        TestWorld world = createWorld(registry -> registry.addBlockRule(1001, Set.of(500), (_, _) -> {
            throw failures.remove();
        }));
        setBlock(world, 500);

        assertThat(world.advanceTicks(600)).map(Outcome::reason).containsExactly("fault");
        assertThat(world.advanceTicks(1)).map(Outcome::reason).containsExactly("rejection");
        assertThat(world.hasPendingBlockUpdates()).isFalse();
    }

    @Test
    void notifiesUpdatedBlockOfInterceptorsChange() {
        var neighborTypes = new ArrayList<Integer>();
        TestWorld world = createWorld(registry -> {
            registry.addBlockRule(1001, Set.of(500), (position, transaction) -> {
                neighborTypes.add(transaction.getBlock(NEIGHBOR));
                transaction.getBlockData(position).setValue("state", new byte[] {1});
            });
            registry.addInterceptor(1002, (_, transaction) -> {
                if (transaction.findActor().isEmpty()) {
                    transaction.setBlock(NEIGHBOR, 7);
                }
            });
        });
        setBlock(world, 500);

        world.advanceTicks(5);

        assertThat(neighborTypes).containsExactly(NaturalBlocks.AIR, 7);
    }

    @Test
    void keepsNoUpdateOfBlockWithoutRule() {
        TestWorld world = createWorld(registry -> registry.addBlockRule(1001, Set.of(500), (_, _) -> {}));
        setBlock(world, 500);

        setBlock(world, NaturalBlocks.STONE);
        assertThat(world.hasPendingBlockUpdates()).isFalse();
        world.update(transaction -> transaction.scheduleBlockUpdate(POSITION, 5));
        assertThat(world.hasPendingBlockUpdates()).isFalse();
    }

    @Test
    void rejectsRecordWithReservedName() {
        Outcome outcome = runAction(createWorld(_ -> {}), transaction -> transaction.createRecord("wildhearth/limits"));

        assertThat(outcome.reason()).isEqualTo("record name is reserved: prefix=wildhearth/");
    }

    @Test
    void keepsBlockDataUntilNewTypeIsSaved() {
        TestWorld world = createWorld(_ -> {});
        world.update(transaction -> transaction.getBlockData(POSITION).setValue("client/a", new byte[] {1}));

        Outcome oversized = runAction(world, transaction -> {
            transaction.setBlock(POSITION, 1);
            transaction.getBlockData(POSITION).setValue("client/b", new byte[BlockDataTable.MAX_PUBLIC_BYTES]);
        });
        setBlock(world, NaturalBlocks.AIR);

        assertThat(oversized.reason()).startsWith("chunk has too much public block data");
        assertThat(world.getBlockData(POSITION, "client/a")).containsExactly(1);
        setBlock(world, 1);
        assertThat(world.getBlockData(POSITION, "client/a")).isEmpty();
    }

    private TestWorld createWorld(GamePlugin plugin) {
        return new TestWorld(
                plugin,
                registry -> registry.addAction(ACTION_ID, new Rule<byte[], ActionTransaction>() {
                    @Override
                    public byte[] decodePayload(byte[] payload) {
                        return payload;
                    }

                    @Override
                    public void apply(byte[] payload, ActionTransaction transaction) {
                        actionBody.accept(transaction);
                    }
                }));
    }

    private Outcome setBlock(TestWorld world, int blockType) {
        return runAction(world, transaction -> transaction.setBlock(POSITION, blockType));
    }

    private Outcome runAction(TestWorld world, Consumer<Transaction> body) {
        actionBody = body;
        return world.runAction(new Actor(1, POSITION, List.of()), ACTION_ID, new byte[0]);
    }
}
