package dev.wildhearth.gateway.view;

import dev.wildhearth.protocol.EntityContainerUpdate;
import dev.wildhearth.protocol.EntityUpdates;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The containers of entities that one connection has requested. An entity moves without any delta, so each flush checks
 * the reach again, and compares the slots with those that the client has. A crossing therefore sends nothing.
 */
final class EntityContainerView {
    /** What the {@link EntityView} knows about a requested entity. */
    sealed interface Lookup {
        /** It is between two chunks of which one lags. */
        record Pending() implements Lookup {}

        /** While {@code isViewLoading}, the client may still show the entity and container of its previous connection. */
        record Absent(boolean isViewLoading) implements Lookup {}

        record Shown(BlockPosition position, @Nullable Container container) implements Lookup {}
    }

    /** What the client has. */
    private static final class Subscription {
        /** Null unless the container is open. */
        @Nullable
        ContainerSpec spec;

        List<ItemStack> slots = List.of();
        String closeReason = "";
    }

    private final Map<Long, Subscription> subscriptions = new LinkedHashMap<>();
    private final ViewAllowance allowance;
    private List<Long> requestedIds = List.of();

    EntityContainerView(ViewAllowance allowance) {
        this.allowance = allowance;
    }

    void setRequest(List<Long> entityIds) {
        requestedIds = List.copyOf(entityIds);
    }

    boolean isEmpty() {
        return requestedIds.isEmpty() && subscriptions.isEmpty();
    }

    void writeUpdates(EntityUpdates.Builder message, Actor actor, LongFunction<Lookup> finder) {
        requestedIds.forEach(entityId -> subscriptions.computeIfAbsent(entityId, _ -> new Subscription()));
        subscriptions.forEach((entityId, subscription) -> {
            EntityContainerUpdate.Builder update = EntityContainerUpdate.newBuilder();
            if (requestedIds.contains(entityId)) {
                compareContainer(finder.apply(entityId), actor, subscription, update);
            } else {
                closeContainer("the client has closed it", subscription, update);
            }
            if (update.getIsSnapshot()
                    || update.getSlotsCount() > 0
                    || !update.getCloseReason().isEmpty()) {
                message.addContainers(update.setEntityId(entityId));
            }
        });
        subscriptions.keySet().retainAll(requestedIds);
    }

    private void compareContainer(
            Lookup lookup, Actor actor, Subscription subscription, EntityContainerUpdate.Builder update) {
        switch (lookup) {
            case Lookup.Pending _ -> {}
            case Lookup.Absent(boolean isViewLoading) when isViewLoading && subscription.spec == null -> {}
            case Lookup.Absent _ -> closeContainer("the entity is not in view", subscription, update);
            case Lookup.Shown(BlockPosition position, Container container) -> {
                if (!actor.canReach(position)) {
                    closeContainer("the container is out of reach", subscription, update);
                } else if (container == null) {
                    closeContainer("the entity has no container", subscription, update);
                } else if (!actor.canAccess(container.getSpec())) {
                    closeContainer("another player owns the container", subscription, update);
                } else if (subscription.spec != null || allowance.hasRemaining()) {
                    compareSlots(container, subscription, update);
                }
            }
        }
    }

    private void compareSlots(Container container, Subscription subscription, EntityContainerUpdate.Builder update) {
        ContainerSpec spec = container.getSpec();
        List<ItemStack> slots = container.getSlots();
        if (spec.equals(subscription.spec)) {
            for (int index = 0; index < Math.max(slots.size(), subscription.slots.size()); index++) {
                ItemStack previous =
                        index < subscription.slots.size() ? subscription.slots.get(index) : ItemStack.EMPTY;
                if (!container.getSlot(index).equals(previous)) {
                    update.addSlots(WireValues.toSlot(index, container.getSlot(index)));
                }
            }
        } else {
            update.setIsSnapshot(true)
                    .setSlotCount(spec.slotCount())
                    .setStackLimit(spec.stackLimit())
                    .addAllSlots(WireValues.toOccupiedSlots(container));
            allowance.chargeBytes(update.build().getSerializedSize());
        }
        subscription.spec = spec;
        subscription.slots = slots;
        subscription.closeReason = "";
    }

    private static void closeContainer(String reason, Subscription subscription, EntityContainerUpdate.Builder update) {
        if (!reason.equals(subscription.closeReason)) {
            subscription.spec = null;
            subscription.closeReason = reason;
            update.setCloseReason(reason);
        }
    }
}
