package dev.wildhearth.system.formats;

import dev.wildhearth.codec.DecodingException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.zip.CRC32C;

/** The formats of one cluster version, as lines of text. A later release must describe that version with the same lines. */
final class FormatDescription {
    private static final int SAMPLE_COUNT = 200;

    /** These lines bind only the release that has them. The types that they name have lines of their own. */
    private static final List<String> ADDABLE_PREFIXES = List.of("codec ", "constant ", "value ");

    private final SortedSet<String> lines = new TreeSet<>();
    private final TypeDescriber types;

    FormatDescription(int clusterVersion) {
        types = new TypeDescriber(clusterVersion, lines);
    }

    /** Adds the protocols and codecs of {@code classes}, their types, and a checksum of each one's encoded samples. */
    FormatDescription addCodecs(Collection<Class<?>> classes) throws ReflectiveOperationException {
        for (FormatRoots.Root root : FormatRoots.findRoots(classes)) {
            if (types.isEncodable(root.type())) {
                lines.add("%s %s %s samples=%s %s"
                        .formatted(
                                root.protocol().isEmpty() ? "codec" : "protocol",
                                root.name(),
                                types.describeType(root.type()),
                                computeChecksum(encodeSamples(root)),
                                root.protocol())
                        .strip());
            }
        }
        return this;
    }

    void addType(Class<?> type) {
        var _ = types.describeType(type);
    }

    void addConstant(String name, Object value) {
        lines.add("constant %s %s".formatted(name, value));
    }

    /** Adds the result of a function that both releases must compute alike. */
    void addValue(String name, Object value) {
        lines.add("value %s %s"
                .formatted(name, value instanceof byte[] bytes ? computeChecksum(List.of(bytes)) : value));
    }

    List<String> listLines() {
        return List.copyOf(lines);
    }

    /** Returns each released line that is missing, with "- ", and each addition that is not gated, with "+ ". */
    static List<String> listDifferences(List<String> releasedLines, List<String> lines) {
        var differences = new ArrayList<String>();
        releasedLines.stream().filter(line -> !lines.contains(line)).forEach(line -> differences.add("- " + line));
        lines.stream()
                .filter(line -> !releasedLines.contains(line)
                        && ADDABLE_PREFIXES.stream().noneMatch(line::startsWith))
                .forEach(line -> differences.add("+ " + line));
        return differences;
    }

    /** Each sample is also decoded and encoded again, which covers the decoder. */
    private List<byte[]> encodeSamples(FormatRoots.Root root) throws ReflectiveOperationException {
        var generator = new SampleGenerator(types);
        var encodings = new ArrayList<byte[]>();
        for (int count = 0; count < SAMPLE_COUNT; count++) {
            byte[] encoding = root.encoder().apply(generator.createSample(root.type()));
            encodings.add(encoding);
            try {
                encodings.add(root.encoder().apply(root.decoder().apply(encoding)));
            } catch (DecodingException _) {
                // A decoder may refuse a combination of components that no server creates.
                encodings.add(new byte[0]);
            }
        }
        return encodings;
    }

    private static String computeChecksum(List<byte[]> parts) {
        var checksum = new CRC32C();
        for (byte[] part : parts) {
            checksum.update(
                    ByteBuffer.allocate(Integer.BYTES).putInt(part.length).array());
            checksum.update(part);
        }
        return "%08x".formatted(checksum.getValue());
    }
}
