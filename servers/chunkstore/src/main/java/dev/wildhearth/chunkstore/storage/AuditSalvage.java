package dev.wildhearth.chunkstore.storage;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.rocksdb.RocksDBException;

/**
 * Deletes the rows of one partition's audit table whose values are unreadable. Compaction never reads a blob file, so
 * the damaged file can stay until it expires.
 */
record AuditSalvage(RocksDatabase database, Path directory, Table table, int partition) {
    /** Returns the loss, if any, which is durable. It spans all deleted rows. */
    List<Damage> deleteUnreadableRows(String cause) throws RocksDBException {
        var damage = new ArrayList<Damage>();
        long firstLostKey = -1;
        for (long key = findUnreadableKey(0); key >= 0; key = findUnreadableKey(key)) {
            long lastKey = findEndOfDamage(key);
            firstLostKey = firstLostKey < 0 ? key : firstLostKey;
            damage.clear();
            damage.add(new Damage.AuditRange(partition, table, firstLostKey, lastKey, cause));
            database.deleteRange(
                    table, partition, key, lastKey, List.of(damage.getFirst().toInsertion()));
            if (lastKey == Long.MAX_VALUE) {
                break;
            }
            key = lastKey + 1;
        }
        return damage;
    }

    /** Returns the key after the last row that is readable from {@code startKey} on, or -1 if all are. */
    private long findUnreadableKey(long startKey) throws RocksDBException {
        long[] nextKey = {startKey};
        boolean isReadable = tryScan(startKey, (key, _) -> {
            nextKey[0] = RowKeys.decodeRowKey(key) + 1;
            return true;
        });
        return isReadable ? -1 : nextKey[0];
    }

    /** A failed read does not reveal its key, so this searches for the last key at which a seek fails. */
    private long findEndOfDamage(long startKey) throws RocksDBException {
        long failingKey = startKey;
        long step = 1;
        while (step > 0 && step <= Long.MAX_VALUE - failingKey && !canSeek(failingKey + step)) {
            failingKey += step;
            step *= 2;
        }
        for (step >>>= 1; step > 0; step /= 2) {
            if (step <= Long.MAX_VALUE - failingKey && !canSeek(failingKey + step)) {
                failingKey += step;
            }
        }
        return failingKey;
    }

    private boolean canSeek(long key) throws RocksDBException {
        return tryScan(key, (_, _) -> false);
    }

    private boolean tryScan(long startKey, BiPredicate<byte[], byte[]> visitor) throws RocksDBException {
        try {
            database.scanRange(
                    RocksOptions.getFamilyIndex(table),
                    RowKeys.encodeKey(table, partition, startKey),
                    RowKeys.encodeKey(table, partition + 1, 0),
                    visitor);
            return true;
        } catch (RocksDBException e) {
            if (RocksErrors.isCorruption(e, directory)) {
                return false;
            }
            throw e;
        }
    }
}
