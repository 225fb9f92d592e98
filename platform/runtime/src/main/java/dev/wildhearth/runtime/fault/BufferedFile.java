package dev.wildhearth.runtime.fault;

import dev.wildhearth.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A file whose writes reach the kernel only on a sync, on closing, or when the buffer is full. Thread-safe. */
final class BufferedFile implements Disk.File {
    private record Write(long offset, byte[] bytes) {}

    private static final long MAX_BUFFERED_BYTES = 16 << 20;

    private final Disk.File delegate;
    private final List<Write> bufferedWrites = new ArrayList<>();
    private long bufferedBytes;
    private long size;
    private int referenceCount;

    BufferedFile(Disk.File delegate) throws IOException {
        this.delegate = delegate;
        size = delegate.getSize();
    }

    synchronized void addReference() {
        referenceCount++;
    }

    /** Returns whether that was the last reference. */
    synchronized boolean removeReference() {
        return --referenceCount == 0;
    }

    @Override
    public synchronized long getSize() {
        return size;
    }

    @Override
    public synchronized byte[] read(long offset, int length) throws IOException {
        if (bufferedWrites.isEmpty() || offset + length > size) {
            return delegate.read(offset, length);
        }
        byte[] bytes = Arrays.copyOf(delegate.read(offset, Math.clamp(delegate.getSize() - offset, 0, length)), length);
        for (Write write : bufferedWrites) {
            long startOffset = Math.max(offset, write.offset());
            long endOffset = Math.min(offset + length, write.offset() + write.bytes().length);
            if (startOffset < endOffset) {
                System.arraycopy(
                        write.bytes(), (int) (startOffset - write.offset()), bytes, (int) (startOffset - offset), (int)
                                (endOffset - startOffset));
            }
        }
        return bytes;
    }

    @Override
    public synchronized void write(long offset, ByteBuffer data) throws IOException {
        if (bufferedBytes > MAX_BUFFERED_BYTES) {
            flushWrites();
        }
        byte[] bytes = new byte[data.remaining()];
        data.get(bytes);
        bufferedWrites.add(new Write(offset, bytes));
        bufferedBytes += bytes.length;
        size = Math.max(size, offset + bytes.length);
    }

    @Override
    public synchronized void truncate(long newSize) throws IOException {
        flushWrites();
        delegate.truncate(newSize);
        size = Math.min(size, newSize);
    }

    @Override
    public void sync() throws IOException {
        flushWrites();
        delegate.sync();
    }

    @Override
    public void close() throws IOException {
        try (delegate) {
            flushWrites();
        }
    }

    private synchronized void flushWrites() throws IOException {
        for (Write write : bufferedWrites) {
            delegate.write(write.offset(), ByteBuffer.wrap(write.bytes()));
        }
        bufferedWrites.clear();
        bufferedBytes = 0;
    }
}
