package dev.wildhearth.runtime.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Makes a busy event loop wake up once for the input of many sockets. After a poll that found input, further input does
 * not wake the thread until the read interval has passed. Timers still do, tasks optionally, and each wake-up also
 * polls. An idle loop therefore adds no delay.
 */
public final class PacedIoHandler implements IoHandler {
    private final IoHandler delegate;
    private final long readIntervalNanos;
    private final boolean defersTasks;
    private long nextPollNanos = System.nanoTime();
    private volatile @Nullable Thread parkedThread;

    private PacedIoHandler(IoHandler delegate, Duration readInterval, boolean defersTasks) {
        this.defersTasks = defersTasks;
        this.delegate = delegate;
        readIntervalNanos = readInterval.toNanos();
    }

    /** For a thread whose tasks are urgent, and wake it at once. */
    public static IoHandlerFactory createFactory(Duration readInterval) {
        return createFactory(readInterval, false);
    }

    /** For a thread whose output waits for timers anyway. Tasks from other threads wait like input. */
    public static IoHandlerFactory createDeferringFactory(Duration readInterval) {
        return createFactory(readInterval, true);
    }

    private static IoHandlerFactory createFactory(Duration readInterval, boolean defersTasks) {
        IoHandlerFactory delegateFactory = NativeTransport.createIoHandlerFactory();
        return executor -> new PacedIoHandler(delegateFactory.newHandler(executor), readInterval, defersTasks);
    }

    @Override
    public int run(IoHandlerContext context) {
        waitForNextPoll(context);
        int readyCount = delegate.run(context);
        if (readyCount > 0) {
            nextPollNanos = System.nanoTime() + readIntervalNanos;
        }
        return readyCount;
    }

    @Override
    public void wakeup() {
        Thread thread = parkedThread;
        // A parked thread checks its task queue before it blocks again.
        if (thread == null || !defersTasks) {
            LockSupport.unpark(thread);
            delegate.wakeup();
        }
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return delegate.register(handle);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }

    private void waitForNextPoll(IoHandlerContext context) {
        long nowNanos = System.nanoTime();
        long remainingNanos = nextPollNanos - nowNanos;
        if (remainingNanos <= 0) {
            return;
        }
        // Published before the task queue is checked, so a concurrent task is either seen here or unparks the thread.
        parkedThread = Thread.currentThread();
        if (context.canBlock()) {
            LockSupport.parkNanos(Math.min(remainingNanos, context.delayNanos(nowNanos)));
        }
        parkedThread = null;
    }
}
