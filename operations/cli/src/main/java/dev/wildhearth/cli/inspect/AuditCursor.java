package dev.wildhearth.cli.inspect;

import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;

/** The index of a match in the order of a search's results. {@code index} counts the matches of one record. */
record AuditCursor(long position, int partition, int index) implements Comparable<AuditCursor> {
    static final AuditCursor END = new AuditCursor(Long.MAX_VALUE, 0, 0);

    private static final Pattern FORMAT = Pattern.compile("(\\d{1,18})\\.(\\d{1,9})\\.(\\d{1,9})");
    private static final Comparator<AuditCursor> ORDER = Comparator.comparingLong(AuditCursor::position)
            .thenComparingInt(AuditCursor::partition)
            .thenComparingInt(AuditCursor::index);

    /** Parses the result of {@link AuditCursor#toString}. */
    static final class Converter implements CommandLine.ITypeConverter<AuditCursor> {
        @Override
        public AuditCursor convert(String text) {
            Matcher fields = FORMAT.matcher(text);
            if (!fields.matches()) {
                throw new CommandLine.TypeConversionException(
                        "expected a cursor that an earlier search printed: value=" + text);
            }
            return new AuditCursor(
                    Long.parseLong(fields.group(1)),
                    Integer.parseInt(fields.group(2)),
                    Integer.parseInt(fields.group(3)));
        }
    }

    @Override
    public int compareTo(AuditCursor other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return position + "." + partition + "." + index;
    }
}
