package dev.wildhearth.chunkstore.integrity;

import dev.wildhearth.chunkstore.comparison.ResourceHasher;
import dev.wildhearth.chunkstore.storage.AppendedChanges;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowChecksums;
import dev.wildhearth.chunkstore.storage.RowCursor;
import dev.wildhearth.chunkstore.storage.RowReader;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.ResourceDigest;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/** Hashes one page of a partition. Custom data stays off the heap, unless appended deltas change it. It blocks. */
public final class PageHasher {
    /** Consecutive resources. The first page of a copy also has the hash of its machine index. */
    public record Page(List<ResourceDigest> digests, long machineHash, long byteCount, Optional<Long> nextKey) {}

    /** Each page starts new cursors, which read past its end. Only its digests stay in memory. */
    private static final int PAGE_BYTES = 8 << 20;

    private static final int MAX_RESOURCE_COUNT = 4096;

    /** An exact hash can call a plug-in's generator, so a page's size does not bound the time until the next progress. */
    private static final long MAX_PAGE_NANOS = Duration.ofMillis(250).toNanos();

    private static final byte[] ABSENT = new byte[0];

    private final RowReader rows;
    private final int partition;
    private final ResourceHasher hasher;
    private final LongSupplier monotonicClock;
    private final RowCursor terrains;
    private final RowCursor customDataChecksums;
    private final RowCursor changes;
    private long byteCount;

    PageHasher(RowReader rows, int partition, ResourceHasher hasher, LongSupplier monotonicClock) {
        this.rows = rows;
        this.partition = partition;
        this.hasher = hasher;
        this.monotonicClock = monotonicClock;
        terrains = new RowCursor(rows, Table.EDITED_TERRAIN, partition);
        customDataChecksums = RowCursor.ofChecksums(rows, Table.CUSTOM_DATA, partition);
        changes = new RowCursor(rows, Table.CHANGES, partition);
    }

    Page hashPage(long startKey) throws IOException {
        long machineHash = 0;
        if (startKey == 0) {
            for (Row row : rows.scanRows(Table.MACHINES, partition, 0, Integer.MAX_VALUE)) {
                machineHash += hasher.hashRow(row.key(), row.value());
            }
        }
        var digests = new ArrayList<ResourceDigest>();
        var states = new RowCursor(rows, Table.STATE, partition);
        Row state = states.findRow(startKey);
        long endNanos = monotonicClock.getAsLong() + MAX_PAGE_NANOS;
        for (;
                state != null
                        && byteCount < PAGE_BYTES
                        && digests.size() < MAX_RESOURCE_COUNT
                        && (digests.isEmpty() || monotonicClock.getAsLong() < endNanos);
                state = states.findRowAfter(state)) {
            digests.add(hashResource(state));
        }
        return new Page(
                digests, machineHash, byteCount, Optional.ofNullable(state).map(Row::key));
    }

    private ResourceDigest hashResource(Row state) throws IOException {
        long key = state.key();
        List<ResourceDelta> deltas = AppendedChanges.decodeRow(changes.readValue(key));
        boolean needsCustomData = deltas.stream().anyMatch(AppendedChanges::setsCustomData);
        byte[] terrain = terrains.readValue(key);
        byte[] customData = needsCustomData ? rows.readValue(Table.CUSTOM_DATA, partition, key) : ABSENT;
        Resource resource = new ResourceImage(new ResourceId(key), state.value(), terrain, customData).toResource();
        deltas.forEach(delta -> AppendedChanges.applyStoredDelta(resource, delta));
        byte[] checksum = needsCustomData
                ? RowChecksums.computeChecksum(ResourceImage.encodeCustomData(resource))
                : customDataChecksums.readValue(key);
        byteCount += (long) state.value().length + terrain.length + RowChecksums.getValueBytes(checksum);
        return hasher.hashResource(resource, checksum);
    }
}
