package dev.wildhearth.world;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codecs;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeltaCodecTest {
    private static final ResourceId CHUNK_ID = ResourceId.ofChunk(1, 2);
    private static final FencingToken TOKEN = new FencingToken(40_000);
    private static final List<Mutation> MUTATIONS = List.of(
            new Mutation.SetBlock(9, 10),
            new Mutation.SetSlot(11, 12, ItemStack.of(13, 14)),
            new Mutation.SetCustomData("key", new byte[] {15}),
            new Mutation.RecordOutcome(16, Outcome.SAVED),
            new Mutation.SetConnection(17, 18),
            new Mutation.SetContainer(19, Optional.empty()));

    // Release 0.1.0 stored the derived encoding of these records.
    record ReleasedCause(long playerId, long sequenceNumber, int ruleId, int deltaCount) {}

    record ReleasedDelta(
            ResourceId resourceId, long version, FencingToken token, ReleasedCause cause, List<Mutation> mutations) {}

    @Test
    void deltaWithoutOldValuesHasTheReleasedEncoding() {
        var delta = new ResourceDelta(CHUNK_ID, 300, TOKEN, new ResourceDelta.Cause(5, 6, 7, 8), MUTATIONS);
        byte[] expectedBytes = Codecs.derive(ReleasedDelta.class)
                .encode(new ReleasedDelta(CHUNK_ID, 300, TOKEN, new ReleasedCause(5, 6, 7, 8), MUTATIONS));

        assertThat(ResourceDelta.CODEC.encode(delta)).isEqualTo(expectedBytes);
        assertThat(ResourceDelta.CODEC.decode(expectedBytes))
                .usingRecursiveComparison()
                .isEqualTo(delta);
        assertThat(delta.decodeInverses()).isEmpty();
    }

    @Test
    void keepsOldValuesAndMachineOwner() {
        List<Mutation.Reversible> inverses = List.of(
                new Mutation.SetBlock(9, 300),
                new Mutation.SetSlot(11, 12, new ItemStack(20, 1, 21)),
                new Mutation.SetCustomData("key", new byte[0]),
                new Mutation.SetContainer(19, Optional.of(new ContainerSpec(27, 64, 22))));
        var cause = new ResourceDelta.Cause(0, 6, 7, 8, 23);
        byte[] oldValues = OldValues.encodeInverses(MUTATIONS, inverses, new ByteWriter());

        ResourceDelta decoded = ResourceDelta.CODEC.decode(
                ResourceDelta.CODEC.encode(new ResourceDelta(CHUNK_ID, 300, TOKEN, cause, MUTATIONS, oldValues)));

        assertThat(decoded.cause()).isEqualTo(cause);
        assertThat(decoded.mutations()).usingRecursiveComparison().isEqualTo(MUTATIONS);
        assertThat(decoded.decodeInverses()).usingRecursiveComparison().isEqualTo(inverses);
    }

    @ParameterizedTest
    @CsvSource({"abcdef,abXdef,4", "aaaa,aa,3", "aa,aaaa,5", "same,same,3", "'',old,6", "new,'',3", "ab,cd,5"})
    void storesOnlyTheChangedBytesOfCustomData(String newValue, String oldValue, int expectedByteCount) {
        var mutation = new Mutation.SetCustomData("key", newValue.getBytes(StandardCharsets.UTF_8));
        List<Mutation.Reversible> inverses =
                List.of(new Mutation.SetCustomData("key", oldValue.getBytes(StandardCharsets.UTF_8)));

        byte[] encoding = OldValues.encodeInverses(List.of(mutation), inverses, new ByteWriter());

        assertThat(encoding).hasSize(expectedByteCount);
        assertThat(OldValues.decodeInverses(List.of(mutation), encoding))
                .usingRecursiveComparison()
                .isEqualTo(inverses);
    }
}
