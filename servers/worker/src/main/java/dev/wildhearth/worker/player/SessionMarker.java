package dev.wildhearth.worker.player;

import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.PlayerRecord;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The value of {@link PlayerRecord#SESSION_KEY}: the login rules have run, and the logout rules have not. Before cluster
 * version 3, both components have their defaults, and the value is one zero byte.
 *
 * @param connectionId that of the last login, or 0
 * @param isMoving whether a gateway has sent the client to another one
 */
record SessionMarker(long connectionId, boolean isMoving) {
    static final Mutation REMOVAL = new Mutation.SetCustomData(PlayerRecord.SESSION_KEY, new byte[0]);

    static Optional<SessionMarker> readFrom(PlayerRecord player) {
        byte[] value = player.getCustomValue(PlayerRecord.SESSION_KEY);
        return value.length == 0
                ? Optional.empty()
                : Optional.of(new SessionMarker(
                        value.length > 1 ? ByteBuffer.wrap(value).getLong(1) : 0, value[0] != 0));
    }

    boolean hasConnection(long otherConnectionId) {
        return connectionId != 0 && connectionId == otherConnectionId;
    }

    Mutation toMutation() {
        ByteBuffer value =
                ByteBuffer.allocate(connectionId == 0 ? 1 : 1 + Long.BYTES).put((byte) (isMoving ? 1 : 0));
        if (connectionId != 0) {
            value.putLong(connectionId);
        }
        return new Mutation.SetCustomData(PlayerRecord.SESSION_KEY, value.array());
    }
}
