package dev.wildhearth.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

@SuppressWarnings("SameNameButDifferent")
class SinceTest {
    static final class Released {
        enum Color {
            RED,
            GREEN
        }

        record Point(int x) {}

        sealed interface Shape {}

        @Tag(1)
        record Circle(Point center, Color color) implements Shape {}

        record Drawing(List<Shape> shapes, long id) {}
    }

    enum Color {
        RED,
        GREEN,
        @Since(2)
        BLUE
    }

    record Point(int x, @Since(2) long y, @Since(3) Optional<String> label) {}

    sealed interface Shape {}

    @Tag(1)
    record Circle(Point center, Color color, @Since(2) List<Point> holes) implements Shape {}

    @Tag(2)
    @Since(2)
    record Square(int side) implements Shape {}

    @Since(3)
    sealed interface Solid extends Shape {}

    @Tag(3)
    record Cube(int side) implements Solid {}

    record Drawing(List<Shape> shapes, long id) {}

    @SuppressWarnings("ArrayRecordComponent")
    record AllDefaults(
            int id,
            @Since(2) int count,
            @Since(2) boolean isSet,
            @Since(2) String text,
            @Since(2) byte[] bytes,
            @Since(2) long[] numbers,
            @Since(2) Color color) {}

    record AdditionInTheMiddle(int first, @Since(2) int second, int third) {}

    record AdditionWithoutDefault(int first, @Since(2) Point second) {}

    record AdditionToEmptyRecord(@Since(2) int first) {}

    private static final Codec<Drawing> CODEC = Codecs.derive(Drawing.class);
    private static final Codec<Released.Drawing> RELEASED_CODEC = Codecs.derive(Released.Drawing.class);
    private static final Point PLAIN_POINT = new Point(5, 0, Optional.empty());

    @AfterEach
    void clearPolicy() {
        VersionGate.setThreadPolicy(null);
    }

    @Test
    void keepsReleasedEncodingWhileAdditionsHaveDefaultValues() {
        activateVersion(1);
        var drawing = new Drawing(List.of(new Circle(PLAIN_POINT, Color.GREEN, new ArrayList<>())), 7);
        byte[] releasedEncoding = RELEASED_CODEC.encode(
                new Released.Drawing(List.of(new Released.Circle(new Released.Point(5), Released.Color.GREEN)), 7));

        assertThat(CODEC.encode(drawing)).isEqualTo(releasedEncoding);
        assertThat(CODEC.decode(releasedEncoding)).isEqualTo(drawing);
    }

    @Test
    void hasDefaultValueForEveryScalarType() {
        activateVersion(1);
        var value = new AllDefaults(9, 0, false, "", new byte[0], new long[0], Color.RED);
        Codec<AllDefaults> codec = Codecs.derive(AllDefaults.class);

        assertThat(codec.encode(value)).containsExactly(9);
        assertThat(codec.decode(new byte[] {9})).usingRecursiveComparison().isEqualTo(value);
    }

    @Test
    void gatesEveryKindOfAddition() {
        assertGate(new Square(1), 2, "Square");
        assertGate(new Cube(1), 3, "Cube");
        assertGate(new Circle(PLAIN_POINT, Color.BLUE, List.of()), 2, "Color.BLUE");
        assertGate(new Circle(PLAIN_POINT, Color.RED, List.of(PLAIN_POINT)), 2, "Circle.holes");
        assertGate(new Circle(new Point(0, 1, Optional.empty()), Color.RED, List.of()), 2, "Point.y");
        assertGate(new Circle(PLAIN_POINT, Color.RED, List.of(new Point(0, 0, Optional.of("")))), 3, "Point.label");
    }

    @Test
    void keepsEncodingOfExtendedRecords() {
        var point = new Point(5, 6, Optional.empty());
        assertThat(HexFormat.ofDelimiter(" ")
                        .formatHex(
                                Codecs.derive(Circle.class).encode(new Circle(point, Color.RED, List.of(PLAIN_POINT)))))
                .isEqualTo("81 00 00 80 00 00 05 06 00 01 05");
    }

    @Property(seed = "1", tries = 5_000)
    void decodesNestedRecordsThatStartAtOneOffset(
            @ForAll int x, @ForAll boolean hasY, @ForAll Optional<String> label, @ForAll boolean hasHoles) {
        var point = new Point(x, hasY ? 128 : 0, label);
        var circle = new Circle(point, Color.RED, hasHoles ? List.of(point, PLAIN_POINT, point) : List.of());
        var drawing = new Drawing(List.of(circle, circle), 0);

        assertThat(CODEC.decode(CODEC.encode(drawing))).isEqualTo(drawing);
    }

    @Test
    void appliesThreadPolicyOnlyToItsThread() {
        activateVersion(1);
        assertThat(CompletableFuture.supplyAsync(
                                () -> Codecs.derive(Square.class).encode(new Square(1)))
                        .join())
                .containsExactly(1);
    }

    @Test
    void refusesAmbiguousDeclarations() {
        assertThatThrownBy(() -> Codecs.derive(AdditionInTheMiddle.class)).hasMessageContaining("must be last");
        assertThatThrownBy(() -> Codecs.derive(AdditionWithoutDefault.class)).hasMessageContaining("use an Optional");
        assertThatThrownBy(() -> Codecs.derive(AdditionToEmptyRecord.class)).hasMessageContaining("add a @Tag variant");
    }

    /** The released decoder must refuse the addition instead of reading other values from it. */
    private static void assertGate(Shape shape, int requiredVersion, String feature) {
        var drawing = new Drawing(List.of(shape), 0);
        activateVersion(requiredVersion);
        byte[] encoding = CODEC.encode(drawing);

        activateVersion(requiredVersion - 1);
        assertThatThrownBy(() -> CODEC.encode(drawing))
                .isInstanceOf(ClusterVersionException.class)
                .hasMessageContaining("feature=%s required_version=%d".formatted(feature, requiredVersion));
        assertThat(CODEC.decode(encoding)).isEqualTo(drawing);
        assertThatThrownBy(() -> RELEASED_CODEC.read(new ByteReader(encoding))).isInstanceOf(DecodingException.class);
    }

    private static void activateVersion(int activeVersion) {
        VersionGate.setThreadPolicy((requiredVersion, feature) -> {
            if (requiredVersion > activeVersion) {
                throw new ClusterVersionException(feature, requiredVersion, activeVersion);
            }
        });
    }
}
