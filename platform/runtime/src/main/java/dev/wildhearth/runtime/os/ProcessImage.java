package dev.wildhearth.runtime.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Restarts this process on Linux without a supervisor. It keeps its pid and standard streams, and loses all else. The
 * constructor prepares the system calls, so that they need no heap, which another thread may keep full.
 */
public final class ProcessImage {
    private static final Path PROCESS_DIRECTORY = Path.of("/proc/self");
    private static final int STANDARD_STREAM_COUNT = 3;
    private static final int F_SETFD = 2;
    private static final int FD_CLOEXEC = 1;

    /** The same on x86-64 and AArch64. C libraries before glibc 2.34 have no function for it. */
    private static final long SYS_CLOSE_RANGE = 436;

    private static final long CLOSE_RANGE_CLOEXEC = 4;

    private final MethodHandle execv =
            CLibrary.linkFunction("execv", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));
    private final MethodHandle systemCall = CLibrary.linkFunction(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    private final Path executable;
    private final long executableAddress;
    private final long argumentsAddress;

    /** Prepares this process's command line, followed by {@code extraArguments}. Its native memory is never freed. */
    public ProcessImage(List<String> extraArguments) throws IOException {
        this(Files.readSymbolicLink(PROCESS_DIRECTORY.resolve("exe")), extraArguments);
    }

    private ProcessImage(Path executable, List<String> extraArguments) throws IOException {
        this.executable = executable;
        // The arguments stay bytes, because they need not be valid in the platform's encoding.
        byte[] commandLine = Files.readAllBytes(PROCESS_DIRECTORY.resolve("cmdline"));
        Arena arena = Arena.global();
        MemorySegment strings = arena.allocateFrom(JAVA_BYTE, commandLine);
        var arguments = new ArrayList<MemorySegment>();
        for (int offset = 0; offset < commandLine.length; offset++) {
            if (offset == 0 || commandLine[offset - 1] == 0) {
                arguments.add(strings.asSlice(offset));
            }
        }
        extraArguments.forEach(argument -> arguments.add(arena.allocateFrom(argument)));
        MemorySegment pointers = arena.allocate(ADDRESS, arguments.size() + 1L);
        for (int index = 0; index < arguments.size(); index++) {
            pointers.setAtIndex(ADDRESS, index, arguments.get(index));
        }
        executableAddress = arena.allocateFrom(executable.toString()).address();
        argumentsAddress = pointers.address();
        try {
            // A call site allocates when it is first used. An empty range and an empty path fail without any effect.
            var _ = tryCloseRangeOnExec(0);
            executeProgram(arena.allocateFrom("").address());
        } catch (Throwable e) {
            throw new IOException("cannot call the C library", e);
        }
    }

    /**
     * Returns an image with other {@code extraArguments}. It keeps the executable's path, because {@code /proc/self/exe}
     * names a deleted file after an upgrade of the JDK.
     */
    public ProcessImage withExtraArguments(List<String> extraArguments) throws IOException {
        return new ProcessImage(executable, extraArguments);
    }

    /** Never returns normally. It allocates only if the kernel is older than 5.11, or refuses {@code close_range}. */
    public void replaceImage() throws IOException {
        try {
            if (!tryCloseRangeOnExec(Integer.MAX_VALUE)) {
                closeDescriptorsOnExec();
            }
            executeProgram(executableAddress);
        } catch (Throwable e) {
            throw new IOException("cannot call the C library", e);
        }
        throw new IOException("cannot execute the program: path=" + executable);
    }

    private boolean tryCloseRangeOnExec(long lastDescriptor) throws Throwable {
        return (long) systemCall.invoke(
                        SYS_CLOSE_RANGE, (long) STANDARD_STREAM_COUNT, lastDescriptor, CLOSE_RANGE_CLOEXEC)
                == 0;
    }

    private void executeProgram(long pathAddress) throws Throwable {
        var _ = (int) execv.invoke(pathAddress, argumentsAddress);
    }

    private static void closeDescriptorsOnExec() throws Throwable {
        MethodHandle fcntl = CLibrary.linkFunction(
                "fcntl",
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                Linker.Option.firstVariadicArg(2));
        try (Stream<Path> files = Files.list(PROCESS_DIRECTORY.resolve("fd"))) {
            for (Path file : files.toList()) {
                int descriptor = Integer.parseInt(String.valueOf(file.getFileName()));
                if (descriptor >= STANDARD_STREAM_COUNT) {
                    var _ = (int) fcntl.invoke(descriptor, F_SETFD, FD_CLOEXEC);
                }
            }
        }
    }
}
