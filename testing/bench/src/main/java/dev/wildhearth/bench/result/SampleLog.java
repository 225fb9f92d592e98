package dev.wildhearth.bench.result;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.os.BackgroundThreads;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A shard's samples: a checksummed Zstandard stream of a format version and length-prefixed batches, ending with an
 * empty batch. A background thread encodes and writes, so that the bots' thread does not wait for the disk.
 */
public final class SampleLog implements Closeable {
    public static final String FILE_NAME = "samples.zst";

    private static final int FORMAT_VERSION = 2;
    private static final int BATCH_SIZE = 1024;
    private static final int MAX_QUEUED_BATCHES = 4096;
    private static final Codec<Batch> CODEC = Codecs.derive(Batch.class);

    record Batch(List<Sample> samples) {}

    private final BlockingQueue<Batch> queuedBatches = new ArrayBlockingQueue<>(MAX_QUEUED_BATCHES);
    private final CompletableFuture<Void> writer;
    private List<Sample> samples = new ArrayList<>(BATCH_SIZE);
    private boolean hasOverflowed;

    public SampleLog(Path directory) {
        writer = CompletableFuture.runAsync(
                () -> writeBatches(directory.resolve(FILE_NAME)),
                task -> BackgroundThreads.startThread("sample-writer", task));
    }

    public static void readSamples(Path directory, Consumer<Sample> consumer) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        try (var input = new DataInputStream(new ZstdInputStream(Files.newInputStream(file)))) {
            int version = input.readInt();
            if (version != FORMAT_VERSION) {
                throw new IOException("unsupported sample format: file=%s version=%d".formatted(file, version));
            }
            Batch batch;
            do {
                batch = CODEC.decode(input.readNBytes(input.readInt()));
                batch.samples().forEach(consumer);
            } while (!batch.samples().isEmpty());
        }
    }

    /** Adds a sample. Not thread-safe. */
    public void addSample(Sample sample) {
        samples.add(sample);
        if (samples.size() == BATCH_SIZE) {
            enqueueBatch();
        }
    }

    @Override
    public void close() throws IOException {
        if (!samples.isEmpty()) {
            enqueueBatch();
        }
        enqueueBatch();
        if (hasOverflowed && !writer.isCompletedExceptionally()) {
            throw new IOException(
                    "samples were dropped because the disk is too slow: maxQueuedBatches=" + MAX_QUEUED_BATCHES);
        }
        writer.join();
    }

    private void enqueueBatch() {
        hasOverflowed |= !queuedBatches.offer(new Batch(samples));
        samples = new ArrayList<>(BATCH_SIZE);
    }

    private void writeBatches(Path file) {
        try (var output =
                new DataOutputStream(new ZstdOutputStream(Files.newOutputStream(file), 1).setChecksum(true))) {
            output.writeInt(FORMAT_VERSION);
            Batch batch;
            do {
                batch = queuedBatches.take();
                byte[] encodedBatch = CODEC.encode(batch);
                output.writeInt(encodedBatch.length);
                output.write(encodedBatch);
            } while (!batch.samples().isEmpty());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (InterruptedException exception) {
            throw new IllegalStateException("interrupted while writing samples: file=" + file, exception);
        }
    }
}
