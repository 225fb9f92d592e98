package dev.wildhearth.undo;

import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.Location;
import java.util.Set;

/** The built-in game's trade offers, which are worth nothing. A trade or a gift removes one. */
final class TradeOffers {
    private TradeOffers() {}

    static boolean isOffer(Location location) {
        return location.resourceId().isPlayer()
                && location.dataKey()
                        .filter(key -> key.startsWith(TransferLog.TRADE_OFFER_PREFIX))
                        .isPresent();
    }

    /** Returns {@code effect} without the offers that it cannot restore, so that they do not prevent a trade's reversal. */
    static EditEffect omitChangedOffers(EditEffect effect, Set<Location> changedOffers) {
        return effect.items().isEmpty()
                ? effect
                : effect.withLocations(effect.locations().stream()
                        .filter(change -> !isOffer(change.location())
                                || !(change.isOverwritten() || changedOffers.contains(change.location())))
                        .toList());
    }
}
