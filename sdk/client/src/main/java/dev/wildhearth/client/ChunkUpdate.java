package dev.wildhearth.client;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.wildhearth.protocol.ChunkDelta;
import dev.wildhearth.protocol.ChunkSnapshot;
import dev.wildhearth.protocol.PackedChanges;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;

/** A snapshot or delta in a {@link ReceivedFrame}. It is reused for later frames. */
public final class ChunkUpdate {
    private final IntArrayList blockChanges = new IntArrayList();
    private final IntConsumer changeAdder = blockChanges::add;
    private int chunkX;
    private int chunkZ;
    private long version;
    private byte[] frameEncoding = {};
    private int terrainOffset;
    private int terrainBytes;

    ChunkUpdate() {}

    public int getChunkX() {
        return chunkX;
    }

    public int getChunkZ() {
        return chunkZ;
    }

    public long getVersion() {
        return version;
    }

    public int getBlockChangeCount() {
        return blockChanges.size();
    }

    public int getBlockChange(int index) {
        return blockChanges.getInt(index);
    }

    public int[] copyBlockChanges() {
        return blockChanges.toIntArray();
    }

    /** Returns the encoded terrain, which is empty for a delta. The caller must not modify it. */
    public ByteBuffer getTerrain() {
        return ByteBuffer.wrap(frameEncoding, terrainOffset, terrainBytes);
    }

    /** Reads a length-prefixed element of {@code ServerFrame.packed_chunk_deltas}. */
    void decodePackedDelta(CodedInputStream input) throws IOException {
        terrainOffset = 0;
        terrainBytes = 0;
        blockChanges.clear();
        int outerLimit = input.pushLimit(input.readRawVarint32());
        PackedChanges.decodeChanges(input, changeAdder);
        chunkX = input.readUInt32();
        chunkZ = input.readUInt32();
        version = input.readUInt64();
        input.skipRawBytes(input.getBytesUntilLimit());
        input.popLimit(outerLimit);
    }

    ChunkDelta toDelta() {
        return ChunkDelta.newBuilder()
                .setChunkX(chunkX)
                .setChunkZ(chunkZ)
                .setVersion(version)
                .addAllBlockChanges(blockChanges)
                .build();
    }

    /** Reads a length-prefixed message from {@code input}, which started at index 0 of {@code encoding}. */
    void decodeMessage(CodedInputStream input, byte[] encoding, boolean isSnapshot) throws IOException {
        chunkX = 0;
        chunkZ = 0;
        version = 0;
        frameEncoding = encoding;
        terrainOffset = 0;
        terrainBytes = 0;
        blockChanges.clear();
        int changesField =
                isSnapshot ? ChunkSnapshot.BLOCK_CHANGES_FIELD_NUMBER : ChunkDelta.BLOCK_CHANGES_FIELD_NUMBER;
        int outerLimit = input.pushLimit(input.readRawVarint32());
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            int field = WireFormat.getTagFieldNumber(tag);
            if (field == changesField) {
                readBlockChanges(input, tag);
            } else if (field == ChunkDelta.CHUNK_X_FIELD_NUMBER) {
                chunkX = input.readUInt32();
            } else if (field == ChunkDelta.CHUNK_Z_FIELD_NUMBER) {
                chunkZ = input.readUInt32();
            } else if (field == ChunkDelta.VERSION_FIELD_NUMBER) {
                version = input.readUInt64();
            } else if (field == ChunkSnapshot.TERRAIN_FIELD_NUMBER) {
                terrainBytes = input.readRawVarint32();
                terrainOffset = input.getTotalBytesRead();
                input.skipRawBytes(terrainBytes);
            } else {
                input.skipField(tag);
            }
        }
        input.popLimit(outerLimit);
    }

    private void readBlockChanges(CodedInputStream input, int tag) throws IOException {
        if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT) {
            blockChanges.add(input.readUInt32());
            return;
        }
        int outerLimit = input.pushLimit(input.readRawVarint32());
        while (!input.isAtEnd()) {
            blockChanges.add(input.readUInt32());
        }
        input.popLimit(outerLimit);
    }
}
