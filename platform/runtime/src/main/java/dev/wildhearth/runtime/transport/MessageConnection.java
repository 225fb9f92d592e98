package dev.wildhearth.runtime.transport;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Encodes, decodes and counts one protocol's messages on a socket.
 *
 * @param <S> messages that this side sends
 * @param <M> messages that this side receives
 */
final class MessageConnection<S, M> implements Connection<S>, FrameSocket.Listener {
    private record TrafficCounters(Metrics.Counter messages, Metrics.Counter bytes) {
        static TrafficCounters of(Metrics metrics, String protocolName, String direction) {
            String[] labels = {"protocol", protocolName, "direction", direction};
            return new TrafficCounters(
                    metrics.getCounter("transport_messages_total", "Messages between nodes", labels),
                    metrics.getCounter("transport_bytes_total", "Encoded bytes of messages between nodes", labels));
        }

        void recordMessage(int byteCount) {
            messages.increment();
            bytes.add(byteCount);
        }
    }

    private static final ThreadLocal<ByteWriter> ENCODING_BUFFER =
            ThreadLocal.withInitial(ByteWriter::createGatheringWriter);

    private final FrameSocket socket;
    private final NodeId peer;
    private final ClusterVersion clusterVersion;
    private final String protocolName;
    private final Codec<S> sendCodec;
    private final Codec<M> receiveCodec;
    private final TrafficCounters sentTraffic;
    private final TrafficCounters receivedTraffic;
    /** Null once this side has closed the connection. */
    private @Nullable ConnectionHandler<M> handler;

    private int announcedVersion;
    private boolean isClosedLocally;

    MessageConnection(
            FrameSocket socket,
            NodeId peer,
            ClusterVersion clusterVersion,
            String protocolName,
            Codec<S> sendCodec,
            Codec<M> receiveCodec,
            Metrics metrics) {
        this.socket = socket;
        this.peer = peer;
        this.clusterVersion = clusterVersion;
        this.protocolName = protocolName;
        this.sendCodec = sendCodec;
        this.receiveCodec = receiveCodec;
        sentTraffic = TrafficCounters.of(metrics, protocolName, "sent");
        receivedTraffic = TrafficCounters.of(metrics, protocolName, "received");
    }

    void startReceiving(ConnectionHandler<M> newHandler) {
        if (!isClosedLocally) {
            handler = newHandler;
            socket.setListener(this);
        }
    }

    /** Sends {@code announcement}, unless the peer has its version already. */
    void announceVersion(ClusterVersion.Announcement announcement) {
        if (announcement.activeVersion() > announcedVersion) {
            announcedVersion = announcement.activeVersion();
            VersionFrames.sendAnnouncement(socket, announcement);
        }
    }

    @Override
    public NodeId getPeer() {
        return peer;
    }

    @Override
    public void send(S message) {
        if (socket.isClosed()) {
            return;
        }
        ByteWriter writer = ENCODING_BUFFER.get();
        writer.clear();
        clusterVersion.startMessage();
        sendCodec.write(writer, message);
        if (writer.size() > Protocol.MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "message is too large: protocol=%s sizeBytes=%d".formatted(protocolName, writer.size()));
        }
        announceVersion(clusterVersion.getMessageAnnouncement());
        sentTraffic.recordMessage(writer.size());
        socket.sendFrame(FrameType.MESSAGE, writer.listSegments(), writer.size());
        writer.clear();
    }

    @Override
    public boolean isWritable() {
        return socket.isWritable();
    }

    @Override
    public boolean pollPartialMessage() {
        return socket.pollPartialFrame();
    }

    @Override
    public void close() {
        if (!isClosedLocally) {
            isClosedLocally = true;
            handler = null;
            socket.close();
        }
    }

    @Override
    public void onFrame(FrameDecoder.Frame frame) {
        switch (frame.type()) {
            case MESSAGE -> receiveMessage(frame);
            case REFUSAL ->
                socket.fail(
                        "refused by peer: " + new String(frame.payload(), 0, frame.length(), StandardCharsets.UTF_8));
            case VERSION ->
                VersionFrames.receiveAnnouncement(frame, peer, clusterVersion).ifPresent(socket::fail);
            case HANDSHAKE, PING -> socket.fail("unexpected frame: type=" + frame.type());
        }
    }

    @Override
    public void onWritable() {
        requireNonNull(handler).onWritable();
    }

    @Override
    public void onClose() {
        if (handler != null) {
            handler.onClose();
        }
    }

    private void receiveMessage(FrameDecoder.Frame frame) {
        receivedTraffic.recordMessage(frame.length());
        M message;
        try {
            message = frame.decodePayload(receiveCodec);
        } catch (DecodingException e) {
            socket.fail("malformed message: protocol=%s cause=%s".formatted(protocolName, e.getMessage()));
            return;
        }
        requireNonNull(handler).onMessage(message);
    }
}
