package dev.wildhearth.evidence;

import dev.wildhearth.checker.format.Digests;
import dev.wildhearth.checker.format.HistoryRecord;
import dev.wildhearth.checker.format.ResourceIds;
import dev.wildhearth.client.ChunkUpdate;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.protocol.ChunkVersion;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.world.BlockPosition;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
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
    }

    /** Records each chunk of the square view around {@code position}. Chunks outside it receive no deltas. */
    void recordFinalView(Position position, int radiusChunks, int worldSideChunks) {
        int centerX = position.getX() / BlockPosition.CHUNK_SIDE;
        int centerZ = position.getZ() / BlockPosition.CHUNK_SIDE;
        for (int chunkX = Math.max(0, centerX - radiusChunks); chunkX <= centerX + radiusChunks; chunkX++) {
            for (int chunkZ = Math.max(0, centerZ - radiusChunks); chunkZ <= centerZ + radiusChunks; chunkZ++) {
                if (Math.max(chunkX, chunkZ) < worldSideChunks) {
                    recordFinalChunk(ResourceIds.ofChunk(chunkX, chunkZ));
                }
            }
        }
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
