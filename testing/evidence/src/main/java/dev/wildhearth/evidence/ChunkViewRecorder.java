package dev.wildhearth.evidence;

import dev.wildhearth.checker.format.Digests;
import dev.wildhearth.checker.format.HistoryRecord;
import dev.wildhearth.checker.format.ResourceIds;
import dev.wildhearth.client.ChunkUpdate;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.protocol.ChunkVersion;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.PartStatuses;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.BlockPosition;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Optional;

/**
 * Records one viewer's chunks without keeping their blocks. If its snapshot and each of its later transitions match the
 * stored history, then by induction so do the blocks that it holds.
 */
final class ChunkViewRecorder {
    private static final long LOADED_BIT = 1;

    private final HistoryRecorder history;
    private final long playerId;
    /** By chunk id: the last version seen, above {@link #LOADED_BIT}. Unloaded chunks stay, to detect a decrease. */
    private final Long2LongOpenHashMap states = new Long2LongOpenHashMap();

    /** The loaded chunks whose last status was stale. */
    private final LongSet staleChunkIds = new LongOpenHashSet(0);

    ChunkViewRecorder(HistoryRecorder history, long playerId) {
        this.history = history;
        this.playerId = playerId;
    }

    boolean hasObservations() {
        return !states.isEmpty();
    }

    void recordFrame(ReceivedFrame frame) {
        for (ChunkVersion chunk : frame.getOtherFields().getUnloadedChunksList()) {
            long chunkId = ResourceIds.ofChunk(chunk.getChunkX(), chunk.getChunkZ());
            long unloadedState = states.remove(chunkId) & ~LOADED_BIT;
            if (unloadedState != 0) {
                states.put(chunkId, unloadedState);
            }
        }
        for (ChunkUpdate snapshot : frame.getChunkSnapshots()) {
            recordSnapshot(snapshot);
        }
        for (ChunkUpdate delta : frame.getChunkDeltas()) {
            recordDelta(delta);
        }
        updateStaleChunks(frame);
    }

    ViewProgress computeProgress(Position position, int radiusChunks, int worldSideChunks) {
        LongList chunkIds = listViewedChunks(position, radiusChunks, worldSideChunks);
        return new ViewProgress(
                chunkIds.longStream().map(chunkId -> states.get(chunkId) >> 1).sum(),
                chunkIds.longStream().anyMatch(staleChunkIds::contains));
    }

    /** Records each chunk of the square view around {@code position}. Chunks outside it receive no deltas. */
    void recordFinalView(Position position, int radiusChunks, int worldSideChunks) {
        listViewedChunks(position, radiusChunks, worldSideChunks).forEach(this::recordFinalChunk);
    }

    private static LongList listViewedChunks(Position position, int radiusChunks, int worldSideChunks) {
        var chunkIds = new LongArrayList();
        int centerX = position.getX() / BlockPosition.CHUNK_SIDE;
        int centerZ = position.getZ() / BlockPosition.CHUNK_SIDE;
        for (int chunkX = Math.max(0, centerX - radiusChunks); chunkX <= centerX + radiusChunks; chunkX++) {
            for (int chunkZ = Math.max(0, centerZ - radiusChunks); chunkZ <= centerZ + radiusChunks; chunkZ++) {
                if (Math.max(chunkX, chunkZ) < worldSideChunks) {
                    chunkIds.add(ResourceIds.ofChunk(chunkX, chunkZ));
                }
            }
        }
        return chunkIds;
    }

    private void updateStaleChunks(ReceivedFrame frame) {
        ServerFrame fields = frame.getOtherFields();
        if (fields.hasWelcome() && fields.getWelcome().getFeaturesList().contains(Feature.PART_STATUSES)) {
            states.keySet().forEach(this::markStale);
        }
        if (!staleChunkIds.isEmpty()) {
            frame.getChunkSnapshots().forEach(chunk -> clearStatus(chunk.getChunkX(), chunk.getChunkZ()));
            fields.getConfirmedChunksList().forEach(chunk -> clearStatus(chunk.getChunkX(), chunk.getChunkZ()));
            fields.getUnloadedChunksList().forEach(chunk -> clearStatus(chunk.getChunkX(), chunk.getChunkZ()));
        }
        PartStatuses report = fields.getPartStatuses();
        for (int index = 0; index + 1 < report.getCurrentChunksCount(); index += 2) {
            clearStatus(report.getCurrentChunks(index), report.getCurrentChunks(index + 1));
        }
        for (int index = 0; index + 1 < report.getStaleChunksCount(); index += 2) {
            markStale(ResourceIds.ofChunk(report.getStaleChunks(index), report.getStaleChunks(index + 1)));
        }
    }

    private void markStale(long chunkId) {
        if ((states.get(chunkId) & LOADED_BIT) != 0) {
            staleChunkIds.add(chunkId);
        }
    }

    private void clearStatus(int chunkX, int chunkZ) {
        staleChunkIds.remove(ResourceIds.ofChunk(chunkX, chunkZ));
    }

    private void recordFinalChunk(long chunkId) {
        long state = states.get(chunkId);
        if (history.claimObservation(Digests.combineHash(chunkId, ~state))) {
            Optional<Long> version = (state & LOADED_BIT) == 0 ? Optional.empty() : Optional.of(state >> 1);
            history.appendRecord(new HistoryRecord.FinalChunkView(playerId, chunkId, version));
        }
    }

    private void recordSnapshot(ChunkUpdate snapshot) {
        long chunkId = ResourceIds.ofChunk(snapshot.getChunkX(), snapshot.getChunkZ());
        long version = snapshot.getVersion();
        checkVersion(chunkId, states.put(chunkId, (version << 1) | LOADED_BIT) >> 1, version);
        if (history.claimObservation(hashUpdate(BlockDigester.hashBytes(chunkId, snapshot.getTerrain()), snapshot))) {
            history.appendSnapshot(chunkId, snapshot);
        }
    }

    private void recordDelta(ChunkUpdate delta) {
        long chunkId = ResourceIds.ofChunk(delta.getChunkX(), delta.getChunkZ());
        long version = delta.getVersion();
        long state = states.get(chunkId);
        states.put(chunkId, (version << 1) | (state & LOADED_BIT));
        checkVersion(chunkId, state >> 1, version);
        // A client ignores a delta of an unloaded chunk, so that delta need not continue from any version.
        long versionIncrease = (state & LOADED_BIT) == 0 ? 0 : Math.max(0, version - (state >> 1));
        if (history.claimObservation(hashUpdate(Digests.combineHash(chunkId, versionIncrease), delta))) {
            history.appendDelta(chunkId, versionIncrease, delta);
        }
    }

    private void checkVersion(long chunkId, long previousVersion, long version) {
        if (version < previousVersion) {
            history.appendRecord(new HistoryRecord.VersionDecrease(playerId, chunkId, previousVersion, version));
        }
    }

    private static long hashUpdate(long seed, ChunkUpdate update) {
        long hash = Digests.combineHash(seed, update.getVersion());
        // The terms depend on their indexes but not on each other, so the processor overlaps their computation.
        long sum = 0;
        for (int index = 0; index < update.getBlockChangeCount(); index++) {
            sum += HashCommon.murmurHash3(hash + ((long) index << Integer.SIZE) + update.getBlockChange(index));
        }
        return Digests.combineHash(hash, sum);
    }
}
