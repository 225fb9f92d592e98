package dev.wildhearth.runtime.disk;

import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.Metrics;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** The regular files of an existing directory. */
public final class FileDisk implements Disk {
    /** The JDK keeps a direct buffer per thread, as large as the largest heap buffer that the thread transferred. */
    private static final int MAX_TRANSFER_BYTES = 1 << 20;

    private final Path directory;
    private final Metrics.Counter writtenBytes;

    public FileDisk(Path directory) {
        this(directory, _ -> {});
    }

    public FileDisk(Path directory, Metrics.Counter writtenBytes) {
        this.writtenBytes = writtenBytes;
        this.directory = directory;
    }

    @Override
    public File openFile(String name) throws IOException {
        Path path = directory.resolve(name);
        return new ChannelFile(
                path,
                FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
                writtenBytes);
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.filter(Files::isRegularFile)
                    .map(path -> path.getFileName().toString())
                    .sorted()
                    .toList();
        }
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        Files.move(directory.resolve(sourceName), directory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
    }

    @Override
    public void syncDirectory() throws IOException {
        DurableFiles.syncPath(directory);
    }

    private record ChannelFile(Path path, FileChannel channel, Metrics.Counter writtenBytes) implements File {
        @Override
        public long getSize() throws IOException {
            return channel.size();
        }

        @Override
        public byte[] read(long offset, int length) throws IOException {
            byte[] bytes = new byte[length];
            int readBytes = 0;
            while (readBytes < length) {
                int byteCount = channel.read(
                        ByteBuffer.wrap(bytes, readBytes, Math.min(length - readBytes, MAX_TRANSFER_BYTES)),
                        offset + readBytes);
                if (byteCount < 0) {
                    throw new EOFException(
                            "read exceeds the file: path=%s offset=%d length=%d".formatted(path, offset, length));
                }
                readBytes += byteCount;
            }
            return bytes;
        }

        @Override
        public void write(long offset, ByteBuffer data) throws IOException {
            long nextOffset = offset;
            while (data.hasRemaining()) {
                int byteCount = channel.write(
                        data.slice(data.position(), Math.min(data.remaining(), MAX_TRANSFER_BYTES)), nextOffset);
                data.position(data.position() + byteCount);
                nextOffset += byteCount;
                writtenBytes.add(byteCount);
            }
        }

        @Override
        public void truncate(long size) throws IOException {
            channel.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            // This is fdatasync, which also covers the size.
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
