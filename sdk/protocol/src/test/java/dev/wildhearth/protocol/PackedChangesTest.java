package dev.wildhearth.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedChangesTest {
    /** The example of docs/protocol.md. */
    private static final String EXAMPLE = "0721400132411200020010" + "5d06" + "0003c80109";

    @Test
    void matchesDocumentedExample() throws IOException {
        int[] box = {0x4132, 0x10_4133, 0x4134, 0x4142, 0x10_4144};
        ByteString encoding = ByteString.copyFrom(PackedChanges.encodeChanges(new int[] {0x5_4021}))
                .concat(ByteString.copyFrom(PackedChanges.encodeChanges(box)))
                .concat(ByteString.copyFrom(PackedChanges.encodeTrailer(3, 200, 9)));

        assertThat(HexFormat.of().formatHex(encoding.toByteArray())).isEqualTo(EXAMPLE);
        assertThat(decodeChanges(encoding.toByteArray()))
                .containsExactly(0x5_4021, 0x4132, 0x10_4133, 0x4134, 0x4142, 0x10_4144);
    }

    @Test
    void keepsEffectOfRandomEdits() throws IOException {
        var random = new SplittableRandom(1);
        int boxCount = 0;
        for (int round = 0; round < 3000; round++) {
            int[] blockTypes = random.ints(random.nextInt(1, 20), 0, 1 << random.nextInt(1, 17))
                    .toArray();
            int fixedBits = random.nextInt(1 << 16);
            int varyingMask = random.nextInt(1 << 16);
            int[] changes = IntStream.range(0, random.nextInt(1, 2 << random.nextInt(12)))
                    .map(_ -> blockTypes[random.nextInt(blockTypes.length)] << 16
                            | (fixedBits ^ (random.nextInt() & varyingMask)))
                    .toArray();

            byte[] encoding = PackedChanges.encodeChanges(changes);

            boxCount += encoding[0] == 1 ? 1 : 0;
            assertThat(applyChanges(decodeChanges(Arrays.copyOf(encoding, encoding.length + 1))))
                    .isEqualTo(applyChanges(IntStream.of(changes).boxed().toList()));
        }
        assertThat(boxCount).isBetween(500, 2500);
    }

    @Test
    void packsWholeChunkInOneBitPerBlock() throws IOException {
        int[] changes =
                IntStream.range(0, 1 << 16).map(index -> 0xFFFF_0000 | index).toArray();

        byte[] encoding = PackedChanges.encodeChanges(changes);

        assertThat(encoding).hasSize(8192 + 9);
        assertThat(decodeChanges(Arrays.copyOf(encoding, encoding.length + 1)))
                .isEqualTo(IntStream.of(changes).boxed().toList());
    }

    /** No trailer; a short change; a box outside the chunk; an empty palette; an index and a type that are too high. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "072140",
                "0721",
                "010f000100010003" + "00",
                "0100000000000000",
                "01000000000301020307" + "00",
                "828004000000"
            })
    void refusesInvalidEncoding(String hex) {
        assertThatThrownBy(() -> decodeChanges(HexFormat.of().parseHex(hex))).isInstanceOf(IOException.class);
    }

    private static List<Integer> decodeChanges(byte[] encoding) throws IOException {
        var changes = new ArrayList<Integer>();
        PackedChanges.decodeChanges(CodedInputStream.newInstance(encoding), changes::add);
        return changes;
    }

    private static Map<Integer, Integer> applyChanges(List<Integer> changes) {
        var blocks = new HashMap<Integer, Integer>();
        changes.forEach(change -> blocks.put(change & 0xFFFF, change >>> 16));
        return blocks;
    }
}
