package dev.wildhearth.checker;

import dev.wildhearth.checker.EditChanges.DataKey;
import dev.wildhearth.checker.format.ResourceIds;
import dev.wildhearth.codec.ByteReader;
import java.nio.ByteBuffer;
import java.util.List;

/** The checker's own statement of the custom data in which quotas are counted. */
final class QuotaData {
    static final String STEPS_KEY = "wildhearth/quota/steps";
    static final String CONTAINERS_KEY = "wildhearth/quota/containers";

    static final String ENTITIES_KEY = "wildhearth/quota/entities";

    /** The index of the machine follows. */
    static final String CHARGE_KEY_PREFIX = "wildhearth/quota/machine/";

    /** What a player was charged for one machine. */
    record Charge(long payerId, int stepsPerMinute) {
        static final Charge NONE = new Charge(0, 0);

        static Charge decodeValue(byte[] value) {
            var reader = new ByteReader(value);
            return value.length == 0 ? NONE : new Charge(reader.readLong(), reader.readInt());
        }

        /** Returns the totals that include this charge for a machine in {@code chunkId}. */
        List<DataKey> listTotals(long chunkId) {
            return equals(NONE)
                    ? List.of()
                    : List.of(
                            new DataKey(ResourceIds.ofPlayer(payerId), STEPS_KEY),
                            new DataKey(ResourceIds.getFirstChunkOfArea(chunkId), STEPS_KEY));
        }
    }

    private QuotaData() {}

    static DataKey getContainerTotal(long ownerId) {
        return new DataKey(ResourceIds.ofPlayer(ownerId), CONTAINERS_KEY);
    }

    static long decodeTotal(byte[] value) {
        return value.length == Long.BYTES ? ByteBuffer.wrap(value).getLong() : 0;
    }
}
