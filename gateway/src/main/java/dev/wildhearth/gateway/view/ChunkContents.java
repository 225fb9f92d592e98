package dev.wildhearth.gateway.view;

import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.protocol.ChunkSnapshot;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ResourceDelta;

/** A cached copy of a chunk, and its encoded snapshot. The terrain bytes are those of the store, and are never decoded. */
final class ChunkContents {
    /** After this many new block changes, a store's compacted copy is cheaper to send. */
    private static final int MAX_ADDED_BLOCK_CHANGES = 2048;

    private static final int ENCODED_BLOCK_CHANGE_BYTES = 5;

    /** Has no terrain loaded. */
    private final Chunk chunk;

    private final boolean hasContainers;
    private final PagePool pagePool;
    private final PagePool.Allocation terrain;
    private final int initialBlockChangeCount;

    /** The frame field for the snapshot at {@code prefixVersion}, up to the terrain bytes. */
    private byte[] snapshotPrefix = new byte[0];

    private long prefixVersion = ChunkEntry.UNKNOWN_VERSION;

    ChunkContents(Chunk chunk, boolean hasContainers, PagePool pagePool) {
        this.hasContainers = hasContainers;
        this.chunk = chunk;
        this.pagePool = pagePool;
        terrain = pagePool.storeBytes(chunk.getTerrain().getEncoding());
        chunk.setTerrain(null);
        initialBlockChangeCount = chunk.getBlockChangeCount();
    }

    Chunk getChunk() {
        return chunk;
    }

    boolean hasContainers() {
        return hasContainers;
    }

    void applyDelta(ResourceDelta delta) {
        if (hasContainers) {
            chunk.apply(delta);
        } else {
            chunk.applyBlockChanges(delta);
        }
    }

    long estimateHeapBytes() {
        return chunk.estimateHeapBytes()
                + terrain.getReservedBytes()
                + (long) ENCODED_BLOCK_CHANGE_BYTES * chunk.getBlockChangeCount();
    }

    boolean needsCompaction() {
        return chunk.getBlockChangeCount() - initialBlockChangeCount > MAX_ADDED_BLOCK_CHANGES;
    }

    /** Appends the snapshot, and returns its size in bytes. */
    int writeSnapshot(FrameBuilder frame) {
        if (prefixVersion != chunk.getBlockVersion()) {
            snapshotPrefix = encodePrefix(terrain.length());
            prefixVersion = chunk.getBlockVersion();
        }
        frame.appendRaw(snapshotPrefix, 0, snapshotPrefix.length);
        pagePool.appendBytes(terrain, frame);
        return snapshotPrefix.length + terrain.length();
    }

    /** Frees the terrain. The contents must not be used afterwards. */
    void close() {
        pagePool.freePages(terrain);
    }

    private byte[] encodePrefix(int terrainBytes) {
        ChunkSnapshot.Builder snapshot = ChunkSnapshot.newBuilder()
                .setChunkX(chunk.getId().getChunkX())
                .setChunkZ(chunk.getId().getChunkZ())
                .setVersion(chunk.getBlockVersion());
        for (int blockChange : chunk.getBlockChanges()) {
            snapshot.addBlockChanges(blockChange);
        }
        byte[] fields = snapshot.build().toByteArray();
        var terrainPrefix = new ByteWriter(16);
        FrameBuilder.writeFieldPrefix(terrainPrefix, ChunkSnapshot.TERRAIN_FIELD_NUMBER, terrainBytes);

        var prefix = new ByteWriter(fields.length + 32);
        FrameBuilder.writeFieldPrefix(
                prefix, ServerFrame.CHUNK_SNAPSHOTS_FIELD_NUMBER, fields.length + terrainPrefix.size() + terrainBytes);
        prefix.writeRaw(fields, 0, fields.length);
        prefix.writeRaw(terrainPrefix.getBuffer(), 0, terrainPrefix.size());
        return prefix.toByteArray();
    }
}
