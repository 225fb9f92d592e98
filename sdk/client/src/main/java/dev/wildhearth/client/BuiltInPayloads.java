package dev.wildhearth.client;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.wildhearth.protocol.game.AcceptTrade;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.BreakBlock;
import dev.wildhearth.protocol.game.CancelTrade;
import dev.wildhearth.protocol.game.ExchangeItems;
import dev.wildhearth.protocol.game.IgniteExplosive;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.protocol.game.InstallMachine;
import dev.wildhearth.protocol.game.LinkMachine;
import dev.wildhearth.protocol.game.PlaceBlock;
import dev.wildhearth.protocol.game.TransferItems;
import dev.wildhearth.protocol.game.TriggerExplosion;
import org.jspecify.annotations.Nullable;

/** Decodes the built-in actions that act on something in a view. */
final class BuiltInPayloads {
    private BuiltInPayloads() {}

    /** Returns null for any other action, and for a malformed payload, which the server rejects. */
    static @Nullable MessageLite decodePayload(Action action) {
        try {
            return switch (action.actionId()) {
                case ActionId.PLACE_BLOCK_VALUE -> PlaceBlock.parseFrom(action.payload());
                case ActionId.BREAK_BLOCK_VALUE -> BreakBlock.parseFrom(action.payload());
                case ActionId.EXCHANGE_ITEMS_VALUE -> ExchangeItems.parseFrom(action.payload());
                case ActionId.TRANSFER_ITEMS_VALUE -> TransferItems.parseFrom(action.payload());
                case ActionId.ACCEPT_TRADE_VALUE -> AcceptTrade.parseFrom(action.payload());
                case ActionId.CANCEL_TRADE_VALUE -> CancelTrade.parseFrom(action.payload());
                case ActionId.IGNITE_EXPLOSIVE_VALUE -> IgniteExplosive.parseFrom(action.payload());
                case ActionId.LINK_MACHINE_VALUE -> LinkMachine.parseFrom(action.payload());
                case ActionId.INSTALL_CONTAINER_VALUE -> InstallContainer.parseFrom(action.payload());
                case ActionId.INSTALL_MACHINE_VALUE -> InstallMachine.parseFrom(action.payload());
                case ActionId.TRIGGER_EXPLOSION_VALUE -> TriggerExplosion.parseFrom(action.payload());
                default -> null;
            };
        } catch (InvalidProtocolBufferException _) {
            return null;
        }
    }
}
