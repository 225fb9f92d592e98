package dev.wildhearth.commitlog.benchmark;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.log.Batch;
import dev.wildhearth.cluster.log.CommitStream;
import dev.wildhearth.cluster.log.CommitStreamClient;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Submits batches on a fixed schedule, and times each from its scheduled submission. An edit has 2.5 guards on average,
 * spread over all fenced resources, and 80 bytes of deltas in two random partitions. As in {@code tenfold.yaml}, one edit
 * in 12.5 also fences another resource, which is later retired.
 */
final class SyntheticWorker implements CommitStream.Listener {
    static final Duration STEP_DURATION = Duration.ofSeconds(8);

    private static final Duration BATCH_INTERVAL = Duration.ofMillis(3);
    private static final Duration TICK_PERIOD = Duration.ofMillis(1);
    private static final double FENCES_PER_EDIT = 0.08;
    private static final FencingToken TOKEN = new FencingToken(1);
    private static final int DELTA_BYTES = 40;

    /** Batches that fall due beyond this limit are omitted, which lowers the accepted rate. */
    private static final int MAX_PENDING_BATCH_COUNT = 250;

    private record PendingBatch(long dueNanos, int editCount) {}

    private final NodeContext context;
    private final int partitionCount;
    private final CommitStream stream;
    private final long[] versions;
    private final Queue<PendingBatch> pendingBatches = new ArrayDeque<>();
    private final LongArrayList stepLatencyNanos = new LongArrayList();
    private int fencedCount;
    private int resourceIndex;
    private long temporaryFenceCount;
    private long lastTickNanos;
    private long nextDueNanos;
    private long stepEditCount;
    private long acceptedBytes;

    SyntheticWorker(NodeContext context, WorldSettings world, int resourceCount) {
        this.context = context;
        partitionCount = world.partitionCount();
        versions = new long[resourceCount];
        stream = new CommitStreamClient(context, this);
        stream.startSession(SessionId.of(world.generation(), context.nodeId().index() + 1L));
        for (int index = 0; index < resourceCount; index++) {
            stream.fenceResource(getResourceId(index), TOKEN);
        }
    }

    long getAcceptedBytes() {
        return acceptedBytes;
    }

    /** Runs this worker's share of each of {@code rates}, in edits per second, and prints one line per rate. */
    void runSteps(List<Integer> rates, int workerCount) {
        if (fencedCount < versions.length) {
            throw new IllegalStateException("fencing is incomplete at the start time: fencedCount=" + fencedCount);
        }
        if (rates.isEmpty()) {
            return;
        }
        double editsPerBatch = BATCH_INTERVAL.toNanos() / 1e9 * rates.getFirst() / workerCount;
        nextDueNanos = context.loop().getMonotonicNanos();
        lastTickNanos = nextDueNanos;
        EventLoop.Timer timer = context.loop().scheduleRepeating(TICK_PERIOD, () -> {
            requestDueFences(FENCES_PER_EDIT * rates.getFirst() / workerCount);
            submitDueBatches(editsPerBatch);
        });
        context.loop().schedule(STEP_DURATION, () -> {
            timer.cancel();
            reportStep(rates.getFirst());
            runSteps(rates.subList(1, rates.size()), workerCount);
        });
    }

    @Override
    public void onFenced(ResourceId resourceId, FencingToken token, long minReadPosition) {
        if (token.equals(TOKEN)) {
            fencedCount++;
        } else {
            stream.retireFence(resourceId, token);
        }
    }

    @Override
    public void onFenceRefused(ResourceId resourceId, FencingToken token) {
        // A retirement can raise the floor of a temporary fence that is in flight.
        if (token.equals(TOKEN)) {
            throw new IllegalStateException("fence refused; the cluster must be new: resourceId=" + resourceId);
        }
    }

    @Override
    public void onBatchAccepted(long position) {
        PendingBatch batch = pendingBatches.remove();
        stepLatencyNanos.add(context.loop().getMonotonicNanos() - batch.dueNanos());
        stepEditCount += batch.editCount();
        acceptedBytes += 2L * DELTA_BYTES * batch.editCount();
    }

    @Override
    public void onBatchRefused(String reason) {
        throw new IllegalStateException("batch refused: reason=" + reason);
    }

    /** The wall clock stands in for the lock service's counter of tokens. */
    private void requestDueFences(double fencesPerSecond) {
        long nowNanos = context.loop().getMonotonicNanos();
        int count = (int) (fencesPerSecond * (nowNanos - lastTickNanos) / 1e9
                + context.random().nextDouble());
        lastTickNanos = nowNanos;
        for (int index = 0; index < count; index++) {
            long playerId = ((context.nodeId().index() + 1L) << Integer.SIZE) + temporaryFenceCount++;
            stream.fenceResource(
                    ResourceId.ofPlayer(playerId),
                    new FencingToken(context.loop().getWallClockMillis()));
        }
    }

    private void submitDueBatches(double editsPerBatch) {
        for (; nextDueNanos <= context.loop().getMonotonicNanos(); nextDueNanos += BATCH_INTERVAL.toNanos()) {
            int editCount = (int) (editsPerBatch + context.random().nextDouble());
            if (editCount > 0 && pendingBatches.size() < MAX_PENDING_BATCH_COUNT) {
                pendingBatches.add(new PendingBatch(nextDueNanos, editCount));
                stream.submitBatch(new Batch(0, createGuards(editCount), createDeltas(editCount)));
            }
        }
    }

    private List<Batch.Guard> createGuards(int editCount) {
        var guards = new ArrayList<Batch.Guard>();
        while (2 * guards.size() < 5 * editCount) {
            resourceIndex = (resourceIndex + 1) % versions.length;
            guards.add(new Batch.Guard(getResourceId(resourceIndex), TOKEN, versions[resourceIndex]++, 1));
        }
        return guards;
    }

    private List<Batch.PartitionDeltas> createDeltas(int editCount) {
        int[] byteCounts = new int[partitionCount];
        for (int index = 0; index < 2 * editCount; index++) {
            byteCounts[context.random().nextInt(partitionCount)] += DELTA_BYTES;
        }
        return IntStream.range(0, partitionCount)
                .filter(partition -> byteCounts[partition] > 0)
                .mapToObj(partition -> new Batch.PartitionDeltas(partition, new byte[byteCounts[partition]]))
                .toList();
    }

    private ResourceId getResourceId(int index) {
        return ResourceId.ofPlayer(1 + (long) context.nodeId().index() * versions.length + index);
    }

    private void reportStep(int totalRate) {
        stepLatencyNanos.sort(null);
        System.out.printf(
                Locale.ROOT,
                "node=%s total_rate=%d accepted_per_s=%d p50_ms=%.1f p99_ms=%.1f max_ms=%.1f%n",
                context.nodeId(),
                totalRate,
                stepEditCount / STEP_DURATION.toSeconds(),
                getQuantileMillis(0.5),
                getQuantileMillis(0.99),
                getQuantileMillis(1));
        stepLatencyNanos.clear();
        stepEditCount = 0;
    }

    private double getQuantileMillis(double quantile) {
        return stepLatencyNanos.isEmpty()
                ? Double.POSITIVE_INFINITY
                : stepLatencyNanos.getLong((int) (quantile * (stepLatencyNanos.size() - 1))) / 1e6;
    }
}
