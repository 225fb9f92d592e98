package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.RecordCursor;
import dev.wildhearth.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replicated: one partition's retained records, in append-only pages. Written bytes never change, so a snapshot shares
 * the pages, and the feed copies ranges without parsing them. A record never spans pages. A restored page is a range
 * of its snapshot part, which the consensus layer keeps in memory too.
 */
@SuppressWarnings("ReferenceEquality") // An array's identity names its page.
final class RecordPages {
    private static final int PAGE_BYTES = 16 << 10;
    private static final byte[] NO_BYTES = new byte[0];

    /** A reader's progress. The page and offset only save a scan, so a cursor survives truncation and restores. */
    static final class Cursor {
        private long position;

        /** The bytes of the page that was open at the last read, if that read reached it. */
        private byte @Nullable [] pageBytes;

        private int offset;

        /** Reads the records after {@code position}. */
        Cursor(long position) {
            this.position = position;
        }

        long getPosition() {
            return position;
        }
    }

    /** The written range of a page, which ends with the record at {@code lastPosition}. */
    record PageSnapshot(int partition, long lastPosition, byte[] bytes, int offset, int length) {}

    private record ClosedPage(long lastPosition, byte[] bytes, int offset, int length) {}

    private final List<ClosedPage> closedPages = new ArrayList<>();

    // The open page, which follows the closed ones. It is not an object, because each append would miss the CPU cache.
    private byte[] openBytes = NO_BYTES;
    /** Is positive exactly if the open page is a range of a snapshot part, which must not be written. */
    private int openOffset;

    private int openLength;
    private long lastPosition;

    /** The position of the last dropped record. A copy at this position or later can catch up from the pages. */
    private long truncatedPosition;

    /** Is 0 exactly if {@code openLength} is. */
    private long retainedBytes;

    RecordPages(long truncatedPosition) {
        this.truncatedPosition = truncatedPosition;
    }

    long getTruncatedPosition() {
        return truncatedPosition;
    }

    long getRetainedBytes() {
        return retainedBytes;
    }

    /** Appends a record that consists of {@code header} and a range of {@code source}. */
    void appendRecord(long position, ByteWriter header, byte[] source, int offset, int length) {
        int recordBytes = header.size() + length;
        // Page boundaries decide truncation and so decisions. They depend on lengths only, which a snapshot preserves.
        if (openLength + recordBytes > PAGE_BYTES) {
            openPage(new byte[Math.max(PAGE_BYTES, recordBytes)]);
        } else if (openOffset > 0 || openBytes.length < PAGE_BYTES) {
            openBytes = Arrays.copyOfRange(openBytes, openOffset, openOffset + PAGE_BYTES);
            openOffset = 0;
        }
        System.arraycopy(header.getBuffer(), 0, openBytes, openLength, header.size());
        System.arraycopy(source, offset, openBytes, openLength + header.size(), length);
        extendOpenPage(position, recordBytes);
    }

    /** Drops the pages that have no record after {@code position}. */
    void truncateThrough(long position) {
        if (lastPosition <= position) {
            openPage(NO_BYTES);
        }
        List<ClosedPage> droppedPages = closedPages.subList(0, findPageIndexAfter(position));
        for (ClosedPage page : droppedPages) {
            retainedBytes -= page.length();
            truncatedPosition = page.lastPosition();
        }
        droppedPages.clear();
    }

    /** Treats all records up to {@code position}, which is beyond the last one, as dropped. */
    void skipThrough(long position) {
        truncateThrough(position);
        truncatedPosition = position;
    }

    boolean isTruncatedAfter(Cursor cursor) {
        return cursor.position < truncatedPosition;
    }

    boolean hasRecordsAfter(Cursor cursor) {
        return openLength > 0 && lastPosition > cursor.position;
    }

    /** Returns the next records, up to the end of their page. Requires {@link #hasRecordsAfter}. */
    byte[] readRecords(Cursor cursor) {
        int startOffset = cursor.offset;
        if (cursor.pageBytes != openBytes) {
            int pageIndex = findPageIndexAfter(cursor.position);
            if (pageIndex < closedPages.size()) {
                return readClosedPage(cursor, closedPages.get(pageIndex));
            }
            startOffset = findOffsetAfter(openBytes, openOffset, openLength, cursor.position);
        }
        cursor.position = lastPosition;
        // An idle cursor must not keep an oversized page or a snapshot part in memory after its truncation.
        cursor.pageBytes = openOffset == 0 && openLength < PAGE_BYTES ? openBytes : null;
        cursor.offset = openLength;
        return Arrays.copyOfRange(openBytes, startOffset, openOffset + openLength);
    }

    void capturePages(int partition, Consumer<PageSnapshot> consumer) {
        for (ClosedPage page : closedPages) {
            consumer.accept(
                    new PageSnapshot(partition, page.lastPosition(), page.bytes(), page.offset(), page.length()));
        }
        if (openLength > 0) {
            consumer.accept(new PageSnapshot(partition, lastPosition, openBytes, openOffset, openLength));
        }
    }

    /** Adds a range of {@code part} without copying it. {@code offset} is positive, because a header precedes each page. */
    void restorePage(long lastRecordPosition, byte[] part, int offset, int length) {
        openPage(part);
        openOffset = offset;
        extendOpenPage(lastRecordPosition, length);
    }

    private void openPage(byte[] bytes) {
        if (openLength > 0) {
            boolean isSparse = openOffset == 0 && openBytes.length - openLength > PAGE_BYTES / 8;
            closedPages.add(new ClosedPage(
                    lastPosition, isSparse ? Arrays.copyOf(openBytes, openLength) : openBytes, openOffset, openLength));
        }
        openBytes = bytes;
        openOffset = 0;
        openLength = 0;
    }

    private void extendOpenPage(long position, int byteCount) {
        openLength += byteCount;
        retainedBytes += byteCount;
        lastPosition = position;
    }

    private int findPageIndexAfter(long position) {
        int highIndex = closedPages.size();
        // A reader that is caught up needs one of the last pages, and a search would miss the CPU cache at every step.
        int lowIndex = highIndex > 1 && closedPages.get(highIndex - 2).lastPosition() <= position ? highIndex - 1 : 0;
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            if (closedPages.get(middleIndex).lastPosition() > position) {
                highIndex = middleIndex;
            } else {
                lowIndex = middleIndex + 1;
            }
        }
        return lowIndex;
    }

    private static byte[] readClosedPage(Cursor cursor, ClosedPage page) {
        int startOffset = cursor.pageBytes == page.bytes()
                ? cursor.offset
                : findOffsetAfter(page.bytes(), page.offset(), page.length(), cursor.position);
        cursor.position = page.lastPosition();
        cursor.pageBytes = null;
        return Arrays.copyOfRange(page.bytes(), startOffset, page.offset() + page.length());
    }

    private static int findOffsetAfter(byte[] pageBytes, int pageOffset, int length, long position) {
        var records = new RecordCursor(pageBytes, pageOffset, length);
        int offset = pageOffset;
        while (records.readNext() && records.getPosition() <= position) {
            offset = records.getEndOffset();
        }
        return offset;
    }
}
