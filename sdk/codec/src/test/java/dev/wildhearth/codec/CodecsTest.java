package dev.wildhearth.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CodecsTest {
    enum Color {
        RED,
        GREEN
    }

    sealed interface Shape {}

    @Tag(1)
    record Circle(int radius) implements Shape {
        Circle {
            if (radius < 0) {
                throw new IllegalArgumentException("radius must not be negative: radius=" + radius);
            }
        }
    }

    @Tag(4)
    record Label(String text, Optional<Color> color) implements Shape {}

    record Drawing(long id, int layer, boolean isVisible, List<Shape> shapes, byte[] bytes, long[] numbers) {}

    sealed interface Ambiguous {}

    @Tag(1)
    record First() implements Ambiguous {}

    @Tag(1)
    record Second() implements Ambiguous {}

    private static final Codec<Drawing> CODEC = Codecs.derive(Drawing.class);
    private static final byte[] VALID_ENCODING = CODEC.encode(new Drawing(
            1L << 40,
            -1,
            true,
            List.of(new Circle(300), new Label("häuser", Optional.of(Color.GREEN))),
            new byte[] {1, 2},
            new long[] {-1, 7}));

    @Property(seed = "1", tries = 10_000)
    void decodesWhatItEncodes(
            @ForAll long id,
            @ForAll int layer,
            @ForAll String text,
            @ForAll Optional<Color> color,
            @ForAll byte[] bytes,
            @ForAll long[] numbers) {
        var drawing = new Drawing(
                id, layer, id % 2 == 0, List.of(new Label(text, color), new Circle(layer >>> 1)), bytes, numbers);
        assertThat(CODEC.decode(CODEC.encode(drawing)))
                .usingRecursiveComparison()
                .isEqualTo(drawing);
    }

    @Test
    void keepsStoredFormat() {
        var drawing = new Drawing(
                300, 1, true, List.of(new Label("a", Optional.of(Color.GREEN))), new byte[] {9}, new long[] {128});
        assertThat(HexFormat.ofDelimiter(" ").formatHex(CODEC.encode(drawing)))
                .isEqualTo("ac 02 01 01 01 04 01 61 01 01 01 09 01 80 01");
    }

    @Test
    void rejectsTruncatedAndExtendedInput() {
        IntStream.rangeClosed(0, VALID_ENCODING.length + 1)
                .filter(length -> length != VALID_ENCODING.length)
                .forEach(length -> assertThatThrownBy(() -> CODEC.decode(Arrays.copyOf(VALID_ENCODING, length)))
                        .isInstanceOf(DecodingException.class));
    }

    @Test
    void rejectsLengthBeyondInputBeforeAllocating() {
        var writer = new ByteWriter();
        writer.writeInt(Integer.MAX_VALUE);
        assertThatThrownBy(() -> Codecs.derive(long[].class).decode(writer.toByteArray()))
                .hasMessageContaining("length=2147483647");
    }

    @Test
    void rejectsDuplicateTags() {
        assertThatThrownBy(() -> Codecs.derive(Ambiguous.class)).hasMessageContaining("duplicate tag");
    }

    @Test
    void throwsOnlyDecodingExceptionForMutatedInput() {
        var random = new SplittableRandom(1);
        int rejectionCount = 0;
        for (int iteration = 0; iteration < 50_000; iteration++) {
            byte[] input = VALID_ENCODING.clone();
            for (int count = random.nextInt(1, 5); count > 0; count--) {
                input[random.nextInt(input.length)] = (byte) random.nextInt();
            }
            Drawing drawing;
            try {
                drawing = CODEC.decode(input);
            } catch (DecodingException _) {
                rejectionCount++;
                continue;
            }
            byte[] canonicalEncoding = CODEC.encode(drawing);
            assertThat(CODEC.encode(CODEC.decode(canonicalEncoding))).isEqualTo(canonicalEncoding);
        }
        assertThat(rejectionCount).isBetween(1, 49_999);
    }
}
