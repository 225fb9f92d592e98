package dev.wildhearth.undo;

import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditEffect.ItemChange;
import dev.wildhearth.world.undo.EditEffect.LocationChange;
import dev.wildhearth.world.undo.Location;
import java.util.List;
import java.util.Optional;

/** An edit that moved items from one container to another, and changed nothing else of value. */
record PlainTransfer(EditEffect effect, Location sender, Location recipient) {
    static Optional<PlainTransfer> ofEffect(EditEffect effect) {
        List<Location> senders = listLocations(effect.listWithdrawals());
        List<Location> recipients = listLocations(effect.listDeposits());
        boolean isPlain = senders.size() == 1
                && recipients.size() == 1
                && effect.sumCreatedItems().isEmpty()
                && effect.locations().stream()
                        .map(LocationChange::location)
                        .allMatch(location -> TradeOffers.isOffer(location) || location.isEntityMotion());
        return isPlain
                ? Optional.of(new PlainTransfer(effect, senders.getFirst(), recipients.getFirst()))
                : Optional.empty();
    }

    static List<Location> listLocations(List<ItemChange> changes) {
        return changes.stream()
                .map(change -> change.holding().getLocation())
                .distinct()
                .toList();
    }

    List<ItemStack> listItems() {
        return effect.listDeposits().stream()
                .map(change -> change.holding().item())
                .toList();
    }
}
