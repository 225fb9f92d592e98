package dev.wildhearth.runtime.fault;

import dev.wildhearth.runtime.Disk;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * A disk that can be slow or full, and that keeps the unsynced writes of open files in process memory, so that SIGKILL
 * loses them as a power loss would. It does not undo directory operations or truncations.
 */
final class FaultyDisk implements Disk {
    private final Disk delegate;
    private final Map<String, BufferedFile> openFiles = new HashMap<>();
    private volatile Duration syncDelay = Duration.ZERO;
    private volatile boolean isFull;

    FaultyDisk(Disk delegate) {
        this.delegate = delegate;
    }

    void setSyncDelay(Duration delay) {
        syncDelay = delay;
    }

    /** While the disk is full, a write that would extend a file fails. */
    void setFull(boolean newIsFull) {
        isFull = newIsFull;
    }

    @Override
    public synchronized File openFile(String name) throws IOException {
        BufferedFile file = openFiles.get(name);
        if (file == null) {
            file = new BufferedFile(delegate.openFile(name));
            openFiles.put(name, file);
        }
        file.addReference();
        return new Handle(file);
    }

    @Override
    public List<String> listFiles() throws IOException {
        return delegate.listFiles();
    }

    @Override
    public synchronized void renameFile(String sourceName, String targetName) throws IOException {
        delegate.renameFile(sourceName, targetName);
        BufferedFile file = openFiles.remove(sourceName);
        openFiles.compute(targetName, (_, _) -> file);
    }

    @Override
    public synchronized void deleteFile(String name) throws IOException {
        delegate.deleteFile(name);
        openFiles.remove(name);
    }

    @Override
    public void syncDirectory() throws IOException {
        delaySync();
        delegate.syncDirectory();
    }

    private synchronized void releaseFile(BufferedFile file) throws IOException {
        if (file.removeReference()) {
            openFiles.values().remove(file);
            file.close();
        }
    }

    private void delaySync() throws IOException {
        try {
            TimeUnit.NANOSECONDS.sleep(syncDelay.toNanos());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted during the sync delay");
        }
    }

    private final class Handle implements File {
        private final BufferedFile file;
        private boolean isClosed;

        Handle(BufferedFile file) {
            this.file = file;
        }

        @Override
        public long getSize() {
            return file.getSize();
        }

        @Override
        public byte[] read(long offset, int length) throws IOException {
            return file.read(offset, length);
        }

        @Override
        public void write(long offset, ByteBuffer data) throws IOException {
            if (isFull && offset + data.remaining() > file.getSize()) {
                throw new IOException("No space left on device");
            }
            file.write(offset, data);
        }

        @Override
        public void truncate(long size) throws IOException {
            file.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            delaySync();
            file.sync();
        }

        @Override
        public void close() throws IOException {
            if (!isClosed) {
                isClosed = true;
                releaseFile(file);
            }
        }
    }
}
