package dev.wildhearth.system.faults;

import dev.wildhearth.cluster.lock.LoadReport;
import dev.wildhearth.cluster.lock.LockClient;
import dev.wildhearth.cluster.lock.LockSession;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.HdrHistogram.Recorder;

/**
 * A lock session that keeps many leases. It then makes a worker's requests of {@code tenfold.yaml} on a fixed schedule:
 * it acquires and releases further leases, sends probes and reports its load.
 */
final class LeaseHolder implements LockSession.Listener {
    private static final Duration TICK_PERIOD = Duration.ofMillis(1);
    private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(3).toNanos();

    /** All sessions record to one instance. Times are in nanoseconds, and those of grants count from their schedule. */
    record Statistics(Recorder grantNanos, Recorder probeNanos, AtomicLong invalidTickCount) {
        Statistics() {
            this(new Recorder(2), new Recorder(2), new AtomicLong());
        }
    }

    final CompletableFuture<Integer> initialGrants = new CompletableFuture<>();

    /** The schedule of the latest acquisition that was granted. */
    final AtomicLong lastGrantedDueNanos = new AtomicLong();

    private final NodeContext context;
    private final Statistics statistics;
    private final LockSession session;
    private final long firstPlayerId;
    private final int leaseCount;
    private final long grantIntervalNanos;
    private final Long2LongOpenHashMap dueNanosByResource = new Long2LongOpenHashMap();
    private final LongArrayFIFOQueue probeStartNanos = new LongArrayFIFOQueue();
    private long confirmedProbeNumber;
    private long acquisitionCount;
    private int grantCount;
    private long nextGrantNanos;
    private long nextProbeNanos;

    /** Must be called on the event loop. An expiry or a revocation throws there. */
    LeaseHolder(
            NodeContext context,
            int leaseCount,
            int grantsPerSecond,
            Supplier<LoadReport> reports,
            Statistics statistics) {
        this.context = context;
        this.statistics = statistics;
        this.leaseCount = leaseCount;
        grantIntervalNanos = Duration.ofSeconds(1).toNanos() / grantsPerSecond;
        firstPlayerId = (context.nodeId().index() + 1L) << Integer.SIZE;
        session = new LockClient(context, this);
        var _ = new PlacementClient(context);
        context.loop().scheduleRepeating(TICK_PERIOD, this::runTick);
        context.loop().scheduleRepeating(TenfoldReports.PERIOD, () -> session.reportLoad(reports.get()));
    }

    @Override
    public void onSessionOpened(SessionId sessionId) {
        while (acquisitionCount < leaseCount) {
            session.acquireLease(ResourceId.ofPlayer(firstPlayerId + acquisitionCount++));
        }
    }

    @Override
    public void onLeaseGranted(ResourceId resourceId, FencingToken token, boolean hasWaiters) {
        if (initialGrants.isDone()) {
            long dueNanos = dueNanosByResource.remove(resourceId.value());
            statistics.grantNanos().recordValue(System.nanoTime() - dueNanos);
            lastGrantedDueNanos.set(dueNanos);
            session.releaseLease(resourceId, token);
        } else if (++grantCount == leaseCount) {
            nextGrantNanos = System.nanoTime();
            initialGrants.complete(grantCount);
        }
    }

    @Override
    public void onSessionExpired() {
        throw new IllegalStateException("session expired: nodeId=" + context.nodeId());
    }

    @Override
    public void onRevocationRequested(ResourceId resourceId, FencingToken token) {
        throw new IllegalStateException("an uncontended lease was revoked: resourceId=" + resourceId);
    }

    @Override
    public void onSessionRenewed() {}

    @Override
    public void onProbeConfirmed(long probeNumber) {
        for (; confirmedProbeNumber < probeNumber; confirmedProbeNumber++) {
            statistics.probeNanos().recordValue(System.nanoTime() - probeStartNanos.dequeueLong());
        }
    }

    private void runTick() {
        session.renewIfDue();
        if (!initialGrants.isDone()) {
            return;
        }
        if (!session.isValid()) {
            statistics.invalidTickCount().incrementAndGet();
        }
        long nowNanos = System.nanoTime();
        for (; nextGrantNanos <= nowNanos; nextGrantNanos += grantIntervalNanos) {
            ResourceId resourceId = ResourceId.ofPlayer(firstPlayerId + acquisitionCount++);
            dueNanosByResource.put(resourceId.value(), nextGrantNanos);
            session.acquireLease(resourceId);
        }
        if (nowNanos >= nextProbeNanos) {
            nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
            probeStartNanos.enqueue(nowNanos);
            var _ = session.sendProbe();
        }
    }
}
