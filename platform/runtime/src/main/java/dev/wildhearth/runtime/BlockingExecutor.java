package dev.wildhearth.runtime;

import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Runs disk access and long computations outside the event loop. Tasks must not touch the loop's state. */
public interface BlockingExecutor {
    /** Runs {@code task}, then calls one of the callbacks on the event loop. */
    <T> void submit(Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure);

    /** Runs a task whose failure terminates the node. */
    default <T> void submit(Callable<T> task, Consumer<T> onSuccess) {
        submit(task, onSuccess, failure -> {
            throw new IllegalStateException("blocking task failed", failure);
        });
    }
}
