package dev.wildhearth.client;

import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.ContainerUpdate;
import dev.wildhearth.protocol.Position;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/** The containers that the application has open, and the requests about them that are not sent yet. */
final class ContainerSubscriptions {
    private static final int MAX_REQUESTS_PER_FRAME = 32;

    private final Set<Position> openContainers = new LinkedHashSet<>();

    /** A subset of {@code openContainers}. */
    private final SequencedSet<Position> unsentOpens = new LinkedHashSet<>();

    private final SequencedSet<Position> unsentCloses = new LinkedHashSet<>();

    void openContainer(Position position) {
        if (openContainers.add(position)) {
            unsentOpens.add(position);
        }
    }

    void closeContainer(Position position) {
        if (openContainers.remove(position) && !unsentOpens.remove(position)) {
            unsentCloses.add(position);
        }
    }

    /** A new connection has no open container. */
    void startConnection() {
        unsentCloses.clear();
        unsentOpens.addAll(openContainers);
    }

    /** Forgets the containers that the gateway has closed. */
    void applyUpdates(List<ContainerUpdate> updates) {
        for (ContainerUpdate update : updates) {
            if (!update.getCloseReason().isEmpty()) {
                openContainers.remove(update.getPosition());
                unsentOpens.remove(update.getPosition());
            }
        }
    }

    boolean hasUnsentRequests() {
        return !unsentOpens.isEmpty() || !unsentCloses.isEmpty();
    }

    /** Adds some unsent requests to {@code frame}. No open overtakes a close. */
    void takeRequests(ClientFrame.Builder frame) {
        for (int count = 0; count < MAX_REQUESTS_PER_FRAME && hasUnsentRequests(); count++) {
            if (unsentCloses.isEmpty()) {
                frame.addOpenContainers(unsentOpens.removeFirst());
            } else {
                frame.addCloseContainers(unsentCloses.removeFirst());
            }
        }
    }
}
