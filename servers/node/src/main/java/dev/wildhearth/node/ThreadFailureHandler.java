package dev.wildhearth.node;

import dev.wildhearth.runtime.os.NodeThreads;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Separates the failures of {@link NodeThreads} from those of other threads, which hold no state of the node. */
final class ThreadFailureHandler implements Thread.UncaughtExceptionHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadFailureHandler.class);

    private final Consumer<Throwable> onNodeFailure;
    private final Runnable onPluginOutOfMemory;

    /** {@code onPluginOutOfMemory} must not allocate, because the plug-in may retain the whole heap. */
    ThreadFailureHandler(Consumer<Throwable> onNodeFailure, Runnable onPluginOutOfMemory) {
        this.onNodeFailure = onNodeFailure;
        this.onPluginOutOfMemory = onPluginOutOfMemory;
    }

    @Override
    public void uncaughtException(Thread thread, Throwable failure) {
        if (NodeThreads.isRegistered(thread)) {
            onNodeFailure.accept(failure);
            return;
        }
        if (failure instanceof OutOfMemoryError) {
            onPluginOutOfMemory.run();
        }
        LOGGER.warn("a plug-in's thread has ended with an exception", failure);
    }
}
