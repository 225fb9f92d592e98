package dev.wildhearth.worker.context;

import dev.wildhearth.cluster.edit.MessageProtocol;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.HeapBudget;
import dev.wildhearth.world.TransientMessage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The publications that wait for one gateway. */
final class MessageLink implements ConnectionHandler<MessageProtocol.Accepted> {
    private static final long CONNECT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MAX_QUEUED_BYTES = HeapBudget.limitBytes(24 << 20, 16);
    private static final long TARGET_BATCH_BYTES = 256 << 10;

    private final ArrayDeque<MessageProtocol.Publication> publications = new ArrayDeque<>();
    private final NodeContext context;
    private final NodeId gatewayId;
    private final Metrics.Counter droppedMessages;
    private @Nullable Connection<MessageProtocol.Publications> connection;
    private long queuedBytes;

    /** Is 0 once the gateway has accepted the latest connection. */
    private long nextConnectNanos;

    MessageLink(NodeContext context, NodeId gatewayId) {
        this.context = context;
        this.gatewayId = gatewayId;
        droppedMessages = context.metrics()
                .getCounter(
                        "worker_dropped_messages_total", "Messages that a slow or unreachable gateway was not sent");
    }

    boolean isAccepted() {
        return connection != null && nextConnectNanos == 0;
    }

    void ensureConnected() {
        long nowNanos = context.loop().getMonotonicNanos();
        if (connection == null && nowNanos >= nextConnectNanos) {
            nextConnectNanos = nowNanos + CONNECT_INTERVAL_NANOS;
            connection = context.network().connect(gatewayId, MessageProtocol.PROTOCOL, this);
        }
    }

    void sendPublications(List<MessageProtocol.Publication> newPublications) {
        ensureConnected();
        for (MessageProtocol.Publication publication : newPublications) {
            if (connection != null && queuedBytes < MAX_QUEUED_BYTES) {
                publications.add(publication);
                queuedBytes += estimateBytes(publication);
            } else {
                countDrop(publication);
            }
        }
        onWritable();
    }

    @Override
    public void onWritable() {
        while (connection != null && connection.isWritable() && !publications.isEmpty()) {
            var batch = new ArrayList<MessageProtocol.Publication>();
            long remainingBytes = Math.max(0, queuedBytes - TARGET_BATCH_BYTES);
            while (queuedBytes > remainingBytes) {
                batch.add(publications.remove());
                queuedBytes -= estimateBytes(batch.getLast());
            }
            connection.send(new MessageProtocol.Publications(batch));
        }
    }

    @Override
    public void onMessage(MessageProtocol.Accepted message) {
        nextConnectNanos = 0;
    }

    @Override
    public void onClose() {
        connection = null;
        publications.forEach(this::countDrop);
        publications.clear();
        queuedBytes = 0;
    }

    private void countDrop(MessageProtocol.Publication publication) {
        droppedMessages.add(publication.messages().size());
    }

    private static long estimateBytes(MessageProtocol.Publication publication) {
        return publication.messages().stream()
                .mapToLong(TransientMessage::estimateBytes)
                .sum();
    }
}
