package dev.wildhearth.launcher;

import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.fault.FaultCommand;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Injects faults into the nodes of a cluster that has {@code testing.fault_injection}. Each method returns once the
 * fault is in effect. A restart clears a node's faults.
 */
public final class FaultController {
    private final NodeContext context;
    /** Connections stay open, so that a handshake delays only a node's first fault. Used only on the event loop. */
    private final Map<NodeId, NodeChannel> channels = new HashMap<>();

    FaultController(NodeContext context) {
        this.context = context;
    }

    /** Holds what {@code nodeId} receives from {@code inboundPeers} and sends to {@code outboundPeers}, and no more. */
    public void blockTraffic(NodeId nodeId, Collection<NodeId> inboundPeers, Collection<NodeId> outboundPeers) {
        executeCommand(nodeId, new FaultCommand.BlockTraffic(List.copyOf(inboundPeers), List.copyOf(outboundPeers)));
    }

    public void setSyncDelay(NodeId nodeId, Duration delay) {
        executeCommand(nodeId, new FaultCommand.SetSyncDelay(delay.toNanos()));
    }

    /** Delays all that {@code nodeId} sends to other servers, but not to administrators or players. */
    public void setSendDelay(NodeId nodeId, Duration delay) {
        executeCommand(nodeId, new FaultCommand.SetSendDelay(delay.toNanos()));
    }

    public void stepWallClock(NodeId nodeId, Duration step) {
        executeCommand(nodeId, new FaultCommand.StepWallClock(step.toMillis()));
    }

    public void setDiskFull(NodeId nodeId, boolean isFull) {
        executeCommand(nodeId, new FaultCommand.SetDiskFull(isFull));
    }

    public void clearFaults(NodeId nodeId) {
        executeCommand(nodeId, new FaultCommand.ClearFaults());
    }

    private void executeCommand(NodeId nodeId, FaultCommand command) {
        var isApplied = new CompletableFuture<Boolean>();
        context.loop()
                .execute(
                        () -> channels.computeIfAbsent(nodeId, NodeChannel::new).sendCommand(command, isApplied));
        if (!isApplied.join()) {
            throw new ClusterException("node is unreachable or lacks testing.fault_injection: id=%s command=%s"
                    .formatted(nodeId, command));
        }
    }

    private final class NodeChannel implements ConnectionHandler<FaultCommand> {
        private final Queue<CompletableFuture<Boolean>> pendingResults = new ArrayDeque<>();
        private final Connection<FaultCommand> connection;

        NodeChannel(NodeId nodeId) {
            connection = context.network().connect(nodeId, FaultCommand.PROTOCOL, this);
        }

        void sendCommand(FaultCommand command, CompletableFuture<Boolean> result) {
            pendingResults.add(result);
            connection.send(command);
        }

        @Override
        public void onMessage(FaultCommand echo) {
            pendingResults.remove().complete(true);
        }

        @Override
        public void onClose() {
            channels.remove(connection.getPeer());
            pendingResults.forEach(result -> result.complete(false));
        }
    }
}
