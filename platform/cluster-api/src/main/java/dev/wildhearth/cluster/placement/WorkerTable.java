package dev.wildhearth.cluster.placement;

import dev.wildhearth.runtime.NodeId;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * The owner of each {@link AreaCurve slot} for one set of sessions and regions. A slot belongs to its region's home. The
 * {@link Shares pieces} that the home does not serve go to substitutes by rendezvous hashing, so the log entry that ends
 * a session also spreads its regions over up to 32 workers.
 */
public final class WorkerTable {
    private static final long WITHIN_SHARE_BIT = 1L << 62;

    private final List<WorkerSession> liveSessions;
    private final List<NodeId> liveWorkers;
    private final Int2ObjectMap<WorkerSession> sessionsByIndex = new Int2ObjectOpenHashMap<>();
    private final List<Region> regions;
    private final RegionMap homes;
    /** Computed on first use, by home and piece. */
    private final Int2ObjectMap<NodeId> substitutes = new Int2ObjectOpenHashMap<>();

    public WorkerTable(List<WorkerSession> sessions, List<Region> regions) {
        liveSessions = sessions.stream()
                .filter(session -> !session.isDraining())
                .sorted(Comparator.comparing(WorkerSession::worker))
                .toList();
        liveWorkers = liveSessions.stream().map(WorkerSession::worker).toList();
        liveSessions.forEach(session -> sessionsByIndex.put(session.worker().index(), session));
        this.regions = regions;
        homes = new RegionMap(regions);
    }

    /** Returns the sessions that are not draining, in ascending order of worker. */
    public List<WorkerSession> getLiveSessions() {
        return liveSessions;
    }

    public List<NodeId> getLiveWorkers() {
        return liveWorkers;
    }

    public List<Region> getRegions() {
        return regions;
    }

    /**
     * Returns the key of {@code slot} in the gateways' regions. Keys are ordered by home, so a gateway serves the
     * players of few workers however scattered their regions are, and a worker's failure moves no player.
     */
    public long computeGatewayKey(int slot) {
        return computeGatewayKey(Math.max(0, homes.findPreferredNode(slot)), slot);
    }

    public static long computeGatewayKey(int workerIndex, int slot) {
        return (long) workerIndex * AreaCurve.SLOT_COUNT + slot;
    }

    /** Returns {@code assignedWorker} if it is live, or else the owner of {@code slot}. */
    public Optional<NodeId> findOwner(int slot, Optional<NodeId> assignedWorker) {
        return assignedWorker.isPresent()
                        && sessionsByIndex.containsKey(assignedWorker.get().index())
                ? assignedWorker
                : findOwner(slot);
    }

    public Optional<NodeId> findOwner(int slot) {
        if (liveWorkers.isEmpty()) {
            return Optional.empty();
        }
        int homeIndex = homes.findPreferredNode(slot);
        int piece = Shares.computePiece(slot);
        WorkerSession home = sessionsByIndex.get(homeIndex);
        return Optional.of(
                home != null && piece < home.share()
                        ? home.worker()
                        : substitutes.computeIfAbsent(homeIndex * Shares.FULL + piece, this::selectSubstitute));
    }

    /** Returns a superset of the slots that have another owner in {@code previous}, in ascending order. */
    List<SlotRange> listChangedSlots(WorkerTable previous) {
        long[] bounds = LongStream.concat(
                        LongStream.concat(
                                Arrays.stream(homes.getStartKeys()), Arrays.stream(previous.homes.getStartKeys())),
                        LongStream.of(AreaCurve.SLOT_COUNT))
                .sorted()
                .distinct()
                .toArray();
        var ranges = new ArrayList<SlotRange>();
        for (int index = 0; index + 1 < bounds.length; index++) {
            if (!keepsOwner((int) bounds[index], previous)) {
                ranges.add(new SlotRange((int) bounds[index], (int) bounds[index + 1]));
            }
        }
        return ranges;
    }

    /** Returns whether the whole region of {@code slot} is served by the same home in both tables. */
    boolean keepsOwner(int slot, WorkerTable previous) {
        int homeIndex = homes.findPreferredNode(slot);
        return homeIndex == previous.homes.findPreferredNode(slot)
                && hasFullShare(homeIndex)
                && previous.hasFullShare(homeIndex);
    }

    boolean hasFullShare(int workerIndex) {
        WorkerSession session = sessionsByIndex.get(workerIndex);
        return session != null && session.share() == Shares.FULL;
    }

    /** The highest score wins, among the workers whose share includes it if there are any. */
    private NodeId selectSubstitute(int pieceKey) {
        return Collections.max(liveSessions, Comparator.comparingLong(session -> {
                    long score = Shares.computeScore(session.worker(), pieceKey);
                    return score % Shares.FULL < session.share() ? score | WITHIN_SHARE_BIT : score;
                }))
                .worker();
    }
}
