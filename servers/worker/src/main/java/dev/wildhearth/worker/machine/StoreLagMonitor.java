package dev.wildhearth.worker.machine;

import dev.wildhearth.cluster.store.ReadProtocol;
import dev.wildhearth.cluster.store.ResourceReader;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link StoreWindow} of each partition that steps write to, and sends its probes. */
final class StoreLagMonitor {
    /** While no partition lags, the one with the most unprobed deltas is probed once in this many ticks. */
    private static final int ROUTINE_INTERVAL_TICKS = 5;

    /** Partitions share stores, so this many others are probed in each tick while one lags. */
    private static final int PROBES_PER_LAGGING_TICK = 4;

    private static final int MAX_BASE_TICKS = 6;

    /** Probes read the first id from this one on that is in their partition. It is never written, so its copies agree at once. */
    private static final ResourceId FIRST_PROBE_ID = ResourceId.ofRecord("wildhearth/lag-probe");

    private final Int2ObjectMap<StoreWindow> windowsByPartition = new Int2ObjectLinkedOpenHashMap<>();
    private final Int2ObjectMap<Runnable> cancellationsByPartition = new Int2ObjectLinkedOpenHashMap<>();
    private final Int2ObjectMap<ResourceId> probeIdsByPartition = new Int2ObjectLinkedOpenHashMap<>();

    /** The chunks whose steps have written to a closed window of another partition. */
    private final Map<ResourceId, StoreWindow> closedWindowsByChunk = new HashMap<>();

    private final WorldSettings world;
    private final ResourceReader reader;
    private long lastCommitPosition;
    private long tickCount;

    /** The lowest latency of a probe, which distant zones raise. */
    private int baseTicks = MAX_BASE_TICKS;

    StoreLagMonitor(WorldSettings world, ResourceReader reader) {
        this.world = world;
        this.reader = reader;
    }

    /** See {@link RoundRobinGate#tryAdmit} for {@code source}. */
    boolean tryAdmit(ResourceId chunkId, @Nullable Object source) {
        StoreWindow otherWindow = closedWindowsByChunk.get(chunkId);
        StoreWindow window = windowsByPartition.get(world.getPartition(chunkId));
        return (otherWindow == null || otherWindow.tryAdmit(null)) && (window == null || window.tryAdmit(source));
    }

    /** Returns the number of small deltas that the partition of {@code chunkId} accepts now. It may be negative. */
    long getRemainingWeight(ResourceId chunkId) {
        StoreWindow window = windowsByPartition.get(world.getPartition(chunkId));
        return window == null ? Long.MAX_VALUE : window.getRemainingWeight();
    }

    /** A step of {@code chunkId} has changed {@code resourceId}. */
    void addDelta(ResourceId chunkId, ResourceId resourceId, int byteCount) {
        StoreWindow window = windowsByPartition.computeIfAbsent(world.getPartition(resourceId), StoreWindow::new);
        window.addDelta(byteCount);
        if (window.getRemainingWeight() <= 0 && window.partition != world.getPartition(chunkId)) {
            closedWindowsByChunk.put(chunkId, window);
        }
    }

    void onStepCommitted(long position) {
        lastCommitPosition = position;
    }

    /** Must be called once per tick. */
    void sendProbes(boolean isLogStalled) {
        closedWindowsByChunk.values().removeIf(window -> window.getRemainingWeight() > 0);
        windowsByPartition.values().removeIf(StoreWindow::isUnused);
        int probeCount = ++tickCount % ROUTINE_INTERVAL_TICKS == 0 ? 1 : 0;
        for (StoreWindow window : windowsByPartition.values()) {
            window.finishTick(isLogStalled);
            probeCount = window.isLagging() ? PROBES_PER_LAGGING_TICK : probeCount;
            if (window.needsProbe()) {
                sendProbe(window);
            }
        }
        for (; probeCount > 0; probeCount--) {
            windowsByPartition.values().stream()
                    .filter(window -> window.canProbe() && !window.isLagging())
                    .max(Comparator.comparingLong(StoreWindow::getUnprobedWeight))
                    .ifPresent(this::sendProbe);
        }
    }

    void cancelProbes() {
        cancellationsByPartition.values().forEach(Runnable::run);
        cancellationsByPartition.clear();
    }

    private void sendProbe(StoreWindow window) {
        window.onProbeSent();
        var query = new ReadProtocol.ReadResource(
                probeIdsByPartition.computeIfAbsent(window.partition, this::findProbeId), false, false);
        cancellationsByPartition.put(window.partition, reader.readImage(query, lastCommitPosition, _ -> {
            cancellationsByPartition.remove(window.partition);
            baseTicks = Math.min(baseTicks, window.getTicksSinceProbe());
            window.onProbeAnswered(baseTicks);
        }));
    }

    private ResourceId findProbeId(int partition) {
        return LongStream.iterate(FIRST_PROBE_ID.value(), value -> value + 1)
                .mapToObj(ResourceId::new)
                .filter(id -> id.isNamedRecord() && world.getPartition(id) == partition)
                .findFirst()
                .orElseThrow();
    }
}
