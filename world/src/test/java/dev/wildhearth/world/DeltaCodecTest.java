package dev.wildhearth.world;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.codec.Codecs;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeltaCodecTest {
    @Test
    void matchesTheDerivedEncoding() {
        var delta = new ResourceDelta(
                ResourceId.ofChunk(1, 2),
                300,
                new FencingToken(40_000),
                new ResourceDelta.Cause(5, 6, 7, 8),
                List.of(
                        new Mutation.SetBlock(9, 10),
                        new Mutation.SetSlot(11, 12, ItemStack.of(13, 14)),
                        new Mutation.SetCustomData("key", new byte[] {15}),
                        new Mutation.RecordOutcome(16, Outcome.SAVED),
                        new Mutation.SetConnection(17, 18)));
        byte[] expectedBytes = Codecs.derive(ResourceDelta.class).encode(delta);

        assertThat(ResourceDelta.CODEC.encode(delta)).isEqualTo(expectedBytes);
        assertThat(ResourceDelta.CODEC.decode(expectedBytes))
                .usingRecursiveComparison()
                .isEqualTo(delta);
    }
}
