package dev.wildhearth.worker;

import dev.wildhearth.cluster.lock.CarriedImage;
import dev.wildhearth.cluster.lock.DeadlineClock;
import dev.wildhearth.cluster.lock.LoadReport;
import dev.wildhearth.cluster.lock.LockSession;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.lock.WorldClock;
import dev.wildhearth.cluster.log.Batch;
import dev.wildhearth.cluster.log.CommitStream;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.cluster.store.ReadProtocol;
import dev.wildhearth.cluster.store.ResourceReader;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The other services of one worker, which agree to every request in the next task of its event loop. */
final class LocalCluster implements LockSession, CommitStream, ResourceReader, PlacementView {
    static final NodeId WORKER_ID = new NodeId(Role.WORKER, 0);

    private final TerrainGenerator generator = new TerrainGenerator(WorldSettings.DEFAULTS);
    private final EventLoop loop;
    private final Supplier<WorkerSession> session;
    private final WorldClock worldClock;
    private final DeadlineClock deadlineClock;
    private long lastProbeNumber;
    private long position;

    LocalCluster(EventLoop loop, Supplier<WorkerSession> session) {
        this.loop = loop;
        this.session = session;
        worldClock = new WorldClock(loop);
        deadlineClock = new DeadlineClock(loop);
    }

    @Override
    public DeadlineClock getDeadlineClock() {
        return deadlineClock;
    }

    @Override
    public WorldClock getWorldClock() {
        return worldClock;
    }

    @Override
    public void acquireLease(ResourceId resourceId) {
        loop.execute(() -> session.get().leases.onLeaseGranted(resourceId, new FencingToken(1), false, null));
    }

    @Override
    public void fenceResource(ResourceId resourceId, FencingToken token) {
        loop.execute(() -> session.get().leases.onFenced(resourceId, token, 0));
    }

    @Override
    public Runnable readImage(
            ReadProtocol.ReadResource query, long minPosition, Consumer<ReadProtocol.Image> callback) {
        Resource resource = Resource.createInitial(query.resourceId());
        if (resource instanceof Chunk chunk) {
            chunk.setTerrain(generator.generateTerrain(chunk.getId()));
        }
        loop.execute(() -> callback.accept(new ReadProtocol.Image(ResourceImage.of(resource), 0, position)));
        return () -> {};
    }

    @Override
    public long sendProbe() {
        long number = ++lastProbeNumber;
        loop.execute(() -> session.get().pipeline.onProbeConfirmed(number));
        return number;
    }

    @Override
    public long getLastProbeNumber() {
        return lastProbeNumber;
    }

    @Override
    public void submitBatch(Batch batch) {
        loop.execute(() -> session.get().pipeline.onBatchAccepted(++position));
    }

    @Override
    public Optional<NodeId> findOwner(AreaId areaId) {
        return Optional.of(WORKER_ID);
    }

    @Override
    public List<NodeId> getLiveWorkers() {
        return List.of(WORKER_ID);
    }

    @Override
    public boolean isValid() {
        return true;
    }

    @Override
    public long getLeaderMessageCount() {
        return 0;
    }

    @Override
    public boolean isConnected() {
        return true;
    }

    @Override
    public boolean isHot(AreaId areaId) {
        return false;
    }

    @Override
    public boolean isPartitionBlocked(int partition) {
        return false;
    }

    @Override
    public boolean hasSessionEnded(SessionId sessionId) {
        return false;
    }

    @Override
    public void releaseLease(ResourceId resourceId, FencingToken token) {}

    @Override
    public void handOverLease(CarriedImage image) {}

    @Override
    public void renewIfDue() {}

    @Override
    public void setUnreachablePartitionCount(int partitionCount) {}

    @Override
    public void reportLoad(LoadReport report) {}

    @Override
    public void startDraining() {}

    @Override
    public void stopDraining() {}

    @Override
    public void replaceSession() {}

    @Override
    public void close(Runnable onClosed) {}

    @Override
    public void startSession(SessionId sessionId) {}

    @Override
    public void transferFence(ResourceId resourceId, FencingToken token, FencingToken previousToken) {}

    @Override
    public void retireFence(ResourceId resourceId, FencingToken token) {}

    @Override
    public void addListener(Runnable listener) {}
}
