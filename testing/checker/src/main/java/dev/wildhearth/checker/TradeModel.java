package dev.wildhearth.checker;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.wildhearth.checker.Effect.DataChange;
import dev.wildhearth.checker.format.Location;
import dev.wildhearth.checker.format.ResourceIds;
import dev.wildhearth.checker.format.SentEdit;
import dev.wildhearth.protocol.game.AcceptTrade;
import dev.wildhearth.protocol.game.CancelTrade;
import dev.wildhearth.protocol.game.OfferTrade;
import dev.wildhearth.protocol.game.TradeOffer;

/**
 * What the trade actions must change. A stored offer must equal its sender's request, and a swap must equal the stored
 * offer that it removes, so every swap has the consent of both players and happens once.
 */
final class TradeModel {
    private static final String KEY_PREFIX = "client/trade/";

    private TradeModel() {}

    static void expectOffer(SentEdit edit, OfferTrade action, EditChanges changes)
            throws InvalidProtocolBufferException {
        TradeOffer offer = TradeOffer.parseFrom(takeOfferChange(changes, edit.playerId(), action.getRecipientId())
                .value());
        if (offer.getSenderId() != edit.playerId()
                || offer.getOfferId() != edit.sequenceNumber()
                || !offer.getOfferedList().equals(action.getOfferedList())
                || !offer.getRequestedList().equals(action.getRequestedList())) {
            changes.reportMismatch("stored offer differs from the request: offer=" + formatOffer(offer));
        }
        // A recipient holds a bounded number of offers, so a new one may evict another.
        changes.getData()
                .entrySet()
                .removeIf(entry -> entry.getKey().resourceId() == ResourceIds.ofPlayer(action.getRecipientId())
                        && entry.getKey().key().startsWith(KEY_PREFIX)
                        && entry.getValue().value().length == 0);
    }

    static void expectAcceptance(SentEdit edit, AcceptTrade action, EditChanges changes)
            throws InvalidProtocolBufferException {
        DataChange change = takeOfferChange(changes, action.getSenderId(), edit.playerId());
        TradeOffer offer = TradeOffer.parseFrom(change.previousValue());
        if (offer.getSenderId() != action.getSenderId()
                || offer.getOfferId() != action.getOfferId()
                || change.value().length > 0) {
            changes.reportMismatch("the accepted offer was not consumed: offerId=" + action.getOfferId()
                    + " previousOffer=" + formatOffer(offer));
        }
        Location sender = Location.ofInventory(action.getSenderId());
        Location recipient = Location.ofInventory(edit.playerId());
        offer.getOfferedList()
                .forEach(items -> changes.expectMove(sender, recipient, Item.of(items), items.getCount()));
        offer.getRequestedList()
                .forEach(items -> changes.expectMove(recipient, sender, Item.of(items), items.getCount()));
    }

    static void expectCancellation(SentEdit edit, CancelTrade action, EditChanges changes) {
        boolean isParty = edit.playerId() == action.getSenderId() || edit.playerId() == action.getRecipientId();
        if (!isParty
                || takeOfferChange(changes, action.getSenderId(), action.getRecipientId())
                                .value()
                                .length
                        > 0) {
            changes.reportMismatch("offer was not removed by one of its parties: senderId=%d recipientId=%d"
                    .formatted(action.getSenderId(), action.getRecipientId()));
        }
    }

    private static DataChange takeOfferChange(EditChanges changes, long senderId, long recipientId) {
        String key = KEY_PREFIX + senderId;
        DataChange change = changes.getData().remove(new EditChanges.DataKey(ResourceIds.ofPlayer(recipientId), key));
        return change == null ? new DataChange(key, new byte[0], new byte[0]) : change;
    }

    private static String formatOffer(TradeOffer offer) {
        return "{" + offer.toString().replaceAll("\\s+", " ") + "}";
    }
}
