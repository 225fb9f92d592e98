package dev.wildhearth.runtime.os;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ThreadFactory;

/**
 * The threads that a node depends on. An uncaught exception terminates the node only on these, because plug-in code can
 * run on any other thread, including those that the JDK creates.
 */
public final class NodeThreads {
    private static final Set<Thread> THREADS =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    private NodeThreads() {}

    /** Returns {@code thread}. The threads that it creates are not registered. */
    public static Thread registerThread(Thread thread) {
        THREADS.add(thread);
        return thread;
    }

    public static boolean isRegistered(Thread thread) {
        return THREADS.contains(thread);
    }

    /** Returns a factory of registered daemon threads that support Netty's thread-local variables. */
    public static ThreadFactory createFactory(String name) {
        var factory = new DefaultThreadFactory(name, true);
        return task -> registerThread(factory.newThread(task));
    }

    public static Thread startDaemon(String name, Runnable task) {
        Thread thread = registerThread(Thread.ofPlatform().name(name).daemon().unstarted(task));
        thread.start();
        return thread;
    }
}
