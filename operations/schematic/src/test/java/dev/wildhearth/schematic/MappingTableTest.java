package dev.wildhearth.schematic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MappingTableTest {
    private static final List<String> NAMES = List.of("tuff", "minecraft:stone", "furnace[lit=true,facing=up]", "1200");
    private static final List<String> INVALID_NAMES = List.of("", "stone bricks", "12,000", "stone;slate");
    private static final List<String> NOTES = List.of("", "15", "stone", "dark, rough", "a \"b\"", "no. #1", "a\nb");

    /** Each table is written as a spreadsheet saves it. */
    @Test
    void takesNamesOnlyFromTheirColumns() {
        var random = new Random(1);
        for (int tableIndex = 0; tableIndex < 2000; tableIndex++) {
            String delimiter = drawValue(random, List.of(",", ";", "\t"));
            boolean quotesAll = random.nextBoolean();
            String prefix = delimiter.repeat(random.nextInt(2));
            var rows = new ArrayList<>(List.of(List.of("Source", "Target", "Note")));
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                rows.add(List.of(drawName(random), drawValue(random, NAMES), drawValue(random, NOTES)));
                rows.add(List.of(drawValue(random, NAMES), drawName(random), drawValue(random, NOTES)));
            }
            String text = rows.stream()
                    .map(row -> row.stream()
                            .map(cell -> quotesAll || cell.matches("(?s).*[\"\n" + delimiter + "].*")
                                    ? '"' + cell.replace("\"", "\"\"") + '"'
                                    : cell)
                            .collect(Collectors.joining(delimiter, prefix, "\r\n")))
                    .collect(Collectors.joining());
            List<List<String>> expectedNames =
                    rows.stream().skip(1).map(row -> row.subList(0, 2)).toList();

            if (expectedNames.stream().allMatch(NAMES::containsAll)) {
                assertThat(MappingFile.parseLines(text, "names.csv"))
                        .as(text)
                        .map(line -> List.of(line.source(), line.target()))
                        .isEqualTo(expectedNames);
            } else {
                assertThatThrownBy(() -> MappingFile.parseLines(text, "names.csv"), "%s", text)
                        .hasMessageContaining("one name in each");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "# names\ndiorite,,1200",
                "# names\ndiorite;\"\";stone",
                "# names\ndiorite = ,1200",
                "# names\ndiorite\t\t1200",
                "# names\n,stone,1200",
                "# names\n\tstone\t1200",
                "# names\nstone bricks,",
                "# names\nstone bricks =    # blocks=3",
                "# names\n\"stone bricks\"",
                "source,target\ndiorite,,1200",
                "source target count\ndiorite   1200",
                "source,target,count\ndiorite,12,000,5",
                "source,target,count\ndiorite;stone;5",
                "source,target,note\ndiorite,stone,\"\ndiamond_ore,air,\"",
                "source,target,note\ndiorite,stone,\"dark\ntuff,stone,"
            })
    void namesTheLineThatLacksAName(String text) {
        assertThatThrownBy(() -> MappingFile.parseLines(text, "names.csv"))
                .isInstanceOf(SchematicException.class)
                .hasMessageContaining("line=2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "source  target  count\ntuff[a=b, c=d]    stone   12  # rock",
                "source, target, note\n\n# rock, \"dark\ntuff[a=b,c=d], 'stone' # a, b, c, d\nsource, target, note",
                "from,to,source,target\n\"tuff[a=b,c=d]\",stone,wiki,air",
                "from;to;note\ntuff[a=b,c=d];stone\n;;\n",
                "\ttuff[a=b,c=d]\t\tstone",
                ",tuff[a=b,c=d],stone,,"
            })
    void readsTypedTables(String text) {
        assertThat(MappingFile.parseLines(text, "names.csv"))
                .map(line -> line.source() + " " + line.target())
                .containsExactly("tuff[a=b,c=d] stone");
    }

    private static String drawName(Random random) {
        return drawValue(random, random.nextInt(5) == 0 ? INVALID_NAMES : NAMES);
    }

    private static String drawValue(Random random, List<String> values) {
        return values.get(random.nextInt(values.size()));
    }
}
