package dev.wildhearth.chunkstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Writes like a chunk store, and remembers each partition's rows at each of its positions. */
final class DatabaseHistory {
    static final int PARTITION_COUNT = 8;
    static final long MEMORY_BYTES = 32 << 20;

    /** What a database retains, from best to worst. */
    enum Outcome {
        COMPLETE,
        EARLIER_STATE,
        AUDIT_OR_TERRAIN_LOST,
        SOME_COPIES_DAMAGED,
        ALL_COPIES_DAMAGED,
        DATABASE_LOST
    }

    private static final List<Table> INGESTED_TABLES = List.of(Table.EDITED_TERRAIN, Table.GENERATED_TERRAIN);
    private static final int KEY_COUNT = 24;
    private static final int VALUE_BYTES = 700;

    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryRowStore model = new MemoryRowStore();

    /** By position. */
    private final List<MemoryRowStore> states = new ArrayList<>(List.of(new MemoryRowStore()));

    /** Returns the result of {@code read}, after the repairs that it needs. */
    static <T> T readWithRepairs(RowStore rows, Read<T> read) throws IOException {
        for (int attempt = 0; attempt < 100; attempt++) {
            try {
                return read.run();
            } catch (CorruptionException e) {
                rows.repairDatabase(e);
            }
        }
        return read.run();
    }

    interface Read<T> {
        T run() throws IOException;
    }

    /** Writes {@code count} checkpoints of one partition each, with {@code paddingBytes} of compressible custom data. */
    void writeCheckpoints(RowStore rows, int count, int paddingBytes) throws IOException {
        for (int index = 0; index < count; index++) {
            long position = states.size();
            int partition = (int) (position % PARTITION_COUNT);
            if (position % 21 == 0) {
                Table table = INGESTED_TABLES.get((int) (position % 2));
                List<Row> newRows = List.of(new Row(position, createValue()));
                rows.ingestRows(table, partition, newRows);
                model.ingestRows(table, partition, newRows);
            }
            var changes = new ArrayList<RowChange>();
            for (int row = 0; row < 3; row++) {
                changes.add(new RowChange.Put(Table.STATE, partition, random.nextInt(KEY_COUNT), createValue()));
            }
            changes.add(new RowChange.Put(Table.STATE, partition, random.nextInt(KEY_COUNT), new byte[0]));
            changes.add(new RowChange.Put(Table.CUSTOM_DATA, partition, 0, new byte[paddingBytes]));
            changes.add(new RowChange.Append(Table.CHANGES, partition, 0, new byte[] {(byte) position}));
            changes.add(new RowChange.Put(Table.AUDIT, partition, position, createValue()));
            changes.add(new RowChange.Put(Table.MACHINE_AUDIT, partition, position, createValue()));
            changes.add(new RowChange.DeleteBelow(Table.MACHINE_AUDIT, partition, Math.max(0, position - 100)));
            changes.add(new RowChange.Put(
                    Table.HEADER,
                    partition,
                    0,
                    ByteBuffer.allocate(Long.BYTES).putLong(position).array()));
            rows.writeChanges(changes);
            model.writeChanges(changes);
            states.add(model.copy());
        }
    }

    /** Asserts that each partition has exactly the rows of its header's position, except for the damage it records. */
    Outcome assertConsistent(RowStore rows) throws IOException {
        List<Map<Table, SortedMap<Long, ByteBuffer>>> partitions = readWithRepairs(rows, () -> {
            for (RowStore.DataFile file : rows.listDataFiles()) {
                rows.verifyDataFile(file);
            }
            var contents = new ArrayList<Map<Table, SortedMap<Long, ByteBuffer>>>();
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                contents.add(readPartition(rows, partition));
            }
            return contents;
        });
        if (listDamage(rows).stream().allMatch(Damage.Quarantined.class::isInstance)
                && (!listDamage(rows).isEmpty()
                        || partitions.stream()
                                .allMatch(tables -> tables.get(Table.HEADER).isEmpty()))) {
            return Outcome.DATABASE_LOST;
        }
        var outcomes = new ArrayList<Outcome>();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            outcomes.add(assertPartition(partition, partitions.get(partition), Damage.readAll(rows, partition)));
        }
        return outcomes.stream().allMatch(Outcome.SOME_COPIES_DAMAGED::equals)
                ? Outcome.ALL_COPIES_DAMAGED
                : outcomes.stream().max(Outcome::compareTo).orElseThrow();
    }

    static List<Damage> listDamage(RowStore rows) throws IOException {
        var damage = new ArrayList<Damage>();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            damage.addAll(Damage.readAll(rows, partition));
        }
        return damage;
    }

    private Outcome assertPartition(int partition, Map<Table, SortedMap<Long, ByteBuffer>> actual, List<Damage> damage)
            throws IOException {
        ByteBuffer header = actual.get(Table.HEADER).get(0L);
        if (header == null || damage.stream().anyMatch(Damage::invalidatesCopy)) {
            return Outcome.SOME_COPIES_DAMAGED;
        }
        long position = header.getLong(0);
        Map<Table, SortedMap<Long, ByteBuffer>> expected = readPartition(states.get((int) position), partition);
        // A file is ingested before the write that refers to it.
        INGESTED_TABLES.forEach(table -> actual.get(table).tailMap(position + 1).clear());
        actual.get(Table.CHANGES).replaceAll((_, value) -> removeRepetitions(value));
        for (Map<Table, SortedMap<Long, ByteBuffer>> tables : List.of(actual, expected)) {
            for (Damage loss : damage) {
                if (loss instanceof Damage.AuditRange range) {
                    tables.get(range.table())
                            .keySet()
                            .removeIf(key -> key >= range.firstKey() && key <= range.lastKey());
                } else {
                    tables.get(Table.GENERATED_TERRAIN).clear();
                }
            }
        }
        for (Table table : expected.keySet()) {
            assertThat(actual.get(table))
                    .as("table=%s partition=%d position=%d", table, partition, position)
                    .isEqualTo(expected.get(table));
        }
        if (!damage.isEmpty()) {
            return Outcome.AUDIT_OR_TERRAIN_LOST;
        }
        return position + PARTITION_COUNT >= states.size() ? Outcome.COMPLETE : Outcome.EARLIER_STATE;
    }

    private static Map<Table, SortedMap<Long, ByteBuffer>> readPartition(RowReader rows, int partition)
            throws IOException {
        var tables = new EnumMap<Table, SortedMap<Long, ByteBuffer>>(Table.class);
        for (Table table : Table.values()) {
            var values = new TreeMap<Long, ByteBuffer>();
            rows.scanRows(table, partition, 0, Integer.MAX_VALUE)
                    .forEach(row -> values.put(row.key(), ByteBuffer.wrap(row.value())));
            tables.put(table, values);
        }
        tables.remove(Table.DAMAGE);
        return tables;
    }

    /** A log that is replayed twice repeats its appends, which {@link RowChange.Append} allows. */
    private static ByteBuffer removeRepetitions(ByteBuffer appends) {
        var distinctAppends = ByteBuffer.allocate(appends.remaining());
        IntStream.range(0, appends.remaining())
                .map(appends::get)
                .distinct()
                .forEach(value -> distinctAppends.put((byte) value));
        return distinctAppends.flip();
    }

    private byte[] createValue() {
        byte[] value = new byte[VALUE_BYTES];
        random.nextBytes(value);
        return value;
    }
}
