package dev.wildhearth.runtime.os;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the heap's pages in the background, by atomically adding 0 to a word of each. The JVM's {@code AlwaysPreTouch}
 * would prolong each restart by about a second per GiB, and {@code madvise} would lock all mappings, which stalls
 * {@code malloc}. See journal/reconnects.md.
 */
public final class HeapReservation {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeapReservation.class);
    private static final Pattern ANONYMOUS_MAPPING =
            Pattern.compile("(?m)^(\\p{XDigit}+)-(\\p{XDigit}+) rw-p 0+ 00:00 0");
    private static final VarHandle WORD = ValueLayout.JAVA_INT.varHandle();
    private static final long PAGE_BYTES = 4 << 10;

    private HeapReservation() {}

    public static void startReservation() {
        BackgroundThreads.startThread("heap-reservation", () -> {
            try {
                populateHeap();
            } catch (IOException e) {
                LOGGER.warn("cannot reserve the heap, so its pages are committed on first use: cause={}", e.toString());
            }
        });
    }

    @SuppressWarnings("restricted")
    private static void populateHeap() throws IOException {
        MemoryUsage usage = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
        // Touching a page that a shrinking heap has unmapped would crash the process.
        if (usage.getInit() < usage.getMax()) {
            throw new IOException("the heap has no fixed size: initial_bytes=%d max_bytes=%d"
                    .formatted(usage.getInit(), usage.getMax()));
        }
        long address = findMapping(Files.readString(Path.of("/proc/self/maps")), usage.getInit());
        MemorySegment heap = MemorySegment.ofAddress(address).reinterpret(usage.getInit());
        for (long offset = 0; offset < heap.byteSize(); offset += PAGE_BYTES) {
            int _ = (int) WORD.getAndAdd(heap, offset, 0);
        }
    }

    /** Returns the address of the only writable anonymous mapping of exactly {@code sizeBytes}. */
    static long findMapping(String mappings, long sizeBytes) throws IOException {
        List<Long> addresses = ANONYMOUS_MAPPING
                .matcher(mappings)
                .results()
                .filter(mapping -> parseAddress(mapping, 2) - parseAddress(mapping, 1) == sizeBytes)
                .map(mapping -> parseAddress(mapping, 1))
                .toList();
        if (addresses.size() != 1) {
            throw new IOException("cannot identify the heap's mapping: size_bytes=%d match_count=%d"
                    .formatted(sizeBytes, addresses.size()));
        }
        return addresses.getFirst();
    }

    private static long parseAddress(MatchResult mapping, int group) {
        return Long.parseUnsignedLong(mapping.group(group), 16);
    }
}
