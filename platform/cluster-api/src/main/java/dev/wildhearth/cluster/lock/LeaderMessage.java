package dev.wildhearth.cluster.lock;

import dev.wildhearth.cluster.leader.LeaderConnection;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.util.Set;
import java.util.function.Consumer;

/** The envelope of responses in protocols that only the lock service's leader serves. */
public sealed interface LeaderMessage<R> {
    /** Sent by every replica, so that a client notices a broken connection before it needs it. */
    record Heartbeat<R>() implements LeaderMessage<R> {}

    /** The sender leads in the Raft term {@code epoch}, and has no state of this connection from an earlier term. */
    record TermStarted<R>(long epoch) implements LeaderMessage<R>, LeaderConnection.Announcement {}

    /** The sender no longer leads, and ignores requests. */
    record TermEnded<R>() implements LeaderMessage<R>, LeaderConnection.Resignation {}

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

    /** Connects to every lock replica. {@code onTermStarted} must resend all unanswered requests. */
    static <Q, R> LeaderConnection<Q, LeaderMessage<R>> openConnection(
            NodeContext context,
            Protocol<Q, LeaderMessage<R>> protocol,
            Runnable onTermStarted,
            Consumer<R> onResponse) {
        return new LeaderConnection<>(context, Role.LOCK, protocol, onTermStarted, message -> {
            if (message instanceof Payload<R> payload) {
                onResponse.accept(payload.response());
            }
        });
    }
}
