package dev.wildhearth.checker;

import com.github.luben.zstd.Zstd;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Groups records into buckets in a temporary file, so that each bucket can later be processed in memory. */
final class SpillFile<T> implements AutoCloseable {
    private static final int BLOCK_BYTES = 15 << 10;
    private static final int COMPRESSION_LEVEL = 1;

    private record Block(long offset, int compressedBytes, int uncompressedBytes) {}

    /** The buffers of one thread. Its records are readable once it is closed. */
    final class Appender implements AutoCloseable {
        private final Int2ObjectMap<ByteWriter> buffers = new Int2ObjectOpenHashMap<>();

        void appendRecord(int bucketIndex, T record) {
            ByteWriter buffer = buffers.computeIfAbsent(bucketIndex, (int _) -> new ByteWriter());
            codec.write(buffer, record);
            if (buffer.size() >= BLOCK_BYTES) {
                writeBlock(bucketIndex, buffer);
            }
        }

        @Override
        public void close() {
            buffers.forEach(SpillFile.this::writeBlock);
        }
    }

    private final Codec<T> codec;
    private final FileChannel channel;
    private final AtomicLong endOffset = new AtomicLong();
    private final Map<Integer, List<Block>> blocksByBucket = new ConcurrentHashMap<>();

    SpillFile(Class<T> recordType) {
        codec = Codecs.derive(recordType);
        try {
            channel = FileChannel.open(
                    Files.createTempFile("wildhearth-checker", ".spill"),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw createSpillException(e);
        }
    }

    Appender createAppender() {
        return new Appender();
    }

    void readBucket(int bucketIndex, Consumer<T> consumer) {
        for (Block block : blocksByBucket.getOrDefault(bucketIndex, List.of())) {
            var compressed = ByteBuffer.allocate(block.compressedBytes());
            try {
                while (compressed.hasRemaining()) {
                    if (channel.read(compressed, block.offset() + compressed.position()) < 0) {
                        throw new EOFException("block=" + block);
                    }
                }
            } catch (IOException e) {
                throw createSpillException(e);
            }
            var reader = new ByteReader(Zstd.decompress(compressed.array(), block.uncompressedBytes()));
            while (reader.hasRemaining()) {
                consumer.accept(codec.read(reader));
            }
        }
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw createSpillException(e);
        }
    }

    private void writeBlock(int bucketIndex, ByteWriter buffer) {
        if (buffer.size() == 0) {
            return;
        }
        var compressed = ByteBuffer.wrap(Zstd.compress(buffer.toByteArray(), COMPRESSION_LEVEL));
        var block = new Block(endOffset.getAndAdd(compressed.remaining()), compressed.remaining(), buffer.size());
        try {
            while (compressed.hasRemaining()) {
                channel.write(compressed, block.offset() + compressed.position());
            }
        } catch (IOException e) {
            throw createSpillException(e);
        }
        blocksByBucket
                .computeIfAbsent(bucketIndex, _ -> Collections.synchronizedList(new ArrayList<>()))
                .add(block);
        buffer.clear();
    }

    private static UncheckedIOException createSpillException(IOException cause) {
        return new UncheckedIOException(
                "cannot use a temporary file: java.io.tmpdir=" + System.getProperty("java.io.tmpdir"), cause);
    }
}
