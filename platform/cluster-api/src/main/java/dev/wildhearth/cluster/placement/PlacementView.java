package dev.wildhearth.cluster.placement;

import dev.wildhearth.cluster.lock.OpenSessions;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.AreaId;
import java.util.List;
import java.util.Optional;

/** The latest known assignment of areas to workers. It is a routing hint: any worker may edit any chunk. */
public interface PlacementView {
    /** Returns the worker for {@code areaId}, unless no worker is known to be live. Cheap enough for every edit. */
    Optional<NodeId> findOwner(AreaId areaId);

    /** Returns whether {@code areaId} is so busy that edits should move to it instead of revoking its leases. */
    boolean isHot(AreaId areaId);

    /** Returns the workers that have a session and are not draining, in ascending order. */
    List<NodeId> getLiveWorkers();

    /** Returns whether {@code worker} is live and serves all of its regions. */
    default boolean hasFullShare(NodeId worker) {
        return getLiveWorkers().contains(worker);
    }

    /** Returns whether this view receives updates from a lock leader. */
    boolean isConnected();

    /** Rises with each message of a lock leader, which sends at least two a second. {@link #isConnected} notices a partition later. */
    long getLeaderMessageCount();

    /** Returns true only if {@code sessionId} has ended for good. This is committed state, never a guess. */
    boolean hasSessionEnded(SessionId sessionId);

    default OpenSessions getOpenSessions() {
        return OpenSessions.INITIAL;
    }

    /** Returns a superset of the slots of the areas that the latest change moved. */
    default List<SlotRange> getChangedSlots() {
        return List.of(SlotRange.ALL);
    }

    default PluginRollout getRollout() {
        return PluginRollout.NONE;
    }

    /** Returns whether this view is from before {@code sessionId} was opened. */
    default boolean isOlderThan(SessionId sessionId) {
        return false;
    }

    /** Sends {@code request} if there is a leader. The caller repeats it until this view shows its effect. */
    default void sendRequest(PlacementProtocol.Request request) {}

    /** Registers {@code listener} to run after each change. */
    void addListener(Runnable listener);
}
