package dev.wildhearth.cluster.store;

import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.SlowNodes;
import java.util.ArrayList;
import java.util.List;

/** A gateway's connection to one chunk store, and that store's health. */
final class ViewLink {
    /** A store is unhealthy if it is silent for this many checks, or behind where another was that many checks ago. */
    static final int FAILURE_CHECK_COUNT = 3;

    private static final int STALL_CHECK_COUNT = 20;
    private static final int STABLE_CHECK_COUNT = 200;
    private static final int MAX_COMMANDS_PER_MESSAGE = 4096;
    private static final int ACKNOWLEDGEMENT_BYTES = ViewProtocol.SNAPSHOT_WINDOW_BYTES / 4;

    private final Connection<ViewProtocol.Commands> connection;
    private final List<ViewProtocol.Command> unsentCommands = new ArrayList<>();

    private long minPosition;
    private long unacknowledgedBytes;

    /** Health is counted in checks instead of elapsed time, so that a local pause does not count against the store. */
    private int silentCheckCount;

    private int healthyCheckCount = 1;
    private int unhealthyCheckCount;

    /** The consecutive unhealthy checks before which {@code minPosition} has not advanced. */
    private int stalledCheckCount;

    private boolean hasBeenUnhealthy;

    /** Whether an earlier check has seen part of the next update, so that {@code minPosition} is outdated. */
    private boolean hasPartialUpdate;

    private boolean isCurrent = true;

    ViewLink(Connection<ViewProtocol.Commands> connection) {
        this.connection = connection;
    }

    NodeId getStore() {
        return connection.getPeer();
    }

    void queueCommand(ViewProtocol.Command command) {
        unsentCommands.add(command);
        if (unsentCommands.size() >= MAX_COMMANDS_PER_MESSAGE) {
            sendCommands();
        }
    }

    void sendCommands() {
        if (!unsentCommands.isEmpty()) {
            connection.send(new ViewProtocol.Commands(List.copyOf(unsentCommands)));
            unsentCommands.clear();
        }
    }

    void acknowledgeSnapshot(ViewProtocol.Snapshot snapshot) {
        unacknowledgedBytes += snapshot.image().getByteCount();
        if (unacknowledgedBytes >= ACKNOWLEDGEMENT_BYTES) {
            queueCommand(new ViewProtocol.AcknowledgeSnapshots(unacknowledgedBytes));
            unacknowledgedBytes = 0;
            sendCommands();
        }
    }

    void recordUpdate(ViewProtocol.Update update) {
        silentCheckCount = 0;
        hasPartialUpdate = false;
        stalledCheckCount = update.minPosition() > minPosition ? 0 : stalledCheckCount;
        minPosition = update.minPosition();
    }

    void checkHealth(long expectedPosition, SlowNodes slowNodes) {
        if (!hasPartialUpdate) {
            isCurrent = minPosition >= expectedPosition;
        }
        if (connection.pollPartialMessage()) {
            silentCheckCount = 0;
            hasPartialUpdate = true;
        }
        silentCheckCount++;
        boolean isHealthy =
                silentCheckCount < FAILURE_CHECK_COUNT && isCurrent && !slowNodes.contains(connection.getPeer());
        healthyCheckCount = isHealthy ? Math.min(healthyCheckCount + 1, STABLE_CHECK_COUNT) : 0;
        unhealthyCheckCount = isHealthy ? 0 : Math.min(unhealthyCheckCount + 1, STABLE_CHECK_COUNT);
        stalledCheckCount = isHealthy ? 0 : Math.min(stalledCheckCount + 1, STALL_CHECK_COUNT);
        hasBeenUnhealthy |= !isHealthy;
    }

    /**
     * Returns whether the subscriptions should move to {@code other}. When several stores lag now and then, the cluster is
     * overloaded and a move only adds work, so this store must have stalled or the difference in health must have lasted.
     *
     * @param isOnlySuspect whether no other copy {@link #wasRecentlyUnhealthy}
     */
    boolean shouldYieldTo(ViewLink other, boolean isOnlySuspect) {
        return !isHealthy()
                && other.isHealthy()
                && (isOnlySuspect
                        || stalledCheckCount == STALL_CHECK_COUNT
                        || (unhealthyCheckCount == STABLE_CHECK_COUNT && other.isStable()));
    }

    boolean wasRecentlyUnhealthy() {
        return hasBeenUnhealthy && !isStable();
    }

    void resetStability() {
        healthyCheckCount = Math.min(healthyCheckCount, 1);
    }

    boolean isHealthy() {
        return healthyCheckCount > 0;
    }

    /** Returns whether the store has been healthy long enough to take partitions from healthy stores. */
    boolean isStable() {
        return healthyCheckCount == STABLE_CHECK_COUNT;
    }
}
