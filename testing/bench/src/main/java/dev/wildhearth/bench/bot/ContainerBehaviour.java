package dev.wildhearth.bench.bot;

import static dev.wildhearth.bench.bot.Positions.toMessage;

import dev.wildhearth.bench.layout.ContainerSite;
import dev.wildhearth.bench.layout.RegionInstance;
import dev.wildhearth.bench.layout.Stock;
import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.protocol.ContainerUpdate;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** One bot's transfers, exchanges and withdrawals. */
final class ContainerBehaviour {
    private static final int MAX_OPEN_CONTAINERS = 8;

    /** Requested from a source that appears empty. The server decides, since the view may be out of date. */
    private static final Items FALLBACK_ITEMS = Actions.createItems(1, 1);

    private final BotSession session;
    private final ContainerViews views;
    private final Deque<Position> openContainers = new ArrayDeque<>(0);

    ContainerBehaviour(BotSession session) {
        this.session = session;
        views = session.shard().containers();
    }

    /** Opens scarce containers, also those of {@code instance}, that no bot of this shard has open yet. */
    void openScarceContainers(RegionInstance instance) {
        for (int openCount = openContainers.size(); openCount < MAX_OPEN_CONTAINERS / 2; openCount++) {
            views.pollUnassignedContainer().ifPresent(this::openContainer);
        }
        for (ContainerSite container : instance.containers()) {
            if (ContainerViews.isScarce(container) && openContainers.size() < MAX_OPEN_CONTAINERS) {
                openContainer(container);
            }
        }
    }

    void applyUpdate(ContainerUpdate update) {
        Position position = update.getPosition();
        if (update.getCloseReason().isEmpty() && openContainers.contains(position)) {
            views.findView(position).ifPresent(view -> view.applySlots(update.getIsSnapshot(), update.getSlotsList()));
        } else if (openContainers.remove(position)) {
            views.removeView(position);
        }
    }

    /** Transfers in the opposite direction if the source is empty, so that a skewed target cannot stop the load. */
    boolean transferItems(Action action, ScheduledEdit edit) {
        Optional<ContainerSite> first = chooseStockedContainer(action.source(), edit);
        Optional<ContainerSite> second = first.map(ContainerSite::getChunk)
                .flatMap(chunk -> session.shard()
                        .targets()
                        .chooseContainer(
                                session.createChooser(edit),
                                action.target(),
                                chunk,
                                other -> !other.getChunk().equals(chunk)));
        if (first.isEmpty() || second.isEmpty()) {
            return false;
        }
        boolean isForward = views.hasItems(first.get());
        ContainerSite source = isForward ? first.get() : second.get();
        ContainerSite target = isForward ? second.get() : first.get();
        Items items = views.chooseItems(source, drawItemCount(action), session.random())
                .orElse(FALLBACK_ITEMS);
        session.submitEdit(
                edit.withChunks(List.of(source.getChunk(), target.getChunk())),
                Actions.transferItems(toMessage(source.position()), toMessage(target.position()), items),
                trackRemoval(source, items));
        return true;
    }

    boolean exchangeItems(Action action, ScheduledEdit edit) {
        Action.Selector selector = action.target().equals(Action.Selector.DEFAULT) ? action.source() : action.target();
        ContainerSite container = chooseStockedContainer(selector, edit).orElse(null);
        if (container == null) {
            return false;
        }
        int itemCount = drawItemCount(action);
        Optional<Items> available = views.chooseItems(container, itemCount, session.random());
        Optional<Items> deposit = action.type() == Action.Type.CONTAINER_WITHDRAW
                ? Optional.empty()
                : chooseDeposit(container, available.map(Items::getCount).orElse(itemCount));
        Optional<Items> withdrawal = deposit.isPresent() ? available : Optional.of(available.orElse(FALLBACK_ITEMS));
        deposit.ifPresent(session.inventory()::reserveItems);
        session.submitEdit(
                edit.withChunks(List.of(container.getChunk())),
                Actions.exchangeItems(toMessage(container.position()), deposit.orElse(null), withdrawal.orElse(null)),
                trackRemoval(container, withdrawal.orElse(Items.getDefaultInstance()))
                        .andThen(_ -> deposit.ifPresent(session.inventory()::releaseItems)));
        return true;
    }

    /** Returns unique items, or else the types that the container was stocked with, so that its stock is replenished. */
    private Optional<Items> chooseDeposit(ContainerSite container, int itemCount) {
        Optional<Items> anyItems = session.inventory().chooseItems(itemCount, Stock.UNIQUE_ITEM_TYPE, session.random());
        return anyItems.filter(items -> items.getUniqueId() != 0)
                .or(() -> session.inventory()
                        .chooseItems(itemCount, container.stock().typeCount(), session.random()))
                .or(() -> anyItems);
    }

    private Optional<ContainerSite> chooseStockedContainer(Action.Selector selector, ScheduledEdit edit) {
        Function<Predicate<ContainerSite>, Optional<ContainerSite>> choose = filter -> session.shard()
                .targets()
                .chooseContainer(session.createChooser(edit), selector, session.locateChunk(edit), filter);
        return choose.apply(views::hasItems).or(() -> choose.apply(_ -> true));
    }

    /** Reserves {@code items} in the container's view, and returns the callback that ends the reservation. */
    private Consumer<EditResult> trackRemoval(ContainerSite container, Items items) {
        if (ContainerViews.isScarce(container)) {
            openContainer(container);
        }
        Optional<SlotView> view = views.findView(toMessage(container.position()));
        view.ifPresent(slots -> slots.reserveItems(items));
        return result -> {
            view.ifPresent(slots -> slots.releaseItems(items));
            if (result.status() == EditResult.Status.REJECTED) {
                openContainer(container);
            }
        };
    }

    private void openContainer(ContainerSite container) {
        Position position = toMessage(container.position());
        if (views.claimView(position, container.stock())) {
            if (openContainers.size() == MAX_OPEN_CONTAINERS) {
                views.removeView(openContainers.element());
                session.client().closeContainer(openContainers.remove());
            }
            openContainers.add(position);
            session.client().openContainer(position);
        }
    }

    private int drawItemCount(Action action) {
        return Math.max(1, action.itemCount().drawCount(session.random()));
    }
}
