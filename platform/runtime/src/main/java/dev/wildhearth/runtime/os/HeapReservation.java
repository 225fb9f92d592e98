package dev.wildhearth.runtime.os;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the heap's pages shortly before the collector first uses them, by atomically adding 0 to a word of each. In a
 * virtual machine, the first touch of a huge page can stop an event loop for 12 ms. The JVM's {@code AlwaysPreTouch} would
 * hold the whole heap and prolong each restart, and {@code madvise} would lock all mappings, which stalls {@code malloc}.
 * See journal/design/garbage-collectors.md.
 */
public final class HeapReservation {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeapReservation.class);
    private static final Path MAPPINGS_FILE = Path.of("/proc/self/maps");
    private static final Pattern ANONYMOUS_MAPPING =
            Pattern.compile("(?m)^(\\p{XDigit}+)-(\\p{XDigit}+) rw-p 0+ 00:00 0");

    /** The JVM maps a heap with compressed references below this address, and {@code malloc} maps far above it. */
    private static final long MAX_END_ADDRESS = 32L << 30;

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    private HeapReservation() {}

    /** Has no effect unless the heap is Shenandoah's and has a fixed size, since an unmapped page would crash the process. */
    public static void startReservation() {
        BackgroundThreads.startThread("heap-reservation", () -> {
            long heapBytes = Long.parseLong(readOption("MaxHeapSize"));
            if (Files.exists(MAPPINGS_FILE)
                    && Boolean.parseBoolean(readOption("UseShenandoahGC"))
                    && Long.parseLong(readOption("MinHeapSize")) == heapBytes) {
                try {
                    followUsage(heapBytes);
                } catch (IOException | InterruptedException e) {
                    LOGGER.warn(
                            "cannot reserve the heap, so its pages are committed on first use: cause={}", e.toString());
                }
            }
        });
    }

    @SuppressWarnings("restricted")
    private static void followUsage(long heapBytes) throws IOException, InterruptedException {
        MemorySegment heap = MemorySegment.ofAddress(findHeapAddress(Files.readString(MAPPINGS_FILE), heapBytes))
                .reinterpret(heapBytes);
        // Shenandoah allocates from either end, and changes between them.
        List<HeapEnd> ends = List.of(HeapEnd.createLowEnd(heap), HeapEnd.createHighEnd(heap));
        while (ends.stream().mapToLong(HeapEnd::getCommittedBytes).sum() < heapBytes) {
            ends.forEach(HeapEnd::commitMargin);
            Thread.sleep(CHECK_INTERVAL);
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

    private static String readOption(String name) {
        return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption(name)
                .getValue();
    }

    private static long parseAddress(MatchResult mapping, int group) {
        return Long.parseUnsignedLong(mapping.group(group), 16);
    }
}
