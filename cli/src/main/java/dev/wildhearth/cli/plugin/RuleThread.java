package dev.wildhearth.cli.plugin;

import java.lang.constant.ConstantDescs;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A thread that runs the plug-in code of one caller, one call at a time, until a call is aborted. */
final class RuleThread extends Thread {
    /** Most calls, and most gaps between the calls for one edit, are shorter than waking a parked thread. */
    private static final long SPIN_NANOS = 20_000;

    /** One call and its result, which is published by {@code isDone}. */
    static final class Call<R> {
        private final Callable<R> body;
        private final Thread caller = Thread.currentThread();
        private @Nullable R result;
        private @Nullable Throwable failure;
        private volatile boolean isDone;

        private Call(Callable<R> body) {
            this.body = body;
        }

        /** Returns whether the call has ended within {@code timeoutNanos}. */
        boolean awaitEnd(long timeoutNanos) {
            return waitUntil(() -> isDone, timeoutNanos);
        }

        @Nullable
        R getResult() throws Throwable {
            if (failure != null) {
                throw failure;
            }
            return result;
        }

        private void execute() {
            try {
                result = body.call();
            } catch (Throwable e) {
                failure = e;
            }
            isDone = true;
            LockSupport.unpark(caller);
        }
    }

    /** The thread ends after its current call. */
    volatile boolean isAborted;

    volatile boolean abortsClassLoading;

    private volatile @Nullable Call<?> nextCall;

    RuleThread() {
        super("plugin-rules");
        setDaemon(true);
    }

    <R> Call<R> startCall(Callable<R> body) {
        var call = new Call<>(body);
        nextCall = call;
        LockSupport.unpark(this);
        return call;
    }

    boolean isLoadingClass() {
        return Arrays.stream(getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals(ConstantDescs.CLASS_INIT_NAME)
                        || frame.getClassName().equals(ClassLoader.class.getName()));
    }

    @Override
    public void run() {
        while (!isAborted) {
            // A rule that has interrupted this thread would otherwise keep it from parking.
            var _ = Thread.interrupted();
            waitUntil(() -> nextCall != null || isAborted, Long.MAX_VALUE);
            Call<?> call = nextCall;
            if (call != null && !isAborted) {
                nextCall = null;
                call.execute();
            }
        }
    }

    /** Yields while it spins, because the other thread may need this processor. */
    @SuppressWarnings("ThreadPriorityCheck")
    private static boolean waitUntil(BooleanSupplier condition, long timeoutNanos) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            long elapsedNanos = System.nanoTime() - startNanos;
            if (elapsedNanos >= timeoutNanos) {
                return false;
            } else if (elapsedNanos < SPIN_NANOS) {
                Thread.yield();
            } else {
                LockSupport.parkNanos(timeoutNanos - elapsedNanos);
            }
        }
        return true;
    }
}
