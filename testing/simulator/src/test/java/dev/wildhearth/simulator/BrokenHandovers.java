package dev.wildhearth.simulator;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.cluster.lock.LockSession;
import dev.wildhearth.cluster.log.CommitStream;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.worker.WorkerClients;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.util.function.UnaryOperator;

/** Each method assembles workers that break exactly one rule of the overlapped handover. */
final class BrokenHandovers {
    private BrokenHandovers() {}

    /** The last probe before an edit's run covers that edit. */
    static ServerAssembly breakProbeOrder(NodeContext node, WorldSettings world) {
        return replaceClients(
                node,
                world,
                session -> Proxies.replaceMethod(LockSession.class, session, "sendProbe", _ -> session.sendProbe() - 1),
                stream -> stream);
    }

    /** The fence for a carried image has no condition. */
    static ServerAssembly breakTransferCondition(NodeContext node, WorldSettings world) {
        return replaceClients(
                node,
                world,
                session -> session,
                stream -> Proxies.replaceVoidMethod(
                        CommitStream.class,
                        stream,
                        "transferFence",
                        arguments -> stream.fenceResource((ResourceId) arguments[0], (FencingToken) arguments[1])));
    }

    private static ServerAssembly replaceClients(
            NodeContext node,
            WorldSettings worldSettings,
            UnaryOperator<LockSession> sessionWrapper,
            UnaryOperator<CommitStream> streamWrapper) {
        return new ServerAssembly(node, worldSettings) {
            @Override
            protected WorkerClients createWorkerClients() {
                WorkerClients clients = super.createWorkerClients();
                return new WorkerClients(
                        clients.lockSessionFactory().andThen(sessionWrapper),
                        clients.commitStreamFactory().andThen(streamWrapper),
                        clients.resourceReader(),
                        clients.machineIndex(),
                        clients.placement());
            }
        };
    }
}
