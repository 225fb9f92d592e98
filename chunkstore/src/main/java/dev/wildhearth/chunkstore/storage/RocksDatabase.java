package dev.wildhearth.chunkstore.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.SstFileReader;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** One open RocksDB instance. A key is the table (1 byte), partition (2) and row key (8), in big-endian order. */
final class RocksDatabase implements AutoCloseable {
    private static final long ROW_OVERHEAD_BYTES = 24;
    private static final int PREFIX_BYTES = 3;
    private static final byte[] ABSENT = new byte[0];

    private final RocksOptions options;
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final Set<Snapshot> snapshots = ConcurrentHashMap.newKeySet();
    private final RocksDB database;

    RocksDatabase(Path directory, long memoryBytes) throws RocksDBException {
        options = new RocksOptions(memoryBytes);
        try {
            database = RocksDB.open(options.databaseOptions, directory.toString(), options.families, families);
        } catch (RocksDBException e) {
            options.close();
            throw e;
        }
    }

    List<byte[]> readValues(@Nullable Snapshot snapshot, Table table, int[] partitions, long[] keys)
            throws RocksDBException {
        if (keys.length == 0) {
            return List.of();
        }
        var encodedKeys = new ArrayList<byte[]>(keys.length);
        for (int index = 0; index < keys.length; index++) {
            encodedKeys.add(encodeKey(table, partitions[index], keys[index]));
        }
        try (var readOptions = new ReadOptions().setSnapshot(snapshot)) {
            var values = new ArrayList<>(database.multiGetAsList(
                    readOptions, Collections.nCopies(keys.length, getFamily(table)), encodedKeys));
            for (int index = 0; index < keys.length; index++) {
                if (values.get(index) == null) {
                    // multiGetAsList also returns null for a failed read. get tells the two apart by throwing.
                    byte[] value = database.get(getFamily(table), readOptions, encodedKeys.get(index));
                    values.set(index, value == null ? ABSENT : value);
                }
            }
            return values;
        }
    }

    List<Row> scanRows(@Nullable Snapshot snapshot, Table table, int partition, long startKey, int maxBytes)
            throws RocksDBException {
        var rows = new ArrayList<Row>();
        try (var upperBound = new Slice(encodeKey(table, partition + 1, 0));
                var readOptions = new ReadOptions().setSnapshot(snapshot).setIterateUpperBound(upperBound);
                var iterator = database.newIterator(getFamily(table), readOptions)) {
            iterator.seek(encodeKey(table, partition, startKey));
            for (long byteCount = 0; byteCount < maxBytes && iterator.isValid(); iterator.next()) {
                rows.add(new Row(ByteBuffer.wrap(iterator.key()).getLong(PREFIX_BYTES), iterator.value()));
                byteCount += rows.getLast().value().length;
            }
            iterator.status();
        }
        return rows;
    }

    void writeChanges(List<RowChange> changes) throws RocksDBException {
        // Growing the batch would copy it repeatedly into newly mapped memory.
        long byteCount = changes.stream()
                .mapToLong(change -> ROW_OVERHEAD_BYTES + change.getValueBytes())
                .sum();
        try (var batch = new WriteBatch(Math.clamp(byteCount, 0, Integer.MAX_VALUE));
                var writeOptions = new WriteOptions().setSync(true)) {
            for (RowChange change : changes) {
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
            database.write(writeOptions, batch);
        }
    }

    /** A file that overlaps no other goes to the last level and is never compacted. */
    void ingestFile(RocksSortedFile file) throws RocksDBException, IOException {
        // RocksDB takes a second link, so that the ingestion can be repeated after a failure.
        Path link = file.path.resolveSibling("link.sst");
        Files.deleteIfExists(link);
        Files.createLink(link, file.path);
        try (var ingestionOptions = new IngestExternalFileOptions().setMoveFiles(true)) {
            database.ingestExternalFile(getFamily(file.table), List.of(link.toString()), ingestionOptions);
        }
    }

    void deleteRows(Table table, int partition) throws RocksDBException {
        byte[] firstKey = encodeKey(table, partition, 0);
        byte[] endKey = encodeKey(table, partition + 1, 0);
        if (table.isGenerated() && hasRows(table, partition)) {
            database.deleteFilesInRanges(getFamily(table), List.of(firstKey, endKey), false);
        }
        if (hasRows(table, partition)) {
            try (var writeOptions = new WriteOptions().setSync(true)) {
                database.deleteRange(getFamily(table), writeOptions, firstKey, endKey);
            }
            if (table.isGenerated()) {
                // A remaining tombstone would keep later files out of the last level.
                database.compactRange(getFamily(table), firstKey, encodeKey(table, partition, Long.MAX_VALUE));
            }
        }
    }

    List<String> listDataFiles() throws RocksDBException {
        byte[] generatedFamily = getFamily(Table.GENERATED_TERRAIN).getName();
        return database.getLiveFilesMetaData().stream()
                .filter(file -> !Arrays.equals(file.columnFamilyName(), generatedFamily))
                .map(file -> file.path() + file.fileName())
                .toList();
    }

    /** A separate reader bypasses the block cache. */
    long verifyDataFile(String name) throws RocksDBException, IOException {
        try (var readerOptions = new Options();
                var reader = new SstFileReader(readerOptions)) {
            reader.open(name);
            reader.verifyChecksum();
            return Files.size(Path.of(name));
        } catch (RocksDBException | IOException e) {
            if (listDataFiles().contains(name)) {
                throw e;
            }
            return 0;
        }
    }

    DatabaseStatistics readStatistics() throws RocksDBException {
        return DatabaseStatistics.readFrom(database, families);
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

    private boolean hasRows(Table table, int partition) throws RocksDBException {
        return !scanRows(null, table, partition, 0, 1).isEmpty();
    }

    private ColumnFamilyHandle getFamily(Table table) {
        return families.get(RocksOptions.getFamilyIndex(table));
    }

    @SuppressWarnings("EnumOrdinal")
    static byte[] encodeKey(Table table, int partition, long key) {
        byte[] encodedKey = new byte[PREFIX_BYTES + Long.BYTES];
        ByteBuffer.wrap(encodedKey)
                .put((byte) table.ordinal())
                .putShort((short) partition)
                .putLong(key);
        return encodedKey;
    }
}
