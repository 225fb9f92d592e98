package dev.wildhearth.simulator.cluster;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.VersionGate;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Stands for the additions of a release. Each node sends a message of its cluster version to random nodes, which encode it
 * again, as a store does with a delta.
 */
record VersionCanary(SimulatedCluster cluster, NodeContext context) {
    private static final Duration PERIOD = Duration.ofMillis(200);
    private static final Codec<Integer> CODEC = Codec.of(
            (writer, version) -> {
                VersionGate.requireVersion(version, "canary");
                writer.writeInt(version);
            },
            ByteReader::readInt);
    private static final Protocol<Integer, Integer> PROTOCOL =
            new Protocol<>("version-canary", 1, Set.of(Role.values()), CODEC, CODEC);

    void startExchange() {
        context.network().listen(PROTOCOL, _ -> new Receiver());
        context.loop().scheduleRepeating(PERIOD, this::sendMessage);
    }

    private void sendMessage() {
        List<ClusterNode> nodes = cluster.getNodes();
        NodeId peer = nodes.get(context.random().nextInt(nodes.size())).getId();
        Connection<Integer> connection = context.network().connect(peer, PROTOCOL, new Receiver());
        connection.send(context.getClusterVersion());
        connection.close();
    }

    private final class Receiver implements ConnectionHandler<Integer> {
        @Override
        public void onMessage(Integer version) {
            var _ = CODEC.encode(version);
            cluster.getTrace().addCount("upgrade.messages_of_version_" + version, 1);
        }

        @Override
        public void onClose() {}
    }
}
