package dev.wildhearth.gateway.presence;

import dev.wildhearth.gateway.presence.LocationIndex.IndexedPlayer;
import dev.wildhearth.gateway.view.WireValues;
import dev.wildhearth.protocol.NearbyPlayer;
import dev.wildhearth.protocol.NearbyPlayers;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Iterator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The players that one client is shown. Selecting the nearest ones scans whole areas, so it runs only on every fourth
 * update. The other updates cost no more in a crowd than elsewhere.
 */
final class NearbyPlayerView {
    private static final int UPDATES_PER_SELECTION = 4;
    private static final int FULL_RATE_BLOCKS = 32;
    private static final int HALF_RATE_BLOCKS = 64;
    private static final int AREA_SIDE_BLOCKS = AreaId.SIDE_CHUNKS * BlockPosition.CHUNK_SIDE;

    /** A player that is already shown ranks as this much nearer in squared distance, which keeps a crowd stable. */
    private static final int HYSTERESIS_FACTOR = 2;

    private record Candidate(IndexedPlayer player, long rank) {}

    private static final class ShownPlayer {
        IndexedPlayer player;

        @Nullable
        BlockPosition sentPosition;

        long selectedAtUpdate;

        ShownPlayer(IndexedPlayer player) {
            this.player = player;
        }
    }

    private final LocationIndex index;
    private final LocationSubscriber subscriber;
    private final int rangeBlocks;
    private final int maxPlayerCount;
    private final Long2ObjectMap<ShownPlayer> shownPlayers = new Long2ObjectOpenHashMap<>(4);
    private LongArrayList areaCodes = new LongArrayList();
    private long updateNumber;
    private long lastSelectionUpdate;

    NearbyPlayerView(LocationIndex index, LocationSubscriber subscriber, int radiusChunks, int maxPlayerCount) {
        this.index = index;
        this.subscriber = subscriber;
        this.rangeBlocks = Math.max(1, radiusChunks) * BlockPosition.CHUNK_SIDE;
        this.maxPlayerCount = maxPlayerCount;
    }

    /** Returns what has changed for a client at {@code viewer}, if anything. */
    @Nullable
    NearbyPlayers computeUpdate(PlayerLocation viewer) {
        if (updateNumber % UPDATES_PER_SELECTION == 0) {
            replaceAreas(computeAreas(viewer.position()));
            selectPlayers(viewer);
        }
        NearbyPlayers.Builder update = NearbyPlayers.newBuilder();
        for (Iterator<ShownPlayer> iterator = shownPlayers.values().iterator(); iterator.hasNext(); ) {
            ShownPlayer shown = iterator.next();
            PlayerLocation location = shown.player.location;
            if (shown.player.isRemoved || shown.selectedAtUpdate != lastSelectionUpdate) {
                update.addRemovedPlayerIds(location.playerId());
                iterator.remove();
            } else if (!location.position().equals(shown.sentPosition) && isUpdateDue(viewer, location)) {
                shown.sentPosition = location.position();
                update.addMovedPlayers(NearbyPlayer.newBuilder()
                        .setPlayerId(location.playerId())
                        .setPosition(WireValues.toPosition(location.position())));
            }
        }
        updateNumber++;
        return update.getMovedPlayersCount() + update.getRemovedPlayerIdsCount() == 0 ? null : update.build();
    }

    void close() {
        replaceAreas(new LongArrayList());
    }

    private boolean isUpdateDue(PlayerLocation viewer, PlayerLocation other) {
        long squaredDistance = viewer.position().computeSquaredDistance(other.position());
        return updateNumber == lastSelectionUpdate
                || squaredDistance <= FULL_RATE_BLOCKS * FULL_RATE_BLOCKS
                || (squaredDistance <= HALF_RATE_BLOCKS * HALF_RATE_BLOCKS && updateNumber % 2 == 0);
    }

    private void selectPlayers(PlayerLocation viewer) {
        var farthestFirst = new PriorityQueue<Candidate>((left, right) -> Long.compare(right.rank(), left.rank()));
        long squaredRange = (long) rangeBlocks * rangeBlocks;
        long rankLimit = Long.MAX_VALUE;
        for (int areaIndex = 0; areaIndex < areaCodes.size(); areaIndex++) {
            for (IndexedPlayer player : index.getPlayersInArea(areaCodes.getLong(areaIndex))) {
                long playerId = player.location.playerId();
                long squaredDistance = viewer.position().computeSquaredDistance(player.location.position());
                long rankIfShown = squaredDistance / HYSTERESIS_FACTOR;
                if (squaredDistance > squaredRange || rankIfShown >= rankLimit || playerId == viewer.playerId()) {
                    continue;
                }
                farthestFirst.add(
                        new Candidate(player, shownPlayers.containsKey(playerId) ? rankIfShown : squaredDistance));
                if (farthestFirst.size() > maxPlayerCount) {
                    rankLimit = farthestFirst.remove().rank();
                }
            }
        }
        lastSelectionUpdate = updateNumber;
        for (Candidate candidate : farthestFirst) {
            IndexedPlayer player = candidate.player();
            ShownPlayer shown =
                    shownPlayers.computeIfAbsent(player.location.playerId(), (long _) -> new ShownPlayer(player));
            shown.player = player;
            shown.selectedAtUpdate = updateNumber;
        }
    }

    private LongArrayList computeAreas(BlockPosition center) {
        var areas = new LongArrayList();
        for (int areaZ = toArea(center.z() - rangeBlocks); areaZ <= toArea(center.z() + rangeBlocks); areaZ++) {
            for (int areaX = toArea(center.x() - rangeBlocks); areaX <= toArea(center.x() + rangeBlocks); areaX++) {
                ResourceId firstChunk = ResourceId.ofChunk(areaX * AreaId.SIDE_CHUNKS, areaZ * AreaId.SIDE_CHUNKS);
                areas.add(AreaId.ofChunk(firstChunk).mortonCode());
            }
        }
        return areas;
    }

    private void replaceAreas(LongArrayList newAreaCodes) {
        if (!newAreaCodes.equals(areaCodes)) {
            newAreaCodes.forEach(subscriber::retainArea);
            areaCodes.forEach(subscriber::releaseArea);
            areaCodes = newAreaCodes;
        }
    }

    private static int toArea(int blockCoordinate) {
        return Math.clamp(blockCoordinate / AREA_SIDE_BLOCKS, 0, ResourceId.MAX_SIDE_CHUNKS / AreaId.SIDE_CHUNKS - 1);
    }
}
