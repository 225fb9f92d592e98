package dev.wildhearth.cli.node.warmup;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.client.netty.ClientLoop;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.auth.TokenIssuer;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.protocol.game.InstallMachine;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Builds a home with two chests and a conveyor, and then makes the common kinds of edit, one after another. */
final class SyntheticPlayer {
    static final int WORLD_SIDE_CHUNKS = 24;

    private static final int ITEM_TYPE_COUNT = 8;
    private static final int STOCK_COUNT = 1000;
    private static final int SLOT_COUNT = 32;
    private static final int STACK_LIMIT = 1_000_000;
    private static final int MIN_Y = 200;
    private static final int MAX_WALK_BLOCKS = 12;
    private static final int MAX_PAUSE_MILLIS = 10;
    private static final int TURNS_PER_RECONNECT = 40;

    private final long playerId;
    private final List<SyntheticPlayer> players;
    private final ClientLoop loop;
    private final Runnable onSaved;
    private final RandomGenerator random;
    private final WildhearthClient client;
    private final Position firstChest;
    private final Position secondChest;
    private final Queue<Action> plannedActions = new ArrayDeque<>();

    private SyntheticPlayer(
            List<SyntheticPlayer> players,
            ClientLoop loop,
            TokenIssuer issuer,
            int viewRadiusChunks,
            Runnable onSaved) {
        this.players = players;
        this.loop = loop;
        this.onSaved = onSaved;
        playerId = players.size() + 1L;
        random = new SplittableRandom(playerId);
        // Only ordinary players pass through the rate limits.
        List<String> permissions =
                List.of(playerId == 1 ? Actor.ADMIN_PERMISSION : "explode", Actor.TELEPORT_PERMISSION);
        String token = issuer.issueToken(playerId, permissions, Instant.now().plus(Duration.ofHours(1)));
        client = new WildhearthClient(
                loop,
                loop,
                random,
                () -> token,
                ClientSettings.DEFAULTS.withViewRadiusChunks(viewRadiusChunks).withEditTimeout(Duration.ofHours(1)));
        // The chests are on both sides of a chunk border.
        int x = BlockPosition.CHUNK_SIDE * random.nextInt(1, WORLD_SIDE_CHUNKS - 1);
        int z = random.nextInt(MAX_WALK_BLOCKS, BlockPosition.CHUNK_SIDE * (WORLD_SIDE_CHUNKS - 1));
        firstChest = Actions.createPosition(x - 1, MIN_Y, z);
        secondChest = Actions.createPosition(x, MIN_Y, z);
    }

    /** {@code onSaved} runs on {@code loop} for each saved edit. */
    static void startPlayers(int count, ClientLoop loop, TokenIssuer issuer, int viewRadiusChunks, Runnable onSaved) {
        var players = new ArrayList<SyntheticPlayer>();
        while (players.size() < count) {
            players.add(new SyntheticPlayer(players, loop, issuer, viewRadiusChunks, onSaved));
        }
        loop.execute(() -> players.forEach(SyntheticPlayer::buildHome));
    }

    private void buildHome() {
        var stock = new ArrayList<Items>();
        for (int type = 1; type <= ITEM_TYPE_COUNT; type++) {
            stock.add(Actions.createItems(type, STOCK_COUNT));
        }
        var actions = new ArrayList<Action>();
        actions.add(Actions.grantItemsToPlayer(playerId, stock, SLOT_COUNT, STACK_LIMIT));
        for (Position chest : List.of(firstChest, secondChest)) {
            actions.add(Actions.installContainer(InstallContainer.newBuilder()
                    .setPosition(chest)
                    .setSlotCount(SLOT_COUNT)
                    .setStackLimit(STACK_LIMIT)
                    .addAllItems(stock)
                    .build()));
        }
        actions.add(Actions.installMachine(InstallMachine.newBuilder()
                .setPosition(firstChest.toBuilder().setY(MIN_Y - 1))
                .setPeriodTicks(8)
                .setConveyor(InstallMachine.Conveyor.newBuilder()
                        .addAllContainers(List.of(firstChest, secondChest))
                        .setIsRing(true))
                .build()));
        client.moveTo(firstChest);
        client.start();
        WildhearthClient administrator = players.getFirst().client;
        actions.forEach(action -> administrator.submit(action, result -> {
            if (action.equals(actions.getLast())) {
                playTurn();
            }
        }));
    }

    private void submitPlannedActions() {
        Action action = plannedActions.poll();
        if (action == null) {
            loop.schedule(Duration.ofMillis(random.nextInt(MAX_PAUSE_MILLIS)), this::playTurn);
        } else {
            client.submit(action, result -> {
                countResult(result);
                submitPlannedActions();
            });
        }
    }

    private void playTurn() {
        if (random.nextInt(TURNS_PER_RECONNECT) == 0) {
            client.reconnect();
        }
        Items items = Actions.createItems(random.nextInt(1, ITEM_TYPE_COUNT + 1), 1);
        int choice = random.nextInt(10);
        if (choice < 4) {
            Position block = walkToRandomPosition();
            plannedActions.add(Actions.placeBlock(block, NaturalBlocks.STONE));
            plannedActions.add(Actions.breakBlock(block));
        } else if (choice < 8) {
            client.moveTo(firstChest);
            client.openContainer(firstChest);
            plannedActions.add(Actions.transferItems(firstChest, secondChest, items));
            plannedActions.add(Actions.exchangeItems(secondChest, items, Actions.createItems(NaturalBlocks.STONE, 1)));
        } else if (choice < 9) {
            client.closeContainer(firstChest);
            plannedActions.add(Actions.triggerExplosion(List.of(walkToRandomPosition()), 20));
        } else {
            offerTrade(players.get(random.nextInt(players.size())), items);
        }
        submitPlannedActions();
    }

    private Position walkToRandomPosition() {
        Position position = Actions.createPosition(
                firstChest.getX() + random.nextInt(-MAX_WALK_BLOCKS, MAX_WALK_BLOCKS),
                MIN_Y + random.nextInt(8, 16),
                firstChest.getZ() + random.nextInt(-MAX_WALK_BLOCKS, MAX_WALK_BLOCKS));
        client.moveTo(position);
        return position;
    }

    private void offerTrade(SyntheticPlayer recipient, Items items) {
        client.submit(Actions.offerTrade(recipient.playerId, List.of(items), List.of(items)), offer -> {
            countResult(offer);
            recipient.client.submit(Actions.acceptTrade(playerId, offer.sequenceNumber()), this::countResult);
        });
    }

    private void countResult(EditResult result) {
        if (result.isSaved()) {
            onSaved.run();
        }
    }
}
