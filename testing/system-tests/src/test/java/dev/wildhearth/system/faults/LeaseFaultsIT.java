package dev.wildhearth.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.bench.report.Report;
import dev.wildhearth.checker.format.EvidenceFiles;
import dev.wildhearth.checker.format.EvidenceReader;
import dev.wildhearth.checker.format.LeaseRecord;
import dev.wildhearth.checker.format.LeaseRecord.EventKind;
import dev.wildhearth.checker.format.LeaseRecord.LeaseEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long-running")
class LeaseFaultsIT {
    private static final int TIMER_COUNT = 2000;

    @TempDir
    private Path directory;

    @Test
    void commitLogRefusesZombieWriter() throws IOException {
        Report report = new FaultScenario("zombie-writer", directory).runAndCheck();

        assertThat(report.summary().get("stale_writes_rejected")).isPositive();
    }

    @Test
    void leasesOutliveLockLeaders() throws IOException {
        // With the default term, a worker that waits for a processor loses its session whatever the leaders do.
        Report report = new FaultScenario("lock-failover", directory)
                .withReplacement("200000", String.valueOf(TIMER_COUNT))
                .withReplacement("[450, 450]", "[45, 45]")
                .withReplacement("512", "64")
                .withSetting("lock.session_term", "3500ms")
                .runAndCheck();

        assertThat(report.summary().get("outstanding_leases_at_fault")).isGreaterThanOrEqualTo(TIMER_COUNT);
        assertThat(report.summary().get("expired_session_count")).isZero();
        // A worker also gets a lease twice in a row if it was idle in between, which no timer's chunk is.
        assertThat(countRepeatedGrants()).isLessThan(TIMER_COUNT / 100);
    }

    private int countRepeatedGrants() {
        var lastSessionsByResource = new HashMap<Long, Long>();
        int grantCount = 0;
        for (LeaseEvent event : readLeaseEvents()) {
            if (event.kind() == EventKind.GRANT
                    && Objects.equals(
                            lastSessionsByResource.put(event.resourceId(), event.sessionId()), event.sessionId())) {
                grantCount++;
            }
        }
        return grantCount;
    }

    private Collection<LeaseEvent> readLeaseEvents() {
        var eventsByIndex = new TreeMap<Long, LeaseEvent>();
        for (Path file :
                EvidenceFiles.findFiles(List.of(directory.resolve("histories")), EvidenceFiles.LEASE_JOURNAL_SUFFIX)) {
            EvidenceReader.readRecords(file, LeaseRecord.class, record -> {
                if (record instanceof LeaseEvent event) {
                    eventsByIndex.put(event.eventIndex(), event);
                }
            });
        }
        return eventsByIndex.values();
    }
}
