package dev.wildhearth.gateway.view;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    /** A reader that lacks more attachments than this may need a snapshot. One edit's always fit. */
    private static final int MAX_ATTACHMENT_BYTES = 128 << 10;

    /** Whole fields of a frame that follow the change at {@code offset}. */
    private record Attachment(long offset, byte[] fields) {}

    private final T subject;
    private final int chunkX;
    private final int chunkZ;

    /** The first {@code currentReaderCount} elements are the readers that have read everything. */
    @SuppressWarnings("unchecked")
    private @Nullable ChangeReader<T>[] currentReaders = (ChangeReader<T>[]) new ChangeReader<?>[1];

    private int currentReaderCount;

    /** The number of other readers. While it is 0, no change is retained. */
    private int laggingReaderCount;

    /**
     * The first {@code size} bytes are those from {@code startOffset} of the log. The next {@code trailerSize} are the
     * fields that identify the subject and its latest version, so a reader's message is one range.
     */
    private byte[] buffer = EMPTY;

    private int size;
    private int trailerSize;
    private long startOffset;
    private long position;

    /** Allocated with the first one. */
    private @Nullable List<Attachment> attachments;

    private int attachmentBytes;

    /** Keeps the compiler from removing the reads that only load the processor's cache. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    /** Creates a log whose changes are never distant. */
    ChangeLog(T subject) {
        this(subject, 0, 0);
    }

    ChangeLog(T subject, int chunkX, int chunkZ) {
        this.subject = subject;
        this.chunkX = chunkX;
        this.chunkZ = chunkZ;
    }

    /** Returns the larger of the two coordinate differences, in chunks. */
    int computeDistance(int centerX, int centerZ) {
        return Math.max(Math.abs(chunkX - centerX), Math.abs(chunkZ - centerZ));
    }

    T getSubject() {
        return subject;
    }

    boolean hasReaders() {
        return laggingReaderCount > 0 || currentReaderCount > 0;
    }

    /** Appends the repeated fields {@code changes}, committed at {@code logPosition}. The log must have readers. */
    void append(byte[] trailer, byte[] changes, long logPosition) {
        notifyReaders();
        if (size > 2 * RETAINED_BYTES) {
            buffer = Arrays.copyOfRange(buffer, size - RETAINED_BYTES, size);
            startOffset += size - RETAINED_BYTES;
            size = RETAINED_BYTES;
        }
        int requiredBytes = size + changes.length + trailer.length;
        if (requiredBytes > buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, requiredBytes));
        }
        System.arraycopy(changes, 0, buffer, size, changes.length);
        size += changes.length;
        System.arraycopy(trailer, 0, buffer, size, trailer.length);
        trailerSize = trailer.length;
        position = logPosition;
    }

    /** Like {@link #append}, for nonempty {@code changes} whose readers also get the encoded frame {@code fields}. */
    void appendWithAttachment(byte[] trailer, byte[] changes, byte[] fields, long logPosition) {
        if (fields.length > 0) {
            if (attachmentBytes > MAX_ATTACHMENT_BYTES) {
                discardChanges();
            }
            if (attachments == null) {
                attachments = new ArrayList<>();
            }
            attachments.add(new Attachment(startOffset + size, fields));
            attachmentBytes += fields.length;
        }
        append(trailer, changes, logPosition);
    }

    /** Records a gap, after which every present reader needs a snapshot. */
    void invalidate() {
        notifyReaders();
        discardChanges();
        startOffset++;
    }

    void addReader(ChangeReader<T> reader) {
        if (currentReaderCount == currentReaders.length) {
            currentReaders = Arrays.copyOf(currentReaders, 2 * currentReaderCount + 1);
        }
        currentReaders[currentReaderCount++] = reader;
    }

    void removeCurrentReader(ChangeReader<T> reader) {
        for (int index = 0; index < currentReaderCount; index++) {
            if (reader.equals(currentReaders[index])) {
                currentReaders[index] = currentReaders[--currentReaderCount];
                currentReaders[currentReaderCount] = null;
                return;
            }
        }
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
        frame.appendField(fieldNumber, buffer, startIndex, size + trailerSize - startIndex);
        if (attachments != null) {
            for (Attachment attachment : attachments) {
                if (attachment.offset() >= offset) {
                    frame.appendRaw(attachment.fields(), 0, attachment.fields().length);
                }
            }
        }
        frame.includePosition(position);
        return true;
    }

    /** Loads the arrays into the processor's cache. The result is meaningless. */
    int prefetchArrays() {
        return buffer.length + currentReaders.length;
    }

    private void notifyReaders() {
        // Without unpredictable branches, the cache misses of all readers overlap.
        for (int index = 0; index < currentReaderCount; index++) {
            prefetchSum += requireNonNull(currentReaders[index]).prefetchNotification();
        }
        for (int index = 0; index < currentReaderCount; index++) {
            requireNonNull(currentReaders[index]).onFirstChange(this, startOffset + size);
            currentReaders[index] = null;
        }
        laggingReaderCount += currentReaderCount;
        currentReaderCount = 0;
    }

    private void discardChanges() {
        startOffset += size;
        size = 0;
        buffer = EMPTY;
        attachments = null;
        attachmentBytes = 0;
    }
}
