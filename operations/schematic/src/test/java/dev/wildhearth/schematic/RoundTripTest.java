package dev.wildhearth.schematic;

import static dev.wildhearth.schematic.MemoryWorld.AMULET;
import static dev.wildhearth.schematic.MemoryWorld.DEFAULT_MAPPING;
import static dev.wildhearth.schematic.MemoryWorld.LAMP;
import static dev.wildhearth.schematic.MemoryWorld.SETTINGS;
import static dev.wildhearth.schematic.MemoryWorld.SHARED_CHEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.testing.KnownBug;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.imports.ImportCounts;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoundTripTest {
    @TempDir
    private Path directory;

    private final MemoryWorld source = new MemoryWorld();
    private final MemoryWorld target = new MemoryWorld();

    /** The boxes have any size and alignment, and more block types than a one-byte varint or a section's palette holds. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void copiesEveryBlockOfABoxAndNoOther(int seed) {
        var random = new Random(seed);
        int width = random.nextInt(1, 50);
        int height = seed == 1 ? BlockPosition.WORLD_HEIGHT : random.nextInt(1, 100);
        int length = random.nextInt(1, 50);
        WorldBox from = WorldBox.of(SETTINGS, drawCorner(random, height), width, height, length);
        WorldBox to = WorldBox.of(SETTINGS, drawCorner(random, height), width, height, length);
        for (int count = 0; count < 2000; count++) {
            var position = new BlockPosition(
                    from.min().x() + random.nextInt(Math.min(width, 8)),
                    from.min().y() + random.nextInt(Math.min(height, 16)),
                    from.min().z() + random.nextInt(length));
            source.getChunk(position).apply(new Mutation.SetBlock(position.getBlockIndex(), random.nextInt(9000)));
        }
        var untouched = new MemoryWorld();
        for (MemoryWorld world : new MemoryWorld[] {target, untouched}) {
            for (int blockIndex = 0; blockIndex < 1 << 16; blockIndex += 101) {
                world.getChunk(to.min()).apply(new Mutation.SetBlock(blockIndex, LAMP));
            }
        }

        source.exportArea(from, directory.resolve("from.schem"));
        target.importFile(directory.resolve("from.schem"), to.min(), DEFAULT_MAPPING);
        target.exportArea(to, directory.resolve("to.schem"));

        assertThat(directory.resolve("to.schem")).hasSameBinaryContentAs(directory.resolve("from.schem"));
        to.listChunks().forEach(id -> {
            int[] expectedTypes = new int[1 << 16];
            int[] actualTypes = new int[1 << 16];
            for (int blockIndex = 0; blockIndex < 1 << 16; blockIndex++) {
                var position = BlockPosition.ofBlockIndex(id, blockIndex);
                int x = position.x() - to.min().x();
                int y = position.y() - to.min().y();
                int z = position.z() - to.min().z();
                actualTypes[blockIndex] = target.getBlock(position);
                expectedTypes[blockIndex] = (x | y | z) >= 0 && x < width && y < height && z < length
                        ? source.getBlock(new BlockPosition(
                                from.min().x() + x,
                                from.min().y() + y,
                                from.min().z() + z))
                        : untouched.getBlock(position);
            }
            assertThat(actualTypes).isEqualTo(expectedTypes);
        });
    }

    @Test
    void copiesContainersAndBlockDataAndRenumbersUniqueItems() {
        var corner = new BlockPosition(0, 240, 0);
        int key = corner.getBlockIndex();
        var spec = new ContainerSpec(300, 5000, 42);
        Chunk chunk = source.getChunk(corner);
        chunk.apply(new Mutation.SetContainer(key, Optional.of(spec)));
        chunk.apply(new Mutation.SetSlot(key, 0, new ItemStack(AMULET, 1, 77)));
        chunk.apply(new Mutation.SetSlot(key, 200, ItemStack.of(LAMP, 5000)));
        chunk.apply(new Mutation.SetSlot(key, 299, ItemStack.of(123_456, 1)));
        chunk.apply(new Mutation.SetBlockData(key + 1, "client/\u00e9", new byte[] {1, 2}));
        chunk.apply(new Mutation.SetBlock(key + 2, SHARED_CHEST));
        Path file = directory.resolve("area.schem");

        SchematicWriter.Summary summary = source.exportArea(WorldBox.of(SETTINGS, corner, 3, 1, 1), file);
        ImportPlan plan = ImportPlan.create(
                Schematic.readFile(file), DEFAULT_MAPPING, source.createReader(), ImportOptions.of(corner));
        ImportProgress preview = plan.previewChanges(source.createReader());
        source.importFile(file, corner, DEFAULT_MAPPING);

        assertThat(summary).isEqualTo(new SchematicWriter.Summary(1, 1, 5002, 0, 0));
        assertThat(preview).isEqualTo(new ImportProgress(new ImportCounts(1, 1, 5002, 1, 5002, 0), 0));
        assertThat(plan.previewChanges(source.createReader())).isEqualTo(new ImportProgress(ImportCounts.NONE, 1));
        assertThat(chunk.getContainers()).containsOnlyKeys(key);
        Container container = chunk.getContainer(key);
        assertThat(container.getSpec()).isEqualTo(spec);
        assertThat(container.getSlots().stream().filter(stack -> !stack.isEmpty()))
                .containsExactly(new ItemStack(AMULET, 1, 1001), container.getSlot(200), container.getSlot(299));
        assertThat(container.getSlot(200)).isEqualTo(ItemStack.of(LAMP, 5000));
        assertThat(container.getSlot(299)).isEqualTo(ItemStack.of(123_456, 1));
        assertThat(chunk.getBlockData().getValue(key + 1, "client/\u00e9")).containsExactly(1, 2);
    }

    /** The box starts at {@code offset} in its chunk, so that the file's corner is moved onto or off a first block. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void leavesChunkDataAndGameMachinesInTheirChunks(int offset) {
        Chunk sourceChunk = source.getChunk(new BlockPosition(0, 0, 0));
        sourceChunk.apply(new Mutation.SetBlockData(0, "client/claim", new byte[] {12}));
        sourceChunk.apply(new Mutation.SetBlockData(1, "client/claim", new byte[] {12}));
        var corner = new BlockPosition(32, 0, 32);
        Chunk chunk = target.getChunk(corner);
        chunk.apply(new Mutation.SetBlockData(0, "client/claim", new byte[] {13}));
        chunk.apply(new Mutation.SetBlockData(2, "shop/1", new byte[] {1}));
        chunk.apply(new Mutation.SetMachine(0, Optional.of(createMachine(1703))));
        chunk.apply(new Mutation.SetMachine(1, Optional.of(createMachine(100))));
        chunk.apply(new Mutation.SetMachine(256, Optional.of(createMachine(1703))));
        Path file = directory.resolve("area.schem");

        source.exportArea(WorldBox.of(SETTINGS, new BlockPosition(offset, 0, 0), 16, 2, 16), file);
        ImportPlan plan = target.importFile(file, corner, DEFAULT_MAPPING);

        assertThat(chunk.getBlockData().getValue(0, "client/claim")).containsExactly(13);
        assertThat(chunk.getBlockData().getValue(2, "shop/1")).isEmpty();
        assertThat(chunk.getMachines()).containsOnlyKeys(0);
        assertThat(plan.omittedBlockDataCount()).isEqualTo(offset);
    }

    @Test
    void createsNoContainerInABlockThatTheMappingHasChanged() throws IOException {
        var corner = new BlockPosition(1, 240, 0);
        int key = corner.getBlockIndex();
        Chunk chunk = source.getChunk(corner);
        chunk.apply(new Mutation.SetBlock(key, SHARED_CHEST));
        chunk.apply(new Mutation.SetContainer(key, Optional.of(BlockEntity.CHEST_SPEC)));
        chunk.apply(new Mutation.SetSlot(key, 0, ItemStack.of(LAMP, 20)));
        chunk.apply(new Mutation.SetBlockData(key, "shop/1", new byte[] {1}));
        Path file = directory.resolve("area.schem");
        source.exportArea(WorldBox.of(SETTINGS, corner, 1, 1, 1), file);
        NameMapping toAir = loadMapping("chest = air");
        NameMapping toStone = loadMapping("chest = stone");

        assertThatThrownBy(() -> target.importFile(file, corner, toAir)).hasMessageContaining("would become air");
        assertThatThrownBy(() -> target.importFile(file, corner, toStone)).hasMessageContaining("no chest");
        ImportPlan plan = target.importFile(file, corner, loadMapping("chest = air\nstudio:lamp = air"));

        assertThat(plan.omittedItemCount()).isEqualTo(20);
        assertThat(target.getChunk(corner).getContainers()).isEmpty();
        assertThat(target.getChunk(corner).getBlockData().getValue(key, "shop/1"))
                .isEmpty();
    }

    @Test
    @KnownBug(id = "import-7", failure = "edit is too large")
    void importsAFullChunkOverItself() {
        var corner = new BlockPosition(0, 240, 0);
        Chunk chunk = source.getChunk(corner);
        for (int key = corner.getBlockIndex(); key < corner.getBlockIndex() + 2560; key++) {
            chunk.apply(new Mutation.SetBlock(key, SHARED_CHEST));
            chunk.apply(new Mutation.SetContainer(key, Optional.of(BlockEntity.CHEST_SPEC)));
            for (int slotIndex = 0; slotIndex < BlockEntity.CHEST_SPEC.slotCount(); slotIndex++) {
                chunk.apply(new Mutation.SetSlot(key, slotIndex, ItemStack.of(LAMP, 64)));
            }
        }
        Path file = directory.resolve("area.schem");
        source.exportArea(WorldBox.of(SETTINGS, corner, 16, 10, 16), file);

        source.importFile(file, corner, DEFAULT_MAPPING);

        assertThat(chunk.getContainers()).hasSize(2560);
    }

    @Test
    void keepsAFileThatAppearsDuringTheExport() throws IOException {
        Path file = Files.writeString(directory.resolve("area.schem"), "another export");

        assertThatThrownBy(() -> source.exportArea(WorldBox.of(SETTINGS, new BlockPosition(0, 0, 0), 1, 1, 1), file))
                .hasCauseInstanceOf(FileAlreadyExistsException.class);

        assertThat(file).hasContent("another export");
    }

    @Test
    void refusesAnEditAtClusterVersion1() {
        var corner = new BlockPosition(0, 0, 0);
        Path file = directory.resolve("area.schem");
        source.exportArea(WorldBox.of(SETTINGS, corner, 1, 1, 1), file);
        ImportPlan plan = ImportPlan.create(
                Schematic.readFile(file), DEFAULT_MAPPING, source.createReader(), ImportOptions.of(corner));
        target.clusterVersion = 1;

        ExecutionResult result = target.runEdit(plan.chunks().getFirst());

        assertThat(((ExecutionResult.Rejected) result).reason()).contains("required_version=2");
        assertThat(target.getChunk(corner).getBlockData().isEmpty()).isTrue();
    }

    private NameMapping loadMapping(String text) throws IOException {
        return new NameMapping(
                MemoryWorld.CONTENT, Optional.of(Files.writeString(directory.resolve("names.txt"), text)));
    }

    private static Machine createMachine(int ruleId) {
        return new Machine(ruleId, "test", new Machine.Schedule(20, 0), new byte[0]);
    }

    private static BlockPosition drawCorner(Random random, int height) {
        return new BlockPosition(
                random.nextInt(900), random.nextInt(BlockPosition.WORLD_HEIGHT - height + 1), random.nextInt(900));
    }
}
