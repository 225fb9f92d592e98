package dev.wildhearth.gateway;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.world.WorldSettings;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.OptionalLong;

/** Encodes the highest log position that a client has seen: a format version, the world instance and the position. */
final class ViewCursor {
    private static final byte FORMAT_VERSION = 1;
    private static final int SIZE_BYTES = 1 + 2 * Long.BYTES;

    /** Nearly every frame has a cursor, and a {@link ByteBuffer} would be twice its size. */
    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private ViewCursor() {}

    static byte[] encodePosition(long position, WorldSettings world) {
        byte[] cursor = new byte[SIZE_BYTES];
        cursor[0] = FORMAT_VERSION;
        LONG_VIEW.set(cursor, 1, world.instanceId());
        LONG_VIEW.set(cursor, 1 + Long.BYTES, position);
        return cursor;
    }

    /** Returns {@code Welcome.world_id}. */
    static ByteString encodeWorldId(WorldSettings world) {
        return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(world.instanceId())
                .putInt(world.generation())
                .flip());
    }

    /** Returns the position of {@code cursor}, unless it is empty. */
    static OptionalLong decodePosition(ByteString cursor, WorldSettings world) throws RefusalException {
        if (cursor.isEmpty()) {
            return OptionalLong.empty();
        }
        ByteBuffer buffer = cursor.asReadOnlyByteBuffer();
        if (cursor.size() != SIZE_BYTES || buffer.get() != FORMAT_VERSION) {
            throw RefusalException.createMalformed("cursor has an unknown format: size_bytes=" + cursor.size());
        }
        if (buffer.getLong() != world.instanceId()) {
            throw new RefusalException(Disconnect.Code.WORLD_RESTORED, "cursor is from another instance of the world");
        }
        return OptionalLong.of(buffer.getLong());
    }
}
