package dev.wildhearth.schematic;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rows of a mapping file whose header has further columns. A name is taken only from its own column. */
final class MappingTable {
    private record Row(int lineIndex, List<String> cells) {
        String getCell(int columnIndex) {
            return columnIndex < cells.size() ? cells.get(columnIndex) : "";
        }

        /** Returns the first column with one of {@code names}, or -1. A further column may have such a name too. */
        int findColumn(List<String> names) {
            return IntStream.range(0, cells.size())
                    .filter(index -> names.contains(cells.get(index)))
                    .findFirst()
                    .orElse(-1);
        }

        int countColumns() {
            int count = cells.size();
            while (count > 0 && cells.get(count - 1).isEmpty()) {
                count--;
            }
            return count;
        }
    }

    private static final Pattern CELL =
            Pattern.compile("[%s]?%s[%1$s]?".formatted(MappingFile.QUOTES, MappingFile.NAME));
    private static final Pattern PROPERTIES = Pattern.compile("\\[[\\w=, ]*+]");

    /** Replaces the commas between a block's properties, which need no quotes. */
    private static final String PROPERTY_SEPARATOR = "\uE000";

    private final String fileName;
    private final int headerIndex;
    private final char delimiter;

    /** {@code headerSeparator} is the text between the header's first two names. */
    MappingTable(String fileName, int headerIndex, String headerSeparator) {
        this.fileName = fileName;
        this.headerIndex = headerIndex;
        delimiter = Stream.of(',', ';', '|', '\t')
                .filter(candidate -> headerSeparator.indexOf(candidate) >= 0)
                .findFirst()
                .orElse(' ');
    }

    /** {@code lines} are those of the whole file. */
    List<MappingFile.Line> parseRows(List<String> lines) {
        List<Row> rows = readRows(
                lines.stream().skip(headerIndex).map(this::normalizeLine).collect(Collectors.joining("\n")));
        Row header = rows.getFirst();
        int columnCount = header.countColumns();
        int sourceIndex = header.findColumn(List.of("source", "from"));
        int targetIndex = header.findColumn(List.of("target", "to"));
        if (sourceIndex < 0 || targetIndex < 0) {
            throw createRowError("the mapping's header must be CSV, as in `source,target,note`", header, lines);
        }
        var entries = new ArrayList<MappingFile.Line>();
        for (Row row : rows) {
            if (row.countColumns() == 0 || row.cells().equals(header.cells())) {
                continue;
            }
            // Spaces cannot show which cell is empty.
            if (delimiter == ' ' ? row.countColumns() != columnCount : row.countColumns() > columnCount) {
                throw createRowError(
                        "a row of the mapping must have its header's %d columns; put quotes around a cell that contains the separator"
                                .formatted(columnCount),
                        row,
                        lines);
            }
            Matcher source = CELL.matcher(row.getCell(sourceIndex));
            Matcher target = CELL.matcher(row.getCell(targetIndex));
            if (!source.matches() || !target.matches()) {
                throw createRowError(
                        "a row of the mapping must have one name in each of the columns source and target", row, lines);
            }
            entries.add(new MappingFile.Line(
                    source.group(1), target.group(1), MappingFile.formatLocation(fileName, row.lineIndex())));
        }
        return entries;
    }

    private String normalizeLine(String line) {
        if (line.stripLeading().startsWith("#")) {
            return "";
        }
        String text = PROPERTIES
                .matcher(line.replaceAll("[\\h&&[^\\t]]", " "))
                .replaceAll(match -> match.group().replace(" ", "").replace(",", PROPERTY_SEPARATOR));
        return delimiter == ' ' ? text.strip().replaceAll("\\h++(?:(?:=>?|->)\\h++)?", " ") : text;
    }

    private List<Row> readRows(String text) {
        var rows = new ArrayList<Row>();
        int lineIndex = headerIndex;
        try (CsvParser parser = new CsvFactory().createParser(text)) {
            parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(delimiter));
            while (parser.nextToken() == JsonToken.START_ARRAY) {
                var cells = new ArrayList<String>();
                int rowLineIndex = lineIndex++;
                boolean isComment = false;
                while (parser.nextToken() == JsonToken.VALUE_STRING) {
                    String cell = parser.getText();
                    lineIndex += (int)
                            cell.chars().filter(character -> character == '\n').count();
                    if (cell.lines().skip(1).anyMatch(line -> line.indexOf(delimiter) >= 0)) {
                        throw new SchematicException(
                                "a quoted cell of the mapping continues over a line that looks like a row; remove its quotes or line breaks: "
                                        + MappingFile.formatLocation(fileName, rowLineIndex));
                    }
                    if (!isComment) {
                        cells.add(MappingFile.removeComment(cell).strip().replace(PROPERTY_SEPARATOR, ","));
                    }
                    isComment |= cell.contains("#");
                }
                rows.add(new Row(rowLineIndex, cells));
            }
        } catch (IOException e) {
            throw new SchematicException(
                    "a row of the mapping has an unmatched quote, or text after a closing one: "
                            + MappingFile.formatLocation(fileName, Math.max(headerIndex, lineIndex - 1)),
                    e);
        }
        return rows;
    }

    private SchematicException createRowError(String problem, Row row, List<String> lines) {
        return MappingFile.createLineError(
                problem, MappingFile.formatLocation(fileName, row.lineIndex()), lines.get(row.lineIndex()));
    }
}
