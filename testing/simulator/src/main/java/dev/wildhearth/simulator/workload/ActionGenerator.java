package dev.wildhearth.simulator.workload;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.game.Materials;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.InstallMachine;
import dev.wildhearth.protocol.game.TradeOffer;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.world.NaturalBlocks;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws every kind of action from what a client sees, so that most are valid unless another player was faster. */
final class ActionGenerator {
    private static final List<Position> BUILDING_POSITIONS = IntStream.range(0, 25)
            .mapToObj(index -> Town.createPosition(index % 5 * 2 - 4, Town.BUILDING_HEIGHT, index / 5 * 2 - 4))
            .toList();
    private static final List<Integer> BLOCK_TYPES = List.of(
            NaturalBlocks.STONE,
            Materials.CHEST,
            Materials.SHARED_CHEST,
            Materials.EXPLOSIVE,
            Materials.EXPLOSIVE,
            Materials.CONVEYOR);
    private static final List<Integer> INGREDIENT_TYPES =
            List.of(NaturalBlocks.LOG, NaturalBlocks.GOLD_ORE, NaturalBlocks.DIAMOND_ORE);
    private static final List<Items> SUPPLIES = Stream.concat(BLOCK_TYPES.stream(), INGREDIENT_TYPES.stream())
            .map(type -> Actions.createItems(type, 8))
            .toList();
    private static final List<String> RECIPES = List.of("planks", "bricks", "amulet");

    /** Every action, and the frequent ones again. */
    static final List<ActionId> WEIGHTED_ACTION_IDS = Stream.concat(
                    EnumSet.range(ActionId.PLACE_BLOCK, ActionId.TRIGGER_EXPLOSION).stream(),
                    Stream.of(ActionId.PLACE_BLOCK, ActionId.EXCHANGE_ITEMS, ActionId.TRANSFER_ITEMS)
                            .flatMap(actionId -> Collections.nCopies(4, actionId).stream()))
            .toList();

    private final Choices choices;
    private final PlayerClient client;
    private final List<Long> playerIds;

    ActionGenerator(Choices choices, PlayerClient client, List<Long> playerIds) {
        this.choices = choices;
        this.client = client;
        this.playerIds = playerIds;
    }

    static Action grantSupplies(long recipientId) {
        return Actions.grantItemsToPlayer(recipientId, SUPPLIES, 0, 0);
    }

    /** Returns every position whose container a machine may change. */
    static List<Position> listMachineContainers() {
        return Stream.concat(BUILDING_POSITIONS.stream(), Town.MACHINE_CHESTS.stream())
                .toList();
    }

    Action drawAction(ActionId actionId) {
        return switch (actionId) {
            case PLACE_BLOCK ->
                Actions.placeBlock(drawBlock(type -> type == NaturalBlocks.AIR), choices.drawElement(BLOCK_TYPES));
            case BREAK_BLOCK ->
                Actions.breakBlock(
                        !client.isAdmin() && choices.drawEvent(0.2)
                                ? choices.drawElement(Town.MACHINE_CHESTS)
                                : drawBlock(type -> type != NaturalBlocks.AIR));
            case EXCHANGE_ITEMS -> {
                Position container = drawContainer();
                yield Actions.exchangeItems(
                        container,
                        choices.drawEvent(0.7) ? drawOwnItems() : null,
                        choices.drawEvent(0.6) ? drawContents(container) : null);
            }
            case TRANSFER_ITEMS -> {
                Position source = drawContainer();
                yield Actions.transferItems(source, drawContainer(), drawContents(source));
            }
            case OFFER_TRADE ->
                Actions.offerTrade(
                        drawPlayerId(),
                        List.of(drawOwnItems()),
                        List.of(Actions.createItems(choices.drawElement(INGREDIENT_TYPES), 1)));
            case ACCEPT_TRADE -> {
                List<TradeOffer> offers = client.getView().getTradeOffers();
                TradeOffer offer = offers.isEmpty()
                        ? TradeOffer.newBuilder().setSenderId(drawPlayerId()).build()
                        : choices.drawElement(offers);
                yield Actions.acceptTrade(offer.getSenderId(), offer.getOfferId());
            }
            case CANCEL_TRADE -> Actions.cancelTrade(client.getPlayerId(), drawPlayerId());
            case IGNITE_EXPLOSIVE -> Actions.igniteExplosive(drawBlock(type -> type == Materials.EXPLOSIVE));
            case CRAFT_ITEMS -> Actions.craftItems(choices.drawElement(RECIPES), 1);
            case LINK_MACHINE ->
                Actions.linkMachine(
                        drawBlock(type -> type == Materials.CONVEYOR),
                        List.of(drawPlacedChest(), choices.drawElement(Town.MACHINE_CHESTS)),
                        choices.drawEvent(0.5));
            case GRANT_ITEMS -> Actions.grantItems(SUPPLIES, 0, 0);
            case INSTALL_CONTAINER -> Town.installChest(choices.drawElement(Town.listCorners(245)), 10, 1);
            case INSTALL_MACHINE ->
                Actions.installMachine(InstallMachine.newBuilder()
                        .setPosition(choices.drawElement(Town.listCorners(246)))
                        .setPeriodTicks(40)
                        .setLabel("producer")
                        .setProducer(InstallMachine.Producer.newBuilder()
                                .setCreatedPerStep(Actions.createItems(NaturalBlocks.SAND, 1)))
                        .build());
            case TRIGGER_EXPLOSION ->
                Actions.triggerExplosion(
                        List.of(drawBlock(_ -> true), drawBlock(_ -> true)),
                        choices.random().nextInt(1, 6));
            case GRANT_ITEMS_TO_PLAYER, ACTION_ID_UNSPECIFIED, UNRECOGNIZED ->
                throw new IllegalArgumentException("action has no generator: actionId=" + actionId);
        };
    }

    Position drawContainer() {
        return choices.drawEvent(0.3) ? drawPlacedChest() : choices.drawElement(Town.ALL_CHESTS);
    }

    /** Returns a position whose visible block matches {@code typeFilter}, or any position if none does. */
    Position drawBlock(IntPredicate typeFilter) {
        List<Position> matches = BUILDING_POSITIONS.stream()
                .filter(position ->
                        typeFilter.test(client.getView().getBlock(position).orElse(NaturalBlocks.AIR)))
                .toList();
        return choices.drawElement(matches.isEmpty() ? BUILDING_POSITIONS : matches);
    }

    private Position drawPlacedChest() {
        return drawBlock(type -> type == Materials.CHEST || type == Materials.SHARED_CHEST);
    }

    private long drawPlayerId() {
        return choices.drawElement(playerIds);
    }

    private Items drawOwnItems() {
        return drawItems(client.getView().getInventory());
    }

    private Items drawContents(Position container) {
        return drawItems(client.getView().getContainer(container).orElse(List.of()));
    }

    private Items drawItems(List<Items> slots) {
        List<Items> stacks =
                slots.stream().filter(items -> items.getCount() > 0).toList();
        if (stacks.isEmpty()) {
            return Actions.createItems(NaturalBlocks.STONE, 1);
        }
        Items stack = choices.drawElement(stacks);
        return choices.drawEvent(0.2) ? stack : stack.toBuilder().setCount(1).build();
    }
}
