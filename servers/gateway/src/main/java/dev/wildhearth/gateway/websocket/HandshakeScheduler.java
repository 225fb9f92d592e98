package dev.wildhearth.gateway.websocket;

import dev.wildhearth.gateway.RoundRobinQueue;
import dev.wildhearth.gateway.admission.HandshakeLimit;
import dev.wildhearth.runtime.os.BackgroundThreads;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Starts the handshakes of one thread's accepted sockets, in round-robin order of their source addresses. The kernel's
 * accept queue is FIFO, so a backlog there would delay every address. A queued socket is not read and has no TLS state.
 * With a backlog, an address's newest socket goes first, because the client of its oldest is about to time out.
 * Confined to that thread.
 */
final class HandshakeScheduler {
    /** Without it, Netty would log a stack trace for each queued socket that its client resets. */
    private static final class ResetHandler extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }

    /** Far fewer than the server accepts per event loop iteration, so that a backlog moves here from the kernel. */
    private static final int STARTS_PER_ITERATION = 4;

    private static final Duration LIMIT_POLL_INTERVAL = Duration.ofMillis(10);

    private final EventExecutor executor;
    private final HandshakeLimit limit;
    private final ChannelInitializer<Channel> initializer;
    private final RoundRobinQueue<Channel> queue = new RoundRobinQueue<>();
    private boolean isScheduled;
    private boolean hasLowPriority;
    private int reportedCount;

    /** {@code initializer} adds a channel's handlers, before its first read. It may close the channel. */
    HandshakeScheduler(EventExecutor executor, HandshakeLimit limit, ChannelInitializer<Channel> initializer) {
        this.limit = limit;
        this.executor = executor;
        this.initializer = initializer;
    }

    void enqueueChannel(String sourceAddress, Channel channel) {
        channel.config().setAutoRead(false);
        channel.pipeline().addLast(new ResetHandler());
        queue.addElement(sourceAddress, channel);
        var _ = channel.closeFuture().addListener(_ -> queue.removeElement(sourceAddress, channel));
        scheduleHandshakes(Duration.ZERO);
    }

    private void scheduleHandshakes(Duration delay) {
        limit.adjustQueuedCount(queue.getElementCount() - reportedCount);
        reportedCount = queue.getElementCount();
        if (!isScheduled && queue.getElementCount() > 0) {
            isScheduled = true;
            // Unlike a task passed to execute, a scheduled task runs only after the thread has polled its sockets
            // again.
            var _ = executor.schedule(this::startHandshakes, delay.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private void startHandshakes() {
        isScheduled = false;
        // Until new players wait, the handshakes are those of players who resume after a restart, and whose edits wait
        // too.
        if (!hasLowPriority && limit.isLimiting()) {
            hasLowPriority = true;
            BackgroundThreads.lowerOwnPriority();
        }
        for (int count = 0; count < STARTS_PER_ITERATION && queue.getElementCount() > 0; count++) {
            if (!limit.tryStartHandshake(System.nanoTime())) {
                scheduleHandshakes(LIMIT_POLL_INTERVAL);
                return;
            }
            Optional<Channel> channel = limit.hasBacklog() ? queue.pollNewestElement() : queue.pollNextElement();
            channel.ifPresent(this::startHandshake);
        }
        scheduleHandshakes(Duration.ZERO);
    }

    private void startHandshake(Channel channel) {
        channel.pipeline().remove(ResetHandler.class);
        channel.pipeline().addLast(initializer);
        channel.config().setAutoRead(channel.isOpen());
    }
}
