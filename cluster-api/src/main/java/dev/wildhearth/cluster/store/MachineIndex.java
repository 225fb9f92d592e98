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

    /** A chunk whose machines the caller has, with the {@link ChunkListing#digest} that it received. */
    record KnownChunk(ResourceId chunkId, long digest) {}

    /** All machines of a chunk, and a hash of them. A known chunk that has lost its machines has no entries. */
    record ChunkListing(ResourceId chunkId, long digest, List<Entry> entries) {}

    /**
     * The chunks of an area whose machines differ from what the caller has.
     *
     * @param isComplete false if further chunks differ, which the next listing returns
     */
    record Listing(List<ChunkListing> changedChunks, boolean isComplete) {}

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
    void listMachines(AreaId areaId, List<KnownChunk> knownChunks, long minPosition, Consumer<Listing> callback);
}
