package dev.wildhearth.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The contents of a simulated file, with a log of the changes since its last sync. */
final class Inode {
    /** A write of {@code newBytes} at {@code offset}, or a truncation to {@code offset} if they are null. */
    private record Change(int offset, byte @Nullable [] newBytes, byte[] oldBytes, int oldSize) {}

    private final List<Change> unsyncedChanges = new ArrayList<>();
    private byte[] contents;
    private int size;

    Inode(byte[] contents) {
        this.contents = contents;
        size = contents.length;
    }

    int getSize() {
        return size;
    }

    byte[] readRange(int startOffset, int endOffset) {
        return Arrays.copyOfRange(contents, startOffset, endOffset);
    }

    void writeBytes(int offset, byte[] bytes) {
        unsyncedChanges.add(new Change(offset, bytes, readRange(offset, Math.min(size, offset + bytes.length)), size));
        storeBytes(offset, bytes);
    }

    void truncate(int newSize) {
        if (newSize < size) {
            unsyncedChanges.add(new Change(newSize, null, readRange(newSize, size), size));
            size = newSize;
        }
    }

    void sync() {
        unsyncedChanges.clear();
    }

    void flipBit(int offset, int bitIndex) {
        contents[Objects.checkIndex(offset, size)] ^= (byte) (1 << bitIndex);
    }

    /** Independently keeps, drops or tears each unsynced change. A gap before a kept write reads as zeros. */
    void losePower(RandomGenerator random) {
        for (Change change : unsyncedChanges.reversed()) {
            storeBytes(change.offset(), change.oldBytes());
            size = change.oldSize();
        }
        for (Change change : unsyncedChanges) {
            if (random.nextBoolean()) {
                continue;
            }
            byte[] bytes = change.newBytes();
            if (bytes == null) {
                size = Math.min(size, change.offset());
            } else {
                storeBytes(
                        change.offset(),
                        random.nextBoolean() ? bytes : Arrays.copyOf(bytes, random.nextInt(bytes.length + 1)));
            }
        }
        unsyncedChanges.clear();
    }

    private void storeBytes(int offset, byte[] bytes) {
        int endOffset = offset + bytes.length;
        if (endOffset > contents.length) {
            contents = Arrays.copyOf(contents, Math.max(endOffset, contents.length * 2));
        }
        if (offset > size) {
            Arrays.fill(contents, size, offset, (byte) 0);
        }
        System.arraycopy(bytes, 0, contents, offset, bytes.length);
        size = Math.max(size, endOffset);
    }
}
