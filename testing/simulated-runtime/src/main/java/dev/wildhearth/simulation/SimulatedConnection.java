package dev.wildhearth.simulation;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Idempotent;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.transport.TransportLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection. It holds the encoded messages that are in flight towards it, and delivers them in order.
 *
 * @param <S> messages that this end sends
 * @param <M> messages that this end receives
 */
final class SimulatedConnection<S, M> implements Connection<S> {
    /** A message, or the end of the stream if {@code bytes} is null. */
    private record Packet(
            long firstByteNanos,
            long arrivalNanos,
            byte @Nullable [] bytes,
            ClusterVersion.@Nullable Announcement announcement) {}

    private final SimulatedNetwork network;
    private final SimulatedProcess process;
    private final NodeId peer;
    private final Codec<S> sendCodec;
    private final Codec<M> receiveCodec;
    private final Deque<Packet> inboundPackets = new ArrayDeque<>();
    private final List<byte[]> messagesBeforeHandshake = new ArrayList<>();
    private @Nullable SimulatedConnection<?, ?> remote;
    private @Nullable ConnectionHandler<M> handler;

    /** The highest version that a sent message has announced. */
    private ClusterVersion.Announcement sentAnnouncement;

    private long queuedBytes;
    private int silentPeriodCount;
    private int periodCount;
    private boolean isServerSide;
    private boolean isPaddingHeld;
    private boolean isWritable = true;
    private boolean isDeliveryScheduled;
    private boolean isInputEnded;
    private boolean isClosed;

    SimulatedConnection(
            SimulatedNetwork network,
            SimulatedProcess process,
            NodeId peer,
            Codec<S> sendCodec,
            Codec<M> receiveCodec) {
        this.network = network;
        this.process = process;
        this.peer = peer;
        this.sendCodec = sendCodec;
        this.receiveCodec = receiveCodec;
        sentAnnouncement = process.getClusterVersion().getAnnouncement();
    }

    @Override
    public NodeId getPeer() {
        return peer;
    }

    @Override
    public void send(S message) {
        if (isClosed) {
            return;
        }
        process.getClusterVersion().startMessage();
        byte[] bytes = sendCodec.encode(message);
        ClusterVersion.Announcement announcement = process.getClusterVersion().getMessageAnnouncement();
        if (announcement.activeVersion() > sentAnnouncement.activeVersion()) {
            sentAnnouncement = announcement;
        }
        if (bytes.length > Protocol.MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("message is too large: sizeBytes=" + bytes.length);
        }
        if (queuedBytes > TransportLimits.MAX_QUEUED_BYTES) {
            reset();
            return;
        }
        getCpu().chargeMessage(bytes.length);
        transmitMessage(bytes);
        if (message instanceof Idempotent && network.drawDuplication()) {
            transmitMessage(bytes);
        }
        if (network.drawReset()) {
            reset();
        }
    }

    @Override
    public boolean isWritable() {
        return isWritable && !isClosed;
    }

    @Override
    public boolean pollPartialMessage() {
        Packet packet = inboundPackets.peek();
        return packet != null
                && packet.firstByteNanos() <= network.getNowNanos()
                && network.getNowNanos() < packet.arrivalNanos()
                && !isInputHeld();
    }

    @Override
    public void close() {
        closeSilently();
        if (remote != null) {
            remote.receiveClose();
        }
    }

    SimulatedProcess getProcess() {
        return process;
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Returns whether the handshake can still have an effect. */
    boolean isConnecting() {
        return !isInputEnded && !process.getLoop().isTerminated() && !(isClosed && messagesBeforeHandshake.isEmpty());
    }

    void setHandler(ConnectionHandler<M> newHandler) {
        handler = newHandler;
    }

    void markServerSide() {
        isServerSide = true;
    }

    void attachRemote(SimulatedConnection<?, ?> newRemote) {
        remote = newRemote;
        messagesBeforeHandshake.forEach(newRemote::receivePacket);
        messagesBeforeHandshake.clear();
        if (isClosed) {
            newRemote.receiveClose();
        }
    }

    /** Breaks the connection, losing a random suffix of the messages in flight in each direction. */
    void reset() {
        dropInboundSuffix();
        receiveClose();
        if (remote != null) {
            remote.dropInboundSuffix();
            remote.receiveClose();
        }
    }

    /** Closes this end because its process died. The last messages that it sent may be lost. */
    void abort(boolean notifiesPeer) {
        closeSilently();
        if (remote != null) {
            remote.dropInboundSuffix();
            if (notifiesPeer) {
                remote.receiveClose();
            }
        }
    }

    void receiveClose() {
        receivePacket(null);
    }

    /** Models one period of the real transport's keepalive, without sending pings. */
    void checkKeepalive() {
        if (isClosed || process.getLoop().isPaused()) {
            return;
        }
        isPaddingHeld = (++periodCount % TransportLimits.PADDING_PERIODS == 0 || isPaddingHeld)
                && network.dropsPadding(peer, process.getNodeId());
        boolean isReachable = !isInputHeld() && network.hasPower(peer);
        if (remote != null && remote.isClosed && isReachable) {
            receiveClose();
        } else if (remote != null && isReachable && !remote.process.getLoop().isPaused()) {
            silentPeriodCount = 0;
        } else if (++silentPeriodCount > TransportLimits.MAX_SILENT_PERIODS) {
            process.getLoop().scheduleInput(0, this::reportClose);
        }
    }

    void scheduleDelivery() {
        Packet packet = inboundPackets.peek();
        if (packet != null && !isDeliveryScheduled) {
            isDeliveryScheduled = true;
            process.getLoop().scheduleInput(packet.arrivalNanos() - network.getNowNanos(), this::deliverPacket);
        }
    }

    private boolean isInputHeld() {
        NodeId nodeId = process.getNodeId();
        Packet packet = inboundPackets.peek();
        return network.isBlocked(peer, nodeId)
                || (isServerSide && network.isPortClosed(peer, nodeId))
                || (isPaddingHeld && network.dropsPadding(peer, nodeId))
                || (packet != null
                        && packet.bytes() != null
                        && network.isTooLarge(peer, nodeId, packet.bytes().length));
    }

    private SimulatedCpu getCpu() {
        return process.getLoop().getCpu();
    }

    private void transmitMessage(byte[] bytes) {
        queuedBytes += bytes.length;
        isWritable &= queuedBytes <= TransportLimits.HIGH_WATERMARK_BYTES;
        if (remote == null) {
            messagesBeforeHandshake.add(bytes);
        } else {
            remote.receivePacket(bytes);
        }
    }

    private void receivePacket(byte @Nullable [] bytes) {
        if (!isClosed && !isInputEnded) {
            isInputEnded = bytes == null;
            long sendNanos =
                    remote == null ? network.getNowNanos() : remote.getCpu().getNowNanos();
            long firstByteNanos = sendNanos
                    + network.drawDelayNanos(getPeer(), process.getNodeId())
                    + network.getIngressDelayNanos(process.getNodeId());
            inboundPackets.add(new Packet(
                    firstByteNanos,
                    firstByteNanos + network.getUplink(peer).transmitBytes(bytes == null ? 0 : bytes.length, sendNanos),
                    bytes,
                    remote == null ? null : remote.sentAnnouncement));
            scheduleDelivery();
        }
    }

    private void deliverPacket() {
        isDeliveryScheduled = false;
        if (inboundPackets.isEmpty() || isInputHeld()) {
            return;
        }
        Packet packet = inboundPackets.remove();
        byte[] bytes = packet.bytes();
        // A packet that has already arrived precedes the tasks that this one's handler submits.
        scheduleDelivery();
        if (bytes == null || !process.acceptAnnouncement(peer, requireNonNull(packet.announcement()))) {
            reportClose();
            return;
        }
        silentPeriodCount = 0;
        network.recordDelivery(bytes);
        getCpu().chargeMessage(bytes.length);
        requireNonNull(remote).releaseQueuedBytes(bytes.length);
        requireNonNull(handler).onMessage(receiveCodec.decode(bytes));
    }

    private void releaseQueuedBytes(int byteCount) {
        queuedBytes -= byteCount;
        if (!isWritable && queuedBytes < TransportLimits.LOW_WATERMARK_BYTES) {
            isWritable = true;
            process.getLoop().scheduleInput(0, () -> {
                if (isWritable()) {
                    requireNonNull(handler).onWritable();
                }
            });
        }
    }

    private void dropInboundSuffix() {
        if (!isInputEnded) {
            for (int count = network.drawLossCount(inboundPackets.size()); count > 0; count--) {
                inboundPackets.removeLast();
            }
        }
    }

    private void reportClose() {
        if (!isClosed) {
            isInputEnded = true;
            close();
            requireNonNull(handler).onClose();
        }
    }

    private void closeSilently() {
        isClosed = true;
        inboundPackets.clear();
    }
}
