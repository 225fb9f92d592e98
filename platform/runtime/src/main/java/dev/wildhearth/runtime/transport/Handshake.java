package dev.wildhearth.runtime.transport;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.Protocol;

/** Names the sender's world and selects a connection's protocol. The certificates name each side's role. A {@link FrameType#VERSION} frame and messages follow without waiting for an answer. */
record Handshake(int transportVersion, String protocolName, int protocolVersion, long worldInstanceId) {
    static final int TRANSPORT_VERSION = 3;
    static final Codec<Handshake> CODEC = Codecs.derive(Handshake.class);

    static Handshake of(Protocol<?, ?> protocol, long worldInstanceId) {
        return new Handshake(TRANSPORT_VERSION, protocol.name(), protocol.version(), worldInstanceId);
    }
}
