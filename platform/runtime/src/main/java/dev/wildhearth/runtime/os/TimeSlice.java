package dev.wildhearth.runtime.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.Map;

/** From Linux 6.12, a waking thread preempts threads with a longer time slice. Its share of the CPU is unchanged. */
public final class TimeSlice {
    /** The C library has a function for {@code sched_setattr} only from version 2.41. */
    private static final Map<String, Long> SYSTEM_CALL_NUMBERS = Map.of("amd64", 314L, "aarch64", 274L);

    private static final int ATTRIBUTES_BYTES = 48;
    private static final int FLAGS_OFFSET = 8;
    private static final int NICE_OFFSET = 16;
    private static final int RUNTIME_OFFSET = 24;
    /** Threads that the caller starts get the default slice. */
    private static final long RESET_ON_FORK_FLAG = 1;

    private TimeSlice() {}

    /** Sets the slice of the calling thread, which needs no privilege. Returns whether the system accepted the request. */
    public static boolean trySetDuration(Duration slice) {
        return LinuxScheduler.IS_AVAILABLE && trySetDuration(LinuxScheduler.getCurrentThreadId(), slice);
    }

    /** Keeps the nice value of {@code threadId}. */
    static boolean trySetDuration(int threadId, Duration slice) {
        Long callNumber = SYSTEM_CALL_NUMBERS.get(System.getProperty("os.arch"));
        if (!LinuxScheduler.IS_AVAILABLE || callNumber == null) {
            return false;
        }
        MethodHandle systemCall = CLibrary.linkFunction(
                "syscall",
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
        try (var arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
            attributes.set(JAVA_LONG, FLAGS_OFFSET, RESET_ON_FORK_FLAG);
            attributes.set(JAVA_INT, NICE_OFFSET, LinuxScheduler.readNiceValue(threadId));
            attributes.set(JAVA_LONG, RUNTIME_OFFSET, slice.toNanos());
            return (long) systemCall.invoke(callNumber.longValue(), (long) threadId, attributes, 0L) == 0;
        } catch (IOException _) {
            return false;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call sched_setattr: slice=" + slice, e);
        }
    }
}
