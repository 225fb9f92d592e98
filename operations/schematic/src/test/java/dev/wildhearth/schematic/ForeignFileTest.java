package dev.wildhearth.schematic;

import static dev.wildhearth.schematic.MemoryWorld.DEFAULT_MAPPING;
import static dev.wildhearth.schematic.MemoryWorld.SETTINGS;
import static dev.wildhearth.schematic.MemoryWorld.SHARED_CHEST;
import static dev.wildhearth.schematic.MemoryWorld.STONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ItemStack;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;
import net.kyori.adventure.nbt.BinaryTagIO;
import net.kyori.adventure.nbt.TagStringIO;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files as other programs write them, and damaged ones. */
class ForeignFileTest {
    private static final BlockPosition ORIGIN = new BlockPosition(15, 240, 15);

    private static final String VERSION_2 = """
            {Version:2, DataVersion:2586, Width:2s, Height:2s, Length:2s, Offset:[I;-5,64,9], PaletteMax:4,
             Palette:{"minecraft:air":0, stone:1, "minecraft:chest[facing=north,type=single]":200, "mod:unused":3},
             BlockData:[B;1b,0b,-56b,1b,0b,0b,-56b,1b,0b,0b], Entities:[{Id:"minecraft:cow"}],
             BlockEntities:[{Pos:[I;0,0,1], Id:"minecraft:chest", Items:[{Slot:1b, id:"minecraft:stone", Count:12b}]},
                            {Pos:[I;0,0,0], Id:"minecraft:sign", Text1:"ignored"}]}""";

    private static final String VERSION_3 = """
            {Schematic:{Version:3, DataVersion:3953, Width:2s, Height:2s, Length:2s, Entities:[{Id:"minecraft:cow"}],
             Blocks:{Palette:{"minecraft:air":0, "minecraft:stone":1, "minecraft:chest[facing=north]":200},
              Data:[B;1b,0b,-56b,1b,0b,0b,-56b,1b,0b,0b],
              BlockEntities:[{Pos:[I;0,0,1], Id:"minecraft:chest",
               Data:{Items:[{Slot:1b, id:"minecraft:stone", count:12}]}}]}}}""";

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {VERSION_2, VERSION_3})
    void importsBlocksAndChests(String text) throws IOException {
        var world = new MemoryWorld();

        ImportPlan plan = world.importFile(writeSchematic(text), ORIGIN, DEFAULT_MAPPING);

        var filledChest = new BlockPosition(15, 240, 16);
        var plainChest = new BlockPosition(16, 241, 15);
        assertThat(world.getBlock(ORIGIN)).isEqualTo(STONE);
        assertThat(world.getChunk(ORIGIN).getContainers()).isEmpty();
        assertThat(world.getBlock(filledChest)).isEqualTo(SHARED_CHEST);
        assertThat(world.getChunk(filledChest)
                        .getContainer(filledChest.getBlockIndex())
                        .getSlots())
                .containsExactly(ItemStack.EMPTY, ItemStack.of(STONE, 12));
        Chunk chunk = world.getChunk(plainChest);
        assertThat(chunk.getContainer(plainChest.getBlockIndex()).getSpec()).isEqualTo(BlockEntity.CHEST_SPEC);
        assertThat(plan.omittedEntityCount()).isEqualTo(1);
    }

    @Test
    void listsAllUnknownNamesAsLinesOfAMapping() throws IOException {
        Path file = writeSchematic(VERSION_3
                .replace("\"minecraft:stone\":1", "\"minecraft:tuff[a=b]\":1")
                .replace("id:\"minecraft:stone\"", "id:\"mod:gem\""));
        Path mappingFile = Files.writeString(directory.resolve("names.txt"), "minecraft:tuff = stone\nmod:gem = air");

        assertThatThrownBy(() -> createPlan(file, ORIGIN))
                .hasMessageContainingAll("minecraft:tuff =    # blocks=1 items=0", "mod:gem =    # blocks=0 items=12");
        assertThat(new MemoryWorld()
                        .importFile(file, ORIGIN, new NameMapping(MemoryWorld.CONTENT, Optional.of(mappingFile)))
                        .omittedItemCount())
                .isEqualTo(12);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Version:3                 | Version:1                          | version 2 or 3
            Version:3,                | Materials:Alpha,                   | version=none
            Width:2s                  | Width:0s                           | field=Width value=0
            Width:2s                  | Width:two                          | wrong type: field=Width
            Width:2s                  | Width:1s                           | more blocks
            Height:2s                 | Height:384s                        | field=Height value=384
            Width:2s, Height:2s, Length:2s | Width:-1s, Height:256s, Length:-1s | fewer blocks
            Length:2s                 | Length:2147483647                  | field=Length
            Blocks:                   | Biomes:                            | field=Blocks
            ]":200                    | ]":100                             | outside the palette
            ]":200                    | ]":201                             | palette lacks: index=200
            ]":200                    | ]":1                               | index twice
            ]":200                    | ]":-1                              | value=-1
            1b,0b,0b],                | 1b,0b,-1b],                        | fewer blocks
            "minecraft:stone":1       | "wildhearth:amulet":1              | no block
            [I;0,0,1]                 | [I;0,0,2]                          | outside the schematic
            [I;0,0,1]                 | [I;0,-1,1]                         | outside the schematic
            [I;0,0,1]                 | [I;0,0]                            | must have 3 values
            [I;0,0,1]                 | [I;1,0,0]                          | would become air
            BlockEntities:[           | BlockEntities:[{Pos:[I;0,0,1]},    | one position
            count:12                  | count:-1                           | field=count value=-1
            count:12                  | Count:-1b                          | negative
            count:12                  | count:2, Unique:1b                 | field=count value=2
            Items:[                   | Items:[{Slot:1b, id:stone},        | slot twice
            Items:[                   | Wildhearth:{SlotCount:1}, Items:[  | field=SlotCount
            Items:[                   | Wildhearth:{StackLimit:11}, Items:[ | field=StackLimit
            Items:[                   | Wildhearth:{BlockData:{"wildhearth/undo/x":[B;1b]}}, Items:[ | reserved key
            """)
    void rejectsMalformedContents(String original, String replacement, String expectedMessage) throws IOException {
        assertThat(VERSION_3).contains(original);
        Path file = writeSchematic(VERSION_3.replaceFirst(Pattern.quote(original), replacement));

        assertRejected(file, expectedMessage);
    }

    @Test
    void rejectsChunkWithTooMuchPublicData() throws IOException {
        String entry = "Wildhearth:{BlockData:{\"client/x\":[B;%s1b]}}, Items:[".formatted("1b,".repeat(128 << 10));

        assertRejected(writeSchematic(VERSION_3.replace("Items:[", entry)), "too much public block data");
    }

    @ParameterizedTest
    @CsvSource({"1023,0,0", "0,255,0", "0,0,1023", "16777215,0,16777215"})
    void rejectsAreaOutsideTheWorld(int x, int y, int z) throws IOException {
        Path file = writeSchematic(VERSION_3);

        assertThatThrownBy(() -> createPlan(file, new BlockPosition(x, y, z)))
                .isInstanceOf(SchematicException.class)
                .hasMessageContaining("outside the world");
    }

    @Test
    void rejectsEveryTruncationAndAWrongChecksum() throws IOException {
        Path file = writeSchematic(VERSION_3);
        byte[] bytes = Files.readAllBytes(file);
        for (int length = 0; length < bytes.length; length++) {
            assertRejected(Files.write(file, Arrays.copyOf(bytes, length)), "truncated");
        }
        bytes[bytes.length - 8] ^= 1;
        assertRejected(Files.write(file, bytes), "damaged");
        assertRejected(Files.writeString(file, VERSION_3), "not gzip-compressed");
        assertRejected(directory, "no regular file");
    }

    /** Each file is a root compound that starts with {@code prefix}, and then repeats {@code unit}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            070000 7fffffff    | 00         | 1        | maximum allowed size
            070000 ffffffff    | 00         | 1        | not valid NBT
            0c0000 7fffffff    | 00         | 1        | maximum allowed size
            090000 00 00000100 | 00         | 1        | not valid NBT
            0a0000             | 0a0000     | 100000   | maximum depth
            090000             | 0900000001 | 100000   | maximum depth
            090000             | 0900040000 | 100000   | too many NBT values
            0d0000             | 00         | 1        | not valid NBT
            00                 | 00         | 20000000 | data follows the root tag
            010000 00          | 01000000   | 12000000 | too many NBT values
            """)
    void rejectsExcessiveSizesAndNesting(String prefix, String unit, int unitCount, String expectedMessage)
            throws IOException {
        byte[] unitBytes = HexFormat.of().parseHex(unit);
        var contents = new ByteArrayOutputStream();
        contents.write(HexFormat.of().parseHex("0a0000" + prefix.replace(" ", "")));
        for (int count = 0; count < unitCount; count++) {
            contents.write(unitBytes);
        }
        Path file = directory.resolve("bomb.schem");
        try (var output = new GZIPOutputStream(Files.newOutputStream(file))) {
            contents.writeTo(output);
        }

        assertRejected(file, expectedMessage);
    }

    private static void assertRejected(Path file, String expectedMessage) {
        assertThatThrownBy(() -> createPlan(file, ORIGIN))
                .isInstanceOf(SchematicException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static ImportPlan createPlan(Path file, BlockPosition origin) {
        return ImportPlan.create(Schematic.readFile(file), DEFAULT_MAPPING, SETTINGS, origin, "");
    }

    private Path writeSchematic(String text) throws IOException {
        Path file = directory.resolve("foreign.schem");
        BinaryTagIO.writer()
                .writeNamed(
                        Map.entry(
                                text.startsWith("{Schematic") ? "" : "Schematic",
                                TagStringIO.tagStringIO().asCompound(text)),
                        file,
                        BinaryTagIO.Compression.GZIP);
        return file;
    }
}
