package dev.wildhearth.cluster.store;

import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.function.Consumer;

/** Tells workers which machines exist, so that an area's owner runs them without a visitor. */
public interface MachineIndex {
    /** One machine. */
    record Entry(ResourceId chunkId, int blockIndex, Machine.Schedule schedule) {}

    /** Receives areas to list. */
    interface Listener {
        /**
         * Called for every area that has machines, and again whenever an area's machines change, possibly more often.
         * A listing at {@code position} or later includes the change.
         */
        void onAreaChanged(AreaId areaId, long position);
    }

    void watchAreas(Listener listener);

    /** Lists an area's machines at {@code minPosition} or later. It retries until it succeeds. */
    void listMachines(AreaId areaId, long minPosition, Consumer<List<Entry>> callback);
}
