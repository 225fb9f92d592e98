package dev.wildhearth.gateway;

import dev.wildhearth.client.AddressBook;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.client.Transport;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.runtime.ConnectionHandler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** The real SDK, which is given only gateway 0 of a {@link GatewayFixture} and can learn the others. */
final class DirectPlayer extends SimulatedSdkHost implements ClientListener, AddressBook {
    private static final String ADDRESS_PREFIX = "gateway-";

    final WildhearthClient client;
    final List<Integer> queuePositions = new ArrayList<>();
    String token;
    int lastGatewayIndex = -1;
    int connectionCount;

    /** Ends the latest connection at both sides, as a reset does. */
    Runnable connectionResetter = () -> {};

    /** Starts logging in. */
    DirectPlayer(GatewayFixture fixture, String token) {
        super(fixture, token);
        this.token = token;
        client = new WildhearthClient(
                this,
                this,
                fixture.simulation.getRandom(),
                () -> this.token,
                ClientSettings.DEFAULTS.withViewRadiusChunks(2),
                this);
        client.start();
    }

    @Override
    public int getGatewayCount() {
        return 1;
    }

    @Override
    public Optional<AddressBook> findAddressBook() {
        return Optional.of(this);
    }

    @Override
    public String getAddress(int gatewayIndex) {
        return ADDRESS_PREFIX + gatewayIndex;
    }

    @Override
    public OptionalInt registerAddress(String address) {
        return OptionalInt.of(Integer.parseInt(address.substring(ADDRESS_PREFIX.length())));
    }

    @Override
    public Transport.Connection connect(int gatewayIndex, Handler handler) {
        connectionCount++;
        execute(handler::onOpen);
        ConnectionHandler<byte[]> session = fixture.gateways.get(gatewayIndex).acceptPlayer(new PlayerConnection() {
            @Override
            public void send(byte[] frame, int length) {
                var received = new ReceivedFrame();
                received.decodeBytes(ByteBuffer.wrap(frame, 0, length));
                execute(() -> handler.onFrameReceived(received));
            }

            @Override
            public long getQueuedBytes() {
                return 0;
            }

            @Override
            public void close() {
                execute(() -> handler.onClose("closed"));
            }
        });
        connectionResetter = () -> {
            session.onClose();
            handler.onClose("reset");
        };
        return new Transport.Connection() {
            @Override
            public void send(ClientFrame frame) {
                execute(() -> session.onMessage(frame.toByteArray()));
            }

            @Override
            public void close() {
                execute(session::onClose);
            }
        };
    }

    @Override
    public void onQueuePosition(int position) {
        queuePositions.add(position);
    }

    @Override
    public void onConnected(Welcome welcome, int gatewayIndex) {
        lastGatewayIndex = gatewayIndex;
    }
}
