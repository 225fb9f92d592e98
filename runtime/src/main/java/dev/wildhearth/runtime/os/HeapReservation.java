package dev.wildhearth.runtime.os;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the heap's pages in the background. The JVM's {@code AlwaysPreTouch} does the same before the node starts,
 * which prolongs each restart by about a second per GiB.
 */
public final class HeapReservation {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeapReservation.class);
    private static final Pattern ANONYMOUS_MAPPING =
            Pattern.compile("(?m)^(\\p{XDigit}+)-(\\p{XDigit}+) rw-p 0+ 00:00 0");

    /** Faults pages in without changing their contents. Linux has it from version 5.14. */
    private static final int MADV_POPULATE_WRITE = 23;

    /** One huge page. The process's mappings are locked during each call. */
    private static final long SLICE_BYTES = 2 << 20;

    private HeapReservation() {}

    public static void startReservation() {
        BackgroundThreads.startThread("heap-reservation", () -> {
            try {
                populateHeap();
            } catch (Throwable failure) {
                LOGGER.warn(
                        "cannot reserve the heap, so its pages are committed on first use: cause={}",
                        failure.toString());
            }
        });
    }

    /** At start-up, no other anonymous mapping has a quarter of the heap's size. */
    private static void populateHeap() throws Throwable {
        MethodHandle madvise = CLibrary.linkFunction(
                "madvise",
                FunctionDescriptor.of(
                        ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));
        Matcher mapping = ANONYMOUS_MAPPING.matcher(Files.readString(Path.of("/proc/self/maps")));
        while (mapping.find()) {
            long address = Long.parseUnsignedLong(mapping.group(1), 16);
            long endAddress = Long.parseUnsignedLong(mapping.group(2), 16);
            if (endAddress - address < Runtime.getRuntime().maxMemory() / 4) {
                continue;
            }
            for (; address < endAddress; address += SLICE_BYTES) {
                if ((int) madvise.invokeExact(address, Math.min(SLICE_BYTES, endAddress - address), MADV_POPULATE_WRITE)
                        != 0) {
                    throw new IOException("madvise failed: address=" + Long.toHexString(address));
                }
            }
        }
    }
}
