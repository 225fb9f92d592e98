package dev.wildhearth.worker.context;

import dev.wildhearth.cluster.edit.MessageProtocol;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.TransientMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sends transient messages to all gateways. It connects with the first message, so a game without any has no cost. */
public final class MessagePublisher implements MessageSink {
    private static final Duration SEND_INTERVAL = Duration.ofMillis(10);
    private static final long CONNECT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private final NodeContext context;
    private final Pacer pacer;
    private final Map<NodeId, Connection<MessageProtocol.Publications>> connections = new HashMap<>();

    /** Has the gateways that have not accepted the latest connection. */
    private final Map<NodeId, Long> nextConnectNanos = new HashMap<>();

    private List<MessageProtocol.Publication> publications = new ArrayList<>();

    public MessagePublisher(NodeContext context) {
        this.context = context;
        pacer = new Pacer(context.loop(), SEND_INTERVAL, this::sendPublications);
    }

    @Override
    public void publishMessages(ResourceId source, List<TransientMessage> messages) {
        if (!messages.isEmpty()) {
            publications.add(new MessageProtocol.Publication(source, messages));
            pacer.requestRun();
        }
    }

    private void sendPublications() {
        var batch = new MessageProtocol.Publications(publications);
        publications = new ArrayList<>();
        long nowNanos = context.loop().getMonotonicNanos();
        for (NodeId gatewayId : context.topology().getNodes(Role.GATEWAY)) {
            if (!connections.containsKey(gatewayId) && nowNanos >= nextConnectNanos.getOrDefault(gatewayId, 0L)) {
                nextConnectNanos.put(gatewayId, nowNanos + CONNECT_INTERVAL_NANOS);
                connections.put(gatewayId, connectToGateway(gatewayId));
            }
            Connection<MessageProtocol.Publications> connection = connections.get(gatewayId);
            if (connection != null && connection.isWritable()) {
                connection.send(batch);
            }
        }
    }

    private Connection<MessageProtocol.Publications> connectToGateway(NodeId gatewayId) {
        return context.network().connect(gatewayId, MessageProtocol.PROTOCOL, new ConnectionHandler<>() {
            @Override
            public void onMessage(MessageProtocol.Accepted message) {
                nextConnectNanos.remove(gatewayId);
            }

            @Override
            public void onClose() {
                connections.remove(gatewayId);
            }
        });
    }
}
