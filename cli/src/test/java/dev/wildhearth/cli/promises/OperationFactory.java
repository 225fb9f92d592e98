package dev.wildhearth.cli.promises;

import dev.wildhearth.cli.promises.History.Account;
import dev.wildhearth.cli.promises.History.Holder;
import dev.wildhearth.cli.promises.History.Kind;
import dev.wildhearth.cli.promises.History.Operation;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.InstallContainer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Creates actions whose effects do not depend on the state in which they run. Player ids start at 1. */
final class OperationFactory {
    private static final int BLOCK_TYPE = 100;
    private static final int CURRENCY_TYPE = 101;
    private static final int MARKER_TYPE = 102;
    private static final int FIRST_PRIVATE_TYPE = 1000;
    private static final int UNIQUE_TYPE = 20_001;
    private static final int SLOT_COUNT = 256;
    private static final int STACK_LIMIT = 10_000;

    private final SplittableRandom random;
    private final int[] markerCounts = new int[Sites.COUNT];
    private final Map<Integer, Integer> privateTransferCounts = new HashMap<>();

    OperationFactory(SplittableRandom random) {
        this.random = random;
    }

    /** Stocks a player. Player 1 also installs the chests, with each player's private item in the first. */
    static List<Operation> createSetup(int playerId, int playerCount) {
        Items blocks = Actions.createItems(BLOCK_TYPE, 20);
        Items currency = Actions.createItems(CURRENCY_TYPE, 20);
        Items markers = Actions.createItems(MARKER_TYPE, STACK_LIMIT);
        var actions = new ArrayList<Action>();
        actions.add(Actions.grantItems(List.of(blocks, currency, markers), SLOT_COUNT, STACK_LIMIT));
        for (int siteIndex = 0; playerId == 1 && siteIndex < Sites.COUNT; siteIndex++) {
            var chest = InstallContainer.newBuilder()
                    .setPosition(Sites.getChestPosition(siteIndex))
                    .setSlotCount(SLOT_COUNT)
                    .setStackLimit(STACK_LIMIT)
                    .addItems(blocks)
                    .addItems(currency)
                    .setUniqueItemType(UNIQUE_TYPE)
                    .setUniqueItemCount(8);
            for (int ownerId = 1; siteIndex == 0 && ownerId <= playerCount; ownerId++) {
                chest.addItems(Actions.createItems(FIRST_PRIVATE_TYPE + ownerId, 1));
            }
            actions.add(Actions.installContainer(chest.build()));
        }
        return actions.stream()
                .map(action -> new Operation(action, Map.of(), false))
                .toList();
    }

    Operation createRandomOperation(int playerId, Map<Holder, HolderView> views) {
        var player = new Holder(Kind.PLAYER, playerId);
        var chest = new Holder(Kind.CHEST, playerId % Sites.COUNT);
        var otherChest = new Holder(Kind.CHEST, (playerId + random.nextInt(1, Sites.COUNT)) % Sites.COUNT);
        int siteIndex = random.nextInt(Sites.COUNT);
        int contendedIndex = random.nextInt(Sites.FIRST_CONTENDED_BLOCK_INDEX, Sites.FIRST_MARKER_BLOCK_INDEX);
        return switch (random.nextInt(9)) {
            case 0, 1 -> createTransfer(chest, otherChest, selectItems(views.get(chest)), false);
            case 2, 3 -> createExchange(player, chest, selectItems(views.get(player)), selectItems(views.get(chest)));
            case 4, 5 -> createPrivateTransfer(playerId);
            case 6, 7 -> createBlockEdit(player, siteIndex, contendedIndex, BLOCK_TYPE, random.nextBoolean());
            default ->
                createBlockEdit(
                        player,
                        siteIndex,
                        Sites.FIRST_MARKER_BLOCK_INDEX + markerCounts[siteIndex]++,
                        MARKER_TYPE,
                        true);
        };
    }

    /** Returns counted items, or a unique item that {@code view} shows and that others may be taking too. */
    Items selectItems(@Nullable HolderView view) {
        List<Items> uniqueItems = view == null ? List.of() : view.listUniqueItems();
        return uniqueItems.isEmpty() || random.nextBoolean()
                ? Actions.createItems(random.nextBoolean() ? BLOCK_TYPE : CURRENCY_TYPE, random.nextInt(1, 6))
                : uniqueItems.get(random.nextInt(uniqueItems.size()));
    }

    static Operation createSwap(Action action, Holder first, Items fromFirst, Holder second, Items fromSecond) {
        var changes = new HashMap<>(describeMove(first, second, fromFirst));
        describeMove(second, first, fromSecond).forEach((account, change) -> changes.merge(account, change, Long::sum));
        return new Operation(action, changes, false);
    }

    /** Moves the player's private item to the next chest, which succeeds only after the previous such edit. */
    private Operation createPrivateTransfer(int playerId) {
        int transferCount = privateTransferCounts.merge(playerId, 1, Integer::sum);
        return createTransfer(
                new Holder(Kind.CHEST, (transferCount - 1) % Sites.COUNT),
                new Holder(Kind.CHEST, transferCount % Sites.COUNT),
                Actions.createItems(FIRST_PRIVATE_TYPE + playerId, 1),
                true);
    }

    private static Operation createExchange(Holder player, Holder chest, Items deposit, Items withdrawal) {
        Action action = Actions.exchangeItems(Sites.getChestPosition(chest.index()), deposit, withdrawal);
        return createSwap(action, player, deposit, chest, withdrawal);
    }

    private static Operation createTransfer(Holder source, Holder target, Items items, boolean isPrivate) {
        Action action = Actions.transferItems(
                Sites.getChestPosition(source.index()), Sites.getChestPosition(target.index()), items);
        return new Operation(action, describeMove(source, target, items), isPrivate);
    }

    private static Operation createBlockEdit(
            Holder player, int siteIndex, int blockIndex, int type, boolean isPlacement) {
        Position position = Sites.getBlockPosition(siteIndex, blockIndex);
        var block = new Account(new Holder(Kind.CHUNK, siteIndex), type, blockIndex);
        long change = isPlacement ? 1 : -1;
        return new Operation(
                isPlacement ? Actions.placeBlock(position, type) : Actions.breakBlock(position),
                Map.of(block, change, new Account(player, type, 0), -change),
                false);
    }

    private static Map<Account, Long> describeMove(Holder source, Holder target, Items items) {
        long count = items.getCount();
        return Map.of(
                new Account(source, items.getType(), items.getUniqueId()),
                -count,
                new Account(target, items.getType(), items.getUniqueId()),
                count);
    }
}
