package dev.wildhearth.node.plugin;

/** Is told, on any thread, of damage that a rule has done and that only replacing the process repairs. */
public interface RuleFaultListener {
    /** A rule has blocked a thread of its own, or has exhausted the heap. The worker can still hand over its work. */
    void onProcessDamaged();

    /** The rule has blocked the event loop, so the worker does nothing any more. */
    void onEventLoopBlocked(int ruleId);
}
