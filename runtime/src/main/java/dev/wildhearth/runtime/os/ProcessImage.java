package dev.wildhearth.runtime.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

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

/** Restarts this process on Linux without a supervisor. It keeps its pid and standard streams, and loses all else. */
public final class ProcessImage {
    private static final Path PROCESS_DIRECTORY = Path.of("/proc/self");
    private static final int STANDARD_STREAM_COUNT = 3;
    private static final int F_SETFD = 2;
    private static final int FD_CLOEXEC = 1;

    private ProcessImage() {}

    /** Runs this process's command line, followed by {@code extraArguments}. It never returns normally. */
    public static void replaceImage(List<String> extraArguments) throws IOException {
        // The arguments stay bytes, because they need not be valid in the platform's encoding.
        byte[] commandLine = Files.readAllBytes(PROCESS_DIRECTORY.resolve("cmdline"));
        Path executable = Files.readSymbolicLink(PROCESS_DIRECTORY.resolve("exe"));
        try (var arena = Arena.ofConfined()) {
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
            closeDescriptorsOnExec();
            var _ = (int) CLibrary.linkFunction("execv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS))
                    .invokeExact(arena.allocateFrom(executable.toString()), pointers);
        } catch (Throwable e) {
            throw new IOException("cannot call the C library", e);
        }
        throw new IOException("cannot execute the program: path=" + executable);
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
                    var _ = (int) fcntl.invokeExact(descriptor, F_SETFD, FD_CLOEXEC);
                }
            }
        }
    }
}
