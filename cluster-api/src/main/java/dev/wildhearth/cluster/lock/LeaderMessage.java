package dev.wildhearth.cluster.lock;

import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.util.Set;

/** The envelope of responses in protocols that only the lock service's leader serves. */
public sealed interface LeaderMessage<R> {
    /** The sender leads. The first heartbeat of a connection permits the client to send. */
    record Heartbeat<R>() implements LeaderMessage<R> {}

    /** The sender believes that {@code leader} leads. It keeps the connection open, and reports each change. */
    record Redirect<R>(NodeId leader) implements LeaderMessage<R> {}

    /** A response from the leader. */
    record Payload<R>(R response) implements LeaderMessage<R> {}

    /** Creates a protocol whose responses have this envelope. */
    static <Q, R> Protocol<Q, LeaderMessage<R>> createProtocol(
            String name, int version, Class<Q> requestType, Class<R> responseType, Role... clientRoles) {
        return new Protocol<>(
                name,
                version,
                Set.of(clientRoles),
                Codecs.derive(requestType),
                new LeaderMessageCodec<>(Codecs.derive(responseType)));
    }
}
