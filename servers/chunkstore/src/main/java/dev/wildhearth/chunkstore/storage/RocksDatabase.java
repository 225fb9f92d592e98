package dev.wildhearth.chunkstore.storage;

import static dev.wildhearth.chunkstore.storage.RowKeys.encodeKey;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.bouncycastle.asn1.x509.Extension;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** One open RocksDB instance. Every change of rows extends its {@link ContinuityChain}. */
final class RocksDatabase implements AutoCloseable {
    private static final long ROW_OVERHEAD_BYTES = 24;
    private static final long CHAIN_BYTES = 16 << 10;
    private static final byte[] ABSENT = new byte[0];

    private static final ThreadLocal<byte[]> SCAN_BUFFER = ThreadLocal.withInitial(() -> new byte[256 << 10]);

    final ContinuityChain chain;
    final AuditFiles auditFiles;

    private final RocksOptions options;
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final LongAdder ingestedBytes = new LongAdder();
    private final Set<Snapshot> snapshots = ConcurrentHashMap.newKeySet();
    private final RocksDB database;

    /** Whether the deletion of a header may exist in the write-ahead log only. */
    private boolean hasUnflushedDeletion;

    /** Takes ownership of {@code options}. */
    RocksDatabase(Path directory, int partitionCount, RocksOptions options) throws RocksDBException {
        this.options = options;
        try {
            database = RocksDB.open(options.databaseOptions, directory.toString(), options.families, families);
        } catch (RocksDBException e) {
            options.close();
            throw e;
        }
        auditFiles = new AuditFiles(
                database, List.of(getFamily(Table.AUDIT), getFamily(Table.MACHINE_AUDIT)), partitionCount);
        chain = new ContinuityChain(this, partitionCount);
    }

    List<byte[]> readValues(@Nullable Snapshot snapshot, Table table, int[] partitions, long[] keys)
            throws RocksDBException {
        // multiGetAsList is no faster, and returns null both for an absent row and for a failed read.
        var values = new ArrayList<byte[]>(keys.length);
        try (var readOptions = new ReadOptions().setSnapshot(snapshot)) {
            for (int index = 0; index < keys.length; index++) {
                byte[] key = encodeKey(table, partitions[index], keys[index]);
                byte[] value = database.get(getFamily(table), readOptions, key);
                values.add(value == null ? ABSENT : value);
            }
        }
        return values;
    }

    byte[] readValue(int family, byte[] key) throws RocksDBException {
        byte[] value = database.get(getFamily(family), key);
        return value == null ? ABSENT : value;
    }

    List<Row> scanRows(@Nullable Snapshot snapshot, Table table, int partition, long startKey, int maxBytes)
            throws RocksDBException {
        return scanTable(snapshot, table, partition, startKey, maxBytes, RocksIterator::value, value -> value.length);
    }

    /** Reads every value into one buffer. Otherwise the garbage collector would cost as much as the scan. */
    List<Row> scanChecksums(@Nullable Snapshot snapshot, Table table, int partition, long startKey, int maxBytes)
            throws RocksDBException {
        byte[] buffer = SCAN_BUFFER.get();
        return scanTable(
                snapshot,
                table,
                partition,
                startKey,
                maxBytes,
                iterator -> {
                    int length = iterator.value(buffer);
                    return RowChecksums.computeChecksum(length <= buffer.length ? buffer : iterator.value(), length);
                },
                RowChecksums::getValueBytes);
    }

    /** Passes the keys and values below {@code endKey} to {@code visitor}, until it returns false. */
    void scanRange(int family, byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor)
            throws RocksDBException {
        iterateRange(null, family, startKey, endKey, iterator -> visitor.test(iterator.key(), iterator.value()));
    }

    void writeChanges(List<RowChange> changes) throws RocksDBException {
        // Growing the batch would copy it repeatedly into newly mapped memory.
        long byteCount = changes.stream()
                .mapToLong(change -> ROW_OVERHEAD_BYTES + change.getValueBytes())
                .sum();
        try (var batch = new WriteBatch(Math.clamp(byteCount + CHAIN_BYTES, 0, Integer.MAX_VALUE))) {
            ContinuityChain.Extension extension = chain.new Extension();
            for (RowChange change : changes) {
                addToBatch(batch, change);
                switch (change) {
                    case RowChange.Update update -> extension.addChange(update.table(), update.partition());
                    case RowChange.DeleteBelow(Table table, int partition, long endKey) -> {
                        extension.addDeletion(table, partition, 0, endKey - 1);
                        auditFiles.recordDeletion(table);
                    }
                }
            }
            extension.writeBatch(batch);
        }
    }

    /** Atomically deletes the rows from {@code firstKey} to {@code lastKey}, inclusive, and applies {@code changes}. */
    void deleteRange(Table table, int partition, long firstKey, long lastKey, List<RowChange> changes)
            throws RocksDBException {
        try (var batch = new WriteBatch()) {
            auditFiles.recordDeletion(table);
            // Keys compare as unsigned numbers, so an overflow still yields the next key.
            batch.deleteRange(
                    getFamily(table), encodeKey(table, partition, firstKey), encodeKey(table, partition, lastKey + 1));
            for (RowChange change : changes) {
                addToBatch(batch, change);
            }
            ContinuityChain.Extension extension = chain.new Extension();
            extension.addDeletion(table, partition, firstKey, lastKey);
            extension.writeBatch(batch);
        }
    }

    /** {@code files} are of one column family. A file that overlaps no other goes to the last level and is never compacted. */
    void ingestFiles(List<RocksSortedFile> files, boolean isHiddenFromSnapshots) throws RocksDBException, IOException {
        if (hasUnflushedDeletion) {
            // Otherwise the loss of the log's end could restore an old header above the rows of a new copy.
            flushTables();
        }
        var links = new ArrayList<String>();
        for (RocksSortedFile file : files) {
            // RocksDB takes a second name, so that the ingestion can be repeated after a failure.
            Path link = file.path.resolveSibling("link-" + links.size() + ".sst");
            Files.deleteIfExists(link);
            if (!Quarantine.tryCreateLink(link, file.path)) {
                Files.copy(file.path, link);
            }
            links.add(link.toString());
        }
        try (var ingestionOptions = new IngestExternalFileOptions()
                        .setMoveFiles(true)
                        .setSnapshotConsistency(isHiddenFromSnapshots);
                var batch = new WriteBatch()) {
            database.ingestExternalFile(getFamily(files.getFirst().table), links, ingestionOptions);
            ContinuityChain.Extension extension = chain.new Extension();
            for (RocksSortedFile file : files) {
                ingestedBytes.add(Files.size(file.path));
                extension.addMarker(file.partition, file.getMarker());
            }
            extension.writeBatch(batch);
        }
    }

    void deleteRows(Table table, int partition) throws RocksDBException {
        byte[] firstKey = encodeKey(table, partition, 0);
        if (table.isGenerated() && hasRows(table, partition)) {
            // The chain must stop naming a file before that file disappears.
            try (var batch = new WriteBatch()) {
                ContinuityChain.Extension extension = chain.new Extension();
                extension.addDeletion(table, partition, 0, Long.MAX_VALUE);
                extension.writeBatch(batch);
            }
            database.deleteFilesInRanges(
                    getFamily(table), List.of(firstKey, encodeKey(table, partition + 1, 0)), false);
        }
        if (hasRows(table, partition)) {
            hasUnflushedDeletion |= table == Table.HEADER;
            deleteRange(table, partition, 0, Long.MAX_VALUE, List.of());
            if (table.isGenerated()) {
                // A remaining tombstone would keep later files out of the last level.
                database.compactRange(getFamily(table), firstKey, encodeKey(table, partition, Long.MAX_VALUE));
            }
        }
    }

    /** Returns the live table files. */
    List<TableFile> listTableFiles() {
        List<byte[]> familyNames =
                options.families.stream().map(family -> family.getName()).toList();
        var files = new ArrayList<TableFile>();
        for (var file : database.getLiveFilesMetaData()) {
            byte[] familyName = file.columnFamilyName();
            int family = 0;
            while (!Arrays.equals(familyNames.get(family), familyName)) {
                family++;
            }
            files.add(new TableFile(
                    Path.of(file.path() + file.fileName()),
                    file.size(),
                    family,
                    getFamily(family).getID(),
                    file.level(),
                    file.smallestKey(),
                    file.largestKey()));
        }
        return files;
    }

    /** Adds {@code change} without extending the chain. */
    void addToBatch(WriteBatch batch, RowChange change) throws RocksDBException {
        switch (change) {
            case RowChange.Put(Table table, int partition, long key, byte[] value)
            when value.length == 0 -> batch.delete(getFamily(table), encodeKey(table, partition, key));
            case RowChange.Put(Table table, int partition, long key, byte[] value) ->
                batch.put(getFamily(table), encodeKey(table, partition, key), value);
            case RowChange.Append(Table table, int partition, long key, byte[] value) ->
                batch.merge(getFamily(table), encodeKey(table, partition, key), value);
            case RowChange.DeleteBelow(Table table, int partition, long endKey) ->
                batch.deleteRange(
                        getFamily(table), encodeKey(table, partition, 0), encodeKey(table, partition, endKey));
        }
    }

    void writeDurably(WriteBatch batch) throws RocksDBException {
        try (var writeOptions = new WriteOptions().setSync(true)) {
            database.write(writeOptions, batch);
        }
    }

    /** The changes become durable with {@link #flushTables}. */
    void writeUnlogged(WriteBatch batch) throws RocksDBException {
        try (var writeOptions = new WriteOptions().setDisableWAL(true)) {
            database.write(writeOptions, batch);
        }
    }

    void flushTables() throws RocksDBException {
        try (var flushOptions = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
            database.flush(flushOptions, families);
        }
        hasUnflushedDeletion = false;
    }

    ColumnFamilyHandle getFamily(int family) {
        return families.get(family);
    }

    DatabaseStatistics readStatistics() throws RocksDBException {
        return DatabaseStatistics.readFrom(database, families, ingestedBytes.sum());
    }

    Snapshot createSnapshot() {
        Snapshot snapshot = database.getSnapshot();
        snapshots.add(snapshot);
        return snapshot;
    }

    boolean hasSnapshot(Snapshot snapshot) {
        return snapshots.contains(snapshot);
    }

    void releaseSnapshot(Snapshot snapshot) {
        if (snapshots.remove(snapshot)) {
            database.releaseSnapshot(snapshot);
        }
    }

    @Override
    public void close() {
        snapshots.forEach(this::releaseSnapshot);
        families.forEach(ColumnFamilyHandle::close);
        database.close();
        options.close();
    }

    private List<Row> scanTable(
            @Nullable Snapshot snapshot,
            Table table,
            int partition,
            long startKey,
            int maxBytes,
            Function<RocksIterator, byte[]> valueReader,
            ToIntFunction<byte[]> storedSize)
            throws RocksDBException {
        var rows = new ArrayList<Row>();
        long[] byteCount = {0};
        iterateRange(
                snapshot,
                RocksOptions.getFamilyIndex(table),
                encodeKey(table, partition, startKey),
                encodeKey(table, partition + 1, 0),
                iterator -> {
                    byte[] key = iterator.key();
                    if (!RowKeys.isMarker(key)) {
                        rows.add(new Row(RowKeys.decodeRowKey(key), valueReader.apply(iterator)));
                        byteCount[0] += storedSize.applyAsInt(rows.getLast().value());
                    }
                    return byteCount[0] < maxBytes;
                });
        return rows;
    }

    private void iterateRange(
            @Nullable Snapshot snapshot, int family, byte[] startKey, byte[] endKey, Predicate<RocksIterator> visitor)
            throws RocksDBException {
        try (var upperBound = new Slice(endKey);
                // Scans of snapshots read whole partitions, and would displace the blocks that clients need.
                var readOptions = new ReadOptions()
                        .setSnapshot(snapshot)
                        .setFillCache(snapshot == null)
                        .setIterateUpperBound(upperBound);
                var iterator = database.newIterator(getFamily(family), readOptions)) {
            iterator.seek(startKey);
            while (iterator.isValid() && visitor.test(iterator)) {
                iterator.next();
            }
            iterator.status();
        }
    }

    private boolean hasRows(Table table, int partition) throws RocksDBException {
        return !scanRows(null, table, partition, 0, 1).isEmpty();
    }

    private ColumnFamilyHandle getFamily(Table table) {
        return getFamily(RocksOptions.getFamilyIndex(table));
    }
}
