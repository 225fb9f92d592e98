package dev.wildhearth.client;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import dev.wildhearth.protocol.ServerFrame;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ServerFrame} whose chunk updates are decoded without allocation, and whose nearby players are decoded only on
 * demand. All clients of an event loop share one instance, so it is valid only during the callback that receives it.
 * The Protobuf messages that it returns stay valid.
 */
public final class ReceivedFrame {
    private final List<ChunkUpdate> updatePool = new ArrayList<>();
    private final List<ChunkUpdate> snapshots = new ArrayList<>();
    private final List<ChunkUpdate> deltas = new ArrayList<>();
    private byte[] encoding = {};
    private int sizeBytes;
    private int wireBytes;
    private int cursorOffset;
    private int cursorBytes;
    private ServerFrame otherFields = ServerFrame.getDefaultInstance();
    private @Nullable ServerFrame message;

    public static ReceivedFrame of(ServerFrame message) {
        var frame = new ReceivedFrame();
        frame.decodeBytes(ByteBuffer.wrap(message.toByteArray()));
        frame.message = frame.unpackDeltas(message);
        return frame;
    }

    /** Returns a frame with other contents, and this one's size on the wire. */
    ReceivedFrame withMessage(ServerFrame newMessage) {
        ReceivedFrame frame = of(newMessage);
        frame.wireBytes = wireBytes;
        return frame;
    }

    /** Replaces the contents by the rest of {@code source}. Throws {@link UncheckedIOException} if that is malformed. */
    public void decodeBytes(ByteBuffer source) {
        sizeBytes = source.remaining();
        wireBytes = sizeBytes;
        if (encoding.length < sizeBytes) {
            encoding = new byte[Math.max(sizeBytes, 2 * encoding.length)];
        }
        source.get(encoding, 0, sizeBytes);
        snapshots.clear();
        deltas.clear();
        cursorBytes = 0;
        message = null;
        try {
            decodeFields(CodedInputStream.newInstance(encoding, 0, sizeBytes));
        } catch (IOException e) {
            throw createMalformedException(e);
        }
    }

    /** Returns the size in which the frame arrived. */
    public int getSizeBytes() {
        return wireBytes;
    }

    public byte[] copyEncoding() {
        return Arrays.copyOf(encoding, sizeBytes);
    }

    public List<ChunkUpdate> getChunkSnapshots() {
        return snapshots;
    }

    public List<ChunkUpdate> getChunkDeltas() {
        return deltas;
    }

    /** Returns the frame without its chunk snapshots, chunk deltas, nearby players and cursor. */
    public ServerFrame getOtherFields() {
        return otherFields;
    }

    /** Returns the whole frame, which the first call parses. Packed deltas appear as {@code chunk_deltas}. */
    public ServerFrame toMessage() {
        if (message == null) {
            try {
                message = unpackDeltas(ServerFrame.parser().parseFrom(encoding, 0, sizeBytes));
            } catch (InvalidProtocolBufferException e) {
                throw createMalformedException(e);
            }
        }
        return message;
    }

    /** Returns the cursor after this frame. It overwrites {@code previousCursor} if the lengths are equal. */
    byte[] updateCursor(byte[] previousCursor) {
        byte[] cursor =
                cursorBytes == 0 || cursorBytes == previousCursor.length ? previousCursor : new byte[cursorBytes];
        System.arraycopy(encoding, cursorOffset, cursor, 0, cursorBytes);
        return cursor;
    }

    private void decodeFields(CodedInputStream input) throws IOException {
        ServerFrame.Builder builder = null;
        while (!input.isAtEnd()) {
            int fieldOffset = input.getTotalBytesRead();
            int tag = input.readTag();
            switch (WireFormat.getTagFieldNumber(tag)) {
                case ServerFrame.CHUNK_SNAPSHOTS_FIELD_NUMBER ->
                    addUpdate(snapshots).decodeMessage(input, encoding, true);
                case ServerFrame.CHUNK_DELTAS_FIELD_NUMBER -> addUpdate(deltas).decodeMessage(input, encoding, false);
                case ServerFrame.PACKED_CHUNK_DELTAS_FIELD_NUMBER ->
                    addUpdate(deltas).decodePackedDelta(input);
                case ServerFrame.NEARBY_PLAYERS_FIELD_NUMBER -> input.skipField(tag);
                case ServerFrame.CURSOR_FIELD_NUMBER -> {
                    cursorBytes = input.readRawVarint32();
                    cursorOffset = input.getTotalBytesRead();
                    input.skipRawBytes(cursorBytes);
                }
                default -> {
                    input.skipField(tag);
                    builder = builder == null ? ServerFrame.newBuilder() : builder;
                    builder.mergeFrom(encoding, fieldOffset, input.getTotalBytesRead() - fieldOffset);
                }
            }
        }
        otherFields = builder == null ? ServerFrame.getDefaultInstance() : builder.build();
    }

    private ServerFrame unpackDeltas(ServerFrame parsedFrame) {
        if (parsedFrame.getPackedChunkDeltasCount() == 0) {
            return parsedFrame;
        }
        ServerFrame.Builder builder =
                parsedFrame.toBuilder().clearPackedChunkDeltas().clearChunkDeltas();
        deltas.forEach(delta -> builder.addChunkDeltas(delta.toDelta()));
        return builder.build();
    }

    private ChunkUpdate addUpdate(List<ChunkUpdate> updates) {
        int poolIndex = snapshots.size() + deltas.size();
        if (poolIndex == updatePool.size()) {
            updatePool.add(new ChunkUpdate());
        }
        updates.add(updatePool.get(poolIndex));
        return updates.getLast();
    }

    private UncheckedIOException createMalformedException(IOException cause) {
        return new UncheckedIOException("malformed frame: sizeBytes=" + sizeBytes, cause);
    }
}
