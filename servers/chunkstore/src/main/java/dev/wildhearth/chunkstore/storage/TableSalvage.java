package dev.wildhearth.chunkstore.storage;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Makes damaged table files dispensable. It writes what the database returns for a file's key range again, above a range
 * deletion, because the file's own deletions cannot be listed. That changes no readable row, so it is harmless for a
 * file that proves to be intact, and a crash may interrupt it. A partition that is unreadable is recorded as damaged.
 */
final class TableSalvage implements AutoCloseable {
    private static final int BATCH_BYTES = 4 << 20;

    /** A small file in an upper level can cover the whole database. Rows beyond this size count as lost. */
    private static final long MAX_BYTES_PER_FILE = 4L << 30;

    private final RocksDatabase database;
    private final Path directory;
    private final int partitionCount;
    private final WriteBatch batch = new WriteBatch();
    private final Set<Damage> damage = new LinkedHashSet<>();
    private long copiedBytes;

    TableSalvage(RocksDatabase database, Path directory, int partitionCount) {
        this.database = database;
        this.directory = directory;
        this.partitionCount = partitionCount;
    }

    /** Returns the losses. They and the copied rows are durable. */
    List<Damage> salvageFiles(List<TableFile> files) throws RocksDBException {
        for (TableFile file : files) {
            copiedBytes = 0;
            List<Table> tables = RocksOptions.listTables(file.family());
            salvagePrefix(file, RowKeys.CHAIN_PREFIX, tables.getLast());
            for (Table table : tables) {
                salvagePrefix(file, RowKeys.getPrefix(table), table);
            }
            writeBatch();
        }
        for (Damage loss : damage) {
            database.addToBatch(batch, loss.toInsertion());
        }
        writeBatch();
        database.flushTables();
        return List.copyOf(damage);
    }

    @Override
    public void close() {
        batch.close();
    }

    /** An unreadable key with {@code prefix} counts as a loss in {@code table}. */
    private void salvagePrefix(TableFile file, int prefix, Table table) throws RocksDBException {
        byte[] fileEndKey = getSuccessor(file.largestKey());
        for (int partition = 0; partition < partitionCount; partition++) {
            byte[] startKey = RowKeys.encodeKey(prefix, partition, 0);
            byte[] endKey = RowKeys.encodeKey(prefix, partition + 1, 0);
            startKey = Arrays.compareUnsigned(startKey, file.smallestKey()) > 0 ? startKey : file.smallestKey();
            endKey = Arrays.compareUnsigned(endKey, fileEndKey) < 0 ? endKey : fileEndKey;
            // The store writes its identity again, so that table belongs to no partition.
            if (!copyRange(file.family(), startKey, endKey) && table != Table.IDENTITY) {
                damage.add(Damage.ofTable(table, partition, "a table file is damaged: file=" + file.getName()));
            }
        }
    }

    /** Returns whether the whole range was copied. */
    private boolean copyRange(int family, byte[] startKey, byte[] endKey) throws RocksDBException {
        for (byte[] pageStartKey = startKey; Arrays.compareUnsigned(pageStartKey, endKey) < 0; ) {
            if (copiedBytes > MAX_BYTES_PER_FILE) {
                return false;
            }
            var keys = new ArrayList<byte[]>();
            var values = new ArrayList<byte[]>();
            long limitBytes = copiedBytes + BATCH_BYTES;
            try {
                database.scanRange(family, pageStartKey, endKey, (key, value) -> {
                    keys.add(key);
                    values.add(value);
                    copiedBytes += key.length + value.length;
                    return copiedBytes < limitBytes;
                });
            } catch (RocksDBException e) {
                if (RocksErrors.isCorruption(e, directory)) {
                    return false;
                }
                throw e;
            }
            byte[] pageEndKey = copiedBytes < limitBytes ? endKey : getSuccessor(keys.getLast());
            batch.deleteRange(database.getFamily(family), pageStartKey, pageEndKey);
            for (int index = 0; index < keys.size(); index++) {
                batch.put(database.getFamily(family), keys.get(index), values.get(index));
            }
            if (batch.getDataSize() >= BATCH_BYTES) {
                writeBatch();
            }
            pageStartKey = pageEndKey;
        }
        return true;
    }

    private void writeBatch() throws RocksDBException {
        database.writeUnlogged(batch);
        batch.clear();
    }

    private static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }
}
