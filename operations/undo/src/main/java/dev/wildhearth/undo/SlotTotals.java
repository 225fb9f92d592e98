package dev.wildhearth.undo;

import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.undo.Holding;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The gross counts that one edit removed from and added to each holding. An escrow that refunds one bid and takes another has both. */
final class SlotTotals {
    private final Map<Holding, Long> removedCounts = new HashMap<>();
    private final Map<Holding, Long> addedCounts = new HashMap<>();

    void addDelta(ResourceDelta delta) {
        DeltaEffects.forEachSlotWrite(
                delta,
                (holding, addedCount) ->
                        (addedCount < 0 ? removedCounts : addedCounts).merge(holding, Math.abs(addedCount), Long::sum));
    }

    /** Returns the other holdings to which the edit added the item of {@code sender}. */
    List<Holding> listRecipients(Holding sender) {
        return streamHoldings(addedCounts, sender)
                .filter(recipient -> !recipient.equals(sender))
                .toList();
    }

    /** Returns the holdings from which the edit removed items, and to which it added some. */
    Stream<Holding> streamExchangingHoldings() {
        return removedCounts.keySet().stream().filter(addedCounts::containsKey);
    }

    /** Returns the holdings, outside the container of {@code sender}, from which the edit removed another item. */
    List<Holding> listPayers(Holding sender) {
        return removedCounts.keySet().stream()
                .filter(holding -> !holding.item().equals(sender.item())
                        && !holding.getLocation().equals(sender.getLocation()))
                .toList();
    }

    Stream<Holding> streamChangedHoldings() {
        return Stream.concat(removedCounts.keySet().stream(), addedCounts.keySet().stream());
    }

    boolean isOnlySender(Holding sender) {
        return streamHoldings(removedCounts, sender).allMatch(sender::equals);
    }

    /** Returns the recipient of {@code sender}'s count, if that is unique, and the edit added exactly the counts that it removed. */
    Optional<Holding> findRecipientByCount(Holding sender) {
        Long count = removedCounts.get(sender);
        List<Long> sortedCounts = listSortedCounts(removedCounts, sender);
        if (Collections.frequency(sortedCounts, count) != 1
                || !sortedCounts.equals(listSortedCounts(addedCounts, sender))) {
            return Optional.empty();
        }
        return listRecipients(sender).stream()
                .filter(recipient -> addedCounts.getOrDefault(recipient, 0L).equals(count))
                .findFirst();
    }

    private static List<Long> listSortedCounts(Map<Holding, Long> counts, Holding sender) {
        return streamHoldings(counts, sender).map(counts::get).sorted().toList();
    }

    /** Returns the keys of {@code counts} that have the item of {@code sender}. */
    private static Stream<Holding> streamHoldings(Map<Holding, Long> counts, Holding sender) {
        return counts.keySet().stream().filter(holding -> holding.item().equals(sender.item()));
    }
}
