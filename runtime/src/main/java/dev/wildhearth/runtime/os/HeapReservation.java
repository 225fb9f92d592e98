package dev.wildhearth.runtime.os;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

    /** The JVM maps a heap with compressed references below this address, and {@code malloc} maps far above it. */
    private static final long MAX_END_ADDRESS = 32L << 30;

    private HeapReservation() {}

    public static void startReservation() {
        BackgroundThreads.startThread("heap-reservation", () -> {
            try {
                populateHeap();
            } catch (IOException | RuntimeException e) {
                LOGGER.warn("cannot reserve the heap, so its pages are committed on first use: cause={}", e.toString());
            }
        });
    }

    @SuppressWarnings("restricted")
    static void populateHeap() throws IOException {
        long minBytes = readSizeOption("MinHeapSize");
        long maxBytes = readSizeOption("MaxHeapSize");
        // Touching a page that a shrinking heap has unmapped would crash the process.
        if (minBytes != maxBytes) {
            throw new IOException(
                    "the heap has no fixed size: min_bytes=%d max_bytes=%d".formatted(minBytes, maxBytes));
        }
        long address = findHeapAddress(Files.readString(Path.of("/proc/self/maps")), maxBytes);
        MemorySegment heap = MemorySegment.ofAddress(address).reinterpret(maxBytes);
        for (long offset = 0; offset < heap.byteSize(); offset += PAGE_BYTES) {
            int _ = (int) WORD.getAndAdd(heap, offset, 0);
        }
    }

    /**
     * Returns the address of the only run of adjacent writable anonymous mappings that has exactly {@code sizeBytes} and
     * ends by {@link #MAX_END_ADDRESS}. Each generation of a heap may have its own mapping.
     */
    static long findHeapAddress(String mappings, long sizeBytes) throws IOException {
        List<Long> addresses = new ArrayList<>();
        Set<Long> runStartAddresses = new HashSet<>();
        long endAddress = 0;
        for (MatchResult mapping : ANONYMOUS_MAPPING.matcher(mappings).results().toList()) {
            long startAddress = parseAddress(mapping, 1);
            if (startAddress != endAddress) {
                runStartAddresses.clear();
            }
            runStartAddresses.add(startAddress);
            endAddress = parseAddress(mapping, 2);
            if (endAddress <= MAX_END_ADDRESS && runStartAddresses.contains(endAddress - sizeBytes)) {
                addresses.add(endAddress - sizeBytes);
            }
        }
        if (addresses.size() != 1) {
            throw new IOException("cannot identify the heap's mapping: size_bytes=%d match_count=%d"
                    .formatted(sizeBytes, addresses.size()));
        }
        return addresses.getFirst();
    }

    private static long readSizeOption(String name) {
        return Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption(name)
                .getValue());
    }

    private static long parseAddress(MatchResult mapping, int group) {
        return Long.parseUnsignedLong(mapping.group(group), 16);
    }
}
