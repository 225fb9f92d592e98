package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.log.Batch;
import dev.wildhearth.cluster.log.CommitStream;
import dev.wildhearth.cluster.log.CommitStreamClient;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;

/** A worker that a test drives one request at a time. */
final class ScriptedWorker implements CommitStream.Listener {
    final SessionId sessionId;
    final CommitStream stream;
    final List<Long> acceptedPositions = new ArrayList<>();
    final List<String> refusalReasons = new ArrayList<>();
    boolean isSessionRefused;
    private final LogCluster cluster;
    private final Queue<OptionalLong> fenceResults = new ArrayDeque<>();

    /** A fenced lease, with the version that the worker's submitted batches produce. */
    static final class Lease {
        final ResourceId resourceId;
        final FencingToken token;
        final long minReadPosition;
        long version;

        Lease(ResourceId resourceId, FencingToken token, long minReadPosition) {
            this.resourceId = resourceId;
            this.token = token;
            this.minReadPosition = minReadPosition;
        }
    }

    ScriptedWorker(LogCluster cluster) {
        this(cluster, cluster.openSession());
    }

    ScriptedWorker(LogCluster cluster, SessionId sessionId) {
        this.cluster = cluster;
        this.sessionId = sessionId;
        stream = new CommitStreamClient(cluster.startWorkerNode(), this);
        stream.startSession(sessionId);
    }

    /** Returns the minimum read position, unless the fence is refused. */
    OptionalLong commitFence(ResourceId resourceId, FencingToken token) {
        stream.fenceResource(resourceId, token);
        return waitForFenceResult();
    }

    /** Returns a new lease with the version of {@code previous}, and does not wait for its conditional fence. */
    Lease startTransfer(Lease previous) {
        var lease = new Lease(previous.resourceId, cluster.grantToken(), -1);
        lease.version = previous.version;
        stream.transferFence(lease.resourceId, lease.token, previous.token);
        return lease;
    }

    OptionalLong waitForFenceResult() {
        cluster.waitUntil(() -> !fenceResults.isEmpty());
        return fenceResults.remove();
    }

    Lease acquireLease(ResourceId resourceId) {
        FencingToken token = cluster.grantToken();
        return new Lease(resourceId, token, commitFence(resourceId, token).orElseThrow());
    }

    /** Submits a batch whose value is the resource's new version. */
    void submitWrite(Lease lease, int partition, int byteCount) {
        var guard = new Batch.Guard(lease.resourceId, lease.token, lease.version++, 1);
        stream.submitBatch(LogCluster.createBatch(guard, lease.version, byteCount, partition));
    }

    /** Returns whether the write is accepted. */
    boolean commitWrite(Lease lease, int partition, int byteCount) {
        int acceptedCount = acceptedPositions.size();
        int refusedCount = refusalReasons.size();
        submitWrite(lease, partition, byteCount);
        cluster.waitUntil(() -> acceptedPositions.size() > acceptedCount || refusalReasons.size() > refusedCount);
        return refusalReasons.size() == refusedCount;
    }

    boolean commitWrite(Lease lease) {
        return commitWrite(lease, 0, Long.BYTES);
    }

    @Override
    public void onFenced(ResourceId resourceId, FencingToken token, long minReadPosition) {
        fenceResults.add(OptionalLong.of(minReadPosition));
    }

    @Override
    public void onFenceRefused(ResourceId resourceId, FencingToken token) {
        fenceResults.add(OptionalLong.empty());
    }

    @Override
    public void onBatchAccepted(long position) {
        acceptedPositions.add(position);
    }

    @Override
    public void onBatchRefused(String reason) {
        refusalReasons.add(reason);
    }

    @Override
    public void onSessionRefused() {
        isSessionRefused = true;
    }
}
