package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.ProbeProtocol;
import dev.wildhearth.consensus.Replica;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Server;
import java.util.List;

/** Answers one worker's probes while this replica is a member that has finished recovering. */
record ProbeHandler(NodeId nodeId, Replica replica, Connection<ProbeProtocol.Answer> connection)
        implements ConnectionHandler<ProbeProtocol.Probe> {
    @Override
    public void onMessage(ProbeProtocol.Probe probe) {
        List<NodeId> members = replica.getMembers();
        if (replica.getState() == Server.State.SERVING && members.contains(nodeId)) {
            connection.send(new ProbeProtocol.Answer(probe.number(), members));
        }
    }

    @Override
    public void onClose() {}
}
