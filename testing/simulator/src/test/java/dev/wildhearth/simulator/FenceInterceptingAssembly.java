package dev.wildhearth.simulator;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.cluster.log.CommitStream;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.worker.WorkerClients;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;

/** Lets a test decide what a worker is told about each of its committed fences. */
public final class FenceInterceptingAssembly extends ServerAssembly {
    /** Runs instead of {@code worker.onFenced}. */
    public interface Interceptor {
        void onFenced(CommitStream.Listener worker, ResourceId resourceId, FencingToken token, long minReadPosition);
    }

    private final Interceptor interceptor;

    public FenceInterceptingAssembly(NodeContext context, WorldSettings world, Interceptor interceptor) {
        super(context, world);
        this.interceptor = interceptor;
    }

    @Override
    protected WorkerClients createWorkerClients() {
        WorkerClients clients = super.createWorkerClients();
        return new WorkerClients(
                clients.lockSessionFactory(),
                clients.commitStreamFactory().compose(this::interceptFences),
                clients.resourceReader(),
                clients.machineIndex(),
                clients.placement());
    }

    private CommitStream.Listener interceptFences(CommitStream.Listener worker) {
        return Proxies.replaceVoidMethod(
                CommitStream.Listener.class,
                worker,
                "onFenced",
                arguments -> interceptor.onFenced(
                        worker, (ResourceId) arguments[0], (FencingToken) arguments[1], (long) arguments[2]));
    }
}
