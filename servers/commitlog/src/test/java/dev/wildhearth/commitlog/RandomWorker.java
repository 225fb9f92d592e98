package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.log.Batch;
import dev.wildhearth.cluster.log.CommitStream;
import dev.wildhearth.cluster.log.CommitStreamClient;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Pipelines batches, takes leases from other workers without telling them, and records every answer. */
final class RandomWorker implements CommitStream.Listener {
    private static final int RESOURCE_COUNT = 40;

    /** A batch that writes one resource and two partitions. Its value is its index in {@link History#writes}. */
    record Write(ResourceId resourceId, FencingToken token) {}

    record FenceAnswer(ResourceId resourceId, FencingToken token, long minReadPosition) {}

    /** What all workers sent and were told. */
    static final class History {
        final List<Write> writes = new ArrayList<>();
        final List<FenceAnswer> fences = new ArrayList<>();
        final Map<Long, Long> acceptedPositions = new TreeMap<>();
        final Set<Long> refusedValues = new TreeSet<>();
    }

    private final LogCluster cluster;
    private final History history;
    private final RandomGenerator random;
    private final CommitStream stream;
    private final EventLoop.Timer timer;
    private final List<Write> leases = new ArrayList<>();
    private final Queue<Long> unansweredValues = new ArrayDeque<>();
    private SessionId sessionId;
    private int unansweredFenceCount;

    RandomWorker(LogCluster cluster, History history) {
        this.cluster = cluster;
        this.history = history;
        NodeContext context = cluster.startWorkerNode();
        random = context.random();
        sessionId = cluster.openSession();
        stream = new CommitStreamClient(context, this);
        stream.startSession(sessionId);
        timer = context.loop().scheduleRepeating(Duration.ofMillis(20), this::sendRequest);
    }

    void stopRequests() {
        timer.cancel();
    }

    boolean isIdle() {
        return unansweredValues.isEmpty() && unansweredFenceCount == 0;
    }

    @Override
    public void onFenced(ResourceId resourceId, FencingToken token, long minReadPosition) {
        unansweredFenceCount--;
        leases.add(new Write(resourceId, token));
        history.fences.add(new FenceAnswer(resourceId, token, minReadPosition));
    }

    @Override
    public void onFenceRefused(ResourceId resourceId, FencingToken token) {
        unansweredFenceCount--;
    }

    @Override
    public void onBatchAccepted(long position) {
        history.acceptedPositions.put(unansweredValues.remove(), position);
    }

    @Override
    public void onBatchRefused(String reason) {
        leases.remove(history.writes.get(unansweredValues.element().intValue()));
        history.refusedValues.addAll(unansweredValues);
        unansweredValues.clear();
    }

    private void sendRequest() {
        int choice = random.nextInt(400);
        if (choice < 1) {
            cluster.endedSessions.add(sessionId);
        } else if (choice < 40 && cluster.endedSessions.contains(sessionId)) {
            sessionId = cluster.openSession();
            stream.startSession(sessionId);
            leases.clear();
            unansweredValues.clear();
            unansweredFenceCount = 0;
        } else if (choice < 40 || leases.isEmpty()) {
            unansweredFenceCount++;
            stream.fenceResource(ResourceId.ofChunk(random.nextInt(RESOURCE_COUNT), 0), cluster.grantToken());
        } else if (choice < 50) {
            Write lease = leases.removeFirst();
            stream.retireFence(lease.resourceId(), lease.token());
        } else {
            submitWrite(leases.get(random.nextInt(leases.size())));
        }
    }

    /** The expected version counts accepted and pipelined writes, and may prove wrong. */
    private void submitWrite(Write write) {
        long value = history.writes.size();
        long version = LongStream.range(0, value)
                .filter(index -> history.writes.get((int) index).resourceId().equals(write.resourceId()))
                .filter(index -> history.acceptedPositions.containsKey(index) || unansweredValues.contains(index))
                .count();
        history.writes.add(write);
        unansweredValues.add(value);
        int partition = random.nextInt(LogCluster.PARTITION_COUNT - 1);
        var guard = new Batch.Guard(write.resourceId(), write.token(), version, 1);
        stream.submitBatch(
                LogCluster.createBatch(guard, value, random.nextInt(Long.BYTES, 6000), partition, partition + 1));
    }
}
