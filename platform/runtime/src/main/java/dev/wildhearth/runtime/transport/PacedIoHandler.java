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
 * not wake the thread until the read interval has passed. Timers and tasks still do, and each wake-up also
 * polls. An idle loop therefore adds no delay.
 */
public final class PacedIoHandler implements IoHandler {
    private final IoHandler delegate;
    private final long readIntervalNanos;
    private long nextPollNanos = System.nanoTime();
    private volatile @Nullable Thread parkedThread;

    private PacedIoHandler(IoHandler delegate, Duration readInterval) {
        this.delegate = delegate;
        readIntervalNanos = readInterval.toNanos();
    }

    public static IoHandlerFactory createFactory(Duration readInterval) {
        IoHandlerFactory delegateFactory = NativeTransport.createIoHandlerFactory();
        return executor -> new PacedIoHandler(delegateFactory.newHandler(executor), readInterval);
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
        LockSupport.unpark(parkedThread);
        delegate.wakeup();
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
