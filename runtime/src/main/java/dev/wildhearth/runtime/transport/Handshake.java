package dev.wildhearth.runtime.transport;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.Protocol;

/** Selects a connection's protocol. Messages follow without waiting for an answer. */
record Handshake(int transportVersion, String protocolName, int protocolVersion) {
    static final int TRANSPORT_VERSION = 1;
    static final Codec<Handshake> CODEC = Codecs.derive(Handshake.class);

    static Handshake of(Protocol<?, ?> protocol) {
        return new Handshake(TRANSPORT_VERSION, protocol.name(), protocol.version());
    }
}
