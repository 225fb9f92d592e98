package dev.wildhearth.world;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.Mutation.SetContainer;
import dev.wildhearth.world.Mutation.SetCustomData;
import dev.wildhearth.world.Mutation.SetSlot;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The mutable contents of a chunk, named record or player record. Not thread-safe. */
public abstract sealed class Resource permits Chunk, NamedResource, PlayerRecord {
    /** Limit on {@link #getContentBytes}, checked before each commit. */
    public static final int MAX_CONTENT_BYTES = 4 << 20;

    /** A group size for {@link #prefetchContents} at which the loaded objects still fit the first-level cache. */
    public static final int PREFETCH_COUNT = 48;

    static final int ENTRY_OVERHEAD_BYTES = 64;
    private static final Codec<ContainerSpec> SPEC_CODEC = Codecs.derive(ContainerSpec.class);
    private static final int SLOT_BYTES = 16;
    private static final int OBJECT_OVERHEAD_BYTES = 384;

    private final ResourceId id;
    private final SortedIntMap<Container> containers = new SortedIntMap<>();

    private final CustomDataTable customData = new CustomDataTable();
    /** Number of edits that have changed this resource; 0 if it was never written. */
    long version;

    long contentBytes;

    /** The part of {@link #contentBytes} that is custom data, whether or not that is loaded. */
    private int customDataBytes;

    private boolean hasCustomData = true;

    Resource(ResourceId id) {
        // The copy is adjacent to this object in memory, which saves each edit a miss of the CPU cache.
        this.id = new ResourceId(id.value());
    }

    /** Returns a resource that was never written. A chunk has no terrain loaded. */
    public static Resource createInitial(ResourceId id) {
        if (id.isChunk()) {
            return new Chunk(id);
        }
        return id.isPlayer() ? new PlayerRecord(id) : new NamedResource(id);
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

    /** Returns the containers in ascending key order. The view is valid until the next mutation. */
    public Int2ObjectMap<Container> getContainers() {
        return containers.asMap();
    }

    /** Returns the containers' keys and slot counts, alternating. */
    public int[] listSlotCounts() {
        int[] slotCounts = new int[2 * containers.size()];
        for (int index = 0; index < containers.size(); index++) {
            slotCounts[2 * index] = containers.getKeyAt(index);
            slotCounts[2 * index + 1] =
                    requireNonNull(containers.getValueAt(index)).getSpec().slotCount();
        }
        return slotCounts;
    }

    /** Writes a list of each container's key, specification and slots. */
    void writeContainers(ByteWriter writer) {
        writer.writeInt(containers.size());
        for (int index = 0; index < containers.size(); index++) {
            Container container = requireNonNull(containers.getValueAt(index));
            writer.writeInt(containers.getKeyAt(index));
            SPEC_CODEC.write(writer, container.getSpec());
            container.writeSlots(writer);
        }
    }

    void readContainers(ByteReader reader) {
        for (int count = reader.readLength(); count > 0; count--) {
            int containerKey = reader.readInt();
            setContainer(containerKey, Optional.of(SPEC_CODEC.read(reader)));
            requireNonNull(getContainer(containerKey)).readSlots(reader);
        }
    }

    /** Returns a copy of all custom data. */
    public SortedMap<String, byte[]> getCustomData() {
        var valuesByKey = new TreeMap<String, byte[]>();
        listCustomKeys("").forEach(key -> valuesByKey.put(key, getCustomValue(key)));
        return valuesByKey;
    }

    /** Returns a copy of a value of the custom data, which is empty if {@code key} is absent. */
    public byte[] getCustomValue(String key) {
        return getCustomDataTable().getValue(key);
    }

    /** Returns the keys of the custom data that start with {@code prefix}, in ascending order. */
    public List<String> listCustomKeys(String prefix) {
        return getCustomDataTable().listKeys(prefix);
    }

    /** Returns whether the custom data is loaded. Otherwise it can be neither read nor changed. */
    public boolean hasCustomData() {
        return hasCustomData;
    }

    public int getCustomDataBytes() {
        return customDataBytes;
    }

    /** Records that this copy was decoded without its custom data, whose size is {@code byteCount}. */
    public void markCustomDataOmitted(int byteCount) {
        hasCustomData = false;
        addCustomDataBytes(byteCount);
    }

    /** Loads the omitted custom data from {@code source}, another copy of this resource. */
    public void copyCustomData(Resource source) {
        loadCustomData(ResourceImage.encodeCustomData(source));
    }

    /** Loads the omitted custom data from the result of {@link ResourceImage#encodeCustomData}. */
    public void loadCustomData(byte[] encoding) {
        if (hasCustomData) {
            throw new IllegalStateException("custom data is already loaded: resourceId=" + id);
        }
        hasCustomData = true;
        addCustomDataBytes(-customDataBytes);
        ResourceImage.decodeCustomData(encoding).forEach(this::apply);
    }

    CustomDataTable getCustomDataTable() {
        if (!hasCustomData) {
            throw new IllegalStateException("custom data is not loaded: resourceId=" + id);
        }
        return customData;
    }

    /** Returns the size of containers, machines and custom data. Blocks have a fixed bound and are not counted. */
    public long getContentBytes() {
        return contentBytes;
    }

    public long estimateHeapBytes() {
        return OBJECT_OVERHEAD_BYTES + contentBytes - (hasCustomData ? 0 : customDataBytes);
    }

    /**
     * Loads the first objects of {@code resources} into the CPU cache. Each loop follows one more reference, so its
     * misses overlap. The result has no meaning, but the caller must store it, or the compiler removes the loads.
     */
    public static int prefetchContents(List<Resource> resources) {
        int sum = 0;
        for (Resource resource : resources) {
            sum += (int) resource.version;
        }
        for (Resource resource : resources) {
            sum += (int) resource.id.value() + resource.containers.size() + resource.customData.size();
        }
        for (Resource resource : resources) {
            sum += resource.containers.prefetchArrays() + resource.customData.prefetchArray();
        }
        for (Resource resource : resources) {
            sum += resource.customData.prefetchFirstEntry();
        }
        for (Resource resource : resources) {
            Container container = resource.containers.getFirstValue();
            sum += container == null ? 0 : container.prefetchSlots();
        }
        return sum;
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
                requireNonNull(getContainer(containerKey)).setSlot(slotIndex, stack);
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
                        requireNonNull(getContainer(set.containerKey())).getSlot(set.slotIndex()));
            case SetContainer set ->
                new SetContainer(
                        set.containerKey(),
                        Optional.ofNullable(getContainer(set.containerKey())).map(Container::getSpec));
            case SetCustomData set -> new SetCustomData(set.key(), getCustomValue(set.key()));
            default -> throw createMismatchException(mutation);
        };
    }

    private void setContainer(int containerKey, Optional<ContainerSpec> spec) {
        Container container = containers.get(containerKey);
        int previousBytes = container == null ? 0 : computeContainerBytes(container.getSpec());
        if (spec.isEmpty()) {
            containers.put(containerKey, null);
        } else if (container == null) {
            containers.put(containerKey, new Container(spec.get()));
        } else {
            container.setSpec(spec.get());
        }
        contentBytes += spec.map(Resource::computeContainerBytes).orElse(0) - previousBytes;
    }

    private void setCustomData(String key, byte[] value) {
        int previousLength = getCustomDataTable().setValue(key, value);
        addCustomDataBytes(computeEntryBytes(key, value.length) - computeEntryBytes(key, previousLength));
    }

    private void addCustomDataBytes(int byteCount) {
        customDataBytes += byteCount;
        contentBytes += byteCount;
    }

    private static int computeContainerBytes(ContainerSpec spec) {
        return ENTRY_OVERHEAD_BYTES + SLOT_BYTES * spec.slotCount();
    }

    static int computeEntryBytes(String key, int valueLength) {
        return valueLength == 0 ? 0 : ENTRY_OVERHEAD_BYTES + key.length() + valueLength;
    }

    private IllegalArgumentException createMismatchException(Mutation mutation) {
        return new IllegalArgumentException(
                "mutation is for another kind of resource: resourceId=%s mutation=%s".formatted(id, mutation));
    }
}
