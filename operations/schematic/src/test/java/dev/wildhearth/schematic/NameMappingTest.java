package dev.wildhearth.schematic;

import static dev.wildhearth.schematic.MemoryWorld.DEFAULT_MAPPING;
import static dev.wildhearth.schematic.MemoryWorld.LAMP;
import static dev.wildhearth.schematic.MemoryWorld.SLATE;
import static dev.wildhearth.schematic.MemoryWorld.STONE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NameMappingTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "minecraft:tuff = stone\nminecraft:furnace[lit=true,facing=up] = studio:lamp",
                "# Names\r\n\r\ntuff=stone # rock\r\n  furnace[facing=up, lit=true]\tstudio:lamp\r\n",
                "source,target\rminecraft:tuff,stone\r,\r\"minecraft:furnace[lit=true,facing=up]\",studio:lamp,",
                "sep=;\n\"From\";\"To\"\n;;\nMinecraft:Tuff;Stone;\nminecraft:furnace[lit=true];11000",
                "source,target,note\ntuff,stone,\"dark, rough\"\nfurnace[lit=true],studio:lamp,",
                "minecraft:tuff: wildhearth:stone\nfurnace[lit=true] ->\u00a0studio:lamp",
                "tuff->stone\n\u201cfurnace[lit=true]\u201d => 'studio:lamp'"
            })
    void readsTheFormsOfEditorsAndSpreadsheets(String text) throws IOException {
        NameMapping mapping = loadMapping(text, UTF_8);

        assertThat(mapping.findType("minecraft:tuff[a=b]")).hasValue(STONE);
        assertThat(mapping.findType("minecraft:furnace[facing=up,lit=true]")).hasValue(LAMP);
        assertThat(mapping.findType("minecraft:furnace[facing=up,lit=false]")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void readsAByteOrderMark(String charset) throws IOException {
        assertThat(loadMapping("\uFEFFtuff,stone # \u00e9\r\n", Charset.forName(charset))
                        .findType("tuff"))
                .hasValue(STONE);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            minecraft:andesite =    # blocks=3 | must have two names
            minecraft:stone                    | must have two names
            andesite stone slate               | must have two names
            andesite = stoen                   | target=stoen
            andesite = 99999999999             | target=99999999999
            minecraft:tuff = slate             | two targets
            """)
    void namesTheLineOfAnError(String line, String expectedMessage) {
        assertThatThrownBy(() -> loadMapping("tuff = stone\n" + line, UTF_8))
                .isInstanceOf(SchematicException.class)
                .hasMessageContainingAll("line=2", expectedMessage);
    }

    @Test
    void prefersTheFileToTheDefaultsAndPropertiesToAPlainName() throws IOException {
        NameMapping mapping = loadMapping("stone = slate\nstone[lit=true] = studio:lamp", UTF_8);

        assertThat(mapping.findType("minecraft:stone[lit=false]")).hasValue(SLATE);
        assertThat(mapping.findType("minecraft:stone[lit=true]")).hasValue(LAMP);
    }

    @Test
    void exportsOnlyNamesThatReadBackAsTheSameType() throws IOException {
        NameMapping mapping = loadMapping("stone = slate\ntorch = air\nfurnace[lit=true] = studio:lamp", UTF_8);

        assertThat(DEFAULT_MAPPING.selectName(STONE, true)).isEqualTo("minecraft:stone");
        assertThat(mapping.selectName(STONE, true)).isEqualTo("wildhearth:stone");
        assertThat(mapping.selectName(0, true)).isEqualTo("minecraft:air");
        assertThat(mapping.selectName(LAMP, true)).isEqualTo("minecraft:furnace[lit=true]");
        assertThat(mapping.selectName(LAMP, false)).isEqualTo("studio:lamp");
        assertThat(mapping.selectName(77, true)).isEqualTo("wildhearth:type/77");
    }

    private NameMapping loadMapping(String text, Charset charset) throws IOException {
        Path file = Files.writeString(directory.resolve("names.txt"), text, charset);
        return new NameMapping(MemoryWorld.CONTENT, Optional.of(file));
    }
}
