package dev.wildhearth.runtime.os;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.StructLayout;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.OptionalLong;

/** Asks the Linux kernel which process holds a record lock. The answer is a pid in the caller's own PID namespace. */
public final class FileLockQuery {
    private static final int O_RDONLY_CLOEXEC = 0x80000;
    private static final int F_GETLK = 5;
    private static final short F_UNLCK = 2;

    /** {@code struct flock} of 64-bit Linux. Zeroes mean {@code F_RDLCK} and {@code SEEK_SET}. */
    private static final StructLayout FLOCK = MemoryLayout.structLayout(
            ValueLayout.JAVA_SHORT.withName("l_type"),
            ValueLayout.JAVA_SHORT.withName("l_whence"),
            MemoryLayout.paddingLayout(4),
            ValueLayout.JAVA_LONG.withName("l_start"),
            ValueLayout.JAVA_LONG.withName("l_len"),
            ValueLayout.JAVA_INT.withName("l_pid"),
            MemoryLayout.paddingLayout(4));

    private static final MethodHandle OPEN = CLibrary.linkFunction(
            "open",
            FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    private static final MethodHandle FCNTL = CLibrary.linkFunction(
            "fcntl",
            FunctionDescriptor.of(
                    ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS),
            Linker.Option.firstVariadicArg(2));
    private static final MethodHandle CLOSE =
            CLibrary.linkFunction("close", FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

    private FileLockQuery() {}

    /**
     * Returns the holder of an exclusive lock on the byte at {@code offset}. The result is empty if there is none, or if
     * it runs on another machine or in a PID namespace that the caller cannot see. The caller must hold no lock on
     * {@code file}, because this call would release it.
     */
    public static OptionalLong findHolderPid(Path file, long offset) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invoke(arena.allocateFrom(file.toString()), O_RDONLY_CLOEXEC);
            if (descriptor < 0) {
                return OptionalLong.empty();
            }
            MemorySegment lock = arena.allocate(FLOCK);
            lock.set(ValueLayout.JAVA_LONG, getOffset("l_start"), offset);
            lock.set(ValueLayout.JAVA_LONG, getOffset("l_len"), 1);
            int result = (int) FCNTL.invoke(descriptor, F_GETLK, lock);
            int _ = (int) CLOSE.invoke(descriptor);
            int pid = lock.get(ValueLayout.JAVA_INT, getOffset("l_pid"));
            boolean isHeld = result == 0 && lock.get(ValueLayout.JAVA_SHORT, getOffset("l_type")) != F_UNLCK;
            return isHeld && pid > 0 ? OptionalLong.of(pid) : OptionalLong.empty();
        } catch (Throwable e) {
            throw new IllegalStateException("cannot query a lock: file=" + file, e);
        }
    }

    private static long getOffset(String field) {
        return FLOCK.byteOffset(MemoryLayout.PathElement.groupElement(field));
    }
}
