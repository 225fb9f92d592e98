package dev.wildhearth.cli.plugin;

import java.util.concurrent.ForkJoinWorkerThread;

/** Identifies the threads that plug-in code has created. They hold no state of the node, so it survives their failure. */
public final class PluginThreads {
    /** A thread inherits the value that its parent had when it was created. */
    private static final InheritableThreadLocal<Boolean> RUNS_PLUGIN_CODE = new InheritableThreadLocal<>();

    private PluginThreads() {}

    /** The common pool counts too: its threads inherit nothing, and a node gives it only tasks that have a future. */
    public static boolean isCurrentThreadOfPlugin() {
        return Boolean.TRUE.equals(RUNS_PLUGIN_CODE.get()) || Thread.currentThread() instanceof ForkJoinWorkerThread;
    }

    /** Must enclose each call of plug-in code, first with {@code runsPluginCode} true and then with false. */
    static void markCurrentThread(boolean runsPluginCode) {
        RUNS_PLUGIN_CODE.set(runsPluginCode);
    }
}
