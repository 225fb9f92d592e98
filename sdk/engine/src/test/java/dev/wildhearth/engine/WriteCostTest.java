package dev.wildhearth.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.Transaction;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The bytes for which an edit is charged cover those that it writes, wherever it stores them. */
class WriteCostTest {
    private static final BlockPosition POSITION = new BlockPosition(20, 220, 20);
    private static final Codec<Mutation> MUTATION_CODEC = Codecs.derive(Mutation.class);

    static Stream<BiConsumer<Transaction, byte[]>> listWriters() {
        return Stream.of(
                (transaction, value) -> transaction.getChunkData(POSITION).setValue("key", value),
                (transaction, value) -> transaction.getPlayerData(1).setValue("key", value),
                (transaction, value) -> transaction.getBlockData(POSITION).setValue("key", value),
                (transaction, value) -> transaction.getBlockData(POSITION).setValue("client/key", value),
                (transaction, value) ->
                        transaction.setMachine(POSITION, new Machine(5, "", new Machine.Schedule(1, 0), value)),
                (transaction, value) -> transaction
                        .spawnEntity(1, EntityPosition.ofBlock(POSITION))
                        .getData()
                        .setValue("key", value),
                (transaction, value) -> IntStream.range(0, value.length)
                        .forEach(index -> transaction.setBlock(
                                BlockPosition.ofBlockIndex(POSITION.getChunkId(), 65_535 - index), 1000)));
    }

    @ParameterizedTest
    @MethodSource("listWriters")
    void chargedBytesAreWithinFactorOfTwoOfEncoding(BiConsumer<Transaction, byte[]> writer) {
        for (int sizeBytes : List.of(500, 8000)) {
            ExecutionResult.Applied applied = runRule(transaction -> writer.accept(transaction, new byte[sizeBytes]));
            long encodedBytes = applied.changes().stream()
                    .flatMap(change -> change.mutations().stream())
                    .mapToLong(mutation -> MUTATION_CODEC.encode(mutation).length)
                    .sum();

            assertThat(encodedBytes).isGreaterThan(sizeBytes);
            assertThat(applied.logBytes()).isBetween(encodedBytes / 2, 2 * encodedBytes);
        }
    }

    private static ExecutionResult.Applied runRule(Consumer<Transaction> body) {
        WorldSettings world = WorldSettings.DEFAULTS;
        var chunk = (Chunk) Resource.createInitial(POSITION.getChunkId());
        chunk.setTerrain(new TerrainGenerator(world).generateTerrain(chunk.getId()));
        var edit = new PreparedEdit(
                new ResourceSet(world, chunk.getId()),
                QuotaLedger.NO_PAYER,
                workingSet -> body.accept(new MachineContext(workingSet, POSITION, 1)));
        var environment = new Environment() {
            @Override
            public Resource findResource(ResourceId resourceId) {
                return resourceId.equals(chunk.getId()) ? chunk : Resource.createInitial(resourceId);
            }

            @Override
            public long allocateUniqueItemId() {
                return 1;
            }

            @Override
            public long getWallClockMillis() {
                return 1000;
            }
        };
        return (ExecutionResult.Applied)
                new Engine(new RuleRegistry(List.of()), world, Quotas.DEFAULTS).executeEdit(edit, environment);
    }
}
