package dev.wildhearth.runtime.transport;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The processor time that this machine's hypervisor has given to others, summed over its cores. */
public final class StealTime {
    private static final Path STATISTICS_FILE = Path.of("/proc/stat");
    private static final int STEAL_COLUMN = 8;

    /** Linux reports this file in hundredths of a second, whatever its timer frequency. */
    private static final double TICKS_PER_SECOND = 100;

    private StealTime() {}

    /** Returns the total since boot, or 0 on a system that does not report it. */
    public static double readSeconds() {
        try (BufferedReader reader = Files.newBufferedReader(STATISTICS_FILE)) {
            return parseSeconds(String.valueOf(reader.readLine()));
        } catch (IOException _) {
            return 0;
        }
    }

    /** Returns the total since boot over the number of processors, including those that this process may not use. */
    public static long readNanosPerProcessor() {
        try (Stream<String> lines = Files.lines(STATISTICS_FILE)) {
            return parseNanosPerProcessor(lines);
        } catch (IOException | UncheckedIOException _) {
            return 0;
        }
    }

    static long parseNanosPerProcessor(Stream<String> lines) {
        return Math.round(1e9
                * lines.skip(1)
                        .takeWhile(line -> line.startsWith("cpu"))
                        .mapToDouble(StealTime::parseSeconds)
                        .average()
                        .orElse(0));
    }

    static double parseSeconds(String totalsLine) {
        String[] columns = totalsLine.split("\\s+", -1);
        return columns.length > STEAL_COLUMN ? Long.parseLong(columns[STEAL_COLUMN]) / TICKS_PER_SECOND : 0;
    }
}
