package dev.wildhearth.runtime.os;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import org.slf4j.LoggerFactory;

/** Threads that a waking event loop preempts. Only latency depends on their priority. See journal/design/scheduling.md. */
public final class BackgroundThreads {
    /** After {@link #getJvmOptions}, makes the collector's threads background threads too. */
    public static final String COLLECTOR_OPTION = "-XX:JavaPriority9_To_OSPriority=5";

    public static final int NICE_VALUE = 5;

    private BackgroundThreads() {}

    /** Returns a factory of daemon threads. Their priority has an effect only with {@link #getJvmOptions}. */
    @SuppressWarnings("ThreadPriorityCheck")
    public static ThreadFactory createFactory(String name) {
        ThreadFactory factory = Thread.ofPlatform()
                .daemon()
                .name(name)
                .priority(Thread.MIN_PRIORITY)
                .factory();
        return task -> NodeThreads.registerThread(factory.newThread(task));
    }

    /** Makes the calling thread a background thread. An unprivileged process cannot undo that. */
    @SuppressWarnings("ThreadPriorityCheck")
    public static void lowerOwnPriority() {
        Thread.currentThread().setPriority(Thread.MIN_PRIORITY);
    }

    public static void startThread(String name, Runnable task) {
        createFactory(name).newThread(task).start();
    }

    /** On Linux, sets the nice value of the running threads whose kernel names start with {@code namePrefix}. */
    public static void lowerNativePriority(String namePrefix, int niceValue) {
        if (!LinuxScheduler.IS_AVAILABLE) {
            return;
        }
        try {
            for (int threadId : LinuxScheduler.findThreadIds(namePrefix)) {
                LinuxScheduler.setNiceValue(threadId, niceValue);
            }
        } catch (IOException e) {
            // The process may already have a higher nice value, which only a privilege could lower.
            LoggerFactory.getLogger(BackgroundThreads.class)
                    .debug("threads keep their priority: name_prefix={}", namePrefix, e);
        }
    }

    /**
     * Returns the options that give these threads and compilers a nice value of 5 on Linux. They then keep a quarter of
     * a contended core. Collectors (Java priority 9) keep the normal value, because one that falls behind stops the node.
     */
    public static List<String> getJvmOptions() {
        if (!System.getProperty("os.name").equals("Linux")) {
            return List.of();
        }
        return List.of(
                // The policy warns that raising a priority needs a privilege. No thread depends on a raised one.
                "-XX:-PrintWarnings",
                "-XX:ThreadPriorityPolicy=1",
                "-XX:CompilerThreadPriority=5",
                "-XX:JavaPriority9_To_OSPriority=0",
                "-XX:JavaPriority1_To_OSPriority=5",
                "-XX:JavaPriority8_To_OSPriority=0",
                "-XX:JavaPriority10_To_OSPriority=0",
                "-XX:VMThreadPriority=0");
    }
}
