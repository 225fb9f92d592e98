package dev.wildhearth.system.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.Since;
import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Each nested class is one revision of the same formats. */
@SuppressWarnings({"SameNameButDifferent", "unused"})
class FormatDescriptionTest {
    static final class Released {
        enum Mode {
            READ,
            WRITE
        }

        record Item(int id, int count, Mode mode) {}

        sealed interface Request {}

        @Tag(1)
        record Put(List<Item> items) implements Request {}

        static final Protocol<Request, String> PROTOCOL = Protocol.of("p", 1, Request.class, String.class, Role.WORKER);
        static final Codec<Long> ROW =
                Codec.of((writer, value) -> writer.writeLong(value), reader -> reader.readLong());
    }

    static final class Gated {
        enum Mode {
            READ,
            WRITE,
            @Since(2)
            DELETE
        }

        record Item(int id, int count, Mode mode, @Since(2) Optional<Extra> extra) {}

        record Extra(String text) {}

        sealed interface Request {}

        @Tag(1)
        record Put(List<Item> items) implements Request {}

        @Tag(0)
        @Since(2)
        record Clear(Extra extra) implements Request {}

        static final Protocol<Request, String> PROTOCOL = Protocol.of("p", 1, Request.class, String.class, Role.WORKER);
        static final Protocol<Clear, Clear> NEW_PROTOCOL = Protocol.of("q", 1, Clear.class, Clear.class, Role.WORKER);
        static final Codec<Long> ROW = Released.ROW;
        static final Codec<Item> NEW_CODEC = Codecs.derive(Item.class);
    }

    static final class Ungated {
        enum Mode {
            READ,
            WRITE,
            DELETE
        }

        record Item(int count, int id, Mode mode) {}

        sealed interface Request {}

        @Tag(1)
        record Put(List<Item> items, long position) implements Request {}

        @Tag(2)
        @Since(1)
        record Clear() implements Request {}

        static final Protocol<Request, String> PROTOCOL = Protocol.of("p", 1, Request.class, String.class, Role.WORKER);
        static final Protocol<String, String> NEW_PROTOCOL = Protocol.of("q", 1, String.class, String.class, Role.LOCK);
        static final Codec<Long> ROW = Released.ROW;
    }

    static final class OtherEncoder {
        static final Codec<Long> ROW =
                Codec.of((writer, value) -> writer.writeLong(value + 1), reader -> reader.readLong() - 1);
    }

    static final class OtherDecoder {
        static final Codec<Long> ROW = Codec.of(Released.ROW::write, reader -> reader.readLong() & Integer.MAX_VALUE);
    }

    static final class OtherProtocolVersion {
        static final Protocol<Released.Request, String> PROTOCOL =
                Protocol.of("p", 2, Released.Request.class, String.class, Role.WORKER);
    }

    @Test
    void acceptsGatedAdditions() throws Exception {
        assertThat(compareWithReleased(Gated.class, 1)).isEmpty();
    }

    @Test
    void includesAdditionsOnceTheirVersionIsDescribed() throws Exception {
        assertThat(compareWithReleased(Gated.class, 2))
                .contains(
                        "+ variant Request 0 Clear",
                        "+ enum Mode [READ, WRITE, DELETE]",
                        "+ record Extra(String text)");
    }

    @Test
    void reportsUngatedChanges() throws Exception {
        assertThat(compareWithReleased(Ungated.class, 1))
                .contains(
                        "- enum Mode [READ, WRITE]",
                        "- record Item(int id, int count, Mode mode)",
                        "- record Put(List<Item> items)",
                        "+ variant Request 2 Clear")
                .anyMatch(line -> line.startsWith("+ protocol q request"))
                .noneMatch(line -> line.contains("ROW"));
    }

    @Test
    void reportsChangesOfHandWrittenCodec() throws Exception {
        assertThat(compareWithReleased(OtherEncoder.class, 1)).anyMatch(line -> line.startsWith("- codec ROW"));
        assertThat(compareWithReleased(OtherDecoder.class, 1)).anyMatch(line -> line.startsWith("- codec ROW"));
    }

    @Test
    void reportsChangedProtocolVersion() throws Exception {
        assertThat(compareWithReleased(OtherProtocolVersion.class, 1))
                .anyMatch(line -> line.matches("\\+ protocol p request .* version=2 .*"));
    }

    @Test
    void reportsChangedValuesAndAcceptsNewOnes() {
        var description = new FormatDescription(1);
        description.addConstant("VERSION", 5);
        description.addConstant("NEW_KEY", "key");
        description.addValue("hash", 8);

        assertThat(FormatDescription.listDifferences(
                        List.of("constant VERSION 4", "value hash 7"), description.listLines()))
                .containsExactly("- constant VERSION 4", "- value hash 7");
    }

    private static List<String> compareWithReleased(Class<?> revision, int clusterVersion) throws Exception {
        var current = new FormatDescription(clusterVersion).addCodecs(List.of(revision));
        return FormatDescription.listDifferences(
                removeOwner(new FormatDescription(1).addCodecs(List.of(Released.class))), removeOwner(current));
    }

    private static List<String> removeOwner(FormatDescription description) {
        return description.listLines().stream()
                .map(line -> line.replaceAll("FormatDescriptionTest\\.\\w+\\.", ""))
                .toList();
    }
}
