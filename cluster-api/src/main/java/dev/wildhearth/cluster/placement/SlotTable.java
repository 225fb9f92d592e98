package dev.wildhearth.cluster.placement;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.AreaId;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Rendezvous hashing over one set of sessions. Areas hash to a fixed number of slots, and each slot's owner is computed
 * on first use. A change to one worker's liveness or share moves only slots to or from that worker.
 */
public final class SlotTable {
    static final int SLOT_COUNT = 1 << 14;
    private static final long WITHIN_SHARE_BIT = 1L << 62;

    private final List<WorkerSession> liveSessions;
    private final List<NodeId> liveWorkers;
    private final Set<NodeId> liveWorkerSet;

    /** Per slot, 1 plus the owner's index in {@link #liveWorkers}, or 0 if it is not computed yet. */
    private final int[] ownerNumbers = new int[SLOT_COUNT];

    public SlotTable(List<WorkerSession> sessions) {
        liveSessions = sessions.stream()
                .filter(session -> !session.isDraining())
                .sorted(Comparator.comparing(WorkerSession::worker))
                .toList();
        liveWorkers = liveSessions.stream().map(WorkerSession::worker).toList();
        liveWorkerSet = new HashSet<>(liveWorkers);
    }

    /** Returns the table of {@code sessions}, with the computed owners that are still valid. */
    SlotTable withSessions(List<WorkerSession> sessions) {
        var table = new SlotTable(sessions);
        var changedSessions = new ArrayList<WorkerSession>();
        int[] newOwnerNumbers = new int[liveSessions.size() + 1];
        for (int index = 0; index < table.liveSessions.size(); index++) {
            WorkerSession session = table.liveSessions.get(index);
            int previousIndex = Collections.binarySearch(liveWorkers, session.worker());
            if (previousIndex >= 0 && liveSessions.get(previousIndex).share() == session.share()) {
                newOwnerNumbers[previousIndex + 1] = index + 1;
            } else {
                changedSessions.add(session);
            }
        }
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            int ownerNumber = newOwnerNumbers[ownerNumbers[slot]];
            table.ownerNumbers[slot] = ownerNumber != 0 && keepsOwner(slot, changedSessions) ? ownerNumber : 0;
        }
        return table;
    }

    boolean hasComputedOwner(int slot) {
        return ownerNumbers[slot] != 0;
    }

    /** Returns the slot of an area that has no override. */
    public static int getSlot(AreaId areaId) {
        return (int) HashCommon.murmurHash3(areaId.mortonCode()) & (SLOT_COUNT - 1);
    }

    /** Returns the sessions that are not draining, in ascending order of worker. */
    public List<WorkerSession> getLiveSessions() {
        return liveSessions;
    }

    public List<NodeId> getLiveWorkers() {
        return liveWorkers;
    }

    /** Returns {@code assignedWorker} if it is live, or else the owner of {@code slot}. */
    public Optional<NodeId> findOwner(int slot, Optional<NodeId> assignedWorker) {
        return assignedWorker.isPresent() && liveWorkerSet.contains(assignedWorker.get())
                ? assignedWorker
                : findOwner(slot);
    }

    public Optional<NodeId> findOwner(int slot) {
        if (liveWorkers.isEmpty()) {
            return Optional.empty();
        }
        if (!hasComputedOwner(slot)) {
            ownerNumbers[slot] = computeOwnerIndex(slot) + 1;
        }
        return Optional.of(liveWorkers.get(ownerNumbers[slot] - 1));
    }

    /** The highest hash wins, among the workers whose share includes the slot if there are any. */
    private int computeOwnerIndex(int slot) {
        int ownerIndex = 0;
        long highestScore = -1;
        for (int index = 0; index < liveSessions.size(); index++) {
            long score = computeScore(liveSessions.get(index), slot);
            if (score > highestScore) {
                highestScore = score;
                ownerIndex = index;
            }
        }
        return ownerIndex;
    }

    private boolean keepsOwner(int slot, List<WorkerSession> changedSessions) {
        long ownerScore = computeScore(liveSessions.get(ownerNumbers[slot] - 1), slot);
        for (WorkerSession session : changedSessions) {
            if (computeScore(session, slot) >= ownerScore) {
                return false;
            }
        }
        return true;
    }

    private static long computeScore(WorkerSession session, int slot) {
        long hash = HashCommon.murmurHash3((session.worker().index() + 1L) * SLOT_COUNT + slot) >>> 2;
        return hash % WorkerSession.FULL_SHARE < session.share() ? hash | WITHIN_SHARE_BIT : hash;
    }
}
