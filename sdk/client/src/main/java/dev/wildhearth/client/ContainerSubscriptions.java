package dev.wildhearth.client;

import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.ContainerUpdate;
import dev.wildhearth.protocol.EntityContainerRequest;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.limit.RequestLimits;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/** The containers that the application has open, and the requests about them that are not sent yet. */
final class ContainerSubscriptions {
    private static final int MAX_REQUESTS_PER_FRAME = 32;
    private static final int MAX_REFUSED_CONTAINERS = 1024;

    private final Set<Position> openContainers = new LinkedHashSet<>();

    /** A subset of {@code openContainers}. */
    private final SequencedSet<Position> unsentOpens = new LinkedHashSet<>();

    private final SequencedSet<Position> unsentCloses = new LinkedHashSet<>();

    /** The latest refusals on this connection. Each may precede the gateway's answer to a newer open. */
    private final SequencedSet<Position> refusedContainers = new LinkedHashSet<>();

    private final Set<Long> entityIds = new LinkedHashSet<>();
    private boolean areEntityIdsSent = true;

    void openEntityContainer(long entityId) {
        if (entityIds.size() == RequestLimits.MAX_ENTITY_CONTAINERS && !entityIds.contains(entityId)) {
            throw new IllegalStateException(
                    "too many containers of entities are open: limit=" + RequestLimits.MAX_ENTITY_CONTAINERS);
        }
        areEntityIdsSent &= !entityIds.add(entityId);
    }

    Set<Long> copyEntityIds() {
        return Set.copyOf(entityIds);
    }

    void closeEntityContainer(long entityId) {
        areEntityIdsSent &= !entityIds.remove(entityId);
    }

    /** Also requests an open container again, because its refusal may be in flight. */
    void openContainer(Position position) {
        openContainers.add(position);
        unsentOpens.add(position);
    }

    void closeContainer(Position position) {
        unsentOpens.remove(position);
        boolean wasRefused = refusedContainers.remove(position);
        if (openContainers.remove(position) || wasRefused) {
            unsentCloses.add(position);
        }
    }

    /** A new connection has no open container. */
    void startConnection() {
        unsentCloses.clear();
        areEntityIdsSent = entityIds.isEmpty();
        refusedContainers.retainAll(openContainers);
        unsentOpens.addAll(openContainers);
    }

    /** Forgets the containers that the gateway has closed, and reports those that it opens again for a newer request. */
    void applyUpdates(List<ContainerUpdate> updates, Consumer<Position> onReopened) {
        for (ContainerUpdate update : updates) {
            Position position = update.getPosition();
            if (!update.getCloseReason().isEmpty() && openContainers.contains(position)) {
                if (!unsentOpens.contains(position)) {
                    openContainers.remove(position);
                }
                refusedContainers.addLast(position);
                if (refusedContainers.size() > MAX_REFUSED_CONTAINERS) {
                    refusedContainers.removeFirst();
                }
            } else if (update.getIsSnapshot() && refusedContainers.remove(position)) {
                openContainers.add(position);
                onReopened.accept(position);
            }
        }
    }

    boolean hasUnsentRequests() {
        return !unsentOpens.isEmpty() || !unsentCloses.isEmpty() || !areEntityIdsSent;
    }

    /** Adds some unsent requests to {@code frame}. No open overtakes a close. */
    void takeRequests(ClientFrame.Builder frame) {
        if (!areEntityIdsSent) {
            areEntityIdsSent = true;
            frame.setEntityContainers(EntityContainerRequest.newBuilder().addAllEntityIds(entityIds));
        }
        for (int count = 0; count < MAX_REQUESTS_PER_FRAME && hasUnsentRequests(); count++) {
            if (unsentCloses.isEmpty()) {
                frame.addOpenContainers(unsentOpens.removeFirst());
            } else {
                frame.addCloseContainers(unsentCloses.removeFirst());
            }
        }
    }
}
