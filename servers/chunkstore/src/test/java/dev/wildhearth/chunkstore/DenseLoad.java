package dev.wildhearth.chunkstore;

import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates the deltas of a load like {@code scenarios/dense.yaml}: 153,000 a second in 1,800 batches. */
final class DenseLoad {
    static final int BATCHES_PER_SECOND = 1800;

    private static final WorldSettings WORLD = BenchmarkStore.WORLD;
    private static final int PLAYER_COUNT = 24_000;
    private static final int TOWN_PLAYER_COUNT = 800;
    private static final int EXPLORER_COUNT = 2400;
    private static final int HOME_COUNT = 5000;
    private static final int HOME_CHUNK_COUNT = 16;
    private static final int HOME_CHEST_COUNT = 12;
    private static final int TOWN_CHUNK_COUNT = 30;
    private static final int TOWN_CHESTS_PER_CHUNK = 8;
    private static final int CROP_COUNT = 200_000;
    private static final int FARM_SIDE_CHUNKS = 450;
    private static final int CHEST_SLOT_COUNT = 27;
    private static final int FIRST_BLOCK_INDEX = 45_056;
    private static final int HOPPER_KEY = 30_000;
    private static final int CROP_KEY = 31_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Long2LongOpenHashMap versions = new Long2LongOpenHashMap();
    private final Int2ObjectOpenHashMap<ByteWriter> records = new Int2ObjectOpenHashMap<>();
    private final int[] homeOrigins =
            random.ints(2L * HOME_COUNT, 0, WORLD.sideChunks() - 4).toArray();
    private final int[] playerHomes = IntStream.range(0, PLAYER_COUNT)
            .map(_ -> (int) (HOME_COUNT * Math.pow(random.nextDouble(), 2.5)))
            .toArray();
    private long batchCount;
    private long hopperStepCount;
    private long cropStepCount;

    /** Passes the batches that install all chests and machines to {@code consumer}, as records by partition. */
    void generateInstallation(Consumer<Int2ObjectMap<ByteWriter>> consumer) {
        var cause = new ResourceDelta.Cause(1, 1, 1, 1);
        for (int index = 0; index < CROP_COUNT; index++) {
            addDelta(getCropChunk(index), cause, createMachine(CROP_KEY, "growth_timers", 1200, index));
            if (index < HOME_COUNT * HOME_CHEST_COUNT) {
                addDelta(getHomeChunk(index / HOME_CHEST_COUNT, index % HOME_CHEST_COUNT), cause, createChest(0));
            }
            if (index < 3 * HOME_COUNT) {
                addDelta(getHomeChunk(index / 3, index % 3), cause, createMachine(HOPPER_KEY, "hopper_chains", 8, 0));
            }
            if (index < TOWN_CHUNK_COUNT * TOWN_CHESTS_PER_CHUNK) {
                addDelta(getTownChunk(index % TOWN_CHUNK_COUNT), cause, createChest(index / TOWN_CHUNK_COUNT));
            }
            if (index % 10 == 9) {
                consumer.accept(records);
                records.clear();
            }
        }
    }

    /** Returns the next batch's records by partition, which are valid until the next call. */
    Int2ObjectMap<ByteWriter> generateBatch() {
        records.clear();
        batchCount++;
        for (int count = 0; count < 28; count++) {
            int index = random.nextInt(PLAYER_COUNT + TOWN_PLAYER_COUNT);
            addPlayerEdit(index % PLAYER_COUNT);
        }
        long tick = 1_000_000 + 20 * batchCount / BATCHES_PER_SECOND;
        for (int count = 0; count < 7; count++) {
            var cause = new ResourceDelta.Cause(0, count, 100, 3, 1);
            int home = (int) (hopperStepCount++ % HOME_COUNT);
            addDelta(
                    getHomeChunk(home, 0),
                    cause,
                    setSlot(HOPPER_KEY),
                    new Mutation.RecordMachineStep(HOPPER_KEY, tick));
            addDelta(getHomeChunk(home, 1), cause, setSlot(HOPPER_KEY));
            addDelta(getHomeChunk(home, 2), cause, setSlot(HOPPER_KEY));
        }
        for (int count = 0; count < 2; count++) {
            addDelta(
                    getCropChunk((int) (cropStepCount++ * 7919 % CROP_COUNT)),
                    new ResourceDelta.Cause(0, count, 101, 1, 1),
                    new Mutation.SetSlot(CROP_KEY, 0, ItemStack.of(1, 1 + random.nextInt(64))),
                    new Mutation.RecordMachineStep(CROP_KEY, tick));
        }
        return records;
    }

    private void addPlayerEdit(int playerIndex) {
        ResourceId playerId = ResourceId.ofPlayer(playerIndex + 1L);
        long sequenceNumber = versions.get(playerId.value()) + 1;
        var cause = new ResourceDelta.Cause(playerIndex + 1L, sequenceNumber, 1, 2);
        addDelta(playerId, cause, setSlot(0), new Mutation.RecordOutcome(sequenceNumber, Outcome.SAVED));
        boolean isTown = playerIndex < TOWN_PLAYER_COUNT;
        int seconds = (int) (batchCount / BATCHES_PER_SECOND);
        int action = random.nextInt(100);
        if (playerIndex >= PLAYER_COUNT - EXPLORER_COUNT) {
            int chunkX = (playerIndex * 31 + (seconds + playerIndex) / 3) % WORLD.sideChunks();
            addDelta(ResourceId.ofChunk(chunkX, playerIndex % WORLD.sideChunks()), cause, setBlocks(1));
            return;
        }
        int homeChunkIndex = action < 67
                ? (playerIndex + (seconds + playerIndex) / 6) % HOME_CHUNK_COUNT
                : random.nextInt(HOME_CHEST_COUNT);
        ResourceId chunkId = isTown
                ? getTownChunk(random.nextInt(TOWN_CHUNK_COUNT))
                : getHomeChunk(playerHomes[playerIndex], homeChunkIndex);
        if (action < 67) {
            addDelta(chunkId, cause, setBlocks(action < 3 ? 40 : 1));
        } else {
            addDelta(chunkId, cause, setSlot(isTown ? random.nextInt(TOWN_CHESTS_PER_CHUNK) : 0));
        }
    }

    private void addDelta(ResourceId id, ResourceDelta.Cause cause, Mutation... mutations) {
        byte[] oldValues = new byte[1 + mutations.length];
        var delta = new ResourceDelta(
                id,
                versions.addTo(id.value(), 1) + 1,
                new FencingToken((1L << 40) + id.value()),
                cause,
                List.of(mutations),
                oldValues);
        ResourceDelta.CODEC.write(records.computeIfAbsent(WORLD.getPartition(id), _ -> new ByteWriter()), delta);
    }

    private Mutation[] setBlocks(int blockCount) {
        return Stream.generate(
                        () -> new Mutation.SetBlock(FIRST_BLOCK_INDEX + random.nextInt(2048), random.nextInt(20)))
                .limit(blockCount)
                .toArray(Mutation[]::new);
    }

    private Mutation setSlot(int containerKey) {
        int slotIndex = containerKey == HOPPER_KEY ? 0 : random.nextInt(CHEST_SLOT_COUNT);
        return new Mutation.SetSlot(containerKey, slotIndex, ItemStack.of(1 + slotIndex, 1 + random.nextInt(64)));
    }

    private Mutation[] createChest(int containerKey) {
        return Stream.concat(
                        Stream.of(createContainer(containerKey)),
                        Stream.generate(() -> setSlot(containerKey)).limit(CHEST_SLOT_COUNT))
                .toArray(Mutation[]::new);
    }

    private static Mutation[] createMachine(int blockIndex, String label, int periodTicks, int index) {
        var machine = new Machine(100, label, new Machine.Schedule(periodTicks, index % periodTicks), new byte[12]);
        return new Mutation[] {createContainer(blockIndex), new Mutation.SetMachine(blockIndex, Optional.of(machine))};
    }

    private static Mutation createContainer(int containerKey) {
        return new Mutation.SetContainer(containerKey, Optional.of(new ContainerSpec(CHEST_SLOT_COUNT, 64, 0)));
    }

    private ResourceId getHomeChunk(int home, int index) {
        return ResourceId.ofChunk(homeOrigins[2 * home] + index % 4, homeOrigins[2 * home + 1] + index / 4);
    }

    private static ResourceId getTownChunk(int index) {
        return ResourceId.ofChunk(320 + index % 6, 320 + index / 6);
    }

    private static ResourceId getCropChunk(int index) {
        return ResourceId.ofChunk(95 + index % FARM_SIDE_CHUNKS, 95 + index / FARM_SIDE_CHUNKS);
    }
}
