package dev.wildhearth.worker.player;

import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.PlayerRecord;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The ids of the connections that have closed while their logins were under way. Such a login must not commit later,
 * because no logout would follow. The next login removes the list, as its new epoch fences them all.
 */
final class AbortedLogins {
    private static final String DATA_KEY = PlayerRecord.ABORTED_LOGINS_KEY;

    private static final int MAX_BYTES = 32 * Long.BYTES;

    private AbortedLogins() {}

    static boolean containsConnection(PlayerRecord player, long connectionId) {
        ByteBuffer ids = ByteBuffer.wrap(player.getCustomValue(DATA_KEY));
        while (ids.hasRemaining()) {
            if (ids.getLong() == connectionId) {
                return true;
            }
        }
        return false;
    }

    /** A full list loses its oldest id. */
    static Mutation createAddition(PlayerRecord player, long connectionId) {
        byte[] ids = player.getCustomValue(DATA_KEY);
        int keptBytes = Math.min(ids.length, MAX_BYTES - Long.BYTES);
        return new Mutation.SetCustomData(
                DATA_KEY,
                ByteBuffer.allocate(Long.BYTES + keptBytes)
                        .putLong(connectionId)
                        .put(ids, 0, keptBytes)
                        .array());
    }

    static Optional<Mutation> createRemoval(PlayerRecord player) {
        return player.getCustomValue(DATA_KEY).length == 0
                ? Optional.empty()
                : Optional.of(new Mutation.SetCustomData(DATA_KEY, new byte[0]));
    }
}
