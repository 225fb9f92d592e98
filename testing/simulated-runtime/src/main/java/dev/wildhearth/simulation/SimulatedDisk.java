package dev.wildhearth.simulation;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.runtime.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** An in-memory directory with the weakest behaviour that {@link Disk} allows. */
public final class SimulatedDisk implements Disk {
    /** A copy of every file's contents. */
    public record Image(SortedMap<String, byte[]> files) {}

    /** Unwinds a task whose process has been killed. */
    private static final class KilledError extends Error {
        private static final long serialVersionUID = 1;

        KilledError() {
            super("process was killed", null, false, false);
        }
    }

    private static final int MAX_OPERATIONS_BEFORE_KILL = 8;

    private final RandomGenerator random;
    private final SortedMap<String, Inode> files = new TreeMap<>();
    private final SortedMap<String, Inode> durableFiles = new TreeMap<>();
    private final List<Consumer<Map<String, Inode>>> unsyncedDirectoryChanges = new ArrayList<>();
    private long capacityBytes = Long.MAX_VALUE;
    private long syncDelayNanos = 500_000;
    private long syncCount;
    private long remainingOperationCount = Long.MAX_VALUE;

    public SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    @Override
    public File openFile(String name) {
        Inode existingInode = files.get(name);
        if (existingInode != null) {
            return new OpenFile(name, existingInode);
        }
        var inode = new Inode(new byte[0]);
        changeDirectory(directory -> directory.put(name, inode));
        return new OpenFile(name, inode);
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        Inode inode = files.get(sourceName);
        if (inode == null) {
            throw new NoSuchFileException(sourceName);
        }
        changeDirectory(directory -> {
            directory.values().remove(inode);
            directory.put(targetName, inode);
        });
    }

    @Override
    public void deleteFile(String name) {
        changeDirectory(directory -> directory.remove(name));
    }

    @Override
    public void syncDirectory() {
        beginOperation();
        syncCount++;
        unsyncedDirectoryChanges.forEach(change -> change.accept(durableFiles));
        unsyncedDirectoryChanges.clear();
    }

    /** Undoes a random subset of the unsynced directory changes, and drops or tears unsynced writes. */
    public void losePower() {
        unsyncedDirectoryChanges.removeIf(_ -> random.nextBoolean());
        syncDirectory();
        files.clear();
        files.putAll(durableFiles);
        files.values().forEach(inode -> inode.losePower(random));
    }

    /** Returns the names of the files that survive any power loss, unless they are deleted. */
    public List<String> listDurableFiles() {
        return List.copyOf(durableFiles.keySet());
    }

    public Image copyImage() {
        var contents = new TreeMap<String, byte[]>();
        files.forEach((name, inode) -> contents.put(name, inode.readRange(0, inode.getSize())));
        return new Image(contents);
    }

    /** Replaces all files. The node must be stopped. */
    public void restoreImage(Image image) {
        wipe();
        image.files().forEach((name, contents) -> files.put(name, new Inode(contents.clone())));
        durableFiles.putAll(files);
    }

    /** Deletes all files. The node must be stopped. */
    public void wipe() {
        files.clear();
        durableFiles.clear();
        unsyncedDirectoryChanges.clear();
    }

    /** Flips one bit of the byte at {@code offset}. */
    public void corruptByte(String name, int offset) {
        requireNonNull(files.get(name), () -> "no such file: name=" + name).flipBit(offset, random.nextInt(Byte.SIZE));
    }

    /** Flips one bit of a random non-empty file, and returns that file's name. */
    public Optional<String> corruptRandomByte() {
        var candidates = files.entrySet().stream()
                .filter(file -> file.getValue().getSize() > 0)
                .toList();
        if (candidates.isEmpty()) {
            return Optional.empty();
        }
        var file = candidates.get(random.nextInt(candidates.size()));
        corruptByte(file.getKey(), random.nextInt(file.getValue().getSize()));
        return Optional.of(file.getKey());
    }

    /** Limits the total size of all files. A write that exceeds it is stored in part and fails. */
    public void setCapacityBytes(long newCapacityBytes) {
        capacityBytes = newCapacityBytes;
    }

    public long getUsedBytes() {
        return files.values().stream().mapToLong(Inode::getSize).sum();
    }

    /** Sets how long each sync occupies its blocking executor. The default is 0.5 ms. */
    public void setSyncDelay(Duration delay) {
        syncDelayNanos = delay.toNanos();
    }

    public long getSyncCount() {
        return syncCount;
    }

    long getSyncDelayNanos() {
        return syncDelayNanos;
    }

    /** Runs {@code task} up to a random disk operation, or not at all. */
    void runUntilKilled(Supplier<?> task) {
        // Most tasks are one write and one sync, so small counts are more likely.
        remainingOperationCount = random.nextInt(random.nextInt(2, MAX_OPERATIONS_BEFORE_KILL + 1));
        try {
            if (remainingOperationCount > 0) {
                var _ = task.get();
            }
        } catch (KilledError _) {
            // The remaining operations of the task never happen.
        } finally {
            remainingOperationCount = Long.MAX_VALUE;
        }
    }

    private void beginOperation() {
        if (remainingOperationCount-- <= 0) {
            throw new KilledError();
        }
    }

    private void changeDirectory(Consumer<Map<String, Inode>> change) {
        beginOperation();
        change.accept(files);
        unsyncedDirectoryChanges.add(change);
    }

    private final class OpenFile implements File {
        private final String name;
        private final Inode inode;
        private boolean isClosed;

        OpenFile(String name, Inode inode) {
            this.name = name;
            this.inode = inode;
        }

        @Override
        public long getSize() throws IOException {
            return getInode().getSize();
        }

        @Override
        public byte[] read(long offset, int length) throws IOException {
            if (offset + length > getSize()) {
                throw new EOFException("read exceeds the file: name=%s offset=%d length=%d size=%d"
                        .formatted(name, offset, length, getSize()));
            }
            return inode.readRange((int) offset, (int) offset + length);
        }

        @Override
        public void write(long offset, ByteBuffer data) throws IOException {
            Objects.checkIndex(offset, getSize() + 1);
            beginOperation();
            long writableBytes = capacityBytes == Long.MAX_VALUE
                    ? Long.MAX_VALUE
                    : getSize() - offset + Math.max(0, capacityBytes - getUsedBytes());
            byte[] bytes = new byte[(int) Math.min(data.remaining(), writableBytes)];
            data.get(bytes);
            inode.writeBytes((int) offset, bytes);
            if (data.hasRemaining()) {
                throw new IOException("No space left on device");
            }
        }

        @Override
        public void truncate(long size) throws IOException {
            beginOperation();
            getInode().truncate(Math.toIntExact(size));
        }

        @Override
        public void sync() throws IOException {
            beginOperation();
            syncCount++;
            getInode().sync();
        }

        @Override
        public void close() {
            isClosed = true;
        }

        private Inode getInode() throws IOException {
            if (isClosed) {
                throw new IOException("file is closed: name=" + name);
            }
            return inode;
        }
    }
}
