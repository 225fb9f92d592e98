package dev.wildhearth.chunkstore.cache;

import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionTable;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.storage.RowReader;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.chunkstore.storage.SnapshotLostException;
import dev.wildhearth.runtime.BlockingExecutor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Consistent snapshots of single partitions, for markers, peer copies and audit queries, and the thread that scans them. */
public final class SnapshotRegistry implements PartitionTable.Listener {
    /** Blocking work on a snapshot. */
    public interface Scan<T> {
        T runOn(RowReader rows) throws IOException;
    }

    /** Each kind has its own limit, so that scans never evict a marker. */
    public enum Kind {
        MARKER(Duration.ofMinutes(10)),
        SCAN(Duration.ofMinutes(1));

        /** The time for which a snapshot is kept after its last use. */
        private final Duration idleTimeout;

        Kind(Duration idleTimeout) {
            this.idleTimeout = idleTimeout;
        }
    }

    private record Key(Partition partition, Kind kind) {}

    /** {@code failure} is present if a row could not be decoded. */
    private record ScanOutcome<T>(Optional<T> result, Optional<RuntimeException> failure) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotRegistry.class);
    private static final int MAX_SNAPSHOTS_PER_KEY = 32;
    private static final Duration EXPIRY_CHECK_INTERVAL = Duration.ofSeconds(10);

    private static final class Entry {
        /** Tasks that run once {@link #snapshot} is present or the entry is released. */
        final List<Runnable> waiters = new ArrayList<>();

        RowStore.@Nullable Snapshot snapshot;
        long captureNumber;
        long expiryNanos;
        boolean isReleased;

        /** The snapshot is closed only while no scan is running. */
        int scanCount;
    }

    private final StoreContext context;
    private final Checkpointer checkpointer;

    private final BlockingExecutor executor;

    /** Entries by position, least recently used first. */
    private final Map<Key, SequencedMap<Long, Entry>> entries = new LinkedHashMap<>();

    private long captureCount;

    public SnapshotRegistry(StoreContext context, Checkpointer checkpointer) {
        this.context = context;
        this.checkpointer = checkpointer;
        executor = context.getLoop().createBackgroundExecutor("store-scan");
        context.getLoop().scheduleRepeating(EXPIRY_CHECK_INTERVAL, this::releaseExpiredEntries);
        context.partitions().addListener(this);
    }

    /** Captures {@code partition}, which has applied every record below {@code markerPosition} and no other. */
    public void captureMarker(Partition partition, long markerPosition) {
        captureSnapshot(partition, Kind.MARKER, markerPosition);
    }

    /** Returns the position of a {@link Kind#SCAN} snapshot that includes {@code minPosition}, which is applied. */
    public long captureAtLeast(Partition partition, long minPosition) {
        for (long position : entries.getOrDefault(new Key(partition, Kind.SCAN), Collections.emptySortedMap())
                .keySet()) {
            if (position >= minPosition) {
                return position;
            }
        }
        captureSnapshot(partition, Kind.SCAN, partition.getPosition());
        return partition.getPosition();
    }

    /** Returns a number that differs between successive {@link Kind#SCAN} snapshots at {@code position}, or 0 if there is none. */
    public long getCaptureNumber(Partition partition, long position) {
        Entry entry = touchEntry(partition, Kind.SCAN, position);
        return entry == null ? 0 : entry.captureNumber;
    }

    /** Runs {@code scan}. The result is empty if there is no such snapshot. */
    public <T> void scanSnapshot(
            Partition partition, Kind kind, long position, Scan<T> scan, Consumer<Optional<T>> callback) {
        scanSnapshot(executor, partition, kind, position, scan, callback);
    }

    /** Runs {@code scan} on {@code scanExecutor}, so that it delays no scan on the registry's own thread. */
    public <T> void scanSnapshot(
            BlockingExecutor scanExecutor,
            Partition partition,
            Kind kind,
            long position,
            Scan<T> scan,
            Consumer<Optional<T>> callback) {
        Entry entry = touchEntry(partition, kind, position);
        if (entry == null) {
            callback.accept(Optional.empty());
            return;
        }
        RowStore.Snapshot snapshot = entry.snapshot;
        if (snapshot == null) {
            entry.waiters.add(() -> scanSnapshot(scanExecutor, partition, kind, position, scan, callback));
        } else {
            entry.scanCount++;
            context.storage().submitRead(scanExecutor, _ -> runScan(scan, snapshot), outcome -> {
                Optional<T> result = outcome.flatMap(ScanOutcome::result);
                entry.scanCount--;
                if (entry.isReleased) {
                    releaseEntry(entry);
                } else if (result.isEmpty()) {
                    releaseSnapshot(partition, kind, position);
                }
                outcome.flatMap(ScanOutcome::failure).ifPresent(failure -> handleFailure(partition, kind, failure));
                callback.accept(result);
            });
        }
    }

    /** Releases the snapshot at a marker that only its creator uses, if there is one. */
    public void releaseMarker(Partition partition, long markerPosition) {
        releaseSnapshot(partition, Kind.MARKER, markerPosition);
    }

    /** Makes later {@link Kind#SCAN} scans of {@code partition} include every completed write. */
    public void releaseScanSnapshots(Partition partition) {
        releaseSnapshots(partition, Kind.SCAN);
    }

    @Override
    public void onClosed(Partition partition) {
        for (Kind kind : Kind.values()) {
            releaseSnapshots(partition, kind);
        }
    }

    private void releaseSnapshots(Partition partition, Kind kind) {
        SequencedMap<Long, Entry> byPosition = entries.remove(new Key(partition, kind));
        if (byPosition != null) {
            byPosition.values().forEach(this::releaseEntry);
        }
    }

    private static <T> ScanOutcome<T> runScan(Scan<T> scan, RowStore.Snapshot snapshot) throws IOException {
        try {
            return new ScanOutcome<>(Optional.of(scan.runOn(snapshot)), Optional.empty());
        } catch (SnapshotLostException _) {
            return new ScanOutcome<>(Optional.empty(), Optional.empty());
        } catch (RuntimeException e) {
            return new ScanOutcome<>(Optional.empty(), Optional.of(e));
        }
    }

    /** Scans at markers decode resources. The others decode audit records, whose loss does not invalidate a copy. */
    private void handleFailure(Partition partition, Kind kind, RuntimeException failure) {
        if (kind == Kind.MARKER) {
            context.partitions().reportUndecodableRow(partition, failure);
        } else {
            LOGGER.error("A scan failed, and its request is refused: partition={}", partition.index, failure);
        }
    }

    private void releaseSnapshot(Partition partition, Kind kind, long position) {
        SequencedMap<Long, Entry> byPosition = entries.get(new Key(partition, kind));
        Entry entry = byPosition == null ? null : byPosition.remove(position);
        if (entry != null) {
            releaseEntry(entry);
        }
    }

    private void captureSnapshot(Partition partition, Kind kind, long position) {
        SequencedMap<Long, Entry> byPosition =
                entries.computeIfAbsent(new Key(partition, kind), _ -> new LinkedHashMap<>());
        if (!byPosition.containsKey(position)) {
            var entry = new Entry();
            entry.captureNumber = ++captureCount;
            byPosition.put(position, entry);
            checkpointer.startCheckpoint(partition, snapshot -> {
                entry.snapshot = snapshot;
                if (entry.isReleased) {
                    releaseEntry(entry);
                }
                runWaiters(entry);
            });
        }
        touchEntry(partition, kind, position);
        if (byPosition.size() > MAX_SNAPSHOTS_PER_KEY) {
            releaseEntry(byPosition.sequencedValues().removeFirst());
        }
    }

    private @Nullable Entry touchEntry(Partition partition, Kind kind, long position) {
        SequencedMap<Long, Entry> byPosition = entries.get(new Key(partition, kind));
        Entry entry = byPosition == null ? null : byPosition.get(position);
        if (byPosition != null && entry != null) {
            entry.expiryNanos = context.getLoop().getMonotonicNanos() + kind.idleTimeout.toNanos();
            byPosition.putLast(position, entry);
        }
        return entry;
    }

    private void releaseExpiredEntries() {
        long nowNanos = context.getLoop().getMonotonicNanos();
        for (SequencedMap<Long, Entry> byPosition : entries.values()) {
            while (!byPosition.isEmpty() && byPosition.sequencedValues().getFirst().expiryNanos <= nowNanos) {
                releaseEntry(byPosition.sequencedValues().removeFirst());
            }
        }
    }

    private void releaseEntry(Entry entry) {
        entry.isReleased = true;
        RowStore.Snapshot snapshot = entry.snapshot;
        if (snapshot != null && entry.scanCount == 0) {
            entry.snapshot = null;
            executor.submit(Executors.callable(snapshot::close, true), _ -> {});
        }
        runWaiters(entry);
    }

    private void runWaiters(Entry entry) {
        entry.waiters.forEach(context.getLoop()::execute);
        entry.waiters.clear();
    }
}
