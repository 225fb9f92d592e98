package dev.wildhearth.client;

import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** A scheduler with manual time, and a transport whose gateways are scripted by the test. */
final class FakeNetwork implements Scheduler, Transport {
    static final int GATEWAY_COUNT = 4;

    private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(30);

    private record Task(long dueNanos, long index, Runnable body) {}

    final class FakeConnection implements Connection {
        final List<ClientFrame> frames = new ArrayList<>();
        final int gatewayIndex;
        final Handler handler;
        boolean isClosed;

        FakeConnection(int gatewayIndex, Handler handler) {
            this.gatewayIndex = gatewayIndex;
            this.handler = handler;
        }

        @Override
        public void send(ClientFrame frame) {
            frames.add(frame);
        }

        @Override
        public void close() {
            isClosed = true;
        }

        void deliverFrame(ServerFrame.Builder frame) {
            handler.onFrame(frame.build(), 0);
            advanceTime(Duration.ZERO);
        }

        List<Edit> takeEdits() {
            advanceTime(Duration.ZERO);
            List<Edit> edits = frames.stream()
                    .flatMap(frame -> frame.getEditsList().stream())
                    .toList();
            frames.clear();
            return edits;
        }

        List<Long> takeSequenceNumbers() {
            return takeEdits().stream().map(Edit::getSequenceNumber).toList();
        }
    }

    final List<FakeConnection> connections = new ArrayList<>();
    final List<Throwable> callbackFailures = new ArrayList<>();
    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::index));
    boolean reportsCurrentThread;
    private long nowNanos;
    private long taskCount;

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
    }

    @Override
    public boolean isCurrentThread() {
        return reportsCurrentThread;
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        tasks.add(new Task(nowNanos + delay.toNanos(), taskCount++, task));
    }

    @Override
    public void reportCallbackFailure(Throwable failure) {
        callbackFailures.add(failure);
    }

    @Override
    public int getGatewayCount() {
        return GATEWAY_COUNT;
    }

    @Override
    public Connection connect(int gatewayIndex, Handler handler) {
        connections.add(new FakeConnection(gatewayIndex, handler));
        return connections.getLast();
    }

    void advanceTime(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
            nowNanos = tasks.peek().dueNanos();
            tasks.remove().body().run();
        }
        nowNanos = endNanos;
    }

    FakeConnection waitForConnection() {
        int connectionCount = connections.size();
        long deadlineNanos = nowNanos + CONNECTION_TIMEOUT.toNanos();
        while (connections.size() == connectionCount && nowNanos < deadlineNanos) {
            advanceTime(Duration.ofMillis(1));
        }
        return connections.get(connectionCount);
    }
}
