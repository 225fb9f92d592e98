package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.layout.ContainerSite;
import dev.wildhearth.bench.layout.Stock;
import dev.wildhearth.bench.layout.WorldLayout;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * What a shard knows about containers. One that no bot has open is assumed to hold its initial stock. Bots open those
 * whose stock is scarce or unique, and any for which that assumption has caused a rejection.
 */
final class ContainerViews {
    /** A container with fewer items than this is opened before the first rejection. */
    private static final int MIN_ASSUMED_ITEM_COUNT = 256;

    private final Map<Position, SlotView> openViews = new HashMap<>();

    /** Scarce containers of the regions that actions name, which bots open at login, ahead of the first edit. */
    private final Queue<ContainerSite> unassignedContainers = new ArrayDeque<>();

    ContainerViews(Scenario scenario, WorldLayout layout) {
        scenario.listActions().stream()
                .flatMap(action -> Stream.of(action.source(), action.target()))
                .flatMap(selector -> selector.region().stream())
                .distinct()
                .flatMap(region -> layout.listContainers(region).stream())
                .filter(ContainerViews::isScarce)
                .forEach(unassignedContainers::add);
    }

    static boolean isScarce(ContainerSite container) {
        return container.stock().uniqueItemCount() > 0 || container.stock().itemCount() < MIN_ASSUMED_ITEM_COUNT;
    }

    Optional<ContainerSite> pollUnassignedContainer() {
        return Optional.ofNullable(unassignedContainers.poll());
    }

    /** Returns whether the caller is to open the container, because no bot has yet. */
    boolean claimView(Position position, Stock initialStock) {
        return !openViews.containsKey(position) && openViews.put(position, new SlotView(initialStock)) == null;
    }

    void removeView(Position position) {
        openViews.remove(position);
    }

    Optional<SlotView> findView(Position position) {
        return openViews.isEmpty() ? Optional.empty() : Optional.ofNullable(openViews.get(position));
    }

    boolean hasItems(ContainerSite container) {
        return findView(Positions.toMessage(container.position()))
                .map(view -> !view.isEmpty())
                .orElse(container.stock().itemCount() > 0);
    }

    Optional<Items> chooseItems(ContainerSite container, int count, RandomGenerator random) {
        Optional<SlotView> view = findView(Positions.toMessage(container.position()));
        return view.isPresent()
                ? view.get().chooseItems(count, Stock.UNIQUE_ITEM_TYPE, random)
                : container.stock().drawItems(count, random);
    }
}
