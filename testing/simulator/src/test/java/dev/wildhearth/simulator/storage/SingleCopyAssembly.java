package dev.wildhearth.simulator.storage;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.cluster.log.LeaderMessage;
import dev.wildhearth.cluster.log.LogProtocols;
import dev.wildhearth.cluster.log.PartitionHistory;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.log.PartitionView;
import dev.wildhearth.cluster.log.PartitionViewClient;
import dev.wildhearth.cluster.store.StoreReadClient;
import dev.wildhearth.cluster.store.StoreViewClient;
import dev.wildhearth.cluster.store.ViewSource;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Network;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.Proxies;
import dev.wildhearth.worker.WorkerClients;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** Hides stopped stores from workers and gateways, so that they take the only running copy for a majority. */
public final class SingleCopyAssembly extends ServerAssembly {
    private static final Duration REFRESH_INTERVAL = Duration.ofMillis(50);

    private final Predicate<NodeId> isRunning;

    SingleCopyAssembly(NodeContext context, WorldSettings world, Predicate<NodeId> isRunning) {
        super(context, world);
        this.isRunning = isRunning;
    }

    /** Returns a context in which a node of {@code role} takes {@code store} for the only copy of that store's partitions. */
    @SuppressWarnings("unchecked")
    public static NodeContext restrictToStore(NodeContext node, Role role, NodeId store) {
        Network network = Proxies.replaceMethod(Network.class, node.network(), "connect", arguments -> {
            var handler = (ConnectionHandler<Object>) arguments[2];
            return node.network()
                    .connect(
                            (NodeId) arguments[0],
                            (Protocol<Object, Object>) arguments[1],
                            arguments[1].equals(LogProtocols.PARTITIONS)
                                    ? Proxies.replaceVoidMethod(
                                            ConnectionHandler.class,
                                            handler,
                                            "onMessage",
                                            messages -> handler.onMessage(restrictMap(messages[0], store)))
                                    : handler);
        });
        return node.nodeId().role() == role ? Proxies.replaceDevices(node, network, node.disk()) : node;
    }

    /** Lets a gateway read from one store alone, which has no copy of {@code resourceId}. */
    public static NodeContext restrictGatewayToOtherStore(
            NodeContext node, WorldSettings world, ResourceId resourceId) {
        List<NodeId> copies = listStores(node, world, resourceId);
        NodeId store = node.topology().getNodes(Role.CHUNKSTORE).stream()
                .filter(candidate -> !copies.contains(candidate))
                .findFirst()
                .orElseThrow();
        return restrictToStore(node, Role.GATEWAY, store);
    }

    public static List<NodeId> listStores(NodeContext node, WorldSettings world, ResourceId resourceId) {
        return PartitionMap.createInitial(node.topology(), world.partitionCount())
                .assignments()
                .get(world.getPartition(resourceId))
                .servingStores();
    }

    private static Object restrictMap(Object message, NodeId store) {
        if (!(message instanceof LeaderMessage.MapChanged(PartitionMap map, var histories))) {
            return message;
        }
        List<PartitionMap.Assignment> assignments = map.assignments().stream()
                .map(assignment -> assignment.servingStores().contains(store)
                        ? new PartitionMap.Assignment(List.of(store), assignment.move())
                        : assignment)
                .toList();
        return new LeaderMessage.MapChanged(new PartitionMap(assignments), histories);
    }

    @Override
    protected WorkerClients createWorkerClients() {
        WorkerClients clients = super.createWorkerClients();
        var stores = new StoreReadClient(context, world, createPartitionView());
        return new WorkerClients(
                clients.lockSessionFactory(), clients.commitStreamFactory(), stores, stores, clients.placement());
    }

    @Override
    protected ViewSource createViewSource(ViewSource.Listener listener) {
        return new StoreViewClient(context, world, createPartitionView(), listener);
    }

    private PartitionView createPartitionView() {
        var view = new PartitionViewClient(context);
        return new PartitionView() {
            @Override
            public List<NodeId> getServingStores(int partition) {
                return view.getServingStores(partition).stream()
                        .filter(isRunning)
                        .toList();
            }

            @Override
            public List<NodeId> getJoiningStores(int partition) {
                return view.getJoiningStores(partition);
            }

            @Override
            public PartitionHistory getHistory(int partition) {
                return view.getHistory(partition);
            }

            @Override
            public void addListener(Runnable listener) {
                view.addListener(listener);
                context.loop().scheduleRepeating(REFRESH_INTERVAL, listener);
            }
        };
    }
}
