package dev.wildhearth.cluster.lock;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import java.util.List;

/**
 * Encodes a {@link LockWitness}. Raft entries, snapshots and the stores' witness files embed it, so the encoding marks the
 * presence of {@code worldMillis} itself. A witness without that value has the encoding of release 0.3.0.
 */
public final class LockWitnessCodec implements Codec<LockWitness> {
    /** Precedes {@code worldMillis}, at the offset of {@code lastSessionId}, which is never negative. */
    private static final long WORLD_TIME_MARKER = -1;

    private static final Codec<List<LockWitness.Incarnation>> INCARNATIONS_CODEC =
            Codecs.createListCodec(Codecs.derive(LockWitness.Incarnation.class));
    private static final Codec<LockWitness.Rollout> ROLLOUT_CODEC = Codecs.derive(LockWitness.Rollout.class);

    @Override
    public void write(ByteWriter writer, LockWitness witness) {
        INCARNATIONS_CODEC.write(writer, witness.incarnations());
        if (witness.worldMillis() != 0) {
            writer.writeLong(WORLD_TIME_MARKER);
            writer.writeLong(witness.worldMillis());
        }
        writer.writeLong(witness.lastSessionId());
        writer.writeLong(witness.lastToken());
        writer.writeLong(witness.placementVersion());
        ROLLOUT_CODEC.write(writer, witness.rollout());
    }

    @Override
    public LockWitness read(ByteReader reader) {
        List<LockWitness.Incarnation> incarnations = INCARNATIONS_CODEC.read(reader);
        long worldMillis = 0;
        long lastSessionId = reader.readLong();
        if (lastSessionId == WORLD_TIME_MARKER) {
            worldMillis = reader.readLong();
            lastSessionId = reader.readLong();
        }
        return new LockWitness(
                incarnations,
                lastSessionId,
                reader.readLong(),
                reader.readLong(),
                ROLLOUT_CODEC.read(reader),
                worldMillis);
    }
}
