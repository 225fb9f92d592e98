package dev.wildhearth.schematic;

import static dev.wildhearth.schematic.MemoryWorld.DEFAULT_MAPPING;
import static dev.wildhearth.schematic.MemoryWorld.SHARED_CHEST;
import static dev.wildhearth.schematic.MemoryWorld.STONE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.imports.ChunkImport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import net.kyori.adventure.nbt.BinaryTagIO;
import net.kyori.adventure.nbt.TagStringIO;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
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

    /** Both versions, with the lists and items in each position that a writer has used. */
    static Stream<String> listLayouts() {
        String chest = "{Pos:[I;0,0,1], Id:\"minecraft:chest\", Items:[{Slot:1b, id:\"minecraft:stone\", Count:12b}]}";
        String withoutLists = VERSION_3.substring(0, VERSION_3.indexOf("BlockEntities"));
        return Stream.of(
                VERSION_2,
                VERSION_3,
                VERSION_2.replace("BlockEntities:", "TileEntities:"),
                VERSION_2.replace("BlockEntities:", "BlockEntities:[], TileEntities:"),
                VERSION_2.replace("Items:", "Data:{Items:").replace("12b}]", "12b}]}"),
                VERSION_3.replace("BlockEntities:", "TileEntities:"),
                withoutLists + "BlockEntities:[%s], TileEntities:[%1$s]}}}".formatted(chest),
                withoutLists + "BlockEntities:[%s]}}}".formatted(chest.replace("Items:", "Data:{}, Items:")),
                withoutLists + "BlockEntities:[]}, BlockEntities:[%s]}}".formatted(chest));
    }

    @ParameterizedTest
    @MethodSource("listLayouts")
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
            [I;0,0,1]                 | [I;0,0,0]                          | no chest, so nothing has changed
            BlockEntities:[           | BlockEntities:[{Pos:[I;0,0,0], Wildhearth:{SlotCount:3}}, | block=stone pos=0,0,0
            BlockEntities:[           | BlockEntities:[{Pos:[I;0,0,1]},    | one position
            BlockEntities:[           | Tiles:[                            | field=Tiles
            Data:{Items               | Items:[], Data:{Items              | beside and under Data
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
    void fillsAnotherBlockThanAChestOnlyIfTheOperatorNamesIt() throws IOException {
        Path file = writeSchematic(VERSION_3.replace("minecraft:chest[facing=north]", "studio:lamp"));
        var world = new MemoryWorld();
        var position = new BlockPosition(15, 240, 16);

        assertRejected(file, "block=studio:lamp pos=0,0,1");
        world.importFile(file, new ImportOptions(ORIGIN, "", List.of("studio:lamp")), DEFAULT_MAPPING);

        assertThat(world.getChunk(new BlockPosition(16, 241, 15)).getContainers())
                .hasSize(1);
        assertThat(world.getChunk(position)
                        .getContainer(position.getBlockIndex())
                        .getSlot(1))
                .isEqualTo(ItemStack.of(STONE, 12));
    }

    /** Such a file has no {@code BlockType}, and has the land claim of each chunk's first block. */
    @Test
    void importsAnExportOfRelease050WithoutItsChunkData() throws IOException {
        Path file = writeSchematic("""
                {Schematic:{Version:3, Width:2s, Height:1s, Length:1s, Blocks:{Palette:{stone:0, "studio:lamp":1}, Data:[B;0b,1b],
                 BlockEntities:[{Pos:[I;0,0,0], Data:{Wildhearth:{BlockData:{"client/claim":[B;12b]}}}},
                                {Pos:[I;1,0,0], Data:{Wildhearth:{SlotCount:4, BlockData:{tick:[B;1b]}}}}]}}}""");
        var world = new MemoryWorld();
        var corner = new BlockPosition(16, 0, 16);

        ImportPlan plan = world.importFile(file, corner, DEFAULT_MAPPING);

        assertThat(plan.omittedBlockDataCount()).isEqualTo(1);
        assertThat(world.getChunk(corner).getBlockData().getValue(0, "client/claim"))
                .isEmpty();
        assertThat(world.getChunk(corner).getBlockData().getValue(1, "tick")).containsExactly(1);
        assertThat(world.getChunk(corner).getContainers()).containsOnlyKeys(1);
    }

    /** Release 0.5.0 hashed {@code storedLabel}, which is how a locale or a keyboard had rendered the label. */
    @ParameterizedTest
    @ValueSource(strings = {"ch\u00e2teau", "cha\u0302teau", "ch\ufffd\ufffdteau", "ch\u00c3\u00a2teau"})
    void recognizesAnImportUnderEveryReadingOfItsLabel(String storedLabel) throws IOException {
        Path file = writeSchematic(VERSION_3);
        var world = new MemoryWorld();
        String key = Schematic.readFile(file).contentHash + " 15,240,15 " + storedLabel;
        String storedId = UUID.nameUUIDFromBytes(key.getBytes(UTF_8)).toString();
        ChunkImport first = createPlan(file, ORIGIN).chunks().getFirst();
        world.runEdit(new ChunkImport(storedId, first.chunkId(), first.box(), first.terrain(), first.contents()));

        for (String label : List.of("ch\u00e2teau", "cha\u0302teau")) {
            assertThat(world.importFile(file, new ImportOptions(ORIGIN, label, List.of()), DEFAULT_MAPPING)
                            .chunks())
                    .allMatch(chunk -> chunk.importId().equals(storedId));
        }
        assertThatThrownBy(() ->
                        world.importFile(file, new ImportOptions(ORIGIN, "ch\ufffdteau", List.of()), DEFAULT_MAPPING))
                .hasMessageContaining("--label is not valid UTF-8");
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
        return ImportPlan.create(
                Schematic.readFile(file), DEFAULT_MAPPING, new MemoryWorld().createReader(), ImportOptions.of(origin));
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
