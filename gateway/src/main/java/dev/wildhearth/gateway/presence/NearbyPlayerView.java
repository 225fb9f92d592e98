package dev.wildhearth.gateway.presence;

import dev.wildhearth.gateway.presence.LocationIndex.IndexedPlayer;
import dev.wildhearth.gateway.view.WireValues;
import dev.wildhearth.protocol.NearbyPlayer;
import dev.wildhearth.protocol.NearbyPlayers;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.List;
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

    private static final long NOT_SENT = -1;

    private final LocationIndex index;
    private final LocationSubscriber subscriber;
    private final int rangeBlocks;
    private final int maxPlayerCount;
    /** An element is null once that player has left. */
    private @Nullable IndexedPlayer[] shownPlayers = {};

    private long[] sentPositions = {};
    private LongArrayList areaCodes = new LongArrayList();
    private long updateNumber;

    NearbyPlayerView(LocationIndex index, LocationSubscriber subscriber, int radiusChunks, int maxPlayerCount) {
        this.index = index;
        this.subscriber = subscriber;
        this.rangeBlocks = Math.max(1, radiusChunks) * BlockPosition.CHUNK_SIDE;
        this.maxPlayerCount = maxPlayerCount;
    }

    /** Returns what has changed for a client at {@code viewer}, if anything. */
    @Nullable
    NearbyPlayers computeUpdate(PlayerLocation viewer) {
        NearbyPlayers.Builder update = NearbyPlayers.newBuilder();
        if (updateNumber % UPDATES_PER_SELECTION == 0) {
            replaceAreas(computeAreas(viewer.position()));
            replaceShownPlayers(viewer, update);
        }
        for (int shownIndex = 0; shownIndex < shownPlayers.length; shownIndex++) {
            IndexedPlayer player = shownPlayers[shownIndex];
            if (player == null) {
                continue;
            }
            long packedPosition = ((long) player.x << 32) | ((long) player.z << 8) | player.y;
            if (player.isRemoved) {
                update.addRemovedPlayerIds(player.playerId);
                shownPlayers[shownIndex] = null;
            } else if (packedPosition != sentPositions[shownIndex] && isUpdateDue(viewer, player)) {
                sentPositions[shownIndex] = packedPosition;
                update.addMovedPlayers(NearbyPlayer.newBuilder()
                        .setPlayerId(player.playerId)
                        .setPosition(WireValues.toPosition(new BlockPosition(player.x, player.y, player.z))));
            }
        }
        updateNumber++;
        return update.getMovedPlayersCount() + update.getRemovedPlayerIdsCount() == 0 ? null : update.build();
    }

    void close() {
        replaceAreas(new LongArrayList());
    }

    private boolean isUpdateDue(PlayerLocation viewer, IndexedPlayer other) {
        long squaredDistance = other.computeSquaredDistance(viewer.position());
        return updateNumber % UPDATES_PER_SELECTION == 0
                || squaredDistance <= FULL_RATE_BLOCKS * FULL_RATE_BLOCKS
                || (squaredDistance <= HALF_RATE_BLOCKS * HALF_RATE_BLOCKS && updateNumber % 2 == 0);
    }

    private void replaceShownPlayers(PlayerLocation viewer, NearbyPlayers.Builder update) {
        @Nullable IndexedPlayer[] previousPlayers = shownPlayers;
        long[] previousPositions = sentPositions;
        for (int shownIndex = 0; shownIndex < previousPlayers.length; shownIndex++) {
            IndexedPlayer player = previousPlayers[shownIndex];
            if (player != null) {
                player.shownIndex = shownIndex;
            }
        }
        List<IndexedPlayer> selection = selectPlayers(viewer);
        shownPlayers = new IndexedPlayer[selection.size()];
        sentPositions = new long[selection.size()];
        for (int shownIndex = 0; shownIndex < selection.size(); shownIndex++) {
            IndexedPlayer player = selection.get(shownIndex);
            shownPlayers[shownIndex] = player;
            sentPositions[shownIndex] = player.shownIndex < 0 ? NOT_SENT : previousPositions[player.shownIndex];
            player.shownIndex = -1;
        }
        for (IndexedPlayer player : previousPlayers) {
            if (player != null && player.shownIndex >= 0) {
                update.addRemovedPlayerIds(player.playerId);
                player.shownIndex = -1;
            }
        }
    }

    private List<IndexedPlayer> selectPlayers(PlayerLocation viewer) {
        var candidates = new ArrayList<IndexedPlayer>();
        // Each element is a rank above an index in candidates, negated so that the farthest comes first.
        var nearest = new LongHeapPriorityQueue(maxPlayerCount + 1);
        long squaredRange = (long) rangeBlocks * rangeBlocks;
        long rankLimit = Long.MAX_VALUE;
        for (int areaIndex = 0; areaIndex < areaCodes.size(); areaIndex++) {
            for (IndexedPlayer player : index.getPlayersInArea(areaCodes.getLong(areaIndex))) {
                long squaredDistance = player.computeSquaredDistance(viewer.position());
                long rank = player.shownIndex < 0 ? squaredDistance : squaredDistance / HYSTERESIS_FACTOR;
                if (squaredDistance <= squaredRange && rank < rankLimit && player.playerId != viewer.playerId()) {
                    nearest.enqueue(-((rank << Integer.SIZE) | candidates.size()));
                    candidates.add(player);
                    if (nearest.size() > maxPlayerCount) {
                        rankLimit = -nearest.dequeueLong() >> Integer.SIZE;
                    }
                }
            }
        }
        var selection = new ArrayList<IndexedPlayer>(nearest.size());
        while (!nearest.isEmpty()) {
            selection.add(candidates.get((int) -nearest.dequeueLong()));
        }
        return selection;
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
