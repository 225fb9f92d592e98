package dev.wildhearth.gateway.view;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.Microbenchmark;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Setup;

/** The cost of one chunk's snapshot, without sockets. See journal/design/gateway-limits.md and journal/design/gateway-memory.md. */
public class SnapshotBenchmark extends Microbenchmark {
    private static final int BUSY_BLOCK_COUNT = 3000;
    private static final int NEW_CHANGE_COUNT = 60;

    private final SplittableRandom random = new SplittableRandom(1);
    private final FrameBuilder frame = new FrameBuilder();
    private final ContentCache cache = new ContentCache(
            256 << 20,
            new Simulation(1).addNode(new NodeId(Role.GATEWAY, 0)).start().metrics());

    /** More than the cache holds. */
    private final List<ChunkEntry> entries = IntStream.range(0, 100_000)
            .mapToObj(chunkX -> new ChunkEntry(ResourceId.ofChunk(chunkX, 0)))
            .toList();

    private ResourceImage uneditedImage;
    private ResourceDelta busyDelta;
    private int nextIndex;

    @Setup
    public void createChunks() {
        ChunkEntry entry = entries.getFirst();
        var chunk = (Chunk) Resource.createInitial(entry.chunkId);
        chunk.setTerrain(new TerrainGenerator(WorldSettings.DEFAULTS).generateTerrain(entry.chunkId));
        uneditedImage = ResourceImage.of(chunk);
        IntStream.range(0, BUSY_BLOCK_COUNT)
                .mapToObj(SnapshotBenchmark::createChange)
                .forEach(chunk::apply);
        putContents(entry, ResourceImage.of(chunk));
        List<Mutation> changes = Stream.generate(() -> createChange(random.nextInt(BUSY_BLOCK_COUNT)))
                .limit(NEW_CHANGE_COUNT)
                .toList();
        busyDelta =
                new ResourceDelta(entry.chunkId, 1, new FencingToken(1), new ResourceDelta.Cause(1, 1, 1, 1), changes);
    }

    /** Caches a fetched chunk, which evicts another, and writes it. */
    @Benchmark
    public int writeFetchedChunk() {
        ChunkEntry entry = entries.get(nextIndex++ % entries.size());
        putContents(entry, uneditedImage);
        return writeSnapshot(entry);
    }

    /** Writes a chunk with 3,000 changed blocks, of which 60 have changed since its last snapshot. */
    @Benchmark
    public int writeBusyChunk() {
        cache.applyDelta(entries.getFirst(), busyDelta);
        return writeSnapshot(entries.getFirst());
    }

    private static Mutation createChange(int index) {
        return new Mutation.SetBlock(index * 21, 1);
    }

    private void putContents(ChunkEntry entry, ResourceImage image) {
        ResourceImage.BlockState state = image.readBlockState();
        entry.applySnapshot(state, 1);
        cache.putContents(entry, image, state.blockChanges());
    }

    private int writeSnapshot(ChunkEntry entry) {
        frame.clear();
        return requireNonNull(cache.findContents(entry)).writeSnapshot(frame);
    }
}
