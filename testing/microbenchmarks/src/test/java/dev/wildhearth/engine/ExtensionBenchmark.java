package dev.wildhearth.engine;

import dev.wildhearth.Microbenchmark;
import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockDefinition;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.TerrainPlugin;
import dev.wildhearth.world.TerrainPlugins;
import dev.wildhearth.world.WorldSettings;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** One transaction with each interface for plug-ins, on {@link #blockCount} blocks of one chunk, without the worker. */
public class ExtensionBenchmark extends Microbenchmark {
    private static final int ACTION_ID = 1000;
    private static final Actor ACTOR = new Actor(1, new BlockPosition(20, 220, 20), List.of());

    @Param({"1", "1000"})
    public int blockCount;

    private final TestWorld plainWorld = createWorld(GameRegistry::enableMovementCheck);
    private final TestWorld interceptedWorld = createWorld(registry -> registry.addInterceptor(
            1001,
            (changes, transaction) -> changes.forEach(
                    change -> transaction.getBlockData(change.position()).getValue("claim"))));
    private final TestWorld eventWorld = createWorld(registry ->
            registry.addBlockRule(1001, Set.of(500, 501), (position, transaction) -> transaction.getBlock(position)));
    private final TestWorld spawnWorld = createWorld(registry -> registry.setSpawnRule(1001, transaction -> {
        toggleBlocks(transaction);
        transaction.teleportPlayer(ACTOR.playerId(), ACTOR.position());
        return ACTOR.position();
    }));
    private final TerrainGenerator generator = new TerrainGenerator(
            WorldSettings.DEFAULTS.withGeneratorVersion(TerrainPlugins.registerPlugin(new Hills())));
    private List<BlockPosition> positions = List.of();
    private List<BlockDefinition> definitions = List.of();
    private byte dataValue;

    private static final class Hills implements TerrainPlugin {
        @Override
        public int getVersion() {
            return 1;
        }

        @Override
        public void generateColumn(long seed, int x, int z, int[] blockTypes) {
            Arrays.fill(blockTypes, 0, 64 + (x + z) % 32, NaturalBlocks.STONE);
        }
    }

    @Setup
    public void createInputs() {
        positions = IntStream.range(0, blockCount)
                .mapToObj(index -> BlockPosition.ofBlockIndex(
                        ACTOR.position().getChunkId(), ACTOR.position().getBlockIndex() + index))
                .toList();
        definitions = IntStream.rangeClosed(1, blockCount)
                .mapToObj(type -> BlockDefinition.of(type, "block_" + type))
                .toList();
    }

    @Benchmark
    public void setBlocks() {
        runAction(plainWorld);
    }

    @Benchmark
    public void setBlocksWithInterceptor() {
        runAction(interceptedWorld);
    }

    @Benchmark
    public List<Outcome> setBlocksAndRunTheirRules() {
        runAction(eventWorld);
        return eventWorld.advanceTicks(1);
    }

    @Benchmark
    public void setPublicBlockData() {
        byte[] value = {++dataValue};
        plainWorld.update(transaction ->
                positions.forEach(position -> transaction.getBlockData(position).setValue("client/level", value)));
    }

    @Benchmark
    public BlockPosition spawnAndTeleportPlayer() {
        return spawnWorld.spawnPlayer(ACTOR);
    }

    /** The move is {@link #blockCount} blocks long. */
    @Benchmark
    public BlockPosition checkMove() {
        return plainWorld.checkMove(ACTOR.position(), new BlockPosition(20 + blockCount, 220, 20));
    }

    @Benchmark
    public GameContent indexContent() {
        return new GameContent(definitions, List.of(), false);
    }

    /** Generates {@link #blockCount} chunks. */
    @Benchmark
    public int generateChunks() {
        return IntStream.range(0, blockCount)
                .map(chunkX ->
                        generator.generateTerrain(ResourceId.ofChunk(chunkX, 0)).getEncoding().length)
                .sum();
    }

    private static void runAction(TestWorld world) {
        Outcome outcome = world.runAction(ACTOR, ACTION_ID, new byte[0]);
        if (!outcome.equals(Outcome.SAVED)) {
            throw new IllegalStateException("edit was not saved: reason=" + outcome.reason());
        }
    }

    private void toggleBlocks(Transaction transaction) {
        positions.forEach(
                position -> transaction.setBlock(position, transaction.getBlock(position) == 500 ? 501 : 500));
    }

    private TestWorld createWorld(GamePlugin plugin) {
        return new TestWorld(
                plugin,
                registry -> registry.addAction(ACTION_ID, new Rule<byte[], ActionTransaction>() {
                    @Override
                    public byte[] decodePayload(byte[] payload) {
                        return payload;
                    }

                    @Override
                    public void apply(byte[] payload, ActionTransaction transaction) {
                        toggleBlocks(transaction);
                    }
                }));
    }
}
