package dev.wildhearth.runtime.os;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;

/** Threads that {@link LoopPinner} keeps on one CPU: an event loop, and the threads that it alternates with. */
public final class AffinityGroup {
    /** The running threads of all groups, by kernel thread id. Like affinity itself, this belongs to the process. */
    static final Map<Integer, AffinityGroup> GROUPS_BY_THREAD_ID = new ConcurrentHashMap<>();

    /** Returns a factory of daemon threads that belong to this group. */
    public ThreadFactory createThreadFactory(String name) {
        ThreadFactory factory = NodeThreads.createFactory(name);
        return LinuxScheduler.IS_AVAILABLE ? task -> factory.newThread(() -> runAsMember(task)) : factory;
    }

    private void runAsMember(Runnable task) {
        int threadId = LinuxScheduler.getCurrentThreadId();
        GROUPS_BY_THREAD_ID.put(threadId, this);
        try {
            task.run();
        } finally {
            GROUPS_BY_THREAD_ID.remove(threadId);
        }
    }
}
