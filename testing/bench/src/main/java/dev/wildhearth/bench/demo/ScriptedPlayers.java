package dev.wildhearth.bench.demo;

import static dev.wildhearth.bench.bot.Positions.toMessage;
import static dev.wildhearth.client.Actions.createItems;

import dev.wildhearth.bench.cluster.RunLog;
import dev.wildhearth.bench.setup.PlayerSession;
import dev.wildhearth.bench.setup.PlayerSessions;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WorldView;
import dev.wildhearth.game.Materials;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Two players who make the kinds of edit that bots do not, within the ordinary reach limit, and check each result. */
record ScriptedPlayers(PlayerSessions sessions, RunLog log) {
    private static final long CRAFTER_ID = 1_000_001;
    private static final long BUYER_ID = 1_000_002;
    private static final List<String> PERMISSIONS = List.of(Actor.TELEPORT_PERMISSION);
    private static final Duration VIEW_TIMEOUT = Duration.ofSeconds(30);

    /** Above the terrain, on the border of two areas, so that the edits can span two workers. */
    private static final BlockPosition CENTER =
            new BlockPosition(AreaId.SIDE_CHUNKS * BlockPosition.CHUNK_SIDE, 210, 8);

    void playScript() {
        grantItems(
                CRAFTER_ID,
                Stream.of(
                                NaturalBlocks.LOG,
                                NaturalBlocks.STONE,
                                NaturalBlocks.SAND,
                                NaturalBlocks.COAL_ORE,
                                NaturalBlocks.IRON_ORE,
                                NaturalBlocks.GOLD_ORE,
                                NaturalBlocks.DIAMOND_ORE)
                        .map(type -> createItems(type, 32))
                        .toList());
        grantItems(BUYER_ID, List.of(createItems(NaturalBlocks.COPPER_ORE, 32)));
        var crafterView = new WorldView();
        var buyerView = new WorldView();
        PlayerSession crafter = sessions.openViewer(CRAFTER_ID, PERMISSIONS, CENTER, crafterView);
        PlayerSession buyer = sessions.openViewer(BUYER_ID, PERMISSIONS, CENTER, buyerView);
        craftItems(crafter);
        linkChests(crafter, buyer, buyerView);
        tradeAmulet(crafter, crafterView, buyer, buyerView);
        igniteChain(crafter, buyer, buyerView);
    }

    private void grantItems(long playerId, List<Items> items) {
        try (PlayerSession session =
                sessions.openSession(playerId, List.of(Actor.ADMIN_PERMISSION, Actor.TELEPORT_PERMISSION), CENTER)) {
            session.saveEdit(Actions.grantItems(items, 0, 0));
        }
    }

    private void craftItems(PlayerSession crafter) {
        Stream.of(
                        Actions.craftItems("planks", 5),
                        Actions.craftItems("chest", 1),
                        Actions.craftItems("shared_chest", 1),
                        Actions.craftItems("iron_ingot", 2),
                        Actions.craftItems("conveyor", 1),
                        Actions.craftItems("explosive", 4),
                        Actions.craftItems("amulet", 1))
                .forEach(crafter::saveEdit);
        log.printProgress("A player crafted two chests, a conveyor, four explosives and a unique amulet");
    }

    private void linkChests(PlayerSession crafter, PlayerSession buyer, WorldView buyerView) {
        Position source = offsetCenter(-2, -4);
        Position conveyor = offsetCenter(0, -4);
        Position target = offsetCenter(2, -4);
        Stream.of(
                        Actions.placeBlock(source, Materials.CHEST),
                        Actions.placeBlock(target, Materials.SHARED_CHEST),
                        Actions.placeBlock(conveyor, Materials.CONVEYOR),
                        Actions.exchangeItems(source, createItems(NaturalBlocks.STONE, 32), null),
                        Actions.linkMachine(conveyor, List.of(source, target), false))
                .forEach(crafter::saveEdit);
        buyer.loop().execute(() -> buyer.client().openContainer(target));
        awaitView(
                buyer,
                "items in the shared chest",
                () -> buyerView
                        .getContainer(target)
                        .filter(slots -> slots.stream().anyMatch(items -> items.getCount() > 0)));
        buyer.saveEdit(Actions.exchangeItems(target, null, createItems(NaturalBlocks.STONE, 1)));
        buyer.loop().execute(() -> buyer.client().closeContainer(target));
        log.printProgress(
                "The player's conveyor moves stone between chests in two chunks, and a second player took some");
    }

    private void tradeAmulet(PlayerSession crafter, WorldView crafterView, PlayerSession buyer, WorldView buyerView) {
        Items amulet = awaitView(
                crafter,
                "the crafted amulet",
                () -> crafterView.getInventory().stream()
                        .filter(items -> items.getUniqueId() != 0)
                        .findFirst());
        crafter.saveEdit(
                Actions.offerTrade(BUYER_ID, List.of(amulet), List.of(createItems(NaturalBlocks.COPPER_ORE, 30))));
        buyer.saveEdit(Actions.cancelTrade(CRAFTER_ID, BUYER_ID));
        EditResult offer = crafter.saveEdit(
                Actions.offerTrade(BUYER_ID, List.of(amulet), List.of(createItems(NaturalBlocks.COPPER_ORE, 20))));
        buyer.saveEdit(Actions.acceptTrade(CRAFTER_ID, offer.sequenceNumber()));
        awaitView(
                buyer,
                "the traded amulet",
                () -> buyerView.getInventory().stream().filter(amulet::equals).findFirst());
        log.printProgress("The second player declined one offer and accepted another, and now holds the amulet");
    }

    private void igniteChain(PlayerSession crafter, PlayerSession buyer, WorldView buyerView) {
        List<Position> explosives = IntStream.of(-5, -2, 1, 4)
                .mapToObj(deltaX -> offsetCenter(deltaX, 4))
                .toList();
        IntConsumer awaitLastBlock = blockType -> awaitView(
                buyer,
                "block type " + blockType,
                () -> Optional.of(buyerView.getBlock(explosives.getLast())).filter(OptionalInt.of(blockType)::equals));
        explosives.forEach(position -> crafter.saveEdit(Actions.placeBlock(position, Materials.EXPLOSIVE)));
        awaitLastBlock.accept(Materials.EXPLOSIVE);
        crafter.saveEdit(Actions.igniteExplosive(explosives.getFirst()));
        awaitLastBlock.accept(NaturalBlocks.AIR);
        log.printProgress("One explosive set off three more across a chunk border, in one edit");
    }

    private static <T> T awaitView(PlayerSession session, String expectation, Supplier<Optional<T>> query) {
        Polling.waitUntil(
                () -> session.callOnLoop(query).isPresent(),
                VIEW_TIMEOUT,
                () -> "the view is incomplete: player_id=%d expected=%s".formatted(session.playerId(), expectation));
        return session.callOnLoop(query).orElseThrow();
    }

    private static Position offsetCenter(int deltaX, int deltaZ) {
        return toMessage(new BlockPosition(CENTER.x() + deltaX, CENTER.y(), CENTER.z() + deltaZ));
    }
}
