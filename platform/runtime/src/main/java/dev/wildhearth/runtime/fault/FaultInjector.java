package dev.wildhearth.runtime.fault;

import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import java.time.Duration;
import java.util.List;
import org.slf4j.LoggerFactory;

/** Decorates a node's clock and disk, and applies {@link FaultCommand}s. Only test clusters create one. */
public final class FaultInjector {
    private final NetworkPartition partition;
    private final SteppedClockLoop loop;
    private final FaultyDisk disk;

    private FaultInjector(NodeContext context, NetworkPartition partition) {
        this.partition = partition;
        loop = new SteppedClockLoop(context.loop());
        disk = new FaultyDisk(context.disk());
    }

    /** Returns the decorated context. {@code partition} must be the interceptor of the context's network. */
    public static NodeContext decorateContext(NodeContext context, NetworkPartition partition) {
        var injector = new FaultInjector(context, partition);
        context.loop().execute(() -> context.network().listen(FaultCommand.PROTOCOL, injector::acceptConnection));
        return new NodeContext(
                context.nodeId(),
                injector.loop,
                context.network(),
                context.topology(),
                injector.disk,
                context.random(),
                context.metrics(),
                context.slowNodes());
    }

    private ConnectionHandler<FaultCommand> acceptConnection(Connection<FaultCommand> connection) {
        return new ConnectionHandler<>() {
            @Override
            public void onMessage(FaultCommand command) {
                LoggerFactory.getLogger(FaultInjector.class).warn("injecting fault: command={}", command);
                applyCommand(command);
                connection.send(command);
            }

            @Override
            public void onClose() {}
        };
    }

    private void applyCommand(FaultCommand command) {
        switch (command) {
            case FaultCommand.BlockTraffic block -> partition.blockTraffic(block.inboundPeers(), block.outboundPeers());
            case FaultCommand.SetSyncDelay delay -> disk.setSyncDelay(Duration.ofNanos(delay.delayNanos()));
            case FaultCommand.SetSendDelay delay -> partition.setSendDelay(Duration.ofNanos(delay.delayNanos()));
            case FaultCommand.StepWallClock step -> loop.offsetMillis += step.stepMillis();
            case FaultCommand.SetDiskFull full -> disk.setFull(full.isFull());
            case FaultCommand.ClearFaults _ -> {
                partition.blockTraffic(List.of(), List.of());
                partition.setSendDelay(Duration.ZERO);
                disk.setSyncDelay(Duration.ZERO);
                disk.setFull(false);
                loop.offsetMillis = 0;
            }
        }
    }

    private static final class SteppedClockLoop implements EventLoop {
        private final EventLoop delegate;
        private long offsetMillis;

        SteppedClockLoop(EventLoop delegate) {
            this.delegate = delegate;
        }

        @Override
        public long getMonotonicNanos() {
            return delegate.getMonotonicNanos();
        }

        @Override
        public long readStealNanos() {
            return delegate.readStealNanos();
        }

        @Override
        public long getTimerLagNanos() {
            return delegate.getTimerLagNanos();
        }

        @Override
        public long getWallClockMillis() {
            return delegate.getWallClockMillis() + offsetMillis;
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
            return delegate.createBackgroundExecutor(name);
        }
    }
}
