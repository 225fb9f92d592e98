package dev.wildhearth.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class LongTableTest {
    @Property(tries = 50, seed = "1")
    void matchesTreeMapAndIsolatesSnapshotsFromLaterWrites(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var table = new LongTable(2, 4);
        var expectedValues = new TreeMap<Long, Long>();
        applyRandomWrites(random, table, expectedValues);
        var expectedSnapshotValues = new TreeMap<>(expectedValues);
        var parts = table.takeSnapshot();
        applyRandomWrites(random, table, expectedValues);

        var restoredTable = new LongTable(2, 4);
        restoredTable.insertRow(Long.MIN_VALUE);
        restoredTable.restoreSnapshot(encodeParts(parts));

        assertThat(readValues(table)).isEqualTo(expectedValues);
        assertThat(readValues(restoredTable)).isEqualTo(expectedSnapshotValues);
        assertThat(encodeParts(restoredTable.takeSnapshot())).containsExactlyElementsOf(encodeParts(parts));
    }

    @Property(tries = 50, seed = "2")
    void snapshotsRestoredTableWhoseBucketsArePartlyDecoded(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var table = new LongTable(2, 16);
        var expectedValues = new TreeMap<Long, Long>();
        applyRandomWrites(random, table, expectedValues);

        table.restoreSnapshot(encodeParts(table.takeSnapshot()));
        table.setValue(table.insertRow(seed), 1, 1);
        expectedValues.put(seed, 1L);
        var parts = table.takeSnapshot();
        applyRandomWrites(random, table, new TreeMap<>(expectedValues));
        table.restoreSnapshot(encodeParts(parts));

        assertThat(readValues(table)).isEqualTo(expectedValues);
    }

    @Property(tries = 200, seed = "3")
    void preparationChangesNeitherTableNorSnapshots(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var table = new LongTable(2, 16);
        var expectedValues = new TreeMap<Long, Long>();
        var expectedValuesBySnapshot = new LinkedHashMap<List<Supplier<byte[]>>, Map<Long, Long>>();
        for (int round = 0; round < 8; round++) {
            for (double progress = 0; progress < 1.2 && random.nextInt(8) > 0; progress += 0.3) {
                table.prepareSnapshot(Math.min(1, progress));
                applyRandomWrites(random, table, expectedValues, 1 << random.nextInt(10));
            }
            if (random.nextInt(4) == 0 && !expectedValuesBySnapshot.isEmpty()) {
                table.restoreSnapshot(
                        encodeParts(expectedValuesBySnapshot.lastEntry().getKey()));
                expectedValues =
                        new TreeMap<>(expectedValuesBySnapshot.lastEntry().getValue());
            }
            expectedValuesBySnapshot.put(table.takeSnapshot(), new TreeMap<>(expectedValues));
            applyRandomWrites(random, table, expectedValues, 1 << random.nextInt(10));
        }

        assertThat(readValues(table)).isEqualTo(expectedValues);
        expectedValuesBySnapshot.forEach((parts, expectedSnapshotValues) -> {
            table.restoreSnapshot(encodeParts(parts));
            assertThat(readValues(table)).isEqualTo(expectedSnapshotValues);
        });
    }

    @Test
    void writesAfterPreparedSnapshotCopyNoBucket() {
        assertThat(measureBytesAllocatedAfterSnapshot(0)).isGreaterThan(2_000_000);
        assertThat(measureBytesAllocatedAfterSnapshot(1)).isLessThan(100_000);
    }

    private static long measureBytesAllocatedAfterSnapshot(double progress) {
        var table = new LongTable(2, 64);
        LongStream.range(0, 100_000).forEach(table::insertRow);
        table.prepareSnapshot(progress);
        var _ = table.takeSnapshot();
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (long key = 0; key < 100_000; key++) {
            table.setValue(table.findRow(key), 1, key);
        }
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    @Test
    void splitsLargeTableIntoPartsThatRestoreTheSameIterationOrder() {
        var table = new LongTable(3, 1024);
        new SplittableRandom(1).longs(200_000).forEach(table::insertRow);
        var parts = encodeParts(table.takeSnapshot());
        var restoredTable = new LongTable(3, 1024);

        restoredTable.restoreSnapshot(parts);

        assertThat(parts).hasSizeGreaterThan(5).allMatch(part -> part.length < 2 << 20);
        for (int bucketIndex = 0; bucketIndex < table.getBucketCount(); bucketIndex++) {
            assertThat(restoredTable.getKeys(bucketIndex)).isSorted().isEqualTo(table.getKeys(bucketIndex));
        }
    }

    private static void applyRandomWrites(SplittableRandom random, LongTable table, Map<Long, Long> expectedValues) {
        applyRandomWrites(random, table, expectedValues, 2000);
    }

    private static void applyRandomWrites(
            SplittableRandom random, LongTable table, Map<Long, Long> expectedValues, int writeCount) {
        double removalProbability = random.nextDouble();
        for (int count = 0; count < writeCount; count++) {
            long key = random.nextLong(-200, 200);
            if (random.nextDouble() < removalProbability) {
                assertThat(table.removeRow(key)).isEqualTo(expectedValues.remove(key) != null);
            } else {
                long row = table.insertRow(key);
                table.setValue(row, 1, table.getValue(row, 1) + count);
                expectedValues.merge(key, (long) count, Long::sum);
            }
        }
    }

    private static Map<Long, Long> readValues(LongTable table) {
        var values = new TreeMap<Long, Long>();
        for (int bucketIndex = 0; bucketIndex < table.getBucketCount(); bucketIndex++) {
            for (long key : table.getKeys(bucketIndex)) {
                values.put(key, table.getValue(table.findRow(key), 1));
            }
        }
        assertThat(values).hasSize(table.getRowCount());
        return values;
    }

    private static List<byte[]> encodeParts(List<Supplier<byte[]>> parts) {
        return parts.stream().map(Supplier::get).toList();
    }
}
