package dev.wildhearth.chunkstore.read;

import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.cluster.store.ReadProtocol;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.world.AreaId;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Reports changed areas at most once per interval. A change after a quiet period is reported at once. */
final class AreaNotifier {
    private final Map<Partition, LongOpenHashSet> changedAreas = new LinkedHashMap<>();
    private final Pacer pacer;

    AreaNotifier(EventLoop loop, Duration interval, Consumer<ReadProtocol.AreasChanged> output) {
        pacer = new Pacer(loop, interval, () -> {
            changedAreas.forEach((partition, areas) -> output.accept(new ReadProtocol.AreasChanged(
                    partition.index, partition.getPosition(), false, areas.toLongArray())));
            changedAreas.clear();
        });
    }

    void addArea(Partition partition, AreaId areaId) {
        if (partition.isServed()) {
            changedAreas.computeIfAbsent(partition, _ -> new LongOpenHashSet()).add(areaId.mortonCode());
            pacer.requestRun();
        }
    }
}
