package dev.wildhearth.game;

import static dev.wildhearth.game.Payloads.createRule;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Authorization;
import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.game.AcceptTrade;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.CancelTrade;
import dev.wildhearth.protocol.game.OfferTrade;
import dev.wildhearth.protocol.game.TradeOffer;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.PlayerRecord;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Trades between two consenting players. An offer records only the sender's consent, in the recipient's record. Items
 * stay in the inventories until the accepting edit swaps them, so none can be left in an abandoned offer.
 */
final class TradeRules {
    private static final String KEY_PREFIX = PlayerRecord.CLIENT_DATA_PREFIX + "trade/";
    private static final Duration OFFER_LIFETIME = Duration.ofMinutes(5);
    private static final int MAX_OFFERS_PER_RECIPIENT = 64;
    private static final int MAX_STACKS_PER_SIDE = 16;

    private TradeRules() {}

    static void registerRules(GameRegistry registry) {
        registry.addAction(
                ActionId.OFFER_TRADE_VALUE,
                createRule(
                        OfferTrade.parser(),
                        TradeRules::authorizeOffer,
                        (action, resources) -> resources.addPlayer(action.getRecipientId()),
                        TradeRules::offerTrade));
        registry.addAction(
                ActionId.ACCEPT_TRADE_VALUE,
                createRule(
                        AcceptTrade.parser(),
                        (_, _) -> {},
                        (action, resources) -> resources.addPlayer(action.getSenderId()),
                        TradeRules::acceptTrade));
        registry.addAction(
                ActionId.CANCEL_TRADE_VALUE,
                createRule(
                        CancelTrade.parser(),
                        TradeRules::authorizeCancellation,
                        (action, resources) -> resources.addPlayer(action.getRecipientId()),
                        TradeRules::cancelTrade));
    }

    private static void authorizeOffer(OfferTrade action, Authorization authorization) {
        long senderId = authorization.getActor().playerId();
        if (action.getRecipientId() == senderId) {
            throw new RejectionException("recipientId is the sender: recipientId=" + senderId);
        }
        if (toItemStacks(action.getOfferedList()).size()
                        + toItemStacks(action.getRequestedList()).size()
                == 0) {
            throw new RejectionException("offer has no items");
        }
    }

    private static void offerTrade(OfferTrade action, ActionTransaction transaction) {
        long senderId = transaction.getActor().playerId();
        CustomData offers = getOffers(transaction, action.getRecipientId());
        TradeOffer offer = TradeOffer.newBuilder()
                .setSenderId(senderId)
                .setOfferId(transaction.getSequenceNumber())
                .addAllOffered(copyKnownFields(action.getOfferedList()))
                .addAllRequested(copyKnownFields(action.getRequestedList()))
                .setExpirationUnixMillis(transaction.getWallClockMillis() + OFFER_LIFETIME.toMillis())
                .setExpirationTick(
                        transaction.getCurrentTick() + OFFER_LIFETIME.dividedBy(Machine.Schedule.TICK_DURATION))
                .build();
        offers.setValue(KEY_PREFIX + senderId, offer.toByteArray());
        List<String> keys = offers.listKeys(KEY_PREFIX);
        if (keys.size() > MAX_OFFERS_PER_RECIPIENT) {
            offers.removeValue(
                    Collections.min(keys, Comparator.comparingLong(key -> getExpirationTick(readOffer(offers, key)))));
        }
    }

    private static void acceptTrade(AcceptTrade action, ActionTransaction transaction) {
        CustomData offers = transaction.getPlayerData(transaction.getActor().playerId());
        String key = KEY_PREFIX + action.getSenderId();
        TradeOffer offer = readOffer(offers, key);
        if (offer.getOfferId() != action.getOfferId()
                || (action.getExpirationTick() != 0 && action.getExpirationTick() != offer.getExpirationTick())
                || getExpirationTick(offer) < transaction.getCurrentTick()) {
            throw new RejectionException("offer was replaced or has expired: offerId=" + action.getOfferId());
        }
        offers.removeValue(key);
        ContainerRules.swapItems(
                transaction.getInventory(offer.getSenderId()),
                toItemStacks(offer.getOfferedList()),
                transaction.getActorInventory(),
                toItemStacks(offer.getRequestedList()));
    }

    /** An offer of release 0.3.0 or earlier has only a Unix time, from which an upgraded world's ticks continue. */
    private static long getExpirationTick(TradeOffer offer) {
        return offer.getExpirationTick() != 0
                ? offer.getExpirationTick()
                : offer.getExpirationUnixMillis() / Machine.Schedule.TICK_DURATION.toMillis();
    }

    private static void authorizeCancellation(CancelTrade action, Authorization authorization) {
        long playerId = authorization.getActor().playerId();
        if (playerId != action.getSenderId() && playerId != action.getRecipientId()) {
            throw new RejectionException("player is not a party to the offer: playerId=" + playerId);
        }
    }

    private static void cancelTrade(CancelTrade action, ActionTransaction transaction) {
        CustomData offers = getOffers(transaction, action.getRecipientId());
        String key = KEY_PREFIX + action.getSenderId();
        if (action.getOfferId() != 0 && readOffer(offers, key).getOfferId() != action.getOfferId()) {
            throw new RejectionException("offer was replaced: offerId=" + action.getOfferId());
        }
        offers.removeValue(key);
    }

    private static CustomData getOffers(ActionTransaction transaction, long recipientId) {
        if (!transaction.hasPlayer(recipientId)) {
            throw new RejectionException("no such player: recipientId=" + recipientId);
        }
        return transaction.getPlayerData(recipientId);
    }

    private static TradeOffer readOffer(CustomData offers, String key) {
        byte[] encodedOffer = offers.getValue(key);
        if (encodedOffer.length == 0) {
            throw new RejectionException("no such offer: key=" + key);
        }
        try {
            return TradeOffer.parseFrom(encodedOffer);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException("stored offer is malformed: key=" + key, e);
        }
    }

    /** Protobuf preserves unknown fields, which would let a sender store arbitrary bytes in the recipient's record. */
    private static List<Items> copyKnownFields(List<Items> side) {
        return side.stream()
                .map(items -> Items.newBuilder()
                        .setType(items.getType())
                        .setCount(items.getCount())
                        .setUniqueId(items.getUniqueId())
                        .build())
                .toList();
    }

    private static List<ItemStack> toItemStacks(List<Items> side) {
        if (side.size() > MAX_STACKS_PER_SIDE) {
            throw new RejectionException(
                    "too many stacks: stackCount=" + side.size() + " maxStackCount=" + MAX_STACKS_PER_SIDE);
        }
        return side.stream().map(Payloads::toItemStack).toList();
    }
}
