package dev.wildhearth.simulator.undo;

import static dev.wildhearth.simulator.ScriptedWorld.ADMIN_ID;
import static dev.wildhearth.simulator.ScriptedWorld.GOLD;
import static dev.wildhearth.simulator.ScriptedWorld.PLAYER_IDS;
import static dev.wildhearth.simulator.ScriptedWorld.STEEL;
import static dev.wildhearth.simulator.ScriptedWorld.STONE;
import static dev.wildhearth.simulator.ScriptedWorld.THIEF_ID;
import static dev.wildhearth.simulator.ScriptedWorld.createItems;
import static dev.wildhearth.simulator.ScriptedWorld.createPosition;
import static dev.wildhearth.simulator.ScriptedWorld.createPump;
import static dev.wildhearth.simulator.ScriptedWorld.destroyItems;
import static dev.wildhearth.world.NaturalBlocks.AIR;
import static java.util.Objects.requireNonNull;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Makes random edits that conserve value, and enters them in a {@link ProvenanceModel} that selects the thief. */
final class RandomEconomy {
    enum Operation {
        WITHDRAW,
        RECEIVE,
        DEPOSIT,
        GIVE,
        TRADE,
        BUY,
        CRAFT,
        PLACE,
        MINE,
        PUSH,
        MERGE,
        BANK,
        ESCROW,
        PUMP,
        FILL,
        REPLACE_CHEST
    }

    /** Gold and stone are worth 1, and steel 2. */
    static final List<Integer> ITEM_TYPES = List.of(GOLD, STONE, STEEL);

    private static final List<BlockPosition> CHESTS =
            Stream.of(4, 6, 20).map(ScriptedWorld::createPosition).toList();
    private static final BlockPosition BANK = createPosition(8);
    private static final BlockPosition PUMP = createPosition(10);

    /** A block's index is the number of gold items that it drops. */
    private static final List<Integer> BLOCK_TYPES = List.of(AIR, GOLD, STONE);

    private static final List<BlockPosition> ROW =
            IntStream.range(14, 18).mapToObj(ScriptedWorld::createPosition).toList();
    private static final ContainerSpec CHEST_SPEC = new ContainerSpec(16, 64, ContainerSpec.NO_OWNER);
    private static final String ESCROW = "escrow";

    /** {@code unbackedCounts} has the differences between the recorded balances and the gold of the bank and the escrow. */
    record State(Map<Object, List<Long>> countsByHolder, List<Integer> blockTypes, List<Long> unbackedCounts) {
        long getCount(Object holder, int itemType) {
            return requireNonNull(countsByHolder.get(holder)).get(ITEM_TYPES.indexOf(itemType));
        }

        long getValue(Object holder) {
            return sumValue(itemType -> getCount(holder, itemType));
        }

        long getTotalValue() {
            return countsByHolder.keySet().stream().mapToLong(this::getValue).sum()
                    + blockTypes.stream().mapToInt(BLOCK_TYPES::indexOf).sum();
        }
    }

    private record Move(Object sender, Object recipient, ItemStack items) {}

    final ProvenanceModel model = new ProvenanceModel();

    /** Like {@link #model}, but a player's purchase adds nothing to what that player, or a later holder, may lose. */
    final ProvenanceModel unpaidModel = new ProvenanceModel();

    /** By item type: what the thief's own edits took from the thief's inventory. */
    final Map<Integer, Integer> spentCounts = new HashMap<>();

    private final ScriptedWorld world;
    private final RandomGenerator random;

    RandomEconomy(ScriptedWorld world, RandomGenerator random) {
        this.world = world;
        this.random = random;
        world.saveEdit(ADMIN_ID, transaction -> {
            CHESTS.forEach(chest -> createItems(transaction, transaction.createContainer(chest, CHEST_SPEC), GOLD, 30));
            for (long playerId : PLAYER_IDS) {
                createItems(transaction, transaction.getInventory(playerId), GOLD, playerId == THIEF_ID ? 3 : 10);
                createItems(transaction, transaction.getInventory(playerId), STONE, 12);
            }
            transaction.createContainer(BANK, CHEST_SPEC);
            transaction.createRecord(ESCROW).createContainer(ESCROW, CHEST_SPEC);
            ROW.subList(0, 3).forEach(position -> transaction.setBlock(position, GOLD));
        });
    }

    static long sumValue(IntToLongFunction countByItemType) {
        return ITEM_TYPES.stream()
                .mapToLong(type -> (type == STEEL ? 2 : 1) * countByItemType.applyAsLong(type))
                .sum();
    }

    /** The edit may be rejected. */
    void attemptEdit(List<Operation> operations) {
        long actorId = drawPlayerId();
        long otherId = LongStream.generate(this::drawPlayerId)
                .filter(id -> id != actorId)
                .findFirst()
                .orElseThrow();
        BlockPosition chest = drawElement(CHESTS);
        int count = random.nextInt(1, 11);
        ItemStack items = ItemStack.of(random.nextBoolean() ? GOLD : drawElement(ITEM_TYPES), count);
        int index = random.nextInt(ROW.size());
        int otherIndex = (index + random.nextInt(1, ROW.size())) % ROW.size();
        int dropCount = random.nextInt(1, 3);
        switch (drawElement(operations)) {
            case WITHDRAW -> moveItems(actorId, new Move(chest, actorId, items));
            case RECEIVE -> moveItems(actorId, new Move(otherId, actorId, items));
            case DEPOSIT -> moveItems(actorId, new Move(actorId, chest, items));
            case GIVE -> moveItems(actorId, new Move(actorId, otherId, items));
            case TRADE -> exchangeItems(actorId, otherId, count);
            case BUY -> exchangeItems(actorId, chest, count);
            case CRAFT ->
                convertItems(actorId, ItemStack.of(GOLD, 2 * dropCount), ItemStack.of(STEEL, dropCount), _ -> {});
            case PLACE ->
                convertItems(
                        actorId,
                        ItemStack.of(GOLD, 1),
                        ItemStack.EMPTY,
                        transaction -> replaceBlock(transaction, index, 0, 1));
            case MINE ->
                convertItems(
                        actorId,
                        ItemStack.EMPTY,
                        ItemStack.of(GOLD, dropCount),
                        transaction -> replaceBlock(transaction, index, dropCount, 0));
            case PUSH ->
                world.tryEdit(actorId, transaction -> {
                    replaceBlock(transaction, index, dropCount, 0);
                    replaceBlock(transaction, otherIndex, 0, dropCount);
                });
            case MERGE ->
                world.tryEdit(actorId, transaction -> {
                    replaceBlock(transaction, index, 1, 0);
                    replaceBlock(transaction, otherIndex, 1, 2);
                });
            case BANK -> changeBalance(actorId, BANK, random.nextBoolean() ? 4 : -4);
            case ESCROW -> changeBalance(actorId, ESCROW, random.nextBoolean() ? 4 : -4);
            case PUMP -> runPump(actorId, chest, CHESTS.get((CHESTS.indexOf(chest) + 1) % CHESTS.size()));
            case FILL ->
                world.saveEdit(ADMIN_ID, transaction -> {
                    ItemStack dirt = ItemStack.of(NaturalBlocks.DIRT, 64);
                    while (transaction.getContainer(chest).tryAddItems(dirt)) {
                        transaction.declareCreated(dirt);
                    }
                });
            case REPLACE_CHEST -> replaceChest(actorId, chest);
        }
    }

    State readState() {
        return world.runQuery(transaction -> {
            var countsByHolder = new LinkedHashMap<Object, List<Long>>();
            Stream.<List<?>>of(PLAYER_IDS, CHESTS, List.of(BANK, ESCROW))
                    .flatMap(List::stream)
                    .forEach(holder -> countsByHolder.put(
                            holder,
                            ITEM_TYPES.stream()
                                    .map(type -> countItems(transaction, holder, type))
                                    .toList()));
            List<Long> unbackedCounts = Stream.of(BANK, ESCROW)
                    .map(vault -> PLAYER_IDS.stream()
                                    .mapToLong(playerId -> readBalance(transaction, vault, playerId))
                                    .sum()
                            - getInventory(transaction, vault).countItems(ItemStack.of(GOLD, 1)))
                    .toList();
            return new State(
                    countsByHolder, ROW.stream().map(transaction::getBlock).toList(), unbackedCounts);
        });
    }

    private void moveItems(long actorId, Move move) {
        if (world.tryEdit(actorId, transaction -> applyMove(transaction, move))) {
            recordMove(actorId, move);
        }
    }

    /** The partner pays the full value, so a reversal must not leave them with less. */
    private void exchangeItems(long actorId, Object partner, int count) {
        boolean paysGold = random.nextBoolean();
        var payment = new Move(actorId, partner, ItemStack.of(paysGold ? GOLD : STONE, count));
        var goods = new Move(partner, actorId, ItemStack.of(paysGold ? STONE : GOLD, count));
        if (world.tryEdit(
                actorId, transaction -> List.of(payment, goods).forEach(move -> applyMove(transaction, move)))) {
            recordMove(model, actorId, payment, false);
            recordMove(model, actorId, goods, true);
            for (Move move : List.of(payment, goods)) {
                if (move.recipient().equals(THIEF_ID)) {
                    recordMove(unpaidModel, actorId, move, true);
                } else if (actorId == THIEF_ID) {
                    unpaidModel.recordRefundableTransfer(move.sender(), move.recipient(), move.items());
                }
            }
            recordSpending(actorId, payment);
        }
    }

    private void convertItems(long actorId, ItemStack input, ItemStack output, Consumer<Transaction> blockChange) {
        boolean isSaved = world.tryEdit(actorId, transaction -> {
            blockChange.accept(transaction);
            destroyItems(transaction, transaction.getActorInventory(), input.type(), input.count());
            createItems(transaction, transaction.getActorInventory(), output.type(), output.count());
        });
        if (isSaved && actorId == THIEF_ID) {
            spentCounts.merge(input.type(), input.count(), Integer::sum);
            if (input.isEmpty() || model.getMaxLostCount(actorId, input.type()) > 0) {
                model.recordDelivery(actorId, output);
                unpaidModel.recordDelivery(actorId, output);
            }
        }
    }

    private void changeBalance(long actorId, Object vault, int amount) {
        ItemStack gold = ItemStack.of(GOLD, Math.abs(amount));
        Move move = amount > 0 ? new Move(actorId, vault, gold) : new Move(vault, actorId, gold);
        boolean isSaved = world.tryEdit(actorId, transaction -> {
            int balance = readBalance(transaction, vault, actorId) + amount;
            if (balance < 0) {
                throw new RejectionException("balance is too low: amount=" + amount);
            }
            getBalances(transaction, vault).setValue(Long.toString(actorId), new byte[balance]);
            applyMove(transaction, move);
        });
        if (isSaved) {
            recordMove(actorId, move);
        }
    }

    private void runPump(long actorId, BlockPosition source, BlockPosition target) {
        long previousCount = world.countItems(target, GOLD);
        world.saveEdit(actorId, transaction -> transaction.setMachine(PUMP, createPump(source, target)));
        world.cluster.runMillis(400);
        world.saveEdit(actorId, transaction -> transaction.removeMachine(PUMP));
        int movedCount = Math.toIntExact(world.countItems(target, GOLD) - previousCount);
        recordMove(actorId, new Move(source, target, ScriptedWorld.createStack(GOLD, movedCount)));
    }

    private void replaceChest(long actorId, BlockPosition chest) {
        var contents = new ArrayList<ItemStack>();
        world.saveEdit(actorId, transaction -> {
            contents.clear();
            contents.addAll(transaction.removeContainer(chest));
            contents.forEach(items -> {
                if (ITEM_TYPES.contains(items.type())) {
                    transaction.getActorInventory().addItems(items);
                } else {
                    transaction.declareDestroyed(items);
                }
            });
        });
        contents.forEach(items -> recordMove(actorId, new Move(chest, actorId, items)));
        world.saveEdit(ADMIN_ID, transaction -> transaction.createContainer(chest, CHEST_SPEC));
    }

    private void recordMove(long actorId, Move move) {
        recordMove(model, actorId, move, true);
        recordMove(unpaidModel, actorId, move, true);
        recordSpending(actorId, move);
    }

    private static void recordMove(ProvenanceModel provenance, long actorId, Move move, boolean isDelivery) {
        provenance.recordTransfer(move.sender(), move.recipient(), move.items());
        if (actorId == THIEF_ID && isDelivery) {
            provenance.recordDelivery(move.recipient(), move.items());
        }
    }

    private void recordSpending(long actorId, Move move) {
        if (actorId == THIEF_ID && move.sender().equals(THIEF_ID)) {
            spentCounts.merge(move.items().type(), move.items().count(), Integer::sum);
        }
    }

    private static void applyMove(Transaction transaction, Move move) {
        getInventory(transaction, move.sender()).moveItems(move.items(), getInventory(transaction, move.recipient()));
    }

    private static void replaceBlock(Transaction transaction, int index, int oldDropCount, int newDropCount) {
        if (transaction.getBlock(ROW.get(index)) != BLOCK_TYPES.get(oldDropCount)) {
            throw new RejectionException("unexpected block: index=" + index);
        }
        transaction.setBlock(ROW.get(index), BLOCK_TYPES.get(newDropCount));
    }

    private static long countItems(Transaction transaction, Object holder, int itemType) {
        return holder instanceof BlockPosition position
                        && transaction.findContainer(position).isEmpty()
                ? 0
                : getInventory(transaction, holder).countItems(ItemStack.of(itemType, 1));
    }

    private static Inventory getInventory(Transaction transaction, Object holder) {
        return switch (holder) {
            case Long playerId -> transaction.getInventory(playerId);
            case BlockPosition position -> transaction.getContainer(position);
            default -> transaction.getRecord(ESCROW).getContainer(ESCROW);
        };
    }

    private static int readBalance(Transaction transaction, Object vault, long playerId) {
        return getBalances(transaction, vault).getValue(Long.toString(playerId)).length;
    }

    private static CustomData getBalances(Transaction transaction, Object vault) {
        return vault.equals(BANK)
                ? transaction.getBlockData(BANK)
                : transaction.getRecord(ESCROW).getData();
    }

    private long drawPlayerId() {
        return random.nextInt(3) == 0 ? THIEF_ID : drawElement(PLAYER_IDS);
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
