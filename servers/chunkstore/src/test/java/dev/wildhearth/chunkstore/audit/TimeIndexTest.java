package dev.wildhearth.chunkstore.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.partition.PartitionHeader;
import dev.wildhearth.chunkstore.partition.PartitionScanner;
import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.StoreAdminProtocol.AuditPage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TimeIndexTest {
    private static final int RECORD_COUNT = 5000;

    @Test
    void skipsNoMatchWhateverTheOrderOfTimes() {
        var random = new SplittableRandom(1);
        long[] millisByPosition = new long[RECORD_COUNT + 1];
        var trail = new AuditTrail(0, AuditTrail.Summary.EMPTY);
        for (int position = 1; position <= RECORD_COUNT; position++) {
            millisByPosition[position] = (long) position + (random.nextInt(200) == 0 ? random.nextInt(-1000, 1000) : 0);
            trail.appendRecord(new AuditRecord(position, millisByPosition[position], new byte[0]), List.of());
            if (random.nextInt(5) == 0) {
                var _ = trail.drainChanges(new ArrayList<>());
            }
        }
        TimeIndex index = trail.drainChanges(new ArrayList<>()).timeIndex();

        for (int count = 0; count < 1000; count++) {
            int afterPosition = random.nextInt(RECORD_COUNT);
            long startMillis = random.nextInt(RECORD_COUNT + 1000);
            long skippedPosition = index.skipEarlierRecords(afterPosition, startMillis);
            long maxSkippedMillis = Long.MIN_VALUE;
            for (int position = afterPosition + 1; position <= skippedPosition; position++) {
                maxSkippedMillis = Math.max(maxSkippedMillis, millisByPosition[position]);
            }
            assertThat(maxSkippedMillis).isLessThan(startMillis);
        }
    }

    @Test
    void readsAtMostTwiceTheRecentRecordsWithFewRanges() {
        TimeIndex index = TimeIndex.EMPTY;
        for (int position = 1; position <= RECORD_COUNT; position++) {
            index = index.withRange(position, position);
        }

        assertThat(index.ranges()).hasSizeLessThan(25);
        for (int matchCount = 1; matchCount <= RECORD_COUNT; matchCount++) {
            assertThat(RECORD_COUNT - index.skipEarlierRecords(0, RECORD_COUNT - matchCount + 1L))
                    .isBetween((long) matchCount, 2L * matchCount);
        }
    }

    @Test
    void firstPageHasRecentRecordsOfLongTrail() throws IOException {
        var rows = new MemoryRowStore();
        var trail = new AuditTrail(0, AuditTrail.Summary.EMPTY);
        for (int position = 1; position <= 100; position++) {
            trail.playerChain.appendRecord(new AuditRecord(position, position, new byte[50_000]));
            trail.appendRecord(new AuditRecord(position, position, new byte[0]), List.of());
            var changes = new ArrayList<RowChange>();
            changes.add(new PartitionHeader(position, trail.drainChanges(changes)).toChange(0));
            rows.writeChanges(changes);
        }

        AuditPage page = new PartitionScanner(rows, 0)
                .readAuditTrail(AuditQuery.ofPositions(0, 100).withTimeRange(98, Long.MAX_VALUE), List.of());

        assertThat(page.records()).extracting(AuditRecord::position).containsExactly(98L, 99L, 100L);
        assertThat(page.trimmedPosition()).isZero();
        assertThat(page.nextQuery()).isEmpty();
    }

    @Test
    void skipsNoRecordOfEarlierFormat() {
        var chain = new AuditChain.Summary(0, List.of(new AuditChain.Segment(10, 0, 0, 1)));
        var trail = new AuditTrail(0, AuditTrail.Summary.createFromUnixTimes(chain, AuditChain.Summary.EMPTY, 0));
        trail.appendRecord(new AuditRecord(11, 5, new byte[0]), List.of());

        TimeIndex index = trail.drainChanges(new ArrayList<>()).timeIndex();

        assertThat(index.skipEarlierRecords(0, 6)).isZero();
        assertThat(index.skipEarlierRecords(10, 6)).isEqualTo(11);
    }
}
