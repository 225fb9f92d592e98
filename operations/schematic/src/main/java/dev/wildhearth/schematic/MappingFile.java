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

/** Parses a text file with two names on each line. After a header with further columns, the rest is a {@link MappingTable}. */
final class MappingFile {
    /** {@code location} names the file and the line. */
    record Line(String source, String target, String location) {}

    /** A colon or a hyphen belongs to a name only if more of the name follows. */
    static final String NAME = "([\\w./]++(?:[:-]++[\\w./]++)*+(?:\\[[^\\]]*\\])?+)";

    static final String QUOTES = "\"'\\u2018\\u2019\\u201C\\u201D";

    private static final int MAX_BYTES = 16 << 20;
    private static final int MAX_LINE_LENGTH = 1024;

    private static final String SEPARATORS = "(?:[\\h,;=:|>" + QUOTES + "]|->)";

    private static final Pattern ENTRY = Pattern.compile("(%s*+)%s(%1$s++)%2$s(%1$s*+)".formatted(SEPARATORS, NAME));
    private static final Pattern HEADER =
            Pattern.compile("%s*+(?:source|from)(%1$s++)(?:target|to)(?:%1$s++(.+)|%1$s*+)".formatted(SEPARATORS));

    /** An empty row, or Excel's declaration of its separator. */
    private static final Pattern IGNORED_LINE = Pattern.compile("sep=.|" + SEPARATORS + "*+");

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
        List<String> lines =
                text.replace("\uFEFF", "").toLowerCase(Locale.ROOT).lines().toList();
        for (int index = 0; index < lines.size(); index++) {
            if (removeComment(lines.get(index)).length() > MAX_LINE_LENGTH) {
                throw new SchematicException("a line of the mapping is too long: %s max_length=%d"
                        .formatted(formatLocation(fileName, index), MAX_LINE_LENGTH));
            }
        }
        for (int index = 0; index < lines.size(); index++) {
            String line = removeComment(lines.get(index));
            Matcher header = HEADER.matcher(line);
            if (header.matches()) {
                if (header.group(2) != null) {
                    entries.addAll(new MappingTable(fileName, index, header.group(1)).parseRows(lines));
                    break;
                }
            } else if (!IGNORED_LINE.matcher(line).matches()) {
                entries.add(parseEntry(line, formatLocation(fileName, index)));
            }
        }
        return entries;
    }

    static String removeComment(String text) {
        return text.split("#", 2)[0];
    }

    static String formatLocation(String fileName, int lineIndex) {
        return "file=%s line=%d".formatted(fileName, lineIndex + 1);
    }

    static SchematicException createLineError(String problem, String location, String text) {
        return new SchematicException(
                "%s: %s text=%s".formatted(problem, location, text.strip().replaceAll("\\p{C}", "?")));
    }

    private static Line parseEntry(String line, String location) {
        Matcher entry = ENTRY.matcher(line);
        if (!entry.matches() || mayLackName(entry.group(1), entry.group(3), entry.group(4), entry.group(5))) {
            throw createLineError(
                    "a line of the mapping must have two names, as in `minecraft:andesite = stone`, or start with #",
                    location,
                    line);
        }
        return new Line(entry.group(2), entry.group(4), location);
    }

    /**
     * Returns whether the two words may be other cells than a source and its target: those around an empty cell, one cell
     * with a space, or a target and a count. Tabs and leading cells can also be indentation, so they count only before a number.
     */
    private static boolean mayLackName(String prefix, String separator, String target, String suffix) {
        boolean isNumber = target.chars().allMatch(Character::isDigit);
        return countCharacters(separator, ",;|=") > 1
                || (separator.matches("[\\h&&[^\\t]]+") && !(prefix + suffix).matches("\\h*"))
                || (isNumber && (countCharacters(prefix, ",;|=\t") > 0 || countCharacters(separator, "\t") > 1));
    }

    private static long countCharacters(String text, String characters) {
        return text.chars()
                .filter(character -> characters.indexOf(character) >= 0)
                .count();
    }
}
