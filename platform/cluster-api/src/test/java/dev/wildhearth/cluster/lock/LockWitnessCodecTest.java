package dev.wildhearth.cluster.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import java.util.List;
import org.junit.jupiter.api.Test;

class LockWitnessCodecTest {
    private record ReleasedWitness(
            List<LockWitness.Incarnation> incarnations,
            long lastSessionId,
            long lastToken,
            long placementVersion,
            LockWitness.Rollout rollout) {}

    private static final Codec<LockWitness> CODEC = Codecs.derive(LockWitness.class);
    private static final List<LockWitness.Incarnation> INCARNATIONS = List.of(new LockWitness.Incarnation(-7, 3));
    private static final LockWitness.Rollout ROLLOUT = new LockWitness.Rollout(2, "new", "old");

    @Test
    void keepsEncodingOfWitnessWithoutWorldTime() {
        byte[] released =
                Codecs.derive(ReleasedWitness.class).encode(new ReleasedWitness(INCARNATIONS, 4, 5, 6, ROLLOUT));

        LockWitness witness = CODEC.decode(released);

        assertThat(witness).isEqualTo(new LockWitness(INCARNATIONS, 4, 5, 6, ROLLOUT, 0));
        assertThat(CODEC.encode(witness)).isEqualTo(released);
    }

    @Test
    void encodesWorldTime() {
        var witness = new LockWitness(INCARNATIONS, 4, 5, 6, ROLLOUT, 1_800_000_000_000L);

        assertThat(CODEC.decode(CODEC.encode(witness))).isEqualTo(witness);
    }
}
