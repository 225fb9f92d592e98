package dev.wildhearth.worker.machine;

import dev.wildhearth.cluster.placement.AreaCurve;
import dev.wildhearth.cluster.placement.SlotRange;
import dev.wildhearth.world.AreaId;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.Consumer;

/**
 * The areas that the stores' index has reported, whoever owns them, with the log position of their last change. Dropped
 * items can put every area of the world here, so an area has no object of its own.
 */
final class KnownAreas {
    /** A bucket has 256 consecutive slots. */
    private static final int BUCKET_SHIFT = 8;

    private final Int2ObjectSortedMap<Long2LongMap> positionsByBucket = new Int2ObjectAVLTreeMap<>();

    void recordChange(AreaId areaId, long position) {
        getBucket(areaId).mergeLong(areaId.mortonCode(), position, Math::max);
    }

    long getChangePosition(AreaId areaId) {
        return getBucket(areaId).get(areaId.mortonCode());
    }

    /** Also passes some areas next to {@code range}. */
    void forEachArea(SlotRange range, Consumer<AreaId> consumer) {
        positionsByBucket
                .subMap(range.start() >> BUCKET_SHIFT, ((range.end() - 1) >> BUCKET_SHIFT) + 1)
                .values()
                .forEach(bucket -> bucket.keySet().forEach((long areaCode) -> consumer.accept(new AreaId(areaCode))));
    }

    private Long2LongMap getBucket(AreaId areaId) {
        return positionsByBucket.computeIfAbsent(
                AreaCurve.computeSlot(areaId) >> BUCKET_SHIFT, (int _) -> new Long2LongOpenHashMap(1));
    }
}
