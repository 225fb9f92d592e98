package dev.wildhearth.lock;

import dev.wildhearth.cluster.placement.AreaOverride;
import dev.wildhearth.cluster.placement.PlacementProtocol.Update;
import dev.wildhearth.cluster.placement.PluginRollout;
import dev.wildhearth.cluster.placement.WorkerSession;
import dev.wildhearth.consensus.LongTable;
import dev.wildhearth.lock.planner.PlacementChange;
import dev.wildhearth.lock.planner.Regions;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.AreaId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The replicated, versioned placement. Each change to the overrides, regions or sessions makes a new version. */
final class PlacementTable {
    private static final int BUCKET_COUNT = 512;
    private static final int MAX_RECENT_UPDATES = 64;
    private static final int GROUP_COLUMN = 0;
    private static final int SLOT_COLUMN = 1;
    private static final int WORKER_COLUMN = 2;
    private static final int HOT_COLUMN = 3;
    private static final int NO_WORKER = -1;

    private final LongTable overrides = new LongTable(4, BUCKET_COUNT);
    private final SessionTable sessions;

    /** The diffs that end at {@link #version}. Followers keep them too, so a failover sends no complete placement. */
    private final List<Update> recentUpdates = new ArrayList<>();

    private @Nullable Update cachedCompleteUpdate;
    private Regions regions = Regions.EMPTY;
    /** The sessions as of {@link #version}. */
    private List<WorkerSession> publishedSessions = List.of();

    private long version;

    PlacementTable(SessionTable sessions, long initialVersion) {
        this.sessions = sessions;
        version = initialVersion;
    }

    /** Makes a version of {@code change} and the current sessions, and returns its diff. */
    Update applyChange(PlacementChange change) {
        for (PlacementChange.Share share : change.shares()) {
            sessions.findSession(share.sessionId())
                    .ifPresent(session -> session.placement = session.placement.withShare(share.share()));
        }
        change.removedOverrides().forEach(areaId -> overrides.removeRow(areaId.mortonCode()));
        change.overrides().forEach(this::writeOverride);
        return addVersion(regions, change);
    }

    /** Makes a version of {@code newRegions}, and returns its diff. */
    Update applyRegions(Regions newRegions) {
        return addVersion(newRegions, PlacementChange.EMPTY);
    }

    /** Returns the updates that bring a subscriber from {@code knownVersion} to the current version. */
    List<Update> getUpdatesAfter(long knownVersion) {
        if (knownVersion >= version - recentUpdates.size()) {
            return recentUpdates.stream()
                    .filter(update -> update.version() > knownVersion)
                    .toList();
        }
        if (cachedCompleteUpdate == null) {
            cachedCompleteUpdate = new Update(
                    version,
                    true,
                    sessions.getLastSessionId(),
                    Optional.of(publishedSessions),
                    Optional.of(regions.workerRegions()),
                    Optional.of(regions.gatewayPlan()),
                    getOverrides(),
                    List.of(),
                    PluginRollout.NONE);
        }
        return List.of(cachedCompleteUpdate);
    }

    List<AreaOverride> getOverrides() {
        return IntStream.range(0, BUCKET_COUNT)
                .mapToObj(overrides::getKeys)
                .flatMapToLong(Arrays::stream)
                .mapToObj(this::readOverride)
                .toList();
    }

    Regions getRegions() {
        return regions;
    }

    LongTable getTable() {
        return overrides;
    }

    long getVersion() {
        return version;
    }

    void restoreVersion(long restoredVersion, Regions restoredRegions) {
        regions = restoredRegions;
        publishedSessions = sessions.getPlacements();
        version = restoredVersion;
        recentUpdates.clear();
        cachedCompleteUpdate = null;
    }

    private Update addVersion(Regions newRegions, PlacementChange change) {
        List<WorkerSession> newSessions = sessions.getPlacements();
        var update = new Update(
                ++version,
                false,
                sessions.getLastSessionId(),
                findChange(publishedSessions, newSessions),
                findChange(regions.workerRegions(), newRegions.workerRegions()),
                findChange(regions.gatewayPlan(), newRegions.gatewayPlan()),
                change.overrides(),
                change.removedOverrides(),
                PluginRollout.NONE);
        publishedSessions = newSessions;
        regions = newRegions;
        cachedCompleteUpdate = null;
        if (recentUpdates.size() == MAX_RECENT_UPDATES) {
            recentUpdates.removeFirst();
        }
        recentUpdates.add(update);
        return update;
    }

    private static <T> Optional<T> findChange(T previous, T current) {
        return current.equals(previous) ? Optional.empty() : Optional.of(current);
    }

    private void writeOverride(AreaOverride override) {
        long row = overrides.insertRow(override.areaId().mortonCode());
        overrides.setValue(row, GROUP_COLUMN, override.groupId());
        overrides.setValue(row, SLOT_COLUMN, override.slot());
        overrides.setValue(
                row, WORKER_COLUMN, override.assignedWorker().map(NodeId::index).orElse(NO_WORKER));
        overrides.setValue(row, HOT_COLUMN, override.isHot() ? 1 : 0);
    }

    private AreaOverride readOverride(long mortonCode) {
        long row = overrides.findRow(mortonCode);
        int workerIndex = (int) overrides.getValue(row, WORKER_COLUMN);
        return new AreaOverride(
                new AreaId(mortonCode),
                overrides.getValue(row, GROUP_COLUMN),
                (int) overrides.getValue(row, SLOT_COLUMN),
                workerIndex == NO_WORKER ? Optional.empty() : Optional.of(new NodeId(Role.WORKER, workerIndex)),
                overrides.getValue(row, HOT_COLUMN) != 0);
    }
}
