package dev.wildhearth.simulator.cluster;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.wildhearth.client.AddressBook;
import dev.wildhearth.client.Scheduler;
import dev.wildhearth.client.Transport;
import dev.wildhearth.gateway.Gateway;
import dev.wildhearth.gateway.PlayerConnection;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.auth.PlayerIdentity;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.Actor;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.ToLongFunction;

/** Runs the SDK on a simulated machine. Frames cross the simulated network in place of a WebSocket. */
public record PlayerTransport(NodeContext context, boolean followsRedirects)
        implements Scheduler, Transport, AddressBook {
    /** Players from this id up may only teleport and trigger explosions. */
    public static final long FIRST_TELEPORTING_PLAYER_ID = 500_000;

    /** Players from this id up have no permission. */
    public static final long FIRST_ORDINARY_PLAYER_ID = 1_000_000;

    private static final Protocol<byte[], byte[]> PROTOCOL =
            Protocol.of("player", 1, byte[].class, byte[].class, Role.ADMIN);

    private record GatewaySide(dev.wildhearth.runtime.Connection<byte[]> connection, ToLongFunction<NodeId> backlogs)
            implements PlayerConnection {
        @Override
        public void send(byte[] frame, int length) {
            connection.send(Arrays.copyOf(frame, length));
        }

        @Override
        public long getQueuedBytes() {
            return backlogs.applyAsLong(connection.getPeer());
        }

        @Override
        public void close() {
            connection.close();
        }
    }

    private record ClientSide(dev.wildhearth.runtime.Connection<byte[]> connection) implements Transport.Connection {
        @Override
        public void send(ClientFrame frame) {
            connection.send(frame.toByteArray());
        }

        @Override
        public void close() {
            connection.close();
        }
    }

    private record FrameReceiver(Transport.Handler handler) implements ConnectionHandler<byte[]> {
        @Override
        public void onMessage(byte[] frame) {
            try {
                handler.onFrame(ServerFrame.parseFrom(frame), frame.length);
            } catch (InvalidProtocolBufferException e) {
                throw new UncheckedIOException("gateway sent a malformed frame", e);
            }
        }

        @Override
        public void onClose() {
            handler.onClose("connection closed");
        }
    }

    /** Returns an unsigned token with the permissions of {@link #listPermissions}. */
    public static String createToken(long playerId) {
        return Long.toString(playerId);
    }

    static PlayerIdentity parseToken(String token) {
        long playerId = Long.parseLong(token);
        return new PlayerIdentity(playerId, listPermissions(playerId));
    }

    public static List<String> listPermissions(long playerId) {
        if (playerId < FIRST_TELEPORTING_PLAYER_ID) {
            return List.of(Actor.ADMIN_PERMISSION, Actor.REMOTE_PERMISSION, Actor.TELEPORT_PERMISSION);
        }
        return playerId < FIRST_ORDINARY_PLAYER_ID ? List.of(Actor.TELEPORT_PERMISSION, "explode") : List.of();
    }

    static void acceptPlayers(NodeContext gatewayContext, Gateway gateway, ToLongFunction<NodeId> backlogs) {
        gatewayContext
                .network()
                .listen(PROTOCOL, connection -> gateway.acceptPlayer(new GatewaySide(connection, backlogs)));
    }

    @Override
    public long getMonotonicNanos() {
        return context.loop().getMonotonicNanos();
    }

    @Override
    public void execute(Runnable task) {
        context.loop().execute(task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        context.loop().schedule(delay, task);
    }

    /** The listeners are checks, so their failure fails the simulation. */
    @Override
    public void reportCallbackFailure(Throwable failure) {
        execute(() -> {
            throw new AssertionError(failure.getMessage(), failure);
        });
    }

    @Override
    public String getAddress(int gatewayIndex) {
        return new NodeId(Role.GATEWAY, gatewayIndex).toString();
    }

    @Override
    public OptionalInt registerAddress(String address) {
        return OptionalInt.of(NodeId.parse(address).index());
    }

    @Override
    public Optional<AddressBook> findAddressBook() {
        return followsRedirects ? Optional.of(this) : Optional.empty();
    }

    @Override
    public int getGatewayCount() {
        return context.topology().getNodes(Role.GATEWAY).size();
    }

    @Override
    public Transport.Connection connect(int gatewayIndex, Transport.Handler handler) {
        execute(handler::onOpen);
        return new ClientSide(context.network()
                .connect(new NodeId(Role.GATEWAY, gatewayIndex), PROTOCOL, new FrameReceiver(handler)));
    }
}
