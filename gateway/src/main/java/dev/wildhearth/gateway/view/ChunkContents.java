package dev.wildhearth.gateway.view;

import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.protocol.ChunkSnapshot;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ResourceDelta;
import it.unimi.dsi.fastutil.ints.IntList;

/** A cached copy of a chunk, and its encoded snapshot. The terrain bytes are those of the store, and are never decoded. */
final class ChunkContents {
    /** After this many new block changes, a store's compacted copy is cheaper to send. */
    private static final int MAX_ADDED_BLOCK_CHANGES = 2048;

    private static final int ENCODED_BLOCK_CHANGE_BYTES = 5;

    /** Has no terrain loaded. */
    private final Chunk chunk;

    private final SnapshotChanges snapshotChanges;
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
        snapshotChanges = new SnapshotChanges(chunk);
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
        snapshotChanges.addMutations(delta.mutations());
    }

    long estimateHeapBytes() {
        return chunk.estimateHeapBytes()
                + terrain.getReservedBytes()
                + (long) (ENCODED_BLOCK_CHANGE_BYTES + SnapshotChanges.MAX_BYTES_PER_CHANGE)
                        * chunk.getBlockChangeCount();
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
        byte[] header = ChunkSnapshot.newBuilder()
                .setChunkX(chunk.getId().getChunkX())
                .setChunkZ(chunk.getId().getChunkZ())
                .setVersion(chunk.getBlockVersion())
                .build()
                .toByteArray();
        IntList changes = snapshotChanges.listChanges();
        var packedChanges = new ByteWriter(ENCODED_BLOCK_CHANGE_BYTES * changes.size());
        for (int index = 0; index < changes.size(); index++) {
            packedChanges.writeInt(changes.getInt(index));
        }

        var fields = new ByteWriter(header.length + packedChanges.size() + 32);
        fields.writeRaw(header, 0, header.length);
        if (!changes.isEmpty()) {
            FrameBuilder.writeFieldPrefix(fields, ChunkSnapshot.BLOCK_CHANGES_FIELD_NUMBER, packedChanges.size());
            fields.writeRaw(packedChanges.getBuffer(), 0, packedChanges.size());
        }
        FrameBuilder.writeFieldPrefix(fields, ChunkSnapshot.TERRAIN_FIELD_NUMBER, terrainBytes);

        var prefix = new ByteWriter(fields.size() + 16);
        FrameBuilder.writeFieldPrefix(prefix, ServerFrame.CHUNK_SNAPSHOTS_FIELD_NUMBER, fields.size() + terrainBytes);
        prefix.writeRaw(fields.getBuffer(), 0, fields.size());
        return prefix.toByteArray();
    }
}
