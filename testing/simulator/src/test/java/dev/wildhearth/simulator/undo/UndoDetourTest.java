package dev.wildhearth.simulator.undo;

import static dev.wildhearth.simulator.ScriptedWorld.GOLD;
import static dev.wildhearth.simulator.ScriptedWorld.PLAYER_IDS;
import static dev.wildhearth.simulator.ScriptedWorld.STONE;
import static dev.wildhearth.simulator.ScriptedWorld.THIEF_ID;
import static dev.wildhearth.simulator.ScriptedWorld.createPosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.Entity;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.undo.ChangeCounts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs a random history twice, once with detours that return a player's items to that player. The same command must give
 * every holder the same items, and leave none in a drop. {@code -Dundo.detourSeedCount} sets the number of seeds.
 */
class UndoDetourTest {
    enum Command {
        UNDO_PLAYER,
        RESTORE_AREA
    }

    private enum Detour {
        DROP,
        DEATH,
        TWO_PICKUPS,
        MAILBOX,
        CART_TO_OTHER_CHUNK,
        CART_FROM_OTHER_CHUNK
    }

    private record Result(Map<String, Long> counts, boolean hasThiefUsedCart) {}

    private static final List<Detour> DETOURS = List.of(Detour.values());
    private static final List<Integer> ITEM_TYPES = List.of(GOLD, STONE);
    private static final BlockPosition OTHER_CHUNK = createPosition(40);

    @ParameterizedTest
    @MethodSource("listCases")
    void detourChangesNoHoldersResult(Command command, long seed) {
        Result actual = runHistory(command, seed, true);
        Map<String, Long> expectedCounts = runHistory(command, seed, false).counts();

        if (command == Command.UNDO_PLAYER && actual.hasThiefUsedCart()) {
            // Both halves of that detour are reverted, which can change which theft's items are the ones to be
            // followed.
            assertThat(sumOtherPlayers(actual.counts())).isEqualTo(sumOtherPlayers(expectedCounts));
        } else {
            assertThat(actual.counts()).isEqualTo(expectedCounts);
        }
    }

    /** In this seed, a later holder's round trip through the cart is on the path of the followed items. */
    @Test
    void laterHoldersRoundTripLeavesTheCartWhole() {
        detourChangesNoHoldersResult(Command.UNDO_PLAYER, 33);
    }

    private static Map<String, Long> sumOtherPlayers(Map<String, Long> counts) {
        return counts.entrySet().stream()
                .collect(Collectors.toMap(
                        entry -> entry.getKey().replaceFirst("player (?!" + THIEF_ID + ")\\d+", "others"),
                        Map.Entry::getValue,
                        Long::sum));
    }

    static Stream<Arguments> listCases() {
        return LongStream.rangeClosed(1, Long.getLong("undo.detourSeedCount", 12))
                .boxed()
                .flatMap(seed -> Stream.of(Command.values()).map(command -> Arguments.of(command, seed)));
    }

    private static Result runHistory(Command command, long seed, boolean hasDetours) {
        try (var world = new ScriptedWorld(SimulationSettings.DEFAULTS.withWorkerCount(1))) {
            var history = new RandomHistory(world);
            var random = new SplittableRandom(seed);
            SplittableRandom detourRandom = random.split();
            world.startSelection();
            for (int index = 0; index < 16; index++) {
                history.moveItems(random);
                if (hasDetours && detourRandom.nextBoolean()) {
                    history.runDetour(detourRandom);
                }
            }
            UndoSelection selection = command == Command.UNDO_PLAYER
                    ? world.selectPlayer(THIEF_ID)
                    : world.selectChunk(DropActions.POSITION);

            UndoReport preview = world.operator.previewEdits(selection);
            UndoReport report = world.operator.revertEdits(selection);

            assertThat(report)
                    .usingRecursiveComparison()
                    .ignoringFields("isPreview")
                    .isEqualTo(preview);
            assertThat(world.operator.revertEdits(selection).newChanges()).isEqualTo(ChangeCounts.ZERO);
            // The cart makes the crossing of its restored position.
            world.cluster.runMillis(4000);
            assertThat(history.drops.listDropIds()).isEmpty();
            return new Result(history.countItems(), history.hasThiefUsedCart);
        }
    }

    private static final class RandomHistory {
        final ScriptedWorld world;
        final DropActions drops;
        final BlockPosition chest;
        final long cartId;
        boolean hasThiefUsedCart;

        RandomHistory(ScriptedWorld world) {
            this.world = world;
            drops = new DropActions(world);
            chest = world.createChest(4, GOLD, 60);
            cartId = drops.buildCart(ScriptedWorld.ADMIN_ID, DropActions.POSITION);
            world.saveEdit(
                    ScriptedWorld.ADMIN_ID,
                    transaction -> ITEM_TYPES.forEach(type -> {
                        ScriptedWorld.createItems(transaction, getCart(transaction), type, 30);
                        PLAYER_IDS.forEach(
                                id -> ScriptedWorld.createItems(transaction, transaction.getInventory(id), type, 6));
                    }));
        }

        /** A player takes gold from the chest or from another player. The edit may be rejected. */
        void moveItems(SplittableRandom random) {
            long playerId = drawPlayerId(random);
            long senderId = drawPlayerId(random);
            ItemStack items = ItemStack.of(GOLD, random.nextInt(1, 9));
            world.tryEdit(
                    playerId,
                    transaction -> (senderId == playerId
                                    ? transaction.getContainer(chest)
                                    : transaction.getInventory(senderId))
                            .moveItems(items, transaction.getActorInventory()));
        }

        void runDetour(SplittableRandom random) {
            long playerId = drawPlayerId(random);
            int goldCount = (int) world.countItems(playerId, GOLD);
            if (goldCount == 0) {
                return;
            }
            ItemStack gold = ItemStack.of(GOLD, random.nextInt(1, goldCount + 1));
            ItemStack stone = ItemStack.of(STONE, 3);
            Detour detour = DETOURS.get(random.nextInt(DETOURS.size()));
            switch (detour) {
                case DROP -> drops.pickUpItems(playerId, drops.dropItems(playerId, gold), gold);
                case DEATH -> drops.pickUpItems(playerId, drops.killPlayer(playerId, gold, stone), gold, stone);
                case TWO_PICKUPS -> {
                    long dropId = drops.killPlayer(playerId, gold, stone);
                    drops.pickUpItems(playerId, dropId, gold);
                    drops.pickUpItems(playerId, dropId, stone);
                }
                case MAILBOX -> drops.passThroughMailbox(playerId, gold);
                case CART_TO_OTHER_CHUNK -> transportItems(playerId, gold, DropActions.POSITION, OTHER_CHUNK);
                case CART_FROM_OTHER_CHUNK -> transportItems(playerId, gold, OTHER_CHUNK, DropActions.POSITION);
            }
        }

        Map<String, Long> countItems() {
            return world.runQuery(transaction -> {
                var containers = new LinkedHashMap<String, Inventory>();
                PLAYER_IDS.forEach(id -> containers.put("player " + id, transaction.getInventory(id)));
                containers.put("chest", transaction.getContainer(chest));
                containers.put("cart", getCart(transaction));
                var counts = new LinkedHashMap<String, Long>();
                containers.forEach((name, container) -> ITEM_TYPES.forEach(
                        type -> counts.put(name + " type " + type, container.countItems(ItemStack.of(type, 1)))));
                // A player can collect a restored mailbox again.
                PLAYER_IDS.forEach(id -> transaction
                        .findRecord(DropActions.MAILBOX + id)
                        .ifPresent(mailbox -> counts.merge(
                                "player " + id + " type " + GOLD,
                                mailbox.getContainer(DropActions.MAILBOX).countItems(ItemStack.of(GOLD, 1)),
                                Long::sum)));
                return counts;
            });
        }

        private void transportItems(long playerId, ItemStack items, BlockPosition start, BlockPosition end) {
            hasThiefUsedCart |= playerId == THIEF_ID;
            moveCart(start);
            world.saveEdit(
                    playerId, transaction -> transaction.getActorInventory().moveItems(items, getCart(transaction)));
            moveCart(end);
            world.saveEdit(
                    playerId, transaction -> getCart(transaction).moveItems(items, transaction.getActorInventory()));
        }

        private void moveCart(BlockPosition position) {
            world.saveEdit(
                    ScriptedWorld.ADMIN_ID,
                    transaction -> findCart(transaction).teleportTo(EntityPosition.ofBlock(position)));
        }

        private Inventory getCart(Transaction transaction) {
            return findCart(transaction).getContainer();
        }

        private Entity findCart(Transaction transaction) {
            return Stream.of(DropActions.POSITION, OTHER_CHUNK)
                    .flatMap(position -> transaction.listEntitiesNear(EntityPosition.ofBlock(position), 1).stream())
                    .filter(entity -> entity.getId() == cartId)
                    .findFirst()
                    .orElseThrow();
        }

        private static long drawPlayerId(SplittableRandom random) {
            return random.nextBoolean() ? THIEF_ID : PLAYER_IDS.get(random.nextInt(PLAYER_IDS.size()));
        }
    }
}
