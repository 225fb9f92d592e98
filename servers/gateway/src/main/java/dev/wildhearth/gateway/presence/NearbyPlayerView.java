package dev.wildhearth.gateway.presence;

import dev.wildhearth.gateway.view.FrameBuilder;
import dev.wildhearth.protocol.NearbyPlayer;
import dev.wildhearth.protocol.NearbyPlayers;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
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
    private static final int NO_SLOT = -1;

    private static final int SLOT_COLUMN = 0;
    private static final int PLAYER_ID_COLUMN = 1;
    private static final int SENT_POSITION_COLUMN = 2;
    private static final int SENT_APPEARANCE_COLUMN = 3;
    private static final int COLUMN_COUNT = 4;

    private final LocationIndex index;
    private final LocationSubscriber subscriber;
    private int rangeBlocks;
    private final int maxPlayerCount;
    /** One row for each shown player. Its slot is {@code NO_SLOT} once that player has left. */
    private long[] rows = {};

    private final LongArrayList areaCodes = new LongArrayList();
    private long updateNumber;
    private boolean showsAppearances;

    NearbyPlayerView(LocationIndex index, LocationSubscriber subscriber, int radiusChunks, int maxPlayerCount) {
        this.index = index;
        this.subscriber = subscriber;
        setRadius(radiusChunks);
        this.maxPlayerCount = maxPlayerCount;
    }

    void showAppearances() {
        showsAppearances = true;
    }

    /** Takes effect at the next selection. */
    void setRadius(int radiusChunks) {
        rangeBlocks = Math.max(1, radiusChunks) * BlockPosition.CHUNK_SIDE;
    }

    /** Appends what has changed for the player {@code viewerId} at {@code viewerPosition}, if anything. */
    void writeUpdate(FrameBuilder frame, long viewerId, long viewerPosition) {
        int messageOffset = frame.startMessage(ServerFrame.NEARBY_PLAYERS_FIELD_NUMBER);
        removeDepartedPlayers(frame);
        if (updateNumber % UPDATES_PER_SELECTION == 0) {
            replaceAreas(computeAreas(PackedPosition.unpackPosition(viewerPosition)));
            replaceShownPlayers(frame, viewerId, viewerPosition);
        }
        for (int row = 0; row < rows.length; row += COLUMN_COUNT) {
            int slot = (int) rows[row + SLOT_COLUMN];
            if (slot == NO_SLOT) {
                continue;
            }
            long position = index.getPackedPosition(slot);
            int appearanceVersion = showsAppearances ? index.getAppearanceVersion(slot) : 0;
            boolean hasNewAppearance = appearanceVersion != rows[row + SENT_APPEARANCE_COLUMN];
            if ((hasNewAppearance || position != rows[row + SENT_POSITION_COLUMN])
                    && isUpdateDue(PackedPosition.computeSquaredDistance(position, viewerPosition))) {
                rows[row + SENT_POSITION_COLUMN] = position;
                rows[row + SENT_APPEARANCE_COLUMN] = appearanceVersion;
                writeMove(
                        frame,
                        rows[row + PLAYER_ID_COLUMN],
                        position,
                        hasNewAppearance ? index.getAppearance(slot) : null);
            }
        }
        updateNumber++;
        frame.finishMessageUnlessEmpty(messageOffset);
    }

    /** Loads the first and the last row into the processor's cache. The result is meaningless. */
    long prefetchRows() {
        return rows.length == 0 ? 0 : rows[0] + rows[rows.length - 1];
    }

    void close() {
        replaceAreas(new LongArrayList());
    }

    private boolean isUpdateDue(long squaredDistance) {
        return updateNumber % UPDATES_PER_SELECTION == 0
                || squaredDistance <= FULL_RATE_BLOCKS * FULL_RATE_BLOCKS
                || (squaredDistance <= HALF_RATE_BLOCKS * HALF_RATE_BLOCKS && updateNumber % 2 == 0);
    }

    private void removeDepartedPlayers(FrameBuilder frame) {
        for (int row = 0; row < rows.length; row += COLUMN_COUNT) {
            int slot = (int) rows[row + SLOT_COLUMN];
            if (slot != NO_SLOT && index.getPlayerId(slot) != rows[row + PLAYER_ID_COLUMN]) {
                frame.appendVarint(NearbyPlayers.REMOVED_PLAYER_IDS_FIELD_NUMBER, rows[row + PLAYER_ID_COLUMN]);
                rows[row + SLOT_COLUMN] = NO_SLOT;
            }
        }
    }

    private void replaceShownPlayers(FrameBuilder frame, long viewerId, long viewerPosition) {
        int previousLength = rows.length;
        index.previousRows.clear();
        index.previousRows.addElements(0, rows);
        long[] previousRows = index.previousRows.elements();
        for (int row = 0; row < previousLength; row += COLUMN_COUNT) {
            if (previousRows[row + SLOT_COLUMN] != NO_SLOT) {
                index.shownIndexes.set((int) previousRows[row + SLOT_COLUMN], row);
            }
        }
        LongArrayList selection = selectPlayers(viewerId, viewerPosition);
        if (rows.length != selection.size() * COLUMN_COUNT) {
            rows = new long[selection.size() * COLUMN_COUNT];
        }
        for (int row = 0; row < rows.length; row += COLUMN_COUNT) {
            int slot = (int) selection.getLong(row / COLUMN_COUNT);
            int previousRow = index.shownIndexes.set(slot, -1);
            rows[row + SLOT_COLUMN] = slot;
            rows[row + PLAYER_ID_COLUMN] = index.getPlayerId(slot);
            rows[row + SENT_POSITION_COLUMN] =
                    previousRow < 0 ? NOT_SENT : previousRows[previousRow + SENT_POSITION_COLUMN];
            rows[row + SENT_APPEARANCE_COLUMN] =
                    previousRow < 0 ? 0 : previousRows[previousRow + SENT_APPEARANCE_COLUMN];
        }
        for (int row = 0; row < previousLength; row += COLUMN_COUNT) {
            int slot = (int) previousRows[row + SLOT_COLUMN];
            if (slot != NO_SLOT && index.shownIndexes.set(slot, -1) >= 0) {
                frame.appendVarint(NearbyPlayers.REMOVED_PLAYER_IDS_FIELD_NUMBER, previousRows[row + PLAYER_ID_COLUMN]);
            }
        }
    }

    /** Each element of the result is a rank above a slot. */
    private LongArrayList selectPlayers(long viewerId, long viewerPosition) {
        LongArrayList nearest = index.candidates;
        nearest.clear();
        long squaredRange = (long) rangeBlocks * rangeBlocks;
        long rankLimit = Long.MAX_VALUE;
        for (int areaIndex = 0; areaIndex < areaCodes.size(); areaIndex++) {
            IntArrayList slots = index.getSlotsInArea(areaCodes.getLong(areaIndex));
            for (int slotIndex = 0; slotIndex < slots.size(); slotIndex++) {
                int slot = slots.getInt(slotIndex);
                long squaredDistance =
                        PackedPosition.computeSquaredDistance(index.getPackedPosition(slot), viewerPosition);
                long rank = index.shownIndexes.getInt(slot) < 0 ? squaredDistance : squaredDistance / HYSTERESIS_FACTOR;
                if (rank < rankLimit && squaredDistance <= squaredRange && index.getPlayerId(slot) != viewerId) {
                    nearest.add((rank << Integer.SIZE) | slot);
                    if (nearest.size() == 2 * maxPlayerCount) {
                        discardFarthest(nearest);
                        rankLimit = nearest.topLong() >> Integer.SIZE;
                    }
                }
            }
        }
        if (nearest.size() > maxPlayerCount) {
            discardFarthest(nearest);
        }
        return nearest;
    }

    private void discardFarthest(LongArrayList candidates) {
        Arrays.sort(candidates.elements(), 0, candidates.size());
        candidates.size(maxPlayerCount);
    }

    private static void writeMove(FrameBuilder frame, long playerId, long position, byte @Nullable [] appearance) {
        int playerOffset = frame.startMessage(NearbyPlayers.MOVED_PLAYERS_FIELD_NUMBER);
        frame.appendVarint(NearbyPlayer.PLAYER_ID_FIELD_NUMBER, playerId);
        int positionOffset = frame.startMessage(NearbyPlayer.POSITION_FIELD_NUMBER);
        frame.appendVarint(Position.X_FIELD_NUMBER, PackedPosition.getX(position));
        frame.appendVarint(Position.Y_FIELD_NUMBER, PackedPosition.getY(position));
        frame.appendVarint(Position.Z_FIELD_NUMBER, PackedPosition.getZ(position));
        frame.finishMessageUnlessEmpty(positionOffset);
        if (appearance != null) {
            frame.appendField(NearbyPlayer.APPEARANCE_FIELD_NUMBER, appearance, 0, appearance.length);
        }
        frame.finishMessageUnlessEmpty(playerOffset);
    }

    /** The result is scratch space. */
    private LongArrayList computeAreas(BlockPosition center) {
        LongArrayList areas = index.candidates;
        areas.clear();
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
            areaCodes.clear();
            areaCodes.addAll(newAreaCodes);
        }
    }

    private static int toArea(int blockCoordinate) {
        return Math.clamp(blockCoordinate / AREA_SIDE_BLOCKS, 0, ResourceId.MAX_SIDE_CHUNKS / AreaId.SIDE_CHUNKS - 1);
    }
}
