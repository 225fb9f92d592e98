package dev.wildhearth.gateway.view;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedOutputStream;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.protocol.ChunkChecksums;
import dev.wildhearth.protocol.ChunkSnapshot;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.Terrain;
import java.nio.ByteBuffer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a snapshot of a chunk needs beyond its {@link ChunkEntry}. The terrain bytes are those of the store, and only the
 * movement check and the block checksum decode them.
 * An unedited chunk is this one object, because the collector's work grows with the number of objects.
 */
final class ChunkContents {
    /** After this many new block changes, a store's compacted copy is cheaper to send. */
    private static final int MAX_ADDED_BLOCK_CHANGES = 2048;

    private static final int OBJECT_BYTES = 96;

    /** The tags of the coordinates and the version. */
    private static final int HEADER_TAG_BYTES = 3;

    final ChunkEntry entry;

    /** The neighbors in order of use. {@link ContentCache} owns both. */
    @Nullable
    ChunkContents older;

    @Nullable
    ChunkContents newer;

    private final PagePool pagePool;
    private int firstTerrainPage;
    private final int terrainBytes;
    private final int terrainChecksum;
    private final int initialChangeCount;

    /** 0 until it is computed, and after each change of a block. */
    private int blockChecksum;

    /** Null while the terrain is current. */
    private @Nullable SnapshotChanges changes;

    /** Null unless the subscription includes containers. It has no terrain loaded. */
    private final @Nullable Chunk chunk;

    /** {@code blockChanges} are those of {@code image}. */
    ChunkContents(ChunkEntry entry, ResourceImage image, int[] blockChanges, PagePool pagePool) {
        this.entry = entry;
        this.pagePool = pagePool;
        firstTerrainPage = pagePool.storeBytes(image.terrain());
        terrainBytes = image.terrain().length;
        terrainChecksum = ChunkChecksums.hashTerrain(ByteBuffer.wrap(image.terrain()));
        initialChangeCount = blockChanges.length;
        changes = blockChanges.length == 0 ? null : new SnapshotChanges(blockChanges);
        chunk = entry.needsContainers ? (Chunk) image.toResource() : null;
        if (chunk != null) {
            chunk.setTerrain(null);
        }
    }

    boolean hasContainers() {
        return chunk != null;
    }

    /** Requires {@link #hasContainers}. */
    Chunk getChunk() {
        return requireNonNull(chunk);
    }

    void applyDelta(ResourceDelta delta) {
        if (chunk != null) {
            chunk.apply(delta);
        }
        for (Mutation mutation : delta.mutations()) {
            if (mutation instanceof Mutation.SetBlock setBlock) {
                if (changes == null) {
                    changes = new SnapshotChanges(new int[0]);
                }
                changes.addChange(setBlock.pack());
                blockChecksum = 0;
            }
        }
    }

    long estimateHeapBytes() {
        return OBJECT_BYTES
                + PagePool.computeReservedBytes(terrainBytes)
                + (changes == null ? 0 : changes.estimateHeapBytes())
                + (chunk == null ? 0 : chunk.estimateHeapBytes());
    }

    boolean needsCompaction() {
        return changes != null && changes.getDistinctCount() - initialChangeCount > MAX_ADDED_BLOCK_CHANGES;
    }

    /** Returns the checksum that a client computes of the snapshot. */
    int computeChecksum() {
        return terrainChecksum + (changes == null ? 0 : changes.computeChecksum());
    }

    boolean hasBlockChecksum() {
        return blockChecksum != 0;
    }

    /** Decodes the terrain, unless {@link #hasBlockChecksum}. */
    int getBlockChecksum() {
        if (!hasBlockChecksum()) {
            Chunk blocks = copyBlocks();
            blockChecksum = blocks.getTerrain().computeBlockChecksum(blocks.getBlockChanges());
        }
        return blockChecksum;
    }

    /** Appends the snapshot, and returns its size in bytes. */
    int writeSnapshot(FrameBuilder frame) {
        int startOffset = frame.getSizeBytes();
        int chunkX = entry.chunkId.getChunkX();
        int chunkZ = entry.chunkId.getChunkZ();
        int changeBytes = changes == null ? 0 : changes.computeEncodedBytes();
        frame.appendFieldPrefix(
                ServerFrame.CHUNK_SNAPSHOTS_FIELD_NUMBER,
                HEADER_TAG_BYTES
                        + ByteWriter.computeVarintBytes(chunkX)
                        + ByteWriter.computeVarintBytes(chunkZ)
                        + ByteWriter.computeVarintBytes(entry.getBlockVersion())
                        + (changes == null
                                ? 0
                                : computeFieldBytes(ChunkSnapshot.BLOCK_CHANGES_FIELD_NUMBER, changeBytes))
                        + computeFieldBytes(ChunkSnapshot.TERRAIN_FIELD_NUMBER, terrainBytes));
        frame.appendVarint(ChunkSnapshot.CHUNK_X_FIELD_NUMBER, chunkX);
        frame.appendVarint(ChunkSnapshot.CHUNK_Z_FIELD_NUMBER, chunkZ);
        frame.appendVarint(ChunkSnapshot.VERSION_FIELD_NUMBER, entry.getBlockVersion());
        if (changes != null) {
            frame.appendFieldPrefix(ChunkSnapshot.BLOCK_CHANGES_FIELD_NUMBER, changeBytes);
            changes.writeChanges(frame);
        }
        frame.appendFieldPrefix(ChunkSnapshot.TERRAIN_FIELD_NUMBER, terrainBytes);
        pagePool.appendBytes(firstTerrainPage, terrainBytes, frame);
        return frame.getSizeBytes() - startOffset;
    }

    /** Returns a copy that has only the blocks. */
    Chunk copyBlocks() {
        var blocks = (Chunk) Resource.createInitial(entry.chunkId);
        blocks.setTerrain(Terrain.wrap(pagePool.copyBytes(firstTerrainPage, terrainBytes)));
        if (changes != null) {
            changes.applyChanges(blocks);
        }
        return blocks;
    }

    /** See {@link PagePool#releaseSlabs}. */
    void relocateTerrain(IntUnaryOperator relocator) {
        firstTerrainPage = relocator.applyAsInt(firstTerrainPage);
    }

    /** Frees the terrain. The contents must not be used afterwards. */
    void close() {
        pagePool.freePages(firstTerrainPage);
    }

    private static int computeFieldBytes(int fieldNumber, int length) {
        return CodedOutputStream.computeUInt32Size(fieldNumber, length) + length;
    }
}
