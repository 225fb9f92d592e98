package dev.wildhearth.cluster.store;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.world.AreaId;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Merges the machine notifications of all copies, so that the listener hears of most changes once. */
final class AreaWatch {
    private static final Duration DEFERRED_LIST_INTERVAL = Duration.ofMillis(100);

    private final MachineIndex.Listener listener;
    private final Pacer deferredListPacer;
    private final SequencedMap<Integer, ReadProtocol.AreasChanged> deferredListsByPartition = new LinkedHashMap<>();

    /** By partition and then Morton code: the highest position reported for each area that may have machines. */
    private final Int2ObjectMap<Long2LongOpenHashMap> reportedPositions = new Int2ObjectOpenHashMap<>();

    AreaWatch(EventLoop loop, MachineIndex.Listener listener) {
        this.listener = listener;
        deferredListPacer = new Pacer(loop, DEFERRED_LIST_INTERVAL, this::applyDeferredList);
    }

    /**
     * Applies a complete list later, because another copy has probably reported its changes. A restarted store sends the
     * lists of all partitions together, and each makes the listener read all machines of its areas again.
     */
    void deferList(ReadProtocol.AreasChanged list) {
        deferredListsByPartition.merge(
                list.partition(), list, (first, second) -> first.position() > second.position() ? first : second);
        deferredListPacer.requestRun();
    }

    void applyChange(ReadProtocol.AreasChanged change) {
        Long2LongOpenHashMap positions =
                reportedPositions.computeIfAbsent(change.partition(), _ -> new Long2LongOpenHashMap());
        if (change.isComplete()) {
            // An area that is missing from a complete list may have lost its machines while no store was connected.
            reportAreas(positions, positions.keySet().toLongArray(), change.position());
        }
        reportAreas(positions, change.mortonCodes(), change.position());
        if (change.isComplete()) {
            var listedAreas = new LongOpenHashSet(change.mortonCodes());
            positions
                    .long2LongEntrySet()
                    .removeIf(area ->
                            area.getLongValue() <= change.position() && !listedAreas.contains(area.getLongKey()));
        }
    }

    private void applyDeferredList() {
        applyChange(deferredListsByPartition.sequencedValues().removeFirst());
        if (!deferredListsByPartition.isEmpty()) {
            deferredListPacer.requestRun();
        }
    }

    private void reportAreas(Long2LongOpenHashMap positions, long[] mortonCodes, long position) {
        for (long mortonCode : mortonCodes) {
            if (position > positions.getOrDefault(mortonCode, -1)) {
                positions.put(mortonCode, position);
                listener.onAreaChanged(new AreaId(mortonCode), position);
            }
        }
    }
}
