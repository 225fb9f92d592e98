package dev.wildhearth.client.disk;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.cache.ChunkCache;
import dev.wildhearth.protocol.ChunkSnapshot;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link ChunkCache} with one file per chunk, which evicts the least recently used. Any number of clients, processes
 * and worlds may share its directory without locks, because a file is replaced atomically and verified when it is read.
 * Nothing is synced: a crash, a full disk or any other failure only loses chunks. Thread-safe.
 */
public final class DiskChunkCache implements ChunkCache, AutoCloseable {
    public static final long MIN_SIZE_BYTES = 1 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(DiskChunkCache.class);

    /** Files count in whole blocks of the file system. */
    private static final int BLOCK_BYTES = 4096;

    /** Each eviction lists the directory, and frees this part of the limit. */
    private static final int EVICTED_SHARE_DIVISOR = 8;

    /** More than the largest view. Further chunks are not stored while the disk is behind. */
    private static final int MAX_QUEUED_WRITES = 8192;

    private record StoredFile(Path path, long sizeBytes, FileTime lastUse) {}

    private final Path directory;
    private final long maxSizeBytes;
    private final Semaphore writePermits = new Semaphore(MAX_QUEUED_WRITES);
    private final ExecutorService ioThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("wildhearth-chunk-cache").daemon().factory());

    /** What may be written before the next eviction. Confined to the I/O thread, like the next field. */
    private long writableBytes;

    private boolean hasLoggedFailure;

    /**
     * Creates {@code directory} if necessary.
     *
     * @param maxSizeBytes limit on the files; each further process that writes at the same time can add an eighth
     */
    public DiskChunkCache(Path directory, long maxSizeBytes) throws IOException {
        if (maxSizeBytes < MIN_SIZE_BYTES) {
            throw new IllegalArgumentException(
                    "maxSizeBytes must be at least %d: maxSizeBytes=%d".formatted(MIN_SIZE_BYTES, maxSizeBytes));
        }
        this.directory = Files.createDirectories(directory);
        this.maxSizeBytes = maxSizeBytes;
    }

    @Override
    public CompletableFuture<List<ChunkSnapshot>> loadChunks(ByteString worldId, List<Coordinates> chunks) {
        try {
            return CompletableFuture.supplyAsync(
                    () -> chunks.stream()
                            .map(chunk -> readFile(ChunkFile.formatName(worldId, chunk.chunkX(), chunk.chunkZ())))
                            .flatMap(Optional::stream)
                            .toList(),
                    ioThread);
        } catch (RejectedExecutionException _) {
            return CompletableFuture.completedFuture(List.of());
        }
    }

    @Override
    public void storeChunk(ByteString worldId, ChunkSnapshot chunk) {
        if (writePermits.tryAcquire()) {
            try {
                ioThread.execute(() -> {
                    writePermits.release();
                    writeFile(ChunkFile.formatName(worldId, chunk.getChunkX(), chunk.getChunkZ()), chunk);
                });
            } catch (RejectedExecutionException _) {
                writePermits.release();
            }
        }
    }

    /** Finishes the queued writes. Close the clients first, since they store their changed chunks when they close. */
    @Override
    public void close() {
        ioThread.close();
    }

    private Optional<ChunkSnapshot> readFile(String name) {
        Path file = directory.resolve(name);
        Optional<ChunkSnapshot> chunk = Optional.empty();
        try (InputStream input = Files.newInputStream(file)) {
            chunk = ChunkFile.decodeChunk(name, input.readNBytes(ChunkFile.MAX_BYTES));
            if (chunk.isPresent()) {
                markUsed(file);
            }
        } catch (NoSuchFileException _) {
            // The chunk is not cached, or another process has just evicted it.
        } catch (IOException e) {
            logFailure(e);
        }
        return chunk;
    }

    private void writeFile(String name, ChunkSnapshot chunk) {
        byte[] content = ChunkFile.encodeChunk(name, chunk);
        long sizeBytes = roundToBlocks(content.length);
        if (sizeBytes > maxSizeBytes / EVICTED_SHARE_DIVISOR) {
            return;
        }
        try {
            if (sizeBytes > writableBytes) {
                evictFiles();
            }
            writableBytes -= sizeBytes;
            Path temporaryFile = Files.createTempFile(directory, name, ".tmp");
            try {
                markUsed(Files.write(temporaryFile, content));
                Files.move(temporaryFile, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
        } catch (IOException e) {
            // The system may have removed the directory to free space. An eviction creates it again.
            writableBytes = e instanceof NoSuchFileException ? 0 : writableBytes;
            logFailure(e);
        }
    }

    private void evictFiles() throws IOException {
        List<StoredFile> files = listFiles();
        files.sort(Comparator.comparing(StoredFile::lastUse).reversed());
        long totalBytes = maxSizeBytes / EVICTED_SHARE_DIVISOR;
        for (StoredFile file : files) {
            totalBytes += file.sizeBytes();
            if (totalBytes > maxSizeBytes) {
                Files.deleteIfExists(file.path());
            }
        }
        writableBytes = maxSizeBytes / EVICTED_SHARE_DIVISOR;
    }

    private List<StoredFile> listFiles() throws IOException {
        var files = new ArrayList<StoredFile>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(
                Files.createDirectories(directory),
                path -> ChunkFile.NAME_PATTERN
                        .matcher(path.getFileName().toString())
                        .matches())) {
            for (Path path : paths) {
                try {
                    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
                    if (attributes.isRegularFile()) {
                        files.add(
                                new StoredFile(path, roundToBlocks(attributes.size()), attributes.lastModifiedTime()));
                    }
                } catch (NoSuchFileException _) {
                    // Another process has evicted or renamed it.
                }
            }
        }
        return files;
    }

    private void logFailure(IOException failure) {
        if (!hasLoggedFailure) {
            hasLoggedFailure = true;
            LOGGER.warn("the chunk cache failed, so chunks are downloaded again: directory={}", directory, failure);
        }
    }

    private static void markUsed(Path file) throws IOException {
        Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
    }

    private static long roundToBlocks(long byteCount) {
        return Math.max(1, Math.ceilDiv(byteCount, BLOCK_BYTES)) * BLOCK_BYTES;
    }
}
