package dev.wildhearth.engine;

import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.util.Arrays;

/** The resources of one edit, in lock order. It only grows. */
public final class ResourceSet implements ResourceDeclaration {
    private final WorldSettings world;
    private final ResourceId ownResourceId;
    private long[] sortKeys = new long[4];
    private boolean[] needsBlocks = new boolean[4];
    private int size;
    private int maxSize = MAX_RESOURCE_COUNT;
    private boolean needsCustomData;
    private boolean awaitsPositions;

    ResourceSet(WorldSettings world, ResourceId ownResourceId) {
        this.ownResourceId = ownResourceId;
        this.world = world;
        sortKeys[size++] = ownResourceId.getSortKey();
    }

    public int size() {
        return size;
    }

    public ResourceId getResourceId(int index) {
        return ResourceId.ofSortKey(sortKeys[index]);
    }

    /** Returns whether the edit reads or writes the blocks of the chunk at {@code index}. */
    public boolean needsBlocks(int index) {
        return needsBlocks[index];
    }

    /** Returns whether the edit has found a chunk's custom data missing. It then gets that of all its chunks. */
    public boolean needsCustomData() {
        return needsCustomData;
    }

    /** Returns whether a run since the last call has lacked players' positions. The next run should then wait for a tick. */
    public boolean takePositionWait() {
        boolean result = awaitsPositions;
        awaitsPositions = false;
        return result;
    }

    @Override
    public void addChunk(BlockPosition position) {
        addResource(position.getChunkId(), false);
    }

    @Override
    public void addChunkWithBlocks(BlockPosition position) {
        addResource(position.getChunkId(), true);
    }

    @Override
    public void addPlayer(long playerId) {
        addResource(ResourceId.ofPlayer(playerId), false);
    }

    @Override
    public void addRecord(String name) {
        addResource(ResourceId.ofRecord(name), false);
    }

    /** Returns the acting player's record, or the machine's chunk. */
    ResourceId getOwnResourceId() {
        return ownResourceId;
    }

    boolean contains(ResourceId resourceId) {
        return Arrays.binarySearch(sortKeys, 0, size, resourceId.getSortKey()) >= 0;
    }

    ResourceSet withOnlyOwnResource() {
        return new ResourceSet(world, ownResourceId);
    }

    void setMaxSize(int newMaxSize) {
        maxSize = newMaxSize;
    }

    /** This set also takes over the position wait of {@code other}. */
    void addAll(ResourceSet other) {
        for (int index = 0; index < other.size; index++) {
            addResource(other.getResourceId(index), other.needsBlocks[index]);
        }
        needsCustomData |= other.needsCustomData;
        awaitsPositions |= other.takePositionWait();
    }

    void addPositionWait() {
        awaitsPositions = true;
    }

    void addCustomData() {
        needsCustomData = true;
    }

    void addResource(ResourceId resourceId, boolean withBlocks) {
        int index = Arrays.binarySearch(sortKeys, 0, size, resourceId.getSortKey());
        if (index >= 0) {
            needsBlocks[index] |= withBlocks;
        } else {
            insertResource(-index - 1, resourceId, withBlocks);
        }
    }

    private void insertResource(int index, ResourceId resourceId, boolean withBlocks) {
        if (!world.contains(resourceId)) {
            throw new RejectionException(
                    "outside the world: chunkId=" + resourceId + " sideChunks=" + world.sideChunks());
        }
        if (size == maxSize) {
            throw new RuleFaultException("too many resources: maxResourceCount=" + maxSize);
        }
        if (size == sortKeys.length) {
            needsBlocks = Arrays.copyOf(needsBlocks, 2 * size);
            sortKeys = Arrays.copyOf(sortKeys, 2 * size);
        }
        for (int target = size++; target > index; target--) {
            sortKeys[target] = sortKeys[target - 1];
            needsBlocks[target] = needsBlocks[target - 1];
        }
        sortKeys[index] = resourceId.getSortKey();
        needsBlocks[index] = withBlocks;
    }
}
