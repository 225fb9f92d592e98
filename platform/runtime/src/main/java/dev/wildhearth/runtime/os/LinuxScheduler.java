package dev.wildhearth.runtime.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The kernel's CPU accounting and affinity masks. Each method throws {@link IOException} if its thread has exited. */
final class LinuxScheduler {
    private static final Path CURRENT_THREAD = Path.of("/proc/thread-self");

    static final boolean IS_AVAILABLE = Files.exists(CURRENT_THREAD.resolve("schedstat"));

    private static final long NANOS_PER_TICK = 10_000_000;
    private static final int MASK_WORD_COUNT = 64;
    private static final int PRIO_PROCESS = 0;
    // Counted in a thread's stat file from the field after the name.
    private static final int NICE_FIELD_INDEX = 16;
    private static final int PROCESSOR_FIELD_INDEX = 36;

    private static final FunctionDescriptor AFFINITY_DESCRIPTOR =
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);

    private final MethodHandle getAffinity = CLibrary.linkFunction("sched_getaffinity", AFFINITY_DESCRIPTOR);
    private final MethodHandle setAffinity = CLibrary.linkFunction("sched_setaffinity", AFFINITY_DESCRIPTOR);

    static int getCurrentThreadId() {
        try {
            return Integer.parseInt(
                    String.valueOf(Files.readSymbolicLink(CURRENT_THREAD).getFileName()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static List<Integer> listThreadIds() throws IOException {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            return threads.map(thread -> Integer.parseInt(String.valueOf(thread.getFileName())))
                    .toList();
        }
    }

    /** Omits threads that exit meanwhile. */
    static List<Integer> findThreadIds(String namePrefix) throws IOException {
        return listThreadIds().stream()
                .filter(threadId -> {
                    try {
                        return readThreadFile(threadId, "comm").startsWith(namePrefix);
                    } catch (IOException _) {
                        return false;
                    }
                })
                .toList();
    }

    static void setNiceValue(int threadId, int niceValue) throws IOException {
        try {
            MethodHandle setPriority =
                    CLibrary.linkFunction("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
            if ((int) setPriority.invoke(PRIO_PROCESS, threadId, niceValue) == 0) {
                return;
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the C library", e);
        }
        throw new IOException("setpriority was refused: threadId=%d niceValue=%d".formatted(threadId, niceValue));
    }

    /** Returns, by CPU, the time that an event loop could have had at once: nice, idle and I/O wait. */
    Map<Integer, Long> readSpareNanos() throws IOException {
        var spareNanosByCpu = new HashMap<Integer, Long>();
        try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
            lines.skip(1).takeWhile(line -> line.startsWith("cpu")).forEach(line -> {
                String[] fields = line.substring("cpu".length()).split(" ", -1);
                long tickCount = Long.parseLong(fields[2]) + Long.parseLong(fields[4]) + Long.parseLong(fields[5]);
                spareNanosByCpu.put(Integer.parseInt(fields[0]), tickCount * NANOS_PER_TICK);
            });
        }
        return spareNanosByCpu;
    }

    long readRunNanos(int threadId) throws IOException {
        return Long.parseLong(readThreadFile(threadId, "schedstat").split(" ", -1)[0]);
    }

    int readLastCpu(int threadId) throws IOException {
        return readStatField(threadId, PROCESSOR_FIELD_INDEX);
    }

    static int readNiceValue(int threadId) throws IOException {
        return readStatField(threadId, NICE_FIELD_INDEX);
    }

    private static int readStatField(int threadId, int fieldIndex) throws IOException {
        String status = readThreadFile(threadId, "stat");
        return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[fieldIndex]);
    }

    BitSet getAffinity(int threadId) throws IOException {
        return callWithMask(getAffinity, threadId, new BitSet());
    }

    void setAffinity(int threadId, BitSet cpus) throws IOException {
        var _ = callWithMask(setAffinity, threadId, cpus);
    }

    private static String readThreadFile(int threadId, String name) throws IOException {
        return Files.readString(Path.of("/proc/self/task/" + threadId, name));
    }

    private static BitSet callWithMask(MethodHandle function, int threadId, BitSet cpus) throws IOException {
        try (var arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cpus.toLongArray(), MASK_WORD_COUNT));
            if ((int) function.invoke(threadId, mask.byteSize(), mask) == 0) {
                return BitSet.valueOf(mask.toArray(JAVA_LONG));
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the C library", e);
        }
        throw new IOException("affinity call was refused: threadId=%d cpus=%s".formatted(threadId, cpus));
    }
}
