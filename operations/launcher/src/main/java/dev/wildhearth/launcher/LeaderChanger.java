package dev.wildhearth.launcher;

import dev.wildhearth.consensus.TransferProtocol;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Makes a named replica the leader of its group. */
public final class LeaderChanger {
    private final Cluster cluster;
    private final NodeId target;
    private String lastObstacle = "the attempt did not finish";

    public LeaderChanger(Cluster cluster, NodeId target) {
        this.cluster = cluster;
        this.target = cluster.getConfig().getNode(target).id();
        if (!Quorums.REPLICA_ROLES.contains(target.role())) {
            throw new ConfigurationException("the target must be a lock or commitlog replica: target=" + target);
        }
    }

    /**
     * Returns once the target leads. A refused request is repeated, because a replica that has just started is refused until it has caught up and
     * regained its clients. Throws {@link ClusterException} with the last refusal after {@code timeout}.
     */
    public void transferLeadership(Duration timeout) {
        Polling.waitUntil(
                this::tryTransfer,
                timeout,
                () -> "the target does not lead, because %s: target=%s".formatted(lastObstacle, target));
    }

    /** Returns whether the target leads already. */
    private boolean tryTransfer() {
        List<NodeId> leaders = cluster.fetchStatuses(cluster.getConfig().getNodes(target.role())).stream()
                .filter(NodeStatus::leader)
                .map(NodeStatus::id)
                .toList();
        if (leaders.contains(target)) {
            return true;
        }
        if (leaders.isEmpty()) {
            lastObstacle = "its group has no leader";
            return false;
        }
        lastObstacle = sendRequest(leaders.getFirst())
                .flatMap(TransferProtocol.Response::refusal)
                .map(refusal -> "%s keeps the leadership (%s)".formatted(leaders.getFirst(), refusal))
                .orElse("the leader's attempts did not finish");
        return false;
    }

    /** Returns empty if the connection fails. */
    private Optional<TransferProtocol.Response> sendRequest(NodeId leader) {
        var result = new CompletableFuture<Optional<TransferProtocol.Response>>();
        NodeContext context = cluster.getAdminContext();
        context.loop().execute(() -> {
            Connection<TransferProtocol.Request> connection = context.network()
                    .connect(leader, TransferProtocol.PROTOCOL, new ConnectionHandler<>() {
                        @Override
                        public void onMessage(TransferProtocol.Response response) {
                            result.complete(Optional.of(response));
                        }

                        @Override
                        public void onClose() {
                            result.complete(Optional.empty());
                        }
                    });
            connection.send(new TransferProtocol.Request(target));
            var _ = result.thenRun(connection::close);
        });
        return result.join();
    }
}
