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
    private static final Duration MIN_SEND_INTERVAL = Duration.ofMillis(10);

    /** A gateway receives at most one batch in this time from all workers together, on average. */
    private static final Duration SEND_INTERVAL_PER_WORKER = Duration.ofMillis(1);

    private final NodeContext context;
    private final Pacer pacer;
    private final Map<NodeId, MessageLink> links = new HashMap<>();

    private List<MessageProtocol.Publication> publications = new ArrayList<>();

    public MessagePublisher(NodeContext context) {
        this.context = context;
        pacer = new Pacer(context.loop(), MIN_SEND_INTERVAL, this::sendPublications);
    }

    @Override
    public void publishMessages(ResourceId source, long commitPosition, List<TransientMessage> messages) {
        if (!messages.isEmpty()) {
            publications.add(new MessageProtocol.Publication(source, commitPosition, messages));
            pacer.setMinInterval(computeSendInterval());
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

    private Duration computeSendInterval() {
        Duration interval = SEND_INTERVAL_PER_WORKER.multipliedBy(
                context.topology().getNodes(Role.WORKER).size());
        return interval.compareTo(MIN_SEND_INTERVAL) > 0 ? interval : MIN_SEND_INTERVAL;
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
