package dev.wildhearth.cluster.edit;

import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.TransientMessage;
import java.util.List;

/** A worker sends the transient messages of its committed edits to every gateway, at most once. */
public final class MessageProtocol {
    public static final Protocol<Publications, Accepted> PROTOCOL =
            Protocol.of("messages", 2, Publications.class, Accepted.class, Role.WORKER);

    /** The messages of one edit. {@code source} is its player or its machine's chunk, to which rate limits apply. */
    public record Publication(ResourceId source, long commitPosition, List<TransientMessage> messages) {}

    /** In commit order. */
    public record Publications(List<Publication> publications) {}

    /** The gateway's only message, which shows that the connection is established. */
    public record Accepted() {}

    private MessageProtocol() {}
}
