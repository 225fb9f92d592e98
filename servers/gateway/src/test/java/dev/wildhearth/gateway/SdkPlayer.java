package dev.wildhearth.gateway;

import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.client.Transport;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.runtime.ConnectionHandler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The real SDK on a simulated link to a {@link GatewayFixture}, with jitter and stalls in both directions. */
final class SdkPlayer extends SimulatedSdkHost implements ClientListener {
    private static final long MAX_JITTER_NANOS = Duration.ofMillis(40).toNanos();

    /** Delivers tasks in order, and none before {@code stallEndNanos}. */
    final class Direction {
        private long stallEndNanos;
        private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

        void stall(Duration duration) {
            stallEndNanos = getMonotonicNanos() + duration.toNanos();
        }

        private void transmit(Runnable task) {
            tasks.add(task);
            long stallNanos = Math.max(0, stallEndNanos - getMonotonicNanos());
            long jitterNanos = fixture.simulation.getRandom().nextLong(MAX_JITTER_NANOS);
            schedule(
                    Duration.ofNanos(stallNanos + jitterNanos),
                    () -> tasks.remove().run());
        }
    }

    final WildhearthClient client;
    final Direction uplink = new Direction();
    final Direction downlink = new Direction();
    final List<ServerFrame> frames = new ArrayList<>();
    String token;
    boolean isOffline;

    /** Up to this value of {@code connectionCount}, connections deliver no more output. Their input still arrives. */
    int lastBlockedConnection;

    int connectionCount;
    int loginCount;
    int maxMessageBytes;

    /** Logs in. */
    SdkPlayer(GatewayFixture fixture, String token, ClientSettings settings) {
        super(fixture, token);
        this.token = token;
        client = new WildhearthClient(this, this, fixture.simulation.getRandom(), () -> this.token, settings, this);
        client.start();
        fixture.waitUntil(client::isConnected);
    }

    @Override
    public Transport.Connection connect(int gatewayIndex, Handler handler) {
        ConnectionHandler<byte[]> session = fixture.gateways.get(gatewayIndex).acceptPlayer(new GatewaySide(handler));
        execute(isOffline ? () -> handler.onClose("offline") : handler::onOpen);
        return new Transport.Connection() {
            @Override
            public void send(ClientFrame frame) {
                uplink.transmit(() -> session.onMessage(frame.toByteArray()));
            }

            @Override
            public void close() {
                uplink.transmit(session::onClose);
            }
        };
    }

    @Override
    public void onConnected(Welcome welcome, int gatewayIndex) {
        loginCount++;
    }

    @Override
    public void onFrame(ServerFrame frame, int frameBytes) {
        frames.add(frame);
    }

    private final class GatewaySide implements PlayerConnection {
        private final Handler handler;
        private final int connectionNumber = ++connectionCount;
        private long queuedBytes;

        GatewaySide(Handler handler) {
            this.handler = handler;
        }

        @Override
        public void send(byte[] frame, int length) {
            maxMessageBytes = Math.max(maxMessageBytes, length);
            var received = new ReceivedFrame();
            received.decodeBytes(ByteBuffer.wrap(frame, 0, length));
            queuedBytes += length;
            if (connectionNumber <= lastBlockedConnection) {
                return;
            }
            downlink.transmit(() -> {
                queuedBytes -= length;
                handler.onFrameReceived(received);
            });
        }

        @Override
        public long getQueuedBytes() {
            return queuedBytes;
        }

        @Override
        public void close() {
            downlink.transmit(() -> handler.onClose("closed"));
        }
    }
}
