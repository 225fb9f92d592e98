package dev.wildhearth.simulator.workload;

import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.EntityContainer;
import dev.wildhearth.client.EntityView;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.client.VisibleEntity;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.protocol.limit.RequestLimits;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.simulator.cluster.Trace;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ItemStack;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongSupplier;

/** One client's view of the {@link EntityPlugin}'s entities, which must never lose one that stays in range. */
final class EntityObserver implements ClientListener {
    private static final long VIEW_LOAD_MILLIS = 1000;

    private final EntityView view;
    private final Trace trace;
    private final LongSupplier clock;
    private final Set<Long> shownIds = new HashSet<>();
    private final Set<Long> lostIds = new HashSet<>();
    private final SequencedSet<Long> openedIds = new LinkedHashSet<>();

    private long loginMillis;

    /** Since when the view has had a stale entity without a break. */
    private OptionalLong staleSinceMillis = OptionalLong.empty();

    EntityObserver(SimulatedCluster cluster) {
        clock = cluster::getClockMillis;
        view = new EntityView(cluster.getSimulation()::getNowNanos);
        trace = cluster.getTrace();
    }

    @Override
    public boolean needsEntities() {
        return true;
    }

    @Override
    public void onConnected(Welcome welcome, int gatewayIndex) {
        loginMillis = clock.getAsLong();
    }

    @Override
    public void onEntityContainersRequested(Set<Long> entityIds) {
        view.onEntityContainersRequested(entityIds);
    }

    /**
     * A redirect can come at any time, and makes the view stale until it is loaded again. So can the gateway's change to
     * another store, whose snapshots are stale until the other partitions have reached them.
     */
    boolean isReloading() {
        return clock.getAsLong() - Math.max(loginMillis, staleSinceMillis.orElse(loginMillis)) < VIEW_LOAD_MILLIS;
    }

    @Override
    public void onFrameReceived(ReceivedFrame frame) {
        view.onFrameReceived(frame);
        if (frame.getOtherFields().hasEntityUpdates()) {
            trace.addCount("entity_frames", 1);
            shownIds.stream().filter(id -> !view.getEntities().containsKey(id)).forEach(lostIds::add);
            shownIds.addAll(view.getEntities().keySet());
            boolean isCurrent =
                    view.getEntities().values().stream().allMatch(entity -> view.isCurrent(entity.chunkId()));
            staleSinceMillis = isCurrent ? OptionalLong.empty() : OptionalLong.of(staleSinceMillis.orElseGet(clock));
        }
    }

    void toggleContainer(PlayerClient client, long entityId) {
        if (openedIds.remove(entityId)) {
            client.getSdk().closeEntityContainer(entityId);
            return;
        }
        if (openedIds.size() == RequestLimits.MAX_ENTITY_CONTAINERS) {
            client.getSdk().closeEntityContainer(openedIds.removeFirst());
        }
        openedIds.add(entityId);
        client.getSdk().openEntityContainer(entityId);
    }

    /** Requires that each entity is current, and that exactly the opened containers in reach show the stored items. */
    void checkFinalView(PlayerClient client, StoredEntities stored) {
        Position position = client.getSdk().getPosition().orElseThrow();
        var actor = new Actor(
                client.getPlayerId(),
                new BlockPosition(position.getX(), position.getY(), position.getZ()),
                PlayerTransport.listPermissions(client.getPlayerId()));
        for (VisibleEntity entity : view.getEntities().values()) {
            boolean isOpen = openedIds.contains(entity.id())
                    && actor.canReach(entity.motion().computeEnd().toBlockPosition());
            Optional<List<ItemStack>> expectedSlots =
                    Optional.ofNullable(isOpen ? stored.slots().get(entity.id()) : null);
            Optional<List<ItemStack>> actualSlots = view.findContainer(entity.id())
                    .filter(EntityContainer::isOpen)
                    .map(EntityObserver::listUsedSlots);
            boolean isContainerStale = view.findContainer(entity.id())
                    .filter(container -> container.isOpen() && container.isStale())
                    .isPresent();
            if (!actualSlots.equals(expectedSlots) || isContainerStale || !view.isCurrent(entity.chunkId())) {
                throw new AssertionError(
                        "an entity is stale, or its container differs: client=%s entity=%s expected=%s actual=%s"
                                .formatted(client, entity, expectedSlots, view.findContainer(entity.id())));
            }
            trace.addCount("checked.entity_container_count", isOpen ? 1 : 0);
        }
    }

    private static List<ItemStack> listUsedSlots(EntityContainer container) {
        return container.slots().reversed().stream()
                .dropWhile(items -> items.getCount() == 0)
                .map(items -> new ItemStack(items.getType(), items.getCount(), items.getUniqueId()))
                .toList()
                .reversed();
    }

    Map<Long, VisibleEntity> getEntities() {
        return view.getEntities();
    }

    /** Returns the entities that some frame has removed from the view. */
    Set<Long> getLostIds() {
        return lostIds;
    }
}
