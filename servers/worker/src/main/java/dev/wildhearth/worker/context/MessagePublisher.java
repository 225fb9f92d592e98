package dev.wildhearth.worker.context;

import dev.wildhearth.cluster.edit.MessageProtocol;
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
import java.util.stream.Stream;

/** Sends transient messages to all gateways. */
public final class MessagePublisher implements MessageSink {
    private static final Duration SEND_INTERVAL = Duration.ofMillis(10);

    private final NodeContext context;
    private final Pacer pacer;
    private final Map<NodeId, MessageLink> links = new HashMap<>();

    private List<MessageProtocol.Publication> publications = new ArrayList<>();

    public MessagePublisher(NodeContext context) {
        this.context = context;
        pacer = new Pacer(context.loop(), SEND_INTERVAL, this::sendPublications);
    }

    @Override
    public void publishMessages(ResourceId source, long commitPosition, List<TransientMessage> messages) {
        if (!messages.isEmpty()) {
            publications.add(new MessageProtocol.Publication(source, commitPosition, messages));
            pacer.requestRun();
        }
    }

    /** Returns whether some gateway has accepted a connection. If none has, connects to all for a later call. */
    public boolean probeGateways() {
        if (streamLinks().anyMatch(MessageLink::isAccepted)) {
            return true;
        }
        streamLinks().forEach(MessageLink::ensureConnected);
        return false;
    }

    private void sendPublications() {
        streamLinks().forEach(link -> link.sendPublications(publications));
        publications = new ArrayList<>();
    }

    private Stream<MessageLink> streamLinks() {
        return context.topology().getNodes(Role.GATEWAY).stream()
                .map(gatewayId -> links.computeIfAbsent(gatewayId, _ -> new MessageLink(context, gatewayId)));
    }
}
