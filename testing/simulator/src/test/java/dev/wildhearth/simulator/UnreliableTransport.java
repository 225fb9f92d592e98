package dev.wildhearth.simulator;

import dev.wildhearth.client.Transport;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.player.WalkTrace;
import java.time.Duration;
import java.util.ArrayDeque;

/** A player's link that can stall in each direction, and whose connections can be reset. */
public final class UnreliableTransport implements Transport {
    /** Runs tasks in order, and none during a stall. */
    public final class Direction {
        private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
        private boolean isStalled;

        /** Has no effect during a stall. */
        public void startStall(Duration duration) {
            if (!isStalled) {
                isStalled = true;
                host.schedule(duration, () -> {
                    isStalled = false;
                    runTasks();
                });
            }
        }

        private void addTask(Runnable task) {
            tasks.add(task);
            runTasks();
        }

        private void runTasks() {
            while (!isStalled && !tasks.isEmpty()) {
                tasks.remove().run();
            }
        }
    }

    public final Direction uplink = new Direction();
    public final Direction downlink = new Direction();

    private final PlayerTransport host;
    private final WalkTrace trace;
    private Link lastLink;

    public UnreliableTransport(PlayerTransport host, WalkTrace trace) {
        this.host = host;
        this.trace = trace;
    }

    /** Discards the stalled frames. With {@code isHalfOpen}, the gateway is not notified. */
    public void resetConnection(boolean isHalfOpen) {
        lastLink.isReset = true;
        if (!isHalfOpen) {
            lastLink.connection.close();
        }
        lastLink.reportClose("connection reset");
    }

    public int getLastGatewayIndex() {
        return lastLink.gatewayIndex;
    }

    @Override
    public int getGatewayCount() {
        return host.getGatewayCount();
    }

    @Override
    public Connection connect(int gatewayIndex, Handler handler) {
        lastLink = new Link(gatewayIndex, handler);
        return lastLink;
    }

    private final class Link implements Connection, Handler {
        private final int gatewayIndex;
        private final Handler handler;
        private final Connection connection;
        private boolean isReset;
        private boolean isClosed;

        Link(int gatewayIndex, Handler handler) {
            this.gatewayIndex = gatewayIndex;
            this.handler = handler;
            connection = host.connect(gatewayIndex, this);
        }

        @Override
        public void send(ClientFrame frame) {
            trace.addEvent("sent", frame);
            transmitEvent(() -> connection.send(frame));
        }

        @Override
        public void close() {
            isClosed = true;
            transmitEvent(connection::close);
        }

        @Override
        public void onOpen() {
            deliverEvent(handler::onOpen);
        }

        @Override
        public void onFrame(ServerFrame frame, int frameBytes) {
            deliverEvent(() -> handler.onFrame(frame, frameBytes));
        }

        @Override
        public void onClose(String reason) {
            deliverEvent(() -> reportClose(reason));
        }

        private void reportClose(String reason) {
            if (!isClosed) {
                isClosed = true;
                handler.onClose(reason);
            }
        }

        private void transmitEvent(Runnable event) {
            uplink.addTask(() -> {
                if (!isReset) {
                    event.run();
                }
            });
        }

        private void deliverEvent(Runnable event) {
            downlink.addTask(() -> {
                if (!isClosed) {
                    event.run();
                }
            });
        }
    }
}
