package dev.wildhearth.world;

import dev.wildhearth.world.Mutation.SetContainer;
import dev.wildhearth.world.Mutation.SetCustomData;
import dev.wildhearth.world.Mutation.SetSlot;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The mutable contents of a chunk or player record. Not thread-safe. */
public abstract sealed class Resource permits Chunk, PlayerRecord {
    /** Limit on {@link #getContentBytes}, checked before each commit. */
    public static final int MAX_CONTENT_BYTES = 4 << 20;

    static final int ENTRY_OVERHEAD_BYTES = 64;
    private static final int SLOT_BYTES = 16;
    private static final int OBJECT_OVERHEAD_BYTES = 384;

    private final ResourceId id;
    private final Int2ObjectMap<Container> containers = new Int2ObjectAVLTreeMap<>();
    private final SortedMap<String, byte[]> customData = new TreeMap<>();
    /** Number of edits that have changed this resource; 0 if it was never written. */
    long version;

    long contentBytes;

    Resource(ResourceId id) {
        this.id = id;
    }

    /** Returns a resource that was never written. A chunk has no terrain loaded. */
    public static Resource createInitial(ResourceId id) {
        return id.isChunk() ? new Chunk(id) : new PlayerRecord(id);
    }

    public ResourceId getId() {
        return id;
    }

    public long getVersion() {
        return version;
    }

    public @Nullable Container getContainer(int containerKey) {
        return containers.get(containerKey);
    }

    public Int2ObjectMap<Container> getContainers() {
        return Int2ObjectMaps.unmodifiable(containers);
    }

    /** Returns the custom data. Callers must not modify the values. */
    public SortedMap<String, byte[]> getCustomData() {
        return Collections.unmodifiableSortedMap(customData);
    }

    /** Returns the size of containers, machines and custom data. Blocks have a fixed bound and are not counted. */
    public long getContentBytes() {
        return contentBytes;
    }

    public long estimateHeapBytes() {
        return OBJECT_OVERHEAD_BYTES + contentBytes;
    }

    /** Applies the next committed change. */
    public void apply(ResourceDelta delta) {
        if (delta.version() != version + 1) {
            throw new IllegalStateException("delta is not the next version: resourceId=%s version=%d deltaVersion=%d"
                    .formatted(id, version, delta.version()));
        }
        for (Mutation mutation : delta.mutations()) {
            apply(mutation);
        }
        advanceVersion(delta.mutations());
    }

    /** Applies part of an edit, without changing the version. */
    public void apply(Mutation mutation) {
        switch (mutation) {
            case SetSlot(int containerKey, int slotIndex, ItemStack stack) ->
                containers.get(containerKey).setSlot(slotIndex, stack);
            case SetContainer(int containerKey, Optional<ContainerSpec> spec) -> setContainer(containerKey, spec);
            case SetCustomData(String key, byte[] value) -> setCustomData(key, value);
            default -> throw createMismatchException(mutation);
        }
    }

    /** Ends an edit whose {@code appliedMutations} were each passed to {@link #apply(Mutation)}. */
    public void advanceVersion(List<Mutation> appliedMutations) {
        version++;
    }

    /** Returns the mutation that would undo {@code mutation}, which has not been applied yet. */
    public Mutation.Reversible computeInverse(Mutation.Reversible mutation) {
        return switch (mutation) {
            case SetSlot set ->
                new SetSlot(
                        set.containerKey(),
                        set.slotIndex(),
                        containers.get(set.containerKey()).getSlot(set.slotIndex()));
            case SetContainer set ->
                new SetContainer(
                        set.containerKey(),
                        Optional.ofNullable(getContainer(set.containerKey())).map(Container::getSpec));
            case SetCustomData set -> new SetCustomData(set.key(), customData.getOrDefault(set.key(), new byte[0]));
            default -> throw createMismatchException(mutation);
        };
    }

    private void setContainer(int containerKey, Optional<ContainerSpec> spec) {
        Container container = containers.get(containerKey);
        int previousBytes = container == null ? 0 : computeContainerBytes(container.getSpec());
        if (spec.isEmpty()) {
            containers.remove(containerKey);
        } else if (container == null) {
            containers.put(containerKey, new Container(spec.get()));
        } else {
            container.setSpec(spec.get());
        }
        contentBytes += spec.map(Resource::computeContainerBytes).orElse(0) - previousBytes;
    }

    private void setCustomData(String key, byte[] value) {
        byte[] previousValue = value.length == 0 ? customData.remove(key) : customData.put(key, value);
        contentBytes += computeEntryBytes(key, value) - computeEntryBytes(key, previousValue);
    }

    private static int computeContainerBytes(ContainerSpec spec) {
        return ENTRY_OVERHEAD_BYTES + SLOT_BYTES * spec.slotCount();
    }

    private static int computeEntryBytes(String key, byte @Nullable [] value) {
        return value == null || value.length == 0 ? 0 : ENTRY_OVERHEAD_BYTES + key.length() + value.length;
    }

    private IllegalArgumentException createMismatchException(Mutation mutation) {
        return new IllegalArgumentException(
                "mutation is for another kind of resource: resourceId=%s mutation=%s".formatted(id, mutation));
    }
}
