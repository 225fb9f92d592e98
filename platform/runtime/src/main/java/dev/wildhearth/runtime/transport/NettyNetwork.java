package dev.wildhearth.runtime.transport;

import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.Network;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.config.NodeConfig;
import dev.wildhearth.runtime.tls.TlsContexts;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connections over mutual TLS. All protocols share one listening port, and a {@link Handshake} selects one. */
public final class NettyNetwork implements Network {
    /** Supplies the gate of each connection after the TLS handshake, before any frame. */
    public interface Interceptor {
        TrafficGate createGate(NodeId peer);
    }

    private record Listener<Q, R>(Protocol<Q, R> protocol, Function<Connection<R>, ConnectionHandler<Q>> acceptor) {}

    private static final int RESOLVER_THREAD_COUNT = 4;
    private static final int PROBE_TIMEOUT_MILLIS = 1000;

    private final NettyEventLoop loop;
    private final long worldInstanceId;
    private final ClusterVersion clusterVersion;
    private final TlsContexts tlsContexts;
    private final Supplier<SslContext> clientContexts;
    private final Function<NodeId, Optional<NodeConfig>> nodeLookup;
    private final Metrics metrics;
    private final Interceptor interceptor;
    private final SocketGroup sockets;
    private final BlockingExecutor resolver;
    private final Map<String, CompletableFuture<InetAddress>> lookupsByHost = new HashMap<>();
    private final Map<String, Listener<?, ?>> listenersByProtocol = new HashMap<>();

    public NettyNetwork(
            NettyEventLoop loop,
            long worldInstanceId,
            ClusterVersion clusterVersion,
            TlsContexts tlsContexts,
            Function<NodeId, Optional<NodeConfig>> nodeLookup,
            Metrics metrics,
            Interceptor interceptor) {
        this.loop = loop;
        this.worldInstanceId = worldInstanceId;
        this.clusterVersion = clusterVersion;
        this.tlsContexts = tlsContexts;
        this.nodeLookup = nodeLookup;
        this.metrics = metrics;
        this.interceptor = interceptor;
        clientContexts = tlsContexts.createClientContexts();
        sockets = new SocketGroup(loop);
        resolver = loop.createBlockingExecutor("dns", RESOLVER_THREAD_COUNT);
    }

    /** Starts accepting connections. Must not be called on the event loop. */
    public void bindPort(InetSocketAddress address) {
        Supplier<SslContext> serverContexts = tlsContexts.createServerContexts(ClientAuth.REQUIRE);
        NativeTransport.bindPort(loop, address, channel -> {
            var socket = new FrameSocket(sockets, _ -> true);
            socket.setListener(frame -> receiveHandshake(socket, frame));
            socket.attachChannel(channel, serverContexts.get(), interceptor);
        });
    }

    @Override
    public ClusterVersion getClusterVersion() {
        return clusterVersion;
    }

    @Override
    public <Q, R> void listen(Protocol<Q, R> protocol, Function<Connection<R>, ConnectionHandler<Q>> acceptor) {
        if (listenersByProtocol.putIfAbsent(protocol.name(), new Listener<>(protocol, acceptor)) != null) {
            throw new IllegalStateException("protocol already has a listener: protocol=" + protocol.name());
        }
    }

    @Override
    public <Q, R> Connection<Q> connect(NodeId peer, Protocol<Q, R> protocol, ConnectionHandler<R> handler) {
        if (!loop.getNettyLoop().inEventLoop()) {
            throw new IllegalStateException("connect must be called on the event loop: protocol=" + protocol.name());
        }
        var socket = new FrameSocket(sockets, peer::equals);
        var connection = new MessageConnection<>(
                socket,
                peer,
                clusterVersion,
                protocol.name(),
                protocol.requestCodec(),
                protocol.responseCodec(),
                metrics);
        connection.startReceiving(handler);
        byte[] handshake = Handshake.CODEC.encode(Handshake.of(protocol, worldInstanceId));
        socket.sendFrame(FrameType.HANDSHAKE, handshake, handshake.length);
        connection.announceVersion(clusterVersion.getAnnouncement());
        resolveAddress(
                peer,
                address -> openChannel(socket, address),
                reason -> reason.ifPresentOrElse(socket::fail, socket::abort));
        return connection;
    }

    @Override
    public void probePort(NodeId peer, Consumer<Boolean> onResult) {
        resolveAddress(
                peer,
                address -> {
                    ChannelFuture connecting = createBootstrap()
                            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, PROBE_TIMEOUT_MILLIS)
                            .connect(address);
                    var _ = connecting.addListener(_ -> {
                        if (connecting.isSuccess()) {
                            var _ = connecting.channel().close();
                        }
                        loop.execute(() -> onResult.accept(isRefusal(connecting.cause())));
                    });
                },
                _ -> loop.execute(() -> onResult.accept(false)));
    }

    /** Only the message tells a refusal from a timeout, which is a {@link ConnectException} too. */
    private static boolean isRefusal(@Nullable Throwable failure) {
        return failure instanceof ConnectException
                && String.valueOf(failure.getMessage()).contains("Connection refused");
    }

    /** {@code onFailure} receives the reason, unless the cluster file does not list {@code peer}. */
    private void resolveAddress(
            NodeId peer, Consumer<InetSocketAddress> onResolved, Consumer<Optional<String>> onFailure) {
        NodeConfig node = nodeLookup.apply(peer).orElse(null);
        if (node == null) {
            onFailure.accept(Optional.empty());
            return;
        }
        String host = node.host().address();
        InetAddress literalAddress = NetUtil.createInetAddressFromIpAddressString(host);
        if (literalAddress != null) {
            onResolved.accept(new InetSocketAddress(literalAddress, node.getPort()));
        } else {
            var _ = lookUpHost(host)
                    .whenComplete((address, failure) -> loop.runCallback(() -> {
                        if (failure == null) {
                            onResolved.accept(new InetSocketAddress(address, node.getPort()));
                        } else {
                            onFailure.accept(Optional.of(failure.toString()));
                        }
                    }));
        }
    }

    /** Attempts share a running lookup, so a slow name occupies one resolver thread and builds up no queue. */
    private CompletableFuture<InetAddress> lookUpHost(String host) {
        return lookupsByHost.computeIfAbsent(host, _ -> {
            var lookup = new CompletableFuture<InetAddress>();
            resolver.submit(
                    () -> InetAddress.getAllByName(host)[0],
                    address -> {
                        lookupsByHost.remove(host, lookup);
                        lookup.complete(address);
                    },
                    failure -> {
                        lookupsByHost.remove(host, lookup);
                        lookup.completeExceptionally(failure);
                    });
            return lookup;
        });
    }

    private Bootstrap createBootstrap() {
        return NativeTransport.selectCongestionControl(new Bootstrap())
                .group(loop.getNettyLoop())
                .channel(NativeTransport.getChannelClass())
                .disableResolver()
                .handler(NativeTransport.createInitializer(_ -> {}));
    }

    private void openChannel(FrameSocket socket, InetSocketAddress address) {
        ChannelFuture connecting = createBootstrap().connect(address);
        // TLS starts only for a connection that is open and still needed, which keeps frequent retries cheap.
        var _ = connecting.addListener(_ -> loop.runCallback(() -> {
            if (connecting.isSuccess() && socket.hasUnflushedFrames()) {
                socket.attachChannel(connecting.channel(), clientContexts.get(), interceptor);
            } else {
                socket.abort();
                if (connecting.isSuccess()) {
                    var _ = connecting.channel().close();
                }
            }
        }));
    }

    private void receiveHandshake(FrameSocket socket, FrameDecoder.Frame frame) {
        if (frame.type() != FrameType.HANDSHAKE) {
            refuseConnection(socket, "expected a handshake: type=" + frame.type());
            return;
        }
        Handshake handshake;
        try {
            handshake = frame.decodePayload(Handshake.CODEC);
        } catch (DecodingException e) {
            refuseConnection(socket, "malformed handshake: " + e.getMessage());
            return;
        }
        if (handshake.transportVersion() != Handshake.TRANSPORT_VERSION) {
            refuseConnection(
                    socket,
                    "version mismatch; release 0.3.0 and earlier cannot run beside later releases: peer_transport_version=%d transport_version=%d release=%s"
                            .formatted(
                                    handshake.transportVersion(),
                                    Handshake.TRANSPORT_VERSION,
                                    clusterVersion.getAnnouncement().release().name()));
        } else if (handshake.worldInstanceId() != worldInstanceId) {
            refuseConnection(
                    socket,
                    "the peer belongs to another world: peer_instance_id=%d instance_id=%d"
                            .formatted(handshake.worldInstanceId(), worldInstanceId));
        } else {
            socket.setListener(versionFrame -> receiveVersion(socket, handshake, versionFrame));
        }
    }

    private void receiveVersion(FrameSocket socket, Handshake handshake, FrameDecoder.Frame frame) {
        Optional<String> refusal = VersionFrames.receiveAnnouncement(frame, socket.getPeer(), clusterVersion);
        Listener<?, ?> listener = listenersByProtocol.get(handshake.protocolName());
        if (refusal.isPresent()) {
            // The peer compares the versions too, and reports a problem if its own release is the cause.
            VersionFrames.sendAnnouncement(socket, clusterVersion.getAnnouncement());
            refuseConnection(socket, refusal.get());
        } else if (listener == null) {
            refuseConnection(socket, "unknown protocol: protocol=" + handshake.protocolName());
        } else if (!handshake.equals(Handshake.of(listener.protocol(), worldInstanceId))) {
            refuseConnection(
                    socket,
                    "version mismatch: offered=%s supported=%s"
                            .formatted(handshake, Handshake.of(listener.protocol(), worldInstanceId)));
        } else if (!listener.protocol().clientRoles().contains(socket.getPeer().role())) {
            refuseConnection(
                    socket,
                    "role may not use the protocol: role=%s protocol=%s"
                            .formatted(socket.getPeer().role(), handshake.protocolName()));
        } else {
            acceptConnection(socket, listener);
        }
    }

    private <Q, R> void acceptConnection(FrameSocket socket, Listener<Q, R> listener) {
        Protocol<Q, R> protocol = listener.protocol();
        var connection = new MessageConnection<>(
                socket,
                socket.getPeer(),
                clusterVersion,
                protocol.name(),
                protocol.responseCodec(),
                protocol.requestCodec(),
                metrics);
        connection.startReceiving(listener.acceptor().apply(connection));
    }

    private void refuseConnection(FrameSocket socket, String reason) {
        sockets.logFailure("peer=" + socket.getPeer(), reason);
        byte[] payload = reason.getBytes(StandardCharsets.UTF_8);
        socket.sendFrame(FrameType.REFUSAL, payload, payload.length);
        socket.close();
    }
}
