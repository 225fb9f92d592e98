package dev.wildhearth.gateway;

import com.google.protobuf.ByteString;
import dev.wildhearth.gateway.view.ViewHistory;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.world.WorldSettings;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The highest log position that a client has seen. Its encoding is a format version, the world instance and these fields.
 *
 * @param historyHash see {@link ViewHistory#computeHash}; absent in format version 1
 */
record ViewCursor(long position, OptionalInt historyHash) {
    private static final byte FORMAT_VERSION = 2;
    private static final int VERSION_1_BYTES = 1 + 2 * Long.BYTES;
    private static final int SIZE_BYTES = VERSION_1_BYTES + Integer.BYTES;

    /** Nearly every frame has a cursor, and a {@link ByteBuffer} would be twice its size. */
    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    static byte[] encodePosition(long position, int historyHash, WorldSettings world) {
        byte[] cursor = new byte[SIZE_BYTES];
        cursor[0] = FORMAT_VERSION;
        LONG_VIEW.set(cursor, 1, world.instanceId());
        LONG_VIEW.set(cursor, 1 + Long.BYTES, position);
        INT_VIEW.set(cursor, VERSION_1_BYTES, historyHash);
        return cursor;
    }

    /** Returns {@code Welcome.world_id}. */
    static ByteString encodeWorldId(WorldSettings world) {
        return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(world.instanceId())
                .putInt(world.generation())
                .flip());
    }

    /** Decodes {@code cursor}, unless it is empty. */
    static Optional<ViewCursor> decodeCursor(ByteString cursor, WorldSettings world) throws RefusalException {
        if (cursor.isEmpty()) {
            return Optional.empty();
        }
        ByteBuffer buffer = cursor.asReadOnlyByteBuffer();
        byte formatVersion = buffer.get();
        if (!(formatVersion == FORMAT_VERSION && cursor.size() == SIZE_BYTES)
                && !(formatVersion == 1 && cursor.size() == VERSION_1_BYTES)) {
            throw RefusalException.createMalformed("cursor has an unknown format: size_bytes=" + cursor.size());
        }
        if (buffer.getLong() != world.instanceId()) {
            throw new RefusalException(Disconnect.Code.WORLD_RESTORED, "cursor is from another instance of the world");
        }
        return Optional.of(new ViewCursor(
                buffer.getLong(), buffer.hasRemaining() ? OptionalInt.of(buffer.getInt()) : OptionalInt.empty()));
    }

    boolean belongsTo(ViewHistory history) {
        return historyHash.isPresent() && history.matchesHash(position, historyHash.getAsInt());
    }
}
