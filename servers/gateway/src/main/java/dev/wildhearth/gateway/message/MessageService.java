package dev.wildhearth.gateway.message;

import com.google.protobuf.ByteString;
import dev.wildhearth.cluster.edit.MessageProtocol;
import dev.wildhearth.protocol.GameMessage;
import dev.wildhearth.protocol.limit.TokenBucket;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.Audience;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.TransientMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Delivers the workers' transient messages to this gateway's players. */
public final class MessageService {
    /** For each connection. A message counts {@link #MESSAGE_OVERHEAD_BYTES} more than its size. */
    private static final int RECIPIENT_BYTES_PER_SECOND = 32 << 10;

    private static final int MESSAGE_OVERHEAD_BYTES = 128;

    /** Bounds the event loop's work on messages to areas, in players whose distance is checked. */
    private static final int AREA_CANDIDATES_PER_SECOND = 500_000;

    private static final int CELL_SIDE_BLOCKS = 128;

    /** A connection that receives messages. */
    public static final class Recipient {
        private final TokenBucket allowance =
                new TokenBucket(RECIPIENT_BYTES_PER_SECOND, 4 * RECIPIENT_BYTES_PER_SECOND);
        private final Predicate<GameMessage> sink;

        /** An earlier connection of the player may have received the messages up to this log position. */
        private final long loginPosition;

        private Actor actor;

        /** {@code sink} sends a message, or returns false if the connection is congested. */
        public Recipient(Actor actor, long loginPosition, Predicate<GameMessage> sink) {
            this.loginPosition = loginPosition;
            this.actor = actor;
            this.sink = sink;
        }
    }

    private record Cell(int x, int z) {
        static Cell of(Actor actor) {
            return new Cell(
                    actor.position().x() / CELL_SIDE_BLOCKS, actor.position().z() / CELL_SIDE_BLOCKS);
        }
    }

    private final MessageLimiter limiter = new MessageLimiter();
    private final TokenBucket areaCandidates =
            new TokenBucket(AREA_CANDIDATES_PER_SECOND, AREA_CANDIDATES_PER_SECOND / 4.0);
    private final Map<Long, Recipient> recipientsByPlayer = new LinkedHashMap<>();
    private final Map<Cell, Set<Recipient>> recipientsByCell = new HashMap<>();
    private final Metrics.Counter deliveries;
    private final Metrics.Counter droppedMessages;
    private final Metrics.Counter droppedDeliveries;

    public MessageService(NodeContext context) {
        Metrics metrics = context.metrics();
        deliveries = metrics.getCounter("gateway_message_deliveries_total", "Transient messages sent to players");
        droppedMessages = metrics.getCounter("gateway_dropped_messages_total", "Transient messages over a rate limit");
        droppedDeliveries = metrics.getCounter(
                "gateway_dropped_deliveries_total", "Transient messages withheld from one connection");
        context.network().listen(MessageProtocol.PROTOCOL, connection -> {
            connection.send(new MessageProtocol.Accepted());
            return new ConnectionHandler<>() {
                @Override
                public void onMessage(MessageProtocol.Publications batch) {
                    long nowNanos = context.loop().getMonotonicNanos();
                    for (MessageProtocol.Publication publication : batch.publications()) {
                        publication.messages().forEach(message -> deliverMessage(publication, message, nowNanos));
                    }
                }

                @Override
                public void onClose() {}
            };
        });
    }

    /** Replaces any earlier connection of the same player. */
    public void addRecipient(Recipient recipient) {
        Recipient previous = recipientsByPlayer.put(recipient.actor.playerId(), recipient);
        if (previous != null) {
            removeFromCell(previous);
        }
        recipientsByCell
                .computeIfAbsent(Cell.of(recipient.actor), _ -> new LinkedHashSet<>())
                .add(recipient);
    }

    public void moveRecipient(Recipient recipient, Actor actor) {
        boolean changesCell = !Cell.of(actor).equals(Cell.of(recipient.actor)) && removeRecipient(recipient);
        recipient.actor = actor;
        if (changesCell) {
            addRecipient(recipient);
        }
    }

    /** Returns whether {@code recipient} was present. */
    public boolean removeRecipient(Recipient recipient) {
        boolean wasPresent = recipientsByPlayer.remove(recipient.actor.playerId(), recipient);
        if (wasPresent) {
            removeFromCell(recipient);
        }
        return wasPresent;
    }

    private void removeFromCell(Recipient recipient) {
        recipientsByCell.computeIfPresent(
                Cell.of(recipient.actor),
                (_, recipients) -> recipients.remove(recipient) && recipients.isEmpty() ? null : recipients);
    }

    private void deliverMessage(MessageProtocol.Publication publication, TransientMessage message, long nowNanos) {
        if (!limiter.tryAdmit(publication.source(), message.audience(), nowNanos)
                || (message.audience() instanceof Audience.Area && areaCandidates.getBalance(nowNanos) <= 0)) {
            droppedMessages.increment();
            return;
        }
        GameMessage wireMessage = GameMessage.newBuilder()
                .setTopic(message.topic())
                .setPayload(ByteString.copyFrom(message.payload()))
                .build();
        int cost = MESSAGE_OVERHEAD_BYTES + wireMessage.getSerializedSize();
        for (Recipient recipient : selectRecipients(message.audience())) {
            boolean isSent = publication.commitPosition() > recipient.loginPosition
                    && recipient.allowance.tryConsume(cost, nowNanos)
                    && recipient.sink.test(wireMessage);
            (isSent ? deliveries : droppedDeliveries).increment();
        }
    }

    private Collection<Recipient> selectRecipients(Audience audience) {
        return switch (audience) {
            case Audience.Player(long playerId) ->
                Stream.ofNullable(recipientsByPlayer.get(playerId)).toList();
            case Audience.Area area -> selectInArea(area);
            case Audience.Everyone _ -> recipientsByPlayer.values();
        };
    }

    private List<Recipient> selectInArea(Audience.Area area) {
        var recipients = new ArrayList<Recipient>();
        BlockPosition center = area.center();
        int radius = area.radiusBlocks();
        for (int z = (center.z() - radius) / CELL_SIDE_BLOCKS; z <= (center.z() + radius) / CELL_SIDE_BLOCKS; z++) {
            for (int x = (center.x() - radius) / CELL_SIDE_BLOCKS; x <= (center.x() + radius) / CELL_SIDE_BLOCKS; x++) {
                recipients.addAll(recipientsByCell.getOrDefault(new Cell(x, z), Set.of()));
            }
        }
        areaCandidates.consume(recipients.size());
        recipients.removeIf(recipient -> !area.contains(recipient.actor.position()));
        return recipients;
    }
}
