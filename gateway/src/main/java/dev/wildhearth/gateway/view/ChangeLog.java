package dev.wildhearth.gateway.view;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The encoded recent changes of one chunk, container or inventory. Each change is encoded once, and each reader copies
 * the suffix that it lacks. A reader is notified only of the first change after its last read, so the cost of a change
 * does not grow with the number of readers.
 *
 * @param <T> what the changes belong to
 */
final class ChangeLog<T> {
    /** A reader that is further behind than this may need a snapshot. */
    private static final int RETAINED_BYTES = 32 << 10;

    private static final byte[] EMPTY = new byte[0];

    private final T subject;

    /** The readers that have read everything. */
    private final List<ChangeReader<T>> currentReaders = new ArrayList<>(0);

    /** The number of other readers. While it is 0, no change is retained. */
    private int laggingReaderCount;

    /** The fields that identify the subject and its latest version. */
    private byte[] header = EMPTY;

    /** The first {@code size} bytes are those from {@code startOffset} of the log. */
    private byte[] buffer = EMPTY;

    private int size;
    private long startOffset;
    private long position;

    ChangeLog(T subject) {
        this.subject = subject;
    }

    T getSubject() {
        return subject;
    }

    boolean hasReaders() {
        return laggingReaderCount > 0 || !currentReaders.isEmpty();
    }

    /** Appends the repeated fields {@code changes}, committed at {@code logPosition}. The log must have readers. */
    void append(byte[] newHeader, byte[] changes, long logPosition) {
        notifyReaders();
        if (size > 2 * RETAINED_BYTES) {
            buffer = Arrays.copyOfRange(buffer, size - RETAINED_BYTES, size);
            startOffset += size - RETAINED_BYTES;
            size = RETAINED_BYTES;
        }
        if (size + changes.length > buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, size + changes.length));
        }
        System.arraycopy(changes, 0, buffer, size, changes.length);
        size += changes.length;
        header = newHeader;
        position = logPosition;
    }

    /** Records a gap, after which every present reader needs a snapshot. */
    void invalidate() {
        notifyReaders();
        discardChanges();
        startOffset++;
    }

    void addReader(ChangeReader<T> reader) {
        currentReaders.add(reader);
    }

    void removeCurrentReader(ChangeReader<T> reader) {
        currentReaders.remove(reader);
    }

    void removeLaggingReader() {
        if (--laggingReaderCount == 0) {
            discardChanges();
        }
    }

    /** Writes all changes from {@code offset} as one message. Returns false if some of them are no longer retained. */
    boolean tryWriteChanges(FrameBuilder frame, int fieldNumber, long offset) {
        if (offset < startOffset) {
            return false;
        }
        int startIndex = (int) (offset - startOffset);
        frame.appendMessage(fieldNumber, header, buffer, startIndex, size - startIndex);
        frame.includePosition(position);
        return true;
    }

    private void notifyReaders() {
        for (ChangeReader<T> reader : currentReaders) {
            reader.onFirstChange(this, startOffset + size);
        }
        laggingReaderCount += currentReaders.size();
        currentReaders.clear();
    }

    private void discardChanges() {
        startOffset += size;
        size = 0;
        buffer = EMPTY;
        header = EMPTY;
    }
}
