package dev.wildhearth.chunkstore;

import static java.util.Objects.requireNonNull;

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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Consistent snapshots of single partitions, for markers, peer copies and audit queries, and the thread that scans them. */
final class SnapshotRegistry implements PartitionTable.Listener {
    /** Blocking work on a snapshot. */
    interface Scan<T> {
        T runOn(RowReader rows) throws IOException;
    }

    /** Each kind has its own limit, so that scans never evict a marker. */
    enum Kind {
        MARKER(Duration.ofMinutes(10)),
        SCAN(Duration.ofMinutes(1));

        /** The time for which a snapshot is kept after its last use. */
        private final Duration idleTimeout;

        Kind(Duration idleTimeout) {
            this.idleTimeout = idleTimeout;
        }
    }

    private record Key(Partition partition, Kind kind) {}

    private static final int MAX_SNAPSHOTS_PER_KEY = 32;
    private static final Duration EXPIRY_CHECK_INTERVAL = Duration.ofSeconds(10);

    private static final class Entry {
        /** Tasks that run once {@link #snapshot} is present or the entry is released. */
        final List<Runnable> waiters = new ArrayList<>();

        RowStore.@Nullable Snapshot snapshot;
        long expiryNanos;
        boolean isReleased;
    }

    private final StoreContext context;
    private final Checkpointer checkpointer;

    /** One thread scans and closes snapshots, so none is closed during a scan. */
    private final BlockingExecutor executor;

    /** Entries by position, least recently used first. */
    private final Map<Key, SequencedMap<Long, Entry>> entries = new LinkedHashMap<>();

    SnapshotRegistry(StoreContext context, Checkpointer checkpointer) {
        this.context = context;
        this.checkpointer = checkpointer;
        executor = context.getLoop().createBackgroundExecutor("store-scan");
        context.getLoop().scheduleRepeating(EXPIRY_CHECK_INTERVAL, this::releaseExpiredEntries);
        context.partitions().addListener(this);
    }

    /** Captures {@code partition}, which has applied every record below {@code markerPosition} and no other. */
    void captureMarker(Partition partition, long markerPosition) {
        captureSnapshot(partition, Kind.MARKER, markerPosition);
    }

    /** Returns the position of a {@link Kind#SCAN} snapshot that includes {@code minPosition}, which is applied. */
    long captureAtLeast(Partition partition, long minPosition) {
        for (long position : entries.getOrDefault(new Key(partition, Kind.SCAN), Collections.emptySortedMap())
                .keySet()) {
            if (position >= minPosition) {
                return position;
            }
        }
        captureSnapshot(partition, Kind.SCAN, partition.getPosition());
        return partition.getPosition();
    }

    /** Runs {@code scan}. The result is empty if there is no such snapshot. */
    <T> void scanSnapshot(Partition partition, Kind kind, long position, Scan<T> scan, Consumer<Optional<T>> callback) {
        Entry entry = touchEntry(partition, kind, position);
        if (entry == null) {
            callback.accept(Optional.empty());
            return;
        }
        RowStore.Snapshot snapshot = entry.snapshot;
        if (snapshot == null) {
            entry.waiters.add(() -> scanSnapshot(partition, kind, position, scan, callback));
        } else {
            context.storage().submitRead(executor, _ -> runScan(scan, snapshot), outcome -> {
                Optional<T> result = outcome.flatMap(Function.identity());
                if (result.isEmpty() && !entry.isReleased) {
                    requireNonNull(entries.get(new Key(partition, kind))).remove(position);
                    releaseEntry(entry);
                }
                callback.accept(result);
            });
        }
    }

    @Override
    public void onClosed(Partition partition) {
        for (Kind kind : Kind.values()) {
            SequencedMap<Long, Entry> byPosition = entries.remove(new Key(partition, kind));
            if (byPosition != null) {
                byPosition.values().forEach(this::releaseEntry);
            }
        }
    }

    private static <T> Optional<T> runScan(Scan<T> scan, RowStore.Snapshot snapshot) throws IOException {
        try {
            return Optional.of(scan.runOn(snapshot));
        } catch (SnapshotLostException _) {
            return Optional.empty();
        }
    }

    private void captureSnapshot(Partition partition, Kind kind, long position) {
        SequencedMap<Long, Entry> byPosition =
                entries.computeIfAbsent(new Key(partition, kind), _ -> new LinkedHashMap<>());
        if (!byPosition.containsKey(position)) {
            var entry = new Entry();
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
        if (snapshot != null) {
            executor.submit(Executors.callable(snapshot::close, true), _ -> {});
        }
        runWaiters(entry);
    }

    private void runWaiters(Entry entry) {
        entry.waiters.forEach(context.getLoop()::execute);
        entry.waiters.clear();
    }
}
