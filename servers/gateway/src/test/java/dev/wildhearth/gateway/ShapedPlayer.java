package dev.wildhearth.gateway;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.AddressBook;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.client.Transport;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.runtime.ConnectionHandler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** The real SDK behind a {@link ShapedLink}. It measures its replies and its traffic, and checks what it is shown. */
final class ShapedPlayer extends SimulatedSdkHost implements AddressBook, ClientListener {
    private static final Duration EDIT_INTERVAL = Duration.ofMillis(47);

    /** The TLS record and WebSocket header around a message. */
    private static final int MESSAGE_OVERHEAD_BYTES = 26;

    final ShapedLink link;

    /** Has the state that the SDK's listeners were shown. */
    final TestClient view;

    /** Removes the optional features from the {@code Hello}, as the first release's SDK has none. */
    boolean isRelease;

    /** Without receipts, the gateway sends as fast as the socket accepts. */
    boolean hasReceipts = true;

    /** The share of the requests for a receipt that are answered. */
    double receiptProbability = 1;

    WildhearthClient client;
    long receivedBytes;
    int frameCount;
    int receiptCount;
    int connectionCount;
    int redirectCount;

    private final String token;
    private Handler latestHandler;
    private List<Long> replyMillis = new ArrayList<>();

    ShapedPlayer(GatewayFixture fixture, String token, int bytesPerSecond, long roundTripMillis) {
        super(fixture, token);
        this.token = token;
        link = new ShapedLink(loop, fixture.simulation.getRandom(), bytesPerSecond, Duration.ofMillis(roundTripMillis));
        view = fixture.createClient(token);
    }

    /** Starts a new instance of the SDK, as a start of the application does. */
    ShapedPlayer logIn(ClientSettings settings, ClientListener... furtherListeners) {
        view.received = ServerFrame.newBuilder();
        view.chunks.clear();
        ClientListener[] listeners =
                Stream.concat(Stream.of(this), Stream.of(furtherListeners)).toArray(ClientListener[]::new);
        client = new WildhearthClient(this, this, fixture.simulation.getRandom(), () -> token, settings, listeners);
        client.start();
        fixture.waitUntil(client::isConnected);
        return this;
    }

    void startEditing() {
        loop.scheduleRepeating(EDIT_INTERVAL, () -> {
            long startNanos = getMonotonicNanos();
            List<Long> samples = replyMillis;
            client.submit(
                    new Action(1, ByteString.EMPTY, null),
                    _ -> samples.add((getMonotonicNanos() - startNanos) / 1_000_000));
        });
    }

    /** Walks this many chunks at 4 blocks a second; to the west if {@code chunkCount} is negative. */
    void walkEast(int chunkCount) {
        for (int step = 0; step < 4 * Math.abs(chunkCount); step++) {
            fixture.runMillis(1000);
            Position position = client.getPosition().orElseThrow();
            client.moveTo(position.toBuilder()
                    .setX(position.getX() + 4 * Integer.signum(chunkCount))
                    .build());
        }
        fixture.runMillis(1000);
    }

    /** Makes the client move to a gateway, as if its current one had asked for that. */
    void redirectTo(int gatewayIndex) {
        latestHandler.onFrame(
                ServerFrame.newBuilder()
                        .setRedirectAddress(getAddress(gatewayIndex))
                        .build(),
                0);
    }

    /** Returns the p99 of the replies to the edits that are submitted while {@code period} runs. */
    long measureReplyMillis(Runnable period) {
        List<Long> samples = new ArrayList<>();
        replyMillis = samples;
        period.run();
        replyMillis = new ArrayList<>();
        fixture.runMillis(11_000);
        samples.sort(null);
        return samples.get(samples.size() * 99 / 100);
    }

    /** Returns the milliseconds until this many chunks are loaded. */
    long waitForChunks(int chunkCount) {
        long startNanos = getMonotonicNanos();
        fixture.simulation.waitUntil(() -> view.chunks.size() >= chunkCount, Duration.ofMinutes(2));
        return (getMonotonicNanos() - startNanos) / 1_000_000;
    }

    @Override
    public Optional<AddressBook> findAddressBook() {
        return Optional.of(this);
    }

    @Override
    public String getAddress(int gatewayIndex) {
        return Integer.toString(gatewayIndex);
    }

    @Override
    public OptionalInt registerAddress(String address) {
        return OptionalInt.of(Integer.parseInt(address));
    }

    @Override
    public void onRedirected() {
        redirectCount++;
    }

    @Override
    public Transport.Connection connect(int gatewayIndex, Handler handler) {
        return link.isStalled() ? new DelayedConnection(gatewayIndex, handler) : openConnection(gatewayIndex, handler);
    }

    private Transport.Connection openConnection(int gatewayIndex, Handler handler) {
        connectionCount++;
        latestHandler = handler;
        ConnectionHandler<byte[]> session = fixture.gateways.get(gatewayIndex).acceptPlayer(new GatewaySide(handler));
        execute(handler::onOpen);
        return new Transport.Connection() {
            @Override
            public void send(ClientFrame frame) {
                ClientFrame.Builder sentFrame = frame.toBuilder();
                if (isRelease && frame.hasHello()) {
                    sentFrame.getHelloBuilder().clearFeatures();
                }
                link.sendUp(() -> session.onMessage(sentFrame.build().toByteArray()));
            }

            @Override
            public void close() {
                link.sendUp(session::onClose);
            }
        };
    }

    @Override
    public void onFrame(ServerFrame frame, int frameBytes) {
        view.applyFrame(frame);
    }

    /** Opens when its handshake has crossed the stalled link, unless the SDK has closed it by then. */
    private final class DelayedConnection implements Transport.Connection {
        private Optional<Transport.Connection> connection = Optional.empty();
        private boolean isClosed;

        DelayedConnection(int gatewayIndex, Handler handler) {
            link.sendUp(() -> link.sendDown(0, () -> {
                if (!isClosed) {
                    connection = Optional.of(openConnection(gatewayIndex, handler));
                }
            }));
        }

        @Override
        public void send(ClientFrame frame) {
            connection.orElseThrow().send(frame);
        }

        @Override
        public void close() {
            isClosed = true;
            connection.ifPresent(Transport.Connection::close);
        }
    }

    private final class GatewaySide implements PlayerConnection {
        private final Handler handler;
        private ReceiptListener receiptListener;

        GatewaySide(Handler handler) {
            this.handler = handler;
        }

        @Override
        public void send(byte[] frame, int length) {
            var received = new ReceivedFrame();
            received.decodeBytes(ByteBuffer.wrap(frame, 0, length));
            link.sendDown(length + MESSAGE_OVERHEAD_BYTES, () -> {
                receivedBytes += length;
                frameCount++;
                handler.onFrameReceived(received);
            });
        }

        @Override
        public boolean trySubscribeToReceipts(ReceiptListener listener) {
            receiptListener = listener;
            return hasReceipts;
        }

        @Override
        public void requestReceipt(long value) {
            link.sendDown(0, () -> {
                if (fixture.simulation.getRandom().nextDouble() < receiptProbability) {
                    receiptCount++;
                    link.sendUp(() -> receiptListener.onReceipt(value, 0));
                }
            });
        }

        @Override
        public long getQueuedBytes() {
            return link.getRefusedBytes();
        }

        @Override
        public void close() {
            link.sendDown(0, () -> handler.onClose("closed"));
        }
    }
}
