package dev.wildhearth.client;

import com.google.protobuf.MessageLite;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.AcceptTrade;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.BreakBlock;
import dev.wildhearth.protocol.game.CancelTrade;
import dev.wildhearth.protocol.game.CraftItems;
import dev.wildhearth.protocol.game.ExchangeItems;
import dev.wildhearth.protocol.game.GrantItems;
import dev.wildhearth.protocol.game.GrantItemsToPlayer;
import dev.wildhearth.protocol.game.IgniteExplosive;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.protocol.game.InstallMachine;
import dev.wildhearth.protocol.game.LinkMachine;
import dev.wildhearth.protocol.game.OfferTrade;
import dev.wildhearth.protocol.game.PlaceBlock;
import dev.wildhearth.protocol.game.TransferItems;
import dev.wildhearth.protocol.game.TriggerExplosion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates the built-in actions, each with its anchor. {@code game.proto} defines their effects. */
public final class Actions {
    private Actions() {}

    public static Position createPosition(int x, int y, int z) {
        return Position.newBuilder().setX(x).setY(y).setZ(z).build();
    }

    public static Items createItems(int type, int count) {
        return Items.newBuilder().setType(type).setCount(count).build();
    }

    public static Action placeBlock(Position position, int blockType) {
        return createAction(
                ActionId.PLACE_BLOCK,
                PlaceBlock.newBuilder()
                        .setPosition(position)
                        .setBlockType(blockType)
                        .build(),
                position);
    }

    public static Action breakBlock(Position position) {
        return createAction(
                ActionId.BREAK_BLOCK,
                BreakBlock.newBuilder().setPosition(position).build(),
                position);
    }

    public static Action exchangeItems(Position container, @Nullable Items deposit, @Nullable Items withdrawal) {
        var payload = ExchangeItems.newBuilder().setContainer(container);
        if (deposit != null) {
            payload.setDeposit(deposit);
        }
        if (withdrawal != null) {
            payload.setWithdrawal(withdrawal);
        }
        return createAction(ActionId.EXCHANGE_ITEMS, payload.build(), container);
    }

    public static Action transferItems(Position source, Position target, Items items) {
        var payload =
                TransferItems.newBuilder().setSource(source).setTarget(target).setItems(items);
        return createAction(ActionId.TRANSFER_ITEMS, payload.build(), source);
    }

    /** The offer's id is the {@link EditResult#sequenceNumber} of this action. */
    public static Action offerTrade(long recipientId, List<Items> offered, List<Items> requested) {
        var payload = OfferTrade.newBuilder()
                .setRecipientId(recipientId)
                .addAllOffered(offered)
                .addAllRequested(requested);
        return createAction(ActionId.OFFER_TRADE, payload.build(), null);
    }

    public static Action acceptTrade(long senderId, long offerId) {
        var payload = AcceptTrade.newBuilder().setSenderId(senderId).setOfferId(offerId);
        return createAction(ActionId.ACCEPT_TRADE, payload.build(), null);
    }

    /** Removes the sender's current offer, whichever that is. */
    public static Action cancelTrade(long senderId, long recipientId) {
        return cancelTrade(senderId, recipientId, 0);
    }

    /** Unless {@code offerId} is 0, the edit is rejected if another offer has replaced that one. */
    public static Action cancelTrade(long senderId, long recipientId, long offerId) {
        var payload = CancelTrade.newBuilder()
                .setSenderId(senderId)
                .setRecipientId(recipientId)
                .setOfferId(offerId);
        return createAction(ActionId.CANCEL_TRADE, payload.build(), null);
    }

    public static Action igniteExplosive(Position position) {
        return createAction(
                ActionId.IGNITE_EXPLOSIVE,
                IgniteExplosive.newBuilder().setPosition(position).build(),
                position);
    }

    public static Action craftItems(String recipe, int count) {
        return createAction(
                ActionId.CRAFT_ITEMS,
                CraftItems.newBuilder().setRecipe(recipe).setCount(count).build(),
                null);
    }

    public static Action linkMachine(Position machine, List<Position> containers, boolean isRing) {
        var payload = LinkMachine.newBuilder()
                .setMachine(machine)
                .addAllContainers(containers)
                .setIsRing(isRing);
        return createAction(ActionId.LINK_MACHINE, payload.build(), machine);
    }

    public static Action grantItems(List<Items> items, int slotCount, int stackLimit) {
        var payload = GrantItems.newBuilder()
                .addAllItems(items)
                .setSlotCount(slotCount)
                .setStackLimit(stackLimit);
        return createAction(ActionId.GRANT_ITEMS, payload.build(), null);
    }

    public static Action grantItemsToPlayer(long recipientId, List<Items> items, int slotCount, int stackLimit) {
        var payload = GrantItemsToPlayer.newBuilder().setRecipientId(recipientId);
        payload.getGrantBuilder().addAllItems(items).setSlotCount(slotCount).setStackLimit(stackLimit);
        return createAction(ActionId.GRANT_ITEMS_TO_PLAYER, payload.build(), null);
    }

    public static Action installContainer(InstallContainer payload) {
        return createAction(ActionId.INSTALL_CONTAINER, payload, payload.getPosition());
    }

    public static Action installMachine(InstallMachine payload) {
        return createAction(ActionId.INSTALL_MACHINE, payload, payload.getPosition());
    }

    public static Action triggerExplosion(List<Position> centers, int blocksPerCenter) {
        var payload = TriggerExplosion.newBuilder().addAllCenters(centers).setBlocksPerCenter(blocksPerCenter);
        return createAction(ActionId.TRIGGER_EXPLOSION, payload.build(), centers.isEmpty() ? null : centers.getFirst());
    }

    private static Action createAction(ActionId actionId, MessageLite payload, @Nullable Position anchor) {
        return new Action(actionId.getNumber(), payload.toByteString(), anchor);
    }
}
