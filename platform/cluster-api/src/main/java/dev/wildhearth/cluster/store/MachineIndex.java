package dev.wildhearth.cluster.store;

import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.UndoKeys;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Tells workers which machines, pending block updates and entities exist, so that an area's owner runs them without a visitor. */
public interface MachineIndex {
    /**
     * One machine, or all pending block updates of a chunk. The latter has a block index beyond the chunk, and its phase
     * is the number of the window in which the earliest update is due. So it changes once per window, not in each tick.
     */
    record Entry(ResourceId chunkId, int blockIndex, Machine.Schedule schedule) {
        /** Part of the storage format. */
        public static final int UPDATE_WINDOW_TICKS = 64;

        private static final int BLOCK_UPDATES_INDEX = 1 << 16;
        private static final int ENTITIES_INDEX = BLOCK_UPDATES_INDEX + 1;

        public static Optional<Entry> ofBlockUpdates(Chunk chunk) {
            if (chunk.getBlockUpdates().isEmpty()) {
                return Optional.empty();
            }
            int window = Math.clamp(
                    chunk.getBlockUpdates().getEarliestDueTick() / UPDATE_WINDOW_TICKS, 0, Integer.MAX_VALUE - 1);
            return Optional.of(
                    new Entry(chunk.getId(), BLOCK_UPDATES_INDEX, new Machine.Schedule(Integer.MAX_VALUE, window)));
        }

        /** Returns the entry that says that a chunk has entities. Its phase is 1 if {@link #hasTraveler}. */
        public static Optional<Entry> ofEntities(Chunk chunk) {
            if (chunk.getEntities().size() == 0) {
                return Optional.empty();
            }
            ResourceId chunkId = chunk.getId();
            boolean hasTraveler = chunk.getEntities().hasTraveler(chunkId)
                    || chunk.getBlockData().hasKeyWithPrefix(0, UndoKeys.ROUND_TRIP_PREFIX);
            return Optional.of(new Entry(chunkId, ENTITIES_INDEX, new Machine.Schedule(2, hasTraveler ? 1 : 0)));
        }

        /** Returns whether {@code mutation} can change the result of {@link #ofEntities}. */
        public static boolean affectsEntities(Mutation mutation) {
            return mutation instanceof Mutation.SetEntity || mutation instanceof Mutation.SetEntityMotion;
        }

        /** Requires {@link #isEntities}. Returns whether some motion leads beyond the adjacent chunks, which a wandering mob's seldom does. */
        public boolean hasTraveler() {
            return schedule.phaseTicks() == 1;
        }

        public boolean isEntities() {
            return blockIndex == ENTITIES_INDEX;
        }

        public boolean isBlockUpdates() {
            return blockIndex == BLOCK_UPDATES_INDEX;
        }

        /** Requires {@link #isBlockUpdates}. No update of the chunk is due before the result. */
        public long getWindowStartTick() {
            return (long) schedule.phaseTicks() * UPDATE_WINDOW_TICKS;
        }
    }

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
