package dev.wildhearth.chunkstore.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.world.DeltaOutline;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AuditTrailTest {

    private static final int MAX_BYTES = 1 << 20;
    private static final Duration MAX_AGE = Duration.ofDays(1);
    private static final AuditRetention RETENTION = new AuditRetention(MAX_BYTES, MAX_AGE);
    private static final int BUSY_PARTITION = 0;
    private static final int QUIET_PARTITION = 1;
    private static final long MACHINE = 0;
    private static final long PLAYER = 7;

    private final MemoryRowStore rows = new MemoryRowStore();
    private final List<AuditTrail> trails = List.of(
            new AuditTrail(BUSY_PARTITION, AuditTrail.Summary.EMPTY),
            new AuditTrail(QUIET_PARTITION, AuditTrail.Summary.EMPTY));
    private long position;

    @Test
    void pagesReproduceMixedRecordsExactly() throws IOException {
        var random = new Random(1);
        List<AuditRecord> expectedRecords = IntStream.range(0, 3000)
                .mapToObj(_ -> appendRecord(
                        BUSY_PARTITION,
                        random.nextInt(100),
                        random.longs(1 + random.nextInt(6), 0, 2).toArray()))
                .toList();
        AuditReader reader = flushTrail(BUSY_PARTITION);

        var actualRecords = new ArrayList<AuditRecord>();
        for (long afterPosition = 0; afterPosition < position; ) {
            AuditReader.Page page = reader.readRecords(afterPosition, 1);
            assertThat(page.isUnbrokenAfter(afterPosition)).isTrue();
            actualRecords.addAll(page.records());
            afterPosition = page.endPosition();
        }

        assertThat(actualRecords).usingRecursiveComparison().isEqualTo(expectedRecords);
    }

    @Test
    void retentionDeletesOldestRecordsAcrossPartitions() throws IOException {
        for (int round = 0; round < 300; round++) {
            appendRecord(QUIET_PARTITION, 1, PLAYER);
            appendRecord(BUSY_PARTITION, 10_000, PLAYER);
            applyRetention();

            long busyTrimmedPosition = readPlayerChain(BUSY_PARTITION).missingPosition();
            long quietTrimmedPosition = readPlayerChain(QUIET_PARTITION).missingPosition();
            assertThat(Math.abs(quietTrimmedPosition - busyTrimmedPosition)).isLessThanOrEqualTo(12);
        }

        assertThat(readPlayerChain(QUIET_PARTITION).records()).hasSizeBetween(70, 85);
    }

    @Test
    void machineStepsEvictNoPlayerRecord() throws IOException {
        for (int round = 0; round < 300; round++) {
            appendRecord(BUSY_PARTITION, 2000, MACHINE, MACHINE, MACHINE, PLAYER, MACHINE, MACHINE);
            appendRecord(QUIET_PARTITION, 10_000, MACHINE);
            applyRetention();
        }

        AuditReader.Page players = readPlayerChain(BUSY_PARTITION);
        assertThat(players.isUnbrokenAfter(0)).isTrue();
        assertThat(players.records())
                .hasSize(300)
                .allMatch(record -> record.decodeDeltas().size() == 1);
        AuditReader reader = flushTrail(BUSY_PARTITION);
        assertThat(reader.readRecords(0, MAX_BYTES).isUnbrokenAfter(0)).isFalse();
        assertThat(reader.readRecords(position - 10, MAX_BYTES).isUnbrokenAfter(position - 10))
                .isTrue();
        assertThat(sumStoredBytes(Table.AUDIT) + sumStoredBytes(Table.MACHINE_AUDIT))
                .isBetween(MAX_BYTES * 3L / 4, (long) MAX_BYTES);
    }

    @Test
    void recordsAgeAcrossRestarts() throws IOException {
        appendRecord(BUSY_PARTITION, 1, PLAYER);
        applyRetention();
        AuditTrail trail = trails.get(BUSY_PARTITION);
        trail.advanceClock(MAX_AGE.toMillis());
        assertThat(trail.hasUnflushedChanges()).isTrue();

        assertExpiresAfter(trail.drainChanges(new ArrayList<>()), 0);
    }

    @Test
    void recordsWithUnixTimesKeepTheirAge() {
        long unixMillis = 1_800_000_000_000L;
        var playerChain = new AuditChain.Summary(
                0,
                List.of(
                        new AuditChain.Segment(1, unixMillis, unixMillis, 1),
                        new AuditChain.Segment(2, unixMillis + 1000, unixMillis + 1000, 1)));
        long wrongMillis = unixMillis + Duration.ofDays(90).toMillis();
        var machineChain = new AuditChain.Summary(0, List.of(new AuditChain.Segment(3, wrongMillis, wrongMillis, 1)));

        assertExpiresAfter(
                AuditTrail.Summary.createFromUnixTimes(playerChain, machineChain, 0), MAX_AGE.toMillis() - 1000);
    }

    /** Checks when a trail that opens from {@code summary} deletes the record at position 1. */
    private static void assertExpiresAfter(AuditTrail.Summary summary, long remainingMillis) {
        var trail = new AuditTrail(BUSY_PARTITION, summary);
        trail.advanceClock(remainingMillis);
        RETENTION.trimTrails(List.of(trail));
        assertThat(trail.getTrimmedPosition(Table.AUDIT)).isZero();

        trail.advanceClock(1);
        RETENTION.trimTrails(List.of(trail));
        assertThat(trail.getTrimmedPosition(Table.AUDIT)).isEqualTo(1);
    }

    private AuditRecord appendRecord(int partition, int valueBytes, long... playerIds) {
        var encoding = new ByteWriter();
        int chunkX = 0;
        for (long playerId : playerIds) {
            var delta = new ResourceDelta(
                    ResourceId.ofChunk(chunkX++, 0),
                    position + 1,
                    new FencingToken(1),
                    new ResourceDelta.Cause(playerId, 1, 1, 1),
                    List.of(new Mutation.SetCustomData("key", new byte[valueBytes])));
            ResourceDelta.CODEC.write(encoding, delta);
        }
        position++;
        var record = new AuditRecord(position, position, encoding.toByteArray());
        trails.get(partition).appendRecord(record, DeltaOutline.readAll(record.deltas()));
        return record;
    }

    private void applyRetention() throws IOException {
        flushTrail(BUSY_PARTITION);
        flushTrail(QUIET_PARTITION);
        RETENTION.trimTrails(trails);
    }

    private AuditReader flushTrail(int partition) throws IOException {
        var changes = new ArrayList<RowChange>();
        AuditTrail.Summary summary = trails.get(partition).drainChanges(changes);
        rows.writeChanges(changes);
        return new AuditReader(rows, partition, position, summary, List.of());
    }

    private AuditReader.Page readPlayerChain(int partition) throws IOException {
        return flushTrail(partition).readChain(Table.AUDIT, 0, Integer.MAX_VALUE);
    }

    private long sumStoredBytes(Table table) throws IOException {
        long byteCount = 0;
        for (int partition = 0; partition < trails.size(); partition++) {
            flushTrail(partition);
            byteCount += rows.scanRows(table, partition, 0, Integer.MAX_VALUE).stream()
                    .mapToLong(row -> row.value().length)
                    .sum();
        }
        return byteCount;
    }
}
