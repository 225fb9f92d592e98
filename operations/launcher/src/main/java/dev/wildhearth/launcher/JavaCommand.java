package dev.wildhearth.launcher;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The parts that the command lines of child JVMs share. */
public final class JavaCommand {
    /** For every JVM that runs Wildhearth's classes. */
    private static final List<String> BASE_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            // Writes to the memory-mapped counter file can block a collection behind a busy disk.
            "-XX:+PerfDisableSharedMem",
            // Prefetches new objects for writing, and earlier. On AMD processors the default prefetch is non-temporal.
            "-XX:AllocatePrefetchInstr=3",
            "-XX:AllocatePrefetchDistance=512",
            "-Dio.netty.leakDetection.level=disabled");

    /** For one of many JVMs. The defaults assume that a JVM has the whole machine. */
    public static final List<String> SHARED_MACHINE_OPTIONS = List.of(
            "-XX:ConcGCThreads=1",
            "-XX:CICompilerCount=2",
            // Less inlining shortens the warm-up, during which the compilers compete with the nodes.
            "-XX:FreqInlineSize=100",
            "-XX:InlineSmallCode=1000",
            "-XX:MaxInlineLevel=9");

    public static final List<String> SHENANDOAH_OPTIONS = List.of(
            "-XX:+UseShenandoahGC",
            "-XX:+UnlockExperimentalVMOptions",
            // By default the control thread wakes every millisecond, at 2% of a core.
            "-XX:ShenandoahControlIntervalMin=10",
            "-XX:ShenandoahControlIntervalMax=40",
            // The default of 10% leaves too little room for a cycle that a load peak slows down.
            "-XX:ShenandoahMinFreeThreshold=20",
            // Pacing delays an allocating event loop by up to 10 ms at a time.
            "-XX:-ShenandoahPacing");

    private JavaCommand() {}

    public static String getExecutable() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    /** Returns the modifiable start of a command that runs on {@code cpuList}, or on all processors if it is empty. */
    public static List<String> createPrefix(String cpuList) {
        var command = new ArrayList<String>(cpuList.isEmpty() ? List.of() : List.of("taskset", "-c", cpuList));
        command.add(getExecutable());
        command.addAll(BASE_OPTIONS);
        return command;
    }
}
