package dev.wildhearth.system.promises;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.system.promises.History.Account;
import dev.wildhearth.system.promises.History.Holder;
import dev.wildhearth.system.promises.History.Kind;
import dev.wildhearth.system.promises.History.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Creates actions whose effects do not depend on the state in which they run. Player ids start at 1. */
final class OperationFactory {
    static final int MARKER_TYPE = 102;

    private static final int BLOCK_TYPE = 100;
    private static final int CURRENCY_TYPE = 101;
    private static final int GRANTED_TYPE = 105;
    private static final int FIRST_PRIVATE_TYPE = 1000;
    private static final int UNIQUE_TYPE = 20_001;
    private static final int SLOT_COUNT = 256;
    private static final int STACK_LIMIT = 10_000;

    private final SplittableRandom random;
    private final Map<Holder, Integer> markerCounts = new HashMap<>();
    private final Map<Integer, Integer> privateTransferCounts = new HashMap<>();
    private int remoteChunkCount;

    OperationFactory(SplittableRandom random) {
        this.random = random;
    }

    /** Stocks a player. Player 1 also installs the chests, with each player's private item in the first. */
    static List<Operation> createSetup(int playerId) {
        Items blocks = Actions.createItems(BLOCK_TYPE, 20);
        Items currency = Actions.createItems(CURRENCY_TYPE, 20);
        Items markers = Actions.createItems(MARKER_TYPE, STACK_LIMIT);
        var actions = new ArrayList<Action>();
        actions.add(Actions.grantItems(List.of(blocks, currency, markers), SLOT_COUNT, STACK_LIMIT));
        for (int siteIndex = 0; playerId == 1 && siteIndex < Sites.COUNT; siteIndex++) {
            var chest = InstallContainer.newBuilder()
                    .setPosition(Sites.getChestPosition(new Holder(Kind.CHEST, siteIndex)))
                    .setSlotCount(SLOT_COUNT)
                    .setStackLimit(STACK_LIMIT)
                    .addItems(blocks)
                    .addItems(currency)
                    .setUniqueItemType(UNIQUE_TYPE)
                    .setUniqueItemCount(8);
            actions.add(Actions.installContainer(chest.clone()
                    .setPosition(Sites.getChestPosition(new Holder(Kind.CONVEYOR_CHEST, siteIndex)))
                    .setUniqueItemCount(2)
                    .addItems(Actions.createItems(Conveyors.TRACER_TYPE, 1000))
                    .addItems(Actions.createItems(Conveyors.FILLER_TYPE, 1000))
                    .build()));
            for (int ownerId = 1; siteIndex == 0 && ownerId <= Workload.PLAYER_COUNT; ownerId++) {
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
        Holder chest = selectChest(playerId % Sites.COUNT);
        Holder otherChest = selectChest((playerId + random.nextInt(1, Sites.COUNT)) % Sites.COUNT);
        Holder chunk = Sites.getSiteChunk(random.nextInt(Sites.COUNT));
        int contendedIndex = random.nextInt(Sites.FIRST_CONTENDED_BLOCK_INDEX, Sites.FIRST_MARKER_BLOCK_INDEX);
        return switch (random.nextInt(11)) {
            case 0, 1 -> createTransfer(chest, otherChest, selectItems(views.get(chest)), false);
            case 2, 3 -> createExchange(player, chest, selectItems(views.get(player)), selectItems(views.get(chest)));
            case 4, 5 -> createPrivateTransfer(playerId);
            case 6, 7 -> createBlockEdit(player, chunk, contendedIndex, BLOCK_TYPE, random.nextBoolean());
            case 8 -> createExplosion(2, random.nextInt(4, 10));
            case 9 -> createGrant(random.nextInt(Workload.PLAYER_COUNT) + 1);
            default -> createMarker(player, chunk);
        };
    }

    /** Places a marker in any chunk of the player's view. */
    Operation createNearbyMarker(int playerId) {
        int radius = Sites.VIEW_RADIUS_CHUNKS;
        return createMarker(
                new Holder(Kind.PLAYER, playerId),
                Sites.getNearbyChunk(
                        playerId % Sites.COUNT,
                        random.nextInt(-radius, radius + 1),
                        random.nextInt(-radius, radius + 1)));
    }

    Operation createLargeExplosion() {
        return createExplosion(Sites.COUNT - 1, Craters.MAX_SQUARED_RADIUS - random.nextInt(25));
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

    private Holder selectChest(int siteIndex) {
        return Sites.listChests(siteIndex).get(random.nextInt(2));
    }

    /** Half of the explosions include a chunk that no worker has cached, so they wait while the stores are paused. */
    private Operation createExplosion(int siteCount, int squaredRadius) {
        return Craters.createExplosion(
                random.ints(0, Sites.COUNT)
                        .distinct()
                        .limit(siteCount)
                        .mapToObj(Sites::getSiteChunk)
                        .toList(),
                random.nextBoolean() ? List.of(Sites.getRemoteChunk(remoteChunkCount++)) : List.of(),
                squaredRadius);
    }

    private Operation createMarker(Holder player, Holder chunk) {
        int markerIndex = (markerCounts.merge(chunk, 1, Integer::sum) - 1)
                % (Sites.FIRST_CRATER_BLOCK_INDEX - Sites.FIRST_MARKER_BLOCK_INDEX);
        return createBlockEdit(player, chunk, Sites.FIRST_MARKER_BLOCK_INDEX + markerIndex, MARKER_TYPE, true);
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

    private static Operation createGrant(int recipientId) {
        return new Operation(
                Actions.grantItemsToPlayer(recipientId, List.of(Actions.createItems(GRANTED_TYPE, 1)), 0, 0),
                Map.of(new Account(new Holder(Kind.PLAYER, recipientId), GRANTED_TYPE, 0), 1L),
                false);
    }

    private static Operation createExchange(Holder player, Holder chest, Items deposit, Items withdrawal) {
        Action action = Actions.exchangeItems(Sites.getChestPosition(chest), deposit, withdrawal);
        return createSwap(action, player, deposit, chest, withdrawal);
    }

    private static Operation createTransfer(Holder source, Holder target, Items items, boolean isPrivate) {
        Action action = Actions.transferItems(Sites.getChestPosition(source), Sites.getChestPosition(target), items);
        return new Operation(action, describeMove(source, target, items), isPrivate);
    }

    private static Operation createBlockEdit(
            Holder player, Holder chunk, int blockIndex, int type, boolean isPlacement) {
        Position position = Sites.getBlockPosition(chunk, blockIndex);
        var block = new Account(chunk, type, blockIndex);
        long change = isPlacement ? 1 : -1;
        return new Operation(
                isPlacement ? Actions.placeBlock(position, type) : Actions.breakBlock(position),
                Map.of(block, change, new Account(player, type, 0), -change),
                false);
    }

    private static Map<Account, Long> describeMove(Holder source, Holder target, Items items) {
        long count = items.getCount();
        var changes = new HashMap<Account, Long>();
        changes.put(new Account(source, items.getType(), items.getUniqueId()), -count);
        changes.merge(new Account(target, items.getType(), items.getUniqueId()), count, Long::sum);
        return changes;
    }
}
