package dev.wildhearth.evidence;

import dev.wildhearth.checker.format.BlockChanges;
import dev.wildhearth.checker.format.Digests;
import dev.wildhearth.checker.format.HistoryRecord;
import dev.wildhearth.checker.format.ResourceIds;
import dev.wildhearth.protocol.ChunkDelta;
import dev.wildhearth.protocol.ChunkSnapshot;
import dev.wildhearth.protocol.ChunkVersion;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.BlockPosition;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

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

    void recordFrame(ServerFrame frame) {
        for (ChunkVersion chunk : frame.getUnloadedChunksList()) {
            long chunkId = ResourceIds.ofChunk(chunk.getChunkX(), chunk.getChunkZ());
            long unloadedState = states.remove(chunkId) & ~LOADED_BIT;
            if (unloadedState != 0) {
                states.put(chunkId, unloadedState);
            }
        }
        for (ChunkSnapshot snapshot : frame.getChunkSnapshotsList()) {
            recordSnapshot(snapshot);
        }
        for (ChunkDelta delta : frame.getChunkDeltasList()) {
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

    private void recordSnapshot(ChunkSnapshot snapshot) {
        long chunkId = ResourceIds.ofChunk(snapshot.getChunkX(), snapshot.getChunkZ());
        long version = snapshot.getVersion();
        checkVersion(chunkId, states.put(chunkId, (version << 1) | LOADED_BIT) >> 1, version);
        int[] changes = copyChanges(snapshot.getBlockChangesCount(), snapshot::getBlockChanges);
        long terrainHash =
                BlockDigester.hashBytes(chunkId, snapshot.getTerrain().asReadOnlyByteBuffer());
        if (history.claimObservation(hashChanges(terrainHash, version, changes))) {
            int digest = history.getBlockDigester()
                    .computeDigest(chunkId, snapshot.getTerrain().toByteArray(), changes);
            history.appendRecord(new HistoryRecord.SnapshotView(chunkId, version, digest));
        }
    }

    private void recordDelta(ChunkDelta delta) {
        long chunkId = ResourceIds.ofChunk(delta.getChunkX(), delta.getChunkZ());
        long version = delta.getVersion();
        long state = states.get(chunkId);
        states.put(chunkId, (version << 1) | (state & LOADED_BIT));
        checkVersion(chunkId, state >> 1, version);
        // A client ignores a delta of an unloaded chunk, so that delta need not continue from any version.
        long versionIncrease = (state & LOADED_BIT) == 0 ? 0 : Math.max(0, version - (state >> 1));
        int[] changes = copyChanges(delta.getBlockChangesCount(), delta::getBlockChanges);
        if (history.claimObservation(hashChanges(Digests.combineHash(chunkId, versionIncrease), version, changes))) {
            int[] mergedChanges = BlockChanges.mergeChanges(changes);
            int digest =
                    IntStream.of(mergedChanges).map(Digests::digestBlockChange).sum();
            history.appendRecord(
                    new HistoryRecord.DeltaView(chunkId, version, versionIncrease, mergedChanges.length, digest));
        }
    }

    private void checkVersion(long chunkId, long previousVersion, long version) {
        if (version < previousVersion) {
            history.appendRecord(new HistoryRecord.VersionDecrease(playerId, chunkId, previousVersion, version));
        }
    }

    private static int[] copyChanges(int changeCount, IntUnaryOperator changeGetter) {
        int[] changes = new int[changeCount];
        Arrays.setAll(changes, changeGetter);
        return changes;
    }

    private static long hashChanges(long seed, long version, int[] changes) {
        long hash = Digests.combineHash(seed, version);
        for (int change : changes) {
            hash = Digests.combineHash(hash, change);
        }
        return hash;
    }
}
