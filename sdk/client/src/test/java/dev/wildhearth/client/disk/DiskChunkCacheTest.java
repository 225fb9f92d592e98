package dev.wildhearth.client.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.cache.ChunkCache;
import dev.wildhearth.client.cache.ChunkCache.Coordinates;
import dev.wildhearth.protocol.ChunkSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskChunkCacheTest {
    private static final ByteString WORLD = ByteString.copyFromUtf8("first");
    private static final ByteString OTHER_WORLD = ByteString.copyFromUtf8("other");
    private static final long MAX_SIZE_BYTES = DiskChunkCache.MIN_SIZE_BYTES;

    @TempDir
    Path directory;

    @Test
    void returnsLatestCopyAfterRestartAndOnlyForItsWorld() throws IOException {
        try (var cache = openCache()) {
            cache.storeChunk(WORLD, createChunk(1, 1));
            cache.storeChunk(WORLD, createChunk(1, 2));
        }
        try (var cache = openCache()) {
            assertThat(loadChunks(cache, WORLD, 3)).containsExactly(createChunk(1, 2));
            assertThat(loadChunks(cache, OTHER_WORLD, 3)).isEmpty();
        }
    }

    @Test
    void ignoresFileThatIsDamagedOrIncomplete() throws IOException {
        ChunkSnapshot chunk = createChunk(0, 1).toBuilder().setTerrain(WORLD).build();
        try (var cache = openCache()) {
            cache.storeChunk(WORLD, chunk);
            assertThat(loadChunks(cache, WORLD, 1)).containsExactly(chunk);
            byte[] content = Files.readAllBytes(getFile(WORLD, 0));
            for (int index = 0; index < content.length; index++) {
                Files.write(getFile(WORLD, 0), Arrays.copyOf(content, index));
                assertThat(loadChunks(cache, WORLD, 1)).isEmpty();
                byte[] damaged = content.clone();
                damaged[index] ^= 1;
                Files.write(getFile(WORLD, 0), damaged);
                assertThat(loadChunks(cache, WORLD, 1)).isEmpty();
            }
            cache.storeChunk(WORLD, chunk);
            assertThat(loadChunks(cache, WORLD, 1)).containsExactly(chunk);
        }
    }

    @Test
    void ignoresFileOfOtherChunkOrWorld() throws IOException {
        try (var cache = openCache()) {
            cache.storeChunk(WORLD, createChunk(0, 1));
            assertThat(loadChunks(cache, WORLD, 1)).hasSize(1);

            Files.copy(getFile(WORLD, 0), getFile(OTHER_WORLD, 0));
            Files.move(getFile(WORLD, 0), getFile(WORLD, 1));

            assertThat(loadChunks(cache, WORLD, 2)).isEmpty();
            assertThat(loadChunks(cache, OTHER_WORLD, 2)).isEmpty();
        }
    }

    @Test
    void evictsLeastRecentlyUsedAndAbandonedFilesOnly() throws IOException {
        Path foreignFile = Files.createFile(directory.resolve("savegame.chunk"));
        Path abandonedFile = Files.createFile(Path.of(getFile(WORLD, 7) + "123.tmp"));
        try (var cache = openCache()) {
            for (int chunkX = 0; chunkX < 500; chunkX++) {
                cache.storeChunk(WORLD, createChunk(chunkX, 1));
                assertThat(loadChunks(cache, WORLD, 1)).hasSize(1);
                assertThat(measureBytes()).isLessThanOrEqualTo(MAX_SIZE_BYTES);
            }

            assertThat(loadChunks(cache, WORLD, 500))
                    .map(ChunkSnapshot::getChunkX)
                    .contains(0, 400, 499)
                    .doesNotContain(1, 300);
        }
        assertThat(foreignFile).exists();
        assertThat(abandonedFile).doesNotExist();
    }

    /** Instances share nothing but the directory, as processes do. */
    @Test
    void returnsOnlyWholeChunksWhileOtherInstancesWriteAndEvict() throws IOException {
        try (var first = openCache();
                var second = openCache();
                var reader = openCache()) {
            int loadedCount = 0;
            for (int version = 1; version <= 20; version++) {
                for (int chunkX = 0; chunkX < 200; chunkX++) {
                    first.storeChunk(WORLD, createChunk(chunkX, version));
                    second.storeChunk(WORLD, createChunk(chunkX, 100 + version));
                }
                for (DiskChunkCache cache : List.of(reader, first, second)) {
                    for (ChunkSnapshot chunk : loadChunks(cache, WORLD, 200)) {
                        assertThat(chunk).isEqualTo(createChunk(chunk.getChunkX(), chunk.getVersion()));
                        loadedCount++;
                    }
                }
                assertThat(measureBytes()).isLessThanOrEqualTo(MAX_SIZE_BYTES * 9 / 8);
            }
            assertThat(loadedCount).isGreaterThan(1000);
        }
    }

    @Test
    void continuesAfterFailuresAndClose() throws IOException {
        var cache = openCache();
        Files.delete(directory);
        Files.createFile(directory);
        cache.storeChunk(WORLD, createChunk(0, 1));
        assertThat(loadChunks(cache, WORLD, 1)).isEmpty();

        Files.delete(directory);
        cache.storeChunk(WORLD, createChunk(0, 1));
        assertThat(loadChunks(cache, WORLD, 1)).hasSize(1);

        cache.close();
        cache.storeChunk(WORLD, createChunk(0, 2));
        assertThat(loadChunks(cache, WORLD, 1)).isEmpty();
    }

    @Test
    void refusesLimitBelowMinimum() {
        assertThatThrownBy(() -> new DiskChunkCache(directory, 5)).hasMessageContaining("maxSizeBytes=5");
    }

    private DiskChunkCache openCache() throws IOException {
        return new DiskChunkCache(directory, MAX_SIZE_BYTES);
    }

    private Path getFile(ByteString worldId, int chunkX) {
        return directory.resolve(ChunkFile.formatName(worldId, chunkX, 0));
    }

    private long measureBytes() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.mapToLong(file -> Math.ceilDiv(file.toFile().length(), 4096) * 4096)
                    .sum();
        }
    }

    private static List<ChunkSnapshot> loadChunks(ChunkCache cache, ByteString worldId, int chunkCount) {
        List<Coordinates> chunks = IntStream.range(0, chunkCount)
                .mapToObj(chunkX -> new Coordinates(chunkX, 0))
                .toList();
        return cache.loadChunks(worldId, chunks).join();
    }

    private static ChunkSnapshot createChunk(int chunkX, long version) {
        byte[] terrain = new byte[5000];
        new SplittableRandom(1000 * version + chunkX).nextBytes(terrain);
        return ChunkSnapshot.newBuilder()
                .setChunkX(chunkX)
                .setVersion(version)
                .setTerrain(ByteString.copyFrom(terrain))
                .addBlockChanges(chunkX)
                .build();
    }
}
