package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.LeaseJournalEntry;
import dev.wildhearth.cluster.lock.LockAdminProtocol.JournalPage;
import dev.wildhearth.cluster.lock.LockAdminProtocol.ReadJournal;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/**
 * The lease journal's segment files. A segment is a sequence of blocks: length, CRC32C, entries. Its
 * name has the format version. Each process start and each failed write begins a new segment, so a torn block hides no
 * later entry. The oldest segments are deleted to keep the size limit, which one block may exceed.
 */
final class JournalFiles {
    private static final String NAME_PREFIX = "lease-journal-v1-";
    private static final Pattern NAME_PATTERN = Pattern.compile(NAME_PREFIX + "\\d{1,18}");
    private static final Codec<List<LeaseJournalEntry>> BLOCK_CODEC =
            Codecs.createListCodec(Codecs.derive(LeaseJournalEntry.class));
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int TARGET_PAGE_BYTES = 256 << 10;
    private static final int FULL_SEGMENT_COUNT = 8;

    private final Disk disk;
    private final long maxBytes;
    private final long segmentBytes;
    private long segmentNumber;

    /** The size of the current segment, or 0 if the next block starts a new one. */
    private long writeOffset;

    JournalFiles(Disk disk, long maxBytes) {
        this.disk = disk;
        this.maxBytes = maxBytes;
        segmentBytes = maxBytes / FULL_SEGMENT_COUNT;
    }

    synchronized void appendBlock(List<LeaseJournalEntry> entries) throws IOException {
        byte[] payload = BLOCK_CODEC.encode(entries);
        int blockBytes = HEADER_BYTES + payload.length;
        long offset = writeOffset + blockBytes > segmentBytes ? 0 : writeOffset;
        writeOffset = 0;
        if (offset == 0) {
            startSegment();
        }
        try (Disk.File file = disk.openFile(NAME_PREFIX + segmentNumber)) {
            file.write(
                    offset,
                    ByteBuffer.allocate(blockBytes)
                            .putInt(payload.length)
                            .putInt(computeChecksum(payload))
                            .put(payload)
                            .flip());
            file.sync();
        }
        writeOffset = offset + blockBytes;
    }

    synchronized JournalPage readPage(ReadJournal request) throws IOException {
        var entries = new ArrayList<LeaseJournalEntry>();
        int pageBytes = 0;
        for (long number : listSegments().tailSet(request.segmentNumber())) {
            try (Disk.File file = disk.openFile(NAME_PREFIX + number)) {
                long offset = number == request.segmentNumber() ? request.offset() : 0;
                for (byte[] payload = readBlock(file, offset); payload.length > 0; payload = readBlock(file, offset)) {
                    entries.addAll(BLOCK_CODEC.decode(payload));
                    offset += HEADER_BYTES + payload.length;
                    pageBytes += payload.length;
                    if (pageBytes >= TARGET_PAGE_BYTES) {
                        return new JournalPage(entries, Optional.of(new ReadJournal(number, offset)));
                    }
                }
            }
        }
        return new JournalPage(entries, Optional.empty());
    }

    private void startSegment() throws IOException {
        NavigableSet<Long> numbers = listSegments();
        segmentNumber = numbers.isEmpty() ? 1 : numbers.last() + 1;
        long reservedBytes = segmentBytes;
        for (long number : numbers.descendingSet()) {
            try (Disk.File file = disk.openFile(NAME_PREFIX + number)) {
                reservedBytes += file.getSize();
                if (file.getSize() > 0 && reservedBytes <= maxBytes) {
                    continue;
                }
            }
            disk.deleteFile(NAME_PREFIX + number);
        }
    }

    private NavigableSet<Long> listSegments() throws IOException {
        return disk.listFiles().stream()
                .filter(NAME_PATTERN.asMatchPredicate())
                .map(name -> Long.valueOf(name.substring(NAME_PREFIX.length())))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns the payload at {@code offset}, which is empty at the end of the file and for a damaged block. */
    private static byte[] readBlock(Disk.File file, long offset) throws IOException {
        long availableBytes = file.getSize() - offset;
        if (availableBytes > HEADER_BYTES) {
            ByteBuffer header = ByteBuffer.wrap(file.read(offset, HEADER_BYTES));
            int length = header.getInt();
            if (length > 0 && length <= availableBytes - HEADER_BYTES) {
                byte[] payload = file.read(offset + HEADER_BYTES, length);
                if (computeChecksum(payload) == header.getInt()) {
                    return payload;
                }
            }
        }
        return new byte[0];
    }

    private static int computeChecksum(byte[] payload) {
        var checksum = new CRC32C();
        checksum.update(payload);
        return (int) checksum.getValue();
    }
}
