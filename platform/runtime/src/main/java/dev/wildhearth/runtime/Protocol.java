package dev.wildhearth.runtime;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import java.util.Set;

/**
 * A kind of connection between nodes. The transport refuses a peer with another {@code version}, or whose certificate
 * has no role in {@code clientRoles}.
 *
 * @param <Q> messages from the connecting side
 * @param <R> messages from the listening side
 */
public record Protocol<Q, R>(
        String name, int version, Set<Role> clientRoles, Codec<Q> requestCodec, Codec<R> responseCodec) {
    /** Limit on one encoded message. */
    public static final int MAX_MESSAGE_BYTES = 64 << 20;

    public static <Q, R> Protocol<Q, R> of(
            String name, int version, Class<Q> requestType, Class<R> responseType, Role... clientRoles) {
        return new Protocol<>(
                name, version, Set.of(clientRoles), Codecs.derive(requestType), Codecs.derive(responseType));
    }
}
