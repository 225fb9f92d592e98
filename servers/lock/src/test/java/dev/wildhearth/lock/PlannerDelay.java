package dev.wildhearth.lock;

import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Withholds the results of the replicas' planner tasks on request, as if those tasks were still running. */
final class PlannerDelay {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    boolean isEnabled;

    NodeContext wrapContext(NodeContext context) {
        return new NodeContext(
                context.nodeId(),
                new DelayingLoop(context.loop()),
                context.network(),
                context.topology(),
                context.disk(),
                context.random(),
                context.metrics(),
                context.slowNodes());
    }

    private final class DelayingExecutor implements BlockingExecutor {
        private final BlockingExecutor delegate;
        private final Queue<Runnable> callbacks = new ArrayDeque<>();

        DelayingExecutor(EventLoop loop, BlockingExecutor delegate) {
            this.delegate = delegate;
            loop.scheduleRepeating(POLL_INTERVAL, this::runCallbacks);
        }

        @Override
        public <T> void submit(Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
            delegate.submit(
                    task,
                    result -> {
                        callbacks.add(() -> onSuccess.accept(result));
                        runCallbacks();
                    },
                    onFailure);
        }

        private void runCallbacks() {
            while (!isEnabled && !callbacks.isEmpty()) {
                callbacks.remove().run();
            }
        }
    }

    private final class DelayingLoop implements EventLoop {
        private final EventLoop delegate;

        DelayingLoop(EventLoop delegate) {
            this.delegate = delegate;
        }

        @Override
        public long getMonotonicNanos() {
            return delegate.getMonotonicNanos();
        }

        @Override
        public long getWallClockMillis() {
            return delegate.getWallClockMillis();
        }

        @Override
        public void execute(Runnable task) {
            delegate.execute(task);
        }

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            return delegate.schedule(delay, task);
        }

        @Override
        public Timer scheduleRepeating(Duration period, Runnable task) {
            return delegate.scheduleRepeating(period, task);
        }

        @Override
        public BlockingExecutor createBlockingExecutor(String name, int threadCount) {
            return delegate.createBlockingExecutor(name, threadCount);
        }

        @Override
        public BlockingExecutor createBackgroundExecutor(String name) {
            BlockingExecutor executor = delegate.createBackgroundExecutor(name);
            return name.equals("planner") ? new DelayingExecutor(delegate, executor) : executor;
        }
    }
}
