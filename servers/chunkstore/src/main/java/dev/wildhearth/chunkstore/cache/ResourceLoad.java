package dev.wildhearth.chunkstore.cache;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.chunkstore.partition.CacheEntry;
import dev.wildhearth.chunkstore.partition.CustomDataDemand;
import dev.wildhearth.chunkstore.storage.AppendedChanges;
import dev.wildhearth.chunkstore.storage.RowReader;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.Terrain;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A read of the parts that a cache entry lacks. A blocking thread fills in the results without touching the entry. */
final class ResourceLoad {
    private static final byte[] ABSENT = new byte[0];

    /** The rows of the largest resource, and their decoded copy. */
    private static final long MAX_LOAD_BYTES = 2L * Resource.MAX_CONTENT_BYTES;

    private final int partition;
    private final ResourceId id;
    private final boolean needsState;
    private final boolean needsTerrain;
    private final int paddedChunkBytes;
    private CustomDataDemand customDataDemand;
    private byte[] state = ABSENT;
    private byte[] changes = ABSENT;
    private List<ResourceDelta> appendedDeltas = List.of();
    private boolean hasGap;
    private byte[] customData = ABSENT;

    /** The result of {@link Resource#getCustomDataBytes} for {@link #customData}. */
    private int customDataBytes;

    private @Nullable Resource resource;
    private @Nullable AppendedChanges appendedChanges;
    private byte[] terrain = ABSENT;
    byte[] padding = ABSENT;

    /** Present if a row has valid checksums but is malformed. The other results are then meaningless. */
    @Nullable
    RuntimeException decodingFailure;

    boolean hasStoredRow;
    boolean isTerrainComputed;

    ResourceLoad(CacheEntry entry, boolean includesTerrain, CustomDataDemand demand, int paddedChunkBytes) {
        this.paddedChunkBytes = paddedChunkBytes;
        partition = entry.partition.index;
        id = entry.getId();
        needsState = !entry.hasState();
        needsTerrain = includesTerrain && !entry.hasTerrain();
        customDataDemand = entry.isLoaded(false, demand) ? CustomDataDemand.NONE : demand;
    }

    /**
     * Runs the first of {@code loads}, and returns those. Sizes are unknown before the read, so it takes as many at a time
     * as fit {@code maxBytes} at the largest size, and stops once the results take a quarter of that.
     */
    static List<ResourceLoad> runLoads(
            List<ResourceLoad> loads, long maxBytes, RowReader rows, ChunkGenerator generator) throws IOException {
        int sliceSize = Math.clamp(maxBytes / MAX_LOAD_BYTES, 1, loads.size());
        long byteCount = 0;
        int loadCount = 0;
        do {
            List<ResourceLoad> slice = loads.subList(loadCount, Math.min(loads.size(), loadCount + sliceSize));
            runSlice(slice, rows, generator);
            for (ResourceLoad load : slice) {
                byteCount += load.estimateHeapBytes();
            }
            loadCount += slice.size();
        } while (loadCount < loads.size() && byteCount < maxBytes / 4);
        return loads.subList(0, loadCount);
    }

    /** Reads one table after another. */
    private static void runSlice(List<ResourceLoad> loads, RowReader rows, ChunkGenerator generator)
            throws IOException {
        readTable(rows, Table.STATE, loads, load -> load.needsState, (load, value) -> load.state = value);
        readTable(rows, Table.CHANGES, loads, load -> load.state.length > 0, ResourceLoad::setChanges);
        // A load that has lost a race can meet the changes that follow a rewrite. Its result is discarded.
        readTable(rows, Table.STATE, loads, load -> load.hasGap, (load, value) -> load.state = value);
        readTable(
                rows,
                Table.CUSTOM_DATA,
                loads,
                ResourceLoad::readsCustomData,
                (load, value) -> load.customData = value);
        BiConsumer<ResourceLoad, byte[]> setTerrain = (load, value) -> load.terrain = value;
        readTable(rows, Table.EDITED_TERRAIN, loads, load -> load.needsTerrain && load.mayHaveRows(), setTerrain);
        readTable(rows, Table.GENERATED_TERRAIN, loads, ResourceLoad::lacksTerrain, setTerrain);
        readTable(rows, Table.PADDING, loads, load -> load.paddedChunkBytes > 0, (load, value) -> load.padding = value);
        loads.forEach(load -> load.computeResults(generator));
    }

    /** Gives {@code entry} the parts that it still lacks. */
    void fillEntry(CacheEntry entry) {
        if (!entry.hasState()) {
            entry.setResource(requireNonNull(resource));
            entry.appendedChanges = appendedChanges;
        } else if (!entry.isLoaded(false, customDataDemand)) {
            addCustomData(entry.getMutableResource());
            requireNonNull(entry.appendedChanges).setCustomDataBytes(customData.length);
        }
        if (!entry.hasTerrain() && terrain.length > 0) {
            entry.setTerrain(terrain);
        }
    }

    private long estimateHeapBytes() {
        return (resource == null ? 0 : resource.estimateHeapBytes())
                + state.length
                + customData.length
                + changes.length
                + terrain.length
                + padding.length;
    }

    private void setChanges(byte[] row) {
        changes = row;
        try {
            appendedDeltas = AppendedChanges.decodeRow(row);
            hasGap = appendedDeltas.getFirst().version()
                    > new ResourceImage(id, state, ABSENT, ABSENT).readVersion() + 1;
        } catch (RuntimeException e) {
            decodingFailure = e;
        }
        if (appendedDeltas.stream().anyMatch(AppendedChanges::setsCustomData)) {
            customDataDemand = CustomDataDemand.CONTENT;
        }
    }

    /** Without a state, any other row is left over from an interrupted bulk load. */
    private boolean mayHaveRows() {
        return !needsState || state.length > 0;
    }

    private boolean readsCustomData() {
        return customDataDemand != CustomDataDemand.NONE && mayHaveRows();
    }

    private void decodeRows() {
        if (terrain.length > 0) {
            Terrain.wrap(terrain).validateSectionLengths();
        }
        customDataBytes = ResourceImage.computeCustomDataBytes(customData);
        if (needsState) {
            resource = new ResourceImage(id, state, ABSENT, ABSENT).toResource();
            if (state.length > 0) {
                decodeStoredParts(resource);
            }
        }
    }

    private void decodeStoredParts(Resource target) {
        target.markCustomDataOmitted(0);
        if (readsCustomData()) {
            addCustomData(target);
        }
        appendedChanges = changes.length > 0
                ? new AppendedChanges(state.length, customData.length)
                : AppendedChanges.createIfLarge(target, state.length, customData.length);
        if (appendedChanges != null) {
            appendedChanges.applyRow(target, appendedDeltas, changes.length);
        }
    }

    /** Requires that {@code target} does not meet {@link #customDataDemand}. */
    private void addCustomData(Resource target) {
        if (customDataDemand == CustomDataDemand.SIZE && customDataBytes > CustomDataDemand.MAX_SMALL_BYTES) {
            target.markCustomDataOmitted(customDataBytes);
        } else {
            target.loadCustomData(customData);
        }
    }

    private void computeResults(ChunkGenerator generator) {
        try {
            decodeRows();
        } catch (RuntimeException e) {
            decodingFailure = e;
            return;
        }
        if (lacksTerrain()) {
            terrain = generator.generateTerrain(id);
            isTerrainComputed = true;
        }
        if (paddedChunkBytes > 0 && padding.length == 0) {
            byte[] generatedTerrain = isTerrainComputed ? terrain : generator.generateTerrain(id);
            padding = generator.generatePadding(id, paddedChunkBytes, generatedTerrain);
        }
    }

    private boolean lacksTerrain() {
        return needsTerrain && terrain.length == 0;
    }

    private static void readTable(
            RowReader rows,
            Table table,
            List<ResourceLoad> loads,
            Predicate<ResourceLoad> filter,
            BiConsumer<ResourceLoad, byte[]> onRow)
            throws IOException {
        var selectedLoads = new ArrayList<>(loads);
        selectedLoads.removeIf(filter.negate());
        if (selectedLoads.isEmpty()) {
            return;
        }
        int[] partitions = new int[selectedLoads.size()];
        long[] keys = new long[selectedLoads.size()];
        Arrays.setAll(partitions, index -> selectedLoads.get(index).partition);
        Arrays.setAll(keys, index -> selectedLoads.get(index).id.value());
        List<byte[]> values = rows.readValues(table, partitions, keys);
        for (int index = 0; index < keys.length; index++) {
            if (values.get(index).length > 0) {
                selectedLoads.get(index).hasStoredRow = true;
                onRow.accept(selectedLoads.get(index), values.get(index));
            }
        }
    }
}
