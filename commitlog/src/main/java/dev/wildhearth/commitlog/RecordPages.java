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
 * the pages, and the feed copies ranges without parsing them. A record never spans pages.
 */
final class RecordPages {
    private static final int PAGE_BYTES = 16 << 10;

    /** A reader's progress. The page and offset only save a scan, so a cursor survives truncation and restores. */
    static final class Cursor {
        private long position;
        private @Nullable Page page;
        private int offset;

        /** Reads the records after {@code position}. */
        Cursor(long position) {
            this.position = position;
        }
    }

    /** The first {@code length} bytes of a page, which end with the record at {@code lastPosition}. */
    record PageSnapshot(int partition, long lastPosition, byte[] bytes, int length) {}

    private static final class Page {
        byte[] bytes;
        int length;
        long lastPosition;

        Page(byte[] bytes) {
            this.bytes = bytes;
        }
    }

    private final List<Page> pages = new ArrayList<>();

    /** The position of the last dropped record. A copy at this position or later can catch up from the pages. */
    private long truncatedPosition;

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
        Page page = reservePage(recordBytes);
        System.arraycopy(header.getBuffer(), 0, page.bytes, page.length, header.size());
        System.arraycopy(source, offset, page.bytes, page.length + header.size(), length);
        page.length += recordBytes;
        page.lastPosition = position;
        retainedBytes += recordBytes;
    }

    /** Drops the pages that have no record after {@code position}. */
    void truncateThrough(long position) {
        List<Page> droppedPages = pages.subList(0, findPageIndexAfter(position));
        for (Page page : droppedPages) {
            retainedBytes -= page.length;
            truncatedPosition = page.lastPosition;
        }
        droppedPages.clear();
    }

    boolean isTruncatedAfter(Cursor cursor) {
        return cursor.position < truncatedPosition;
    }

    boolean hasRecordsAfter(Cursor cursor) {
        return !pages.isEmpty() && pages.getLast().lastPosition > cursor.position;
    }

    /** Returns the next records, up to the end of their page. Requires {@link #hasRecordsAfter}. */
    byte[] readRecords(Cursor cursor) {
        Page page = pages.get(findPageIndexAfter(cursor.position));
        int startOffset = page.equals(cursor.page) ? cursor.offset : findOffsetAfter(page, cursor.position);
        cursor.position = page.lastPosition;
        // An idle cursor must not keep an oversized page in memory after its truncation.
        cursor.page = page.length < PAGE_BYTES ? page : null;
        cursor.offset = page.length;
        return Arrays.copyOfRange(page.bytes, startOffset, page.length);
    }

    void capturePages(int partition, Consumer<PageSnapshot> consumer) {
        pages.forEach(page -> consumer.accept(new PageSnapshot(partition, page.lastPosition, page.bytes, page.length)));
    }

    void restorePage(long lastPosition, byte[] bytes) {
        var page = new Page(bytes);
        page.length = bytes.length;
        page.lastPosition = lastPosition;
        pages.add(page);
        retainedBytes += bytes.length;
    }

    /** Page boundaries decide truncation and so verdicts. They depend on lengths only, which a snapshot preserves. */
    private Page reservePage(int recordBytes) {
        if (!pages.isEmpty()) {
            Page lastPage = pages.getLast();
            if (lastPage.length + recordBytes <= PAGE_BYTES) {
                if (lastPage.bytes.length < PAGE_BYTES) {
                    lastPage.bytes = Arrays.copyOf(lastPage.bytes, PAGE_BYTES);
                }
                return lastPage;
            }
            if (lastPage.bytes.length - lastPage.length > PAGE_BYTES / 8) {
                lastPage.bytes = Arrays.copyOf(lastPage.bytes, lastPage.length);
            }
        }
        pages.add(new Page(new byte[Math.max(PAGE_BYTES, recordBytes)]));
        return pages.getLast();
    }

    private int findPageIndexAfter(long position) {
        int highIndex = pages.size();
        // A reader that is caught up needs the last page, and a search would miss the CPU cache at every step.
        int lowIndex = highIndex > 1 && pages.get(highIndex - 2).lastPosition <= position ? highIndex - 1 : 0;
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            if (pages.get(middleIndex).lastPosition > position) {
                highIndex = middleIndex;
            } else {
                lowIndex = middleIndex + 1;
            }
        }
        return lowIndex;
    }

    private static int findOffsetAfter(Page page, long position) {
        var records = new RecordCursor(page.bytes, page.length);
        int offset = 0;
        while (records.readNext() && records.getPosition() <= position) {
            offset = records.getEndOffset();
        }
        return offset;
    }
}
