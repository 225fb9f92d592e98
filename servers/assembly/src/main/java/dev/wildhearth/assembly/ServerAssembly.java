package dev.wildhearth.assembly;

import dev.wildhearth.chunkstore.ChunkStoreServer;
import dev.wildhearth.chunkstore.ChunkStoreSettings;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.cluster.health.HealthMonitor;
import dev.wildhearth.cluster.lock.LockClient;
import dev.wildhearth.cluster.log.CommitStreamClient;
import dev.wildhearth.cluster.log.PartitionViewClient;
import dev.wildhearth.cluster.log.RecordFeedClient;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.cluster.store.StoreReadClient;
import dev.wildhearth.cluster.store.StoreViewClient;
import dev.wildhearth.cluster.store.ViewSource;
import dev.wildhearth.commitlog.CommitLogServer;
import dev.wildhearth.commitlog.CommitLogSettings;
import dev.wildhearth.consensus.ConsensusSettings;
import dev.wildhearth.consensus.RaftReplicaFactory;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.gateway.Gateway;
import dev.wildhearth.gateway.GatewaySettings;
import dev.wildhearth.lock.LockServer;
import dev.wildhearth.lock.LockSettings;
import dev.wildhearth.protocol.auth.TokenVerifier;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.worker.RuleSource;
import dev.wildhearth.worker.Worker;
import dev.wildhearth.worker.WorkerClients;
import dev.wildhearth.worker.context.WorkerSettings;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.util.Optional;

/** Connects each role's server to its clients of the other roles. Call it on the node's event loop. */
public class ServerAssembly {
    protected final NodeContext context;
    protected final WorldSettings world;

    public ServerAssembly(NodeContext context, WorldSettings world) {
        this.context = context;
        this.world = world;
    }

    public NodeContext getContext() {
        return context;
    }

    public LockServer createLockServer(LockSettings settings, ConsensusSettings consensus) {
        return HealthMonitor.attachTo(
                context,
                new LockServer(
                        context, world, settings, new RaftReplicaFactory(context, world.instanceId(), consensus)));
    }

    public Server createCommitLog(CommitLogSettings settings, ConsensusSettings consensus) {
        return HealthMonitor.attachTo(
                context,
                new CommitLogServer(
                        context,
                        world,
                        settings,
                        new RaftReplicaFactory(context, world.instanceId(), consensus),
                        new PlacementClient(context)));
    }

    public Server createChunkStore(ChunkStoreSettings settings, RowStore rows) throws IOException {
        return HealthMonitor.attachTo(
                context,
                new ChunkStoreServer(
                        context,
                        world,
                        settings,
                        rows,
                        new PartitionViewClient(context),
                        listener -> new RecordFeedClient(context, listener)));
    }

    /** Creates a worker that can load no other rules. */
    public Server createWorker(WorkerSettings settings, LockSettings lock, RuleRegistry rules) {
        return createWorker(settings, lock, rules, _ -> Optional.empty());
    }

    public Server createWorker(WorkerSettings settings, LockSettings lock, RuleRegistry rules, RuleSource ruleSource) {
        return HealthMonitor.attachTo(
                context,
                new Worker(
                        context, settings, lock.revocationTimeout(), world, rules, ruleSource, createWorkerClients()));
    }

    public Gateway createGateway(GatewaySettings settings, TokenVerifier tokenVerifier) {
        return HealthMonitor.attachTo(
                context,
                new Gateway(
                        context, settings, world, new PlacementClient(context), this::createViewSource, tokenVerifier));
    }

    protected WorkerClients createWorkerClients() {
        var stores = new StoreReadClient(context, world, new PartitionViewClient(context));
        return new WorkerClients(
                listener -> new LockClient(context, listener),
                listener -> new CommitStreamClient(context, listener),
                stores,
                stores,
                new PlacementClient(context));
    }

    protected ViewSource createViewSource(ViewSource.Listener listener) {
        return new StoreViewClient(context, world, new PartitionViewClient(context), listener);
    }
}
