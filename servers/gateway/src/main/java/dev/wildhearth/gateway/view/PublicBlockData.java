package dev.wildhearth.gateway.view;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.BlockDataUpdate;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Mutation.SetBlockData;
import dev.wildhearth.world.ResourceId;
import java.util.LinkedHashMap;
import java.util.Map;

/** The public block data of a subscribed chunk, as encoded fields of a {@link ServerFrame}. */
final class PublicBlockData {
    private record EntryKey(int blockIndex, String key) {}

    private final ResourceId chunkId;
    private final Map<EntryKey, byte[]> fieldsByKey = new LinkedHashMap<>();

    PublicBlockData(ResourceId chunkId) {
        this.chunkId = chunkId;
    }

    boolean isEmpty() {
        return fieldsByKey.isEmpty();
    }

    /** Applies a public {@code change}, and returns the field that reports it. */
    byte[] applyChange(SetBlockData change) {
        byte[] field = ServerFrame.newBuilder()
                .addBlockDataUpdates(BlockDataUpdate.newBuilder()
                        .setPosition(WireValues.toPosition(BlockPosition.ofBlockIndex(chunkId, change.blockIndex())))
                        .setKey(change.key())
                        .setValue(ByteString.copyFrom(change.value())))
                .build()
                .toByteArray();
        fieldsByKey.compute(
                new EntryKey(change.blockIndex(), change.key()), (_, _) -> change.value().length == 0 ? null : field);
        return field;
    }

    /** Appends all entries, and returns their size in bytes. */
    int writeEntries(FrameBuilder frame) {
        int startOffset = frame.getSizeBytes();
        fieldsByKey.values().forEach(field -> frame.appendRaw(field, 0, field.length));
        return frame.getSizeBytes() - startOffset;
    }
}
