package dev.wildhearth.runtime.transport;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.NodeId;
import java.util.Optional;

/** Sends and receives {@link FrameType#VERSION} frames. */
final class VersionFrames {
    private static final Codec<ClusterVersion.Announcement> CODEC = Codecs.derive(ClusterVersion.Announcement.class);

    private VersionFrames() {}

    static void sendAnnouncement(FrameSocket socket, ClusterVersion.Announcement announcement) {
        byte[] payload = CODEC.encode(announcement);
        socket.sendFrame(FrameType.VERSION, payload, payload.length);
    }

    /** Returns the reason for which the connection must close, if there is one. */
    static Optional<String> receiveAnnouncement(FrameDecoder.Frame frame, NodeId peer, ClusterVersion clusterVersion) {
        if (frame.type() != FrameType.VERSION) {
            return Optional.of("expected a version: type=" + frame.type());
        }
        try {
            return clusterVersion.receiveAnnouncement(peer, frame.decodePayload(CODEC));
        } catch (DecodingException e) {
            return Optional.of("malformed version: " + e.getMessage());
        }
    }
}
