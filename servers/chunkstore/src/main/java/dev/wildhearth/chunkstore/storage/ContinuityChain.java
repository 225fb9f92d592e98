package dev.wildhearth.chunkstore.storage;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Proves that each partition's rows result from an unbroken prefix of its writes. RocksDB can lose a table file or a
 * stretch of its write-ahead log, apply later writes, and open without an error.
 *
 * <p>A partition's writes to a column family are numbered. Write n adds row n to that family and deletes row n - 1, and
 * write 1 adds an origin row that stays. So a missing first write leaves no origin, any other gap leaves the row before it
 * undeleted, and a missing end leaves another number than the partition's {@link Link} records. An unbroken chain has
 * two rows, whatever its length.
 *
 * <p>An ingested file bypasses the write-ahead log, so it carries a marker row, which the next link names. Only a table's
 * last marker is checked, because {@link LogRepair} admits a manifest that lacks its end, but none with a gap.
 *
 * <p>Confined to the writing thread.
 */
final class ContinuityChain {
    /** Identifies an ingested file. */
    record Marker(Table table, long rowKey, long fileId) {
        byte[] encodeKey(int partition) {
            return RowKeys.encodeMarkerKey(table, partition, rowKey, fileId);
        }
    }

    /** The number of writes to each column family, and each table's last ingested file. Every write counts in family 0. */
    record Link(List<Long> writeCounts, List<Marker> markers) {}

    private static final Codec<Link> LINK_CODEC = Codecs.derive(Link.class);
    private static final Link FIRST_LINK = new Link(Collections.nCopies(RocksOptions.FAMILY_COUNT, 0L), List.of());
    private static final long LINK_KEY = 0;

    /** The row of write n has this key plus n. */
    private static final long ORIGIN_KEY = 1;

    private static final byte[] NO_VALUE = new byte[0];

    private final RocksDatabase database;
    private final Link[] links;

    /** The links that one write adds. They replace the chain's only once that write has succeeded. */
    final class Extension {
        private final Map<Integer, Link> newLinks = new HashMap<>();

        void addChange(Table table, int partition) {
            int family = RocksOptions.getFamilyIndex(table);
            getNewLink(partition).writeCounts().set(family, getWriteCount(partition, family) + 1);
        }

        /** Forgets the table's marker if a deletion of the row keys from {@code firstKey} to {@code lastKey} removes it. */
        void addDeletion(Table table, int partition, long firstKey, long lastKey) {
            addChange(table, partition);
            getNewLink(partition)
                    .markers()
                    .removeIf(marker ->
                            marker.table() == table && marker.rowKey() >= firstKey && marker.rowKey() <= lastKey);
        }

        void addMarker(int partition, Marker marker) {
            List<Marker> markers = getNewLink(partition).markers();
            markers.removeIf(other -> other.table() == marker.table());
            markers.add(marker);
        }

        /** Durably writes {@code batch} with the new links. */
        void writeBatch(WriteBatch batch) throws RocksDBException {
            for (Map.Entry<Integer, Link> entry : newLinks.entrySet()) {
                int partition = entry.getKey();
                batch.put(encodeKey(partition, LINK_KEY), LINK_CODEC.encode(entry.getValue()));
                for (int family = 0; family < RocksOptions.FAMILY_COUNT; family++) {
                    long number = entry.getValue().writeCounts().get(family);
                    if (number > getWriteCount(partition, family)) {
                        addRow(batch, partition, family, number);
                    }
                }
            }
            database.writeDurably(batch);
            newLinks.forEach((partition, link) -> links[partition] = link);
        }

        private void addRow(WriteBatch batch, int partition, int family, long number) throws RocksDBException {
            ColumnFamilyHandle handle = database.getFamily(family);
            byte[] previousKey = encodeKey(partition, ORIGIN_KEY + number - 1);
            if (number == 1) {
                batch.put(handle, previousKey, NO_VALUE);
            } else {
                // Unlike a plain deletion, this one vanishes with its row, so no tombstones accumulate.
                batch.singleDelete(handle, previousKey);
            }
            batch.put(handle, encodeKey(partition, ORIGIN_KEY + number), NO_VALUE);
        }

        private Link getNewLink(int partition) {
            return newLinks.computeIfAbsent(partition, _ -> {
                var writeCounts = new ArrayList<>(links[partition].writeCounts());
                writeCounts.set(0, writeCounts.getFirst() + 1);
                return new Link(writeCounts, new ArrayList<>(links[partition].markers()));
            });
        }
    }

    ContinuityChain(RocksDatabase database, int partitionCount) {
        this.database = database;
        links = new Link[partitionCount];
    }

    /** Returns the number of each partition's last write. */
    long[] getWriteNumbers() {
        long[] numbers = new long[links.length];
        for (int partition = 0; partition < links.length; partition++) {
            numbers[partition] = getWriteCount(partition, 0);
        }
        return numbers;
    }

    /**
     * Loads and verifies the chain, which must precede any write. A partition whose chain is broken, or ends below its
     * element of {@code minWriteNumbers}, gets a new chain in the same write that records its damage.
     */
    List<Damage> verifyLinks(long[] minWriteNumbers) throws RocksDBException {
        var allDamage = new ArrayList<Damage>();
        try (var batch = new WriteBatch()) {
            for (int partition = 0; partition < links.length; partition++) {
                byte[] value = database.readValue(0, encodeKey(partition, LINK_KEY));
                links[partition] = value.length == 0 ? FIRST_LINK : LINK_CODEC.decode(value);
                List<Damage> damage = findDamage(partition, minWriteNumbers[partition]);
                if (!damage.isEmpty()) {
                    restartChain(batch, partition, damage);
                    allDamage.addAll(damage);
                }
            }
            if (!allDamage.isEmpty()) {
                database.writeDurably(batch);
            }
        }
        return allDamage;
    }

    private List<Damage> findDamage(int partition, long minWriteNumber) throws RocksDBException {
        var damage = new ArrayList<Damage>();
        if (getWriteCount(partition, 0) < minWriteNumber) {
            damage.add(new Damage.Copy(
                    partition,
                    "a reopen lost completed writes: writeNumber=%d expectedWriteNumber=%d"
                            .formatted(getWriteCount(partition, 0), minWriteNumber)));
        }
        for (int family = 0; family < RocksOptions.FAMILY_COUNT; family++) {
            List<Long> numbers = readNumbers(partition, family);
            List<Long> expectedNumbers = listExpectedNumbers(partition, family);
            if (!numbers.equals(expectedNumbers)) {
                String cause = "writes are missing: family=%d chain=%s expectedChain=%s"
                        .formatted(family, numbers, expectedNumbers);
                damage.add(Damage.ofTable(RocksOptions.listTables(family).getLast(), partition, cause));
            }
        }
        for (Marker marker : links[partition].markers()) {
            int family = RocksOptions.getFamilyIndex(marker.table());
            if (database.readValue(family, marker.encodeKey(partition)).length == 0) {
                damage.add(Damage.ofTable(marker.table(), partition, "an ingested file is missing: " + marker));
            }
        }
        return damage;
    }

    private void restartChain(WriteBatch batch, int partition, List<Damage> damage) throws RocksDBException {
        var writeCounts = new ArrayList<>(links[partition].writeCounts());
        writeCounts.set(0, writeCounts.getFirst() + 1);
        links[partition] = new Link(writeCounts, List.of());
        batch.put(encodeKey(partition, LINK_KEY), LINK_CODEC.encode(links[partition]));
        for (int family = 0; family < RocksOptions.FAMILY_COUNT; family++) {
            ColumnFamilyHandle handle = database.getFamily(family);
            batch.deleteRange(handle, encodeKey(partition, ORIGIN_KEY), encodeKey(partition + 1, 0));
            for (long number : listExpectedNumbers(partition, family)) {
                batch.put(handle, encodeKey(partition, ORIGIN_KEY + number), NO_VALUE);
            }
        }
        for (Damage loss : damage) {
            database.addToBatch(batch, loss.toInsertion());
        }
    }

    /** The origin has number 0. */
    private List<Long> readNumbers(int partition, int family) throws RocksDBException {
        var numbers = new ArrayList<Long>();
        database.scanRange(
                family,
                encodeKey(partition, ORIGIN_KEY),
                encodeKey(partition + 1, 0),
                (key, _) -> numbers.add(RowKeys.decodeRowKey(key) - ORIGIN_KEY));
        return numbers;
    }

    private List<Long> listExpectedNumbers(int partition, int family) {
        long writeCount = getWriteCount(partition, family);
        return writeCount == 0 ? List.of() : List.of(0L, writeCount);
    }

    private long getWriteCount(int partition, int family) {
        return links[partition].writeCounts().get(family);
    }

    private static byte[] encodeKey(int partition, long rowKey) {
        return RowKeys.encodeKey(RowKeys.CHAIN_PREFIX, partition, rowKey);
    }
}
