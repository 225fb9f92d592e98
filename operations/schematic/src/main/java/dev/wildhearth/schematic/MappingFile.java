package dev.wildhearth.schematic;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses a text or CSV file with two names on each line. Further columns are ignored if a header declares them. */
final class MappingFile {
    /** {@code location} names the file and the line. */
    record Line(String source, String target, String location) {}

    private static final int MAX_BYTES = 16 << 20;
    private static final int MAX_LINE_LENGTH = 1024;

    private static final String SEPARATOR = "(?:[\\h,;=:|>\"'\\u2018\\u2019\\u201C\\u201D]|->)";

    /** A colon or a hyphen belongs to a name only if more of the name follows. */
    private static final String NAME = "([\\w./]++(?:[:-]++[\\w./]++)*+(?:\\[[^\\]]*\\])?+)";

    private static final String FURTHER_COLUMNS = "(?:" + SEPARATOR + "++(.+)|" + SEPARATOR + "*+)";

    private static final Pattern ENTRY =
            Pattern.compile(SEPARATOR + "*+" + NAME + SEPARATOR + "++" + NAME + FURTHER_COLUMNS);
    private static final Pattern HEADER =
            Pattern.compile(SEPARATOR + "*+(?:source|from)" + SEPARATOR + "++(?:target|to)" + FURTHER_COLUMNS);

    /** An empty row, or Excel's declaration of its separator. */
    private static final Pattern IGNORED_LINE = Pattern.compile("sep=.|" + SEPARATOR + "*+");

    private MappingFile() {}

    static List<Line> readLines(Path file) {
        byte[] bytes;
        try (InputStream input = Files.newInputStream(file)) {
            bytes = input.readNBytes(MAX_BYTES + 1);
        } catch (IOException e) {
            throw new SchematicException("cannot read the mapping: file=%s cause=%s".formatted(file, e), e);
        }
        if (bytes.length > MAX_BYTES) {
            throw new SchematicException("the mapping is too large: file=%s max_bytes=%d".formatted(file, MAX_BYTES));
        }
        // No UTF-8 text starts with a byte of UTF-16's byte order mark.
        boolean isUtf16 = bytes.length > 0 && (bytes[0] & 0xFE) == 0xFE;
        return parseLines(
                new String(bytes, isUtf16 ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8), file.toString());
    }

    static List<Line> parseLines(String text, String fileName) {
        var entries = new ArrayList<Line>();
        List<String> lines = text.replace("\uFEFF", "").lines().toList();
        boolean hasFurtherColumns = false;
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index).split("#", 2)[0].toLowerCase(Locale.ROOT);
            String location = "file=%s line=%d".formatted(fileName, index + 1);
            if (line.length() > MAX_LINE_LENGTH) {
                throw new SchematicException(
                        "a line of the mapping is too long: %s max_length=%d".formatted(location, MAX_LINE_LENGTH));
            }
            if (IGNORED_LINE.matcher(line).matches()) {
                continue;
            }
            Matcher header = HEADER.matcher(line);
            if (header.matches()) {
                hasFurtherColumns = header.group(1) != null;
                continue;
            }
            Matcher entry = ENTRY.matcher(line);
            if (!entry.matches() || (entry.group(3) != null && !hasFurtherColumns)) {
                throw new SchematicException(
                        "a line of the mapping must have two names, as in `minecraft:andesite = stone`, or start with #: %s text=%s"
                                .formatted(location, line.strip().replaceAll("\\p{C}", "?")));
            }
            entries.add(new Line(entry.group(1), entry.group(2), location));
        }
        return entries;
    }
}
