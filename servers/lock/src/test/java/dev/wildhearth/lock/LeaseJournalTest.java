package dev.wildhearth.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.cluster.lock.LeaseJournalEntry;
import dev.wildhearth.cluster.lock.LockAdminProtocol;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedDisk;
import dev.wildhearth.simulation.SimulatedMetrics;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LeaseJournalTest {
    private static final int MAX_BYTES = 1 << 20;

    private final Disk disk =
            new Simulation(1).addNode(new NodeId(Role.LOCK, 0)).start().disk();

    @Test
    void keepsNewestEntriesWithinSizeLimit() throws IOException {
        var files = new JournalFiles(disk, MAX_BYTES);
        for (int start = 0; start < 300_000; start += 1000) {
            files.appendBlock(createEntries(start, start + 1000));
        }

        List<LeaseJournalEntry> entries = readEntries(files);

        assertThat(entries).isEqualTo(createEntries(300_000 - entries.size(), 300_000));
        long totalBytes = 0;
        for (String name : disk.listFiles()) {
            try (Disk.File file = disk.openFile(name)) {
                totalBytes += file.getSize();
            }
        }
        assertThat(totalBytes).isBetween(MAX_BYTES * 3L / 4, (long) MAX_BYTES);
    }

    @Test
    void skipsDamagedBlockAndContinuesAfterRestart() throws IOException {
        var files = new JournalFiles(disk, MAX_BYTES);
        files.appendBlock(createEntries(0, 10));
        files.appendBlock(createEntries(100, 110));
        try (Disk.File file = disk.openFile(disk.listFiles().getFirst())) {
            file.write(file.getSize() - 1, ByteBuffer.wrap(new byte[] {1}));
        }

        var restartedFiles = new JournalFiles(disk, MAX_BYTES);
        restartedFiles.appendBlock(createEntries(10, 20));

        assertThat(readEntries(restartedFiles)).isEqualTo(createEntries(0, 20));
    }

    @Test
    void hasEveryEventAfterPowerLossOfAllReplicas() {
        var cluster = new LockCluster(1, 3, 1);
        int leaseCount = 1000;
        for (int playerId = 1; playerId <= leaseCount; playerId++) {
            cluster.acquireLease(cluster.workers.getFirst(), ResourceId.ofPlayer(playerId));
            if (playerId % 37 == 0) {
                cluster.replicas.forEach(SimulatedNode::losePower);
                cluster.replicas.forEach(cluster::startReplica);
            }
        }

        List<Long> eventNumbers = cluster.replicas.stream()
                .flatMap(replica -> cluster.readJournal(replica).stream())
                .filter(LeaseJournalEntry.Applied.class::isInstance)
                .map(entry -> ((LeaseJournalEntry.Applied) entry).eventNumber())
                .distinct()
                .sorted()
                .toList();

        assertThat(eventNumbers)
                .isEqualTo(LongStream.rangeClosed(1, leaseCount + 1).boxed().toList());
    }

    @Test
    void keepsEntriesUntilFullDiskHasSpace() throws IOException {
        var disk = new SimulatedDisk(new SplittableRandom(1));
        var files = new JournalFiles(disk, 1 << 20);
        var queue = new JournalWriteQueue(files, new SimulatedMetrics());
        disk.setCapacityBytes(10);
        queue.addBlock(createEntries(0, 5));
        assertThat(queue.writeBlocks()).isFalse();

        disk.setCapacityBytes(Long.MAX_VALUE);
        queue.addBlock(createEntries(5, 10));

        assertThat(queue.writeBlocks()).isTrue();
        assertThat(readEntries(files)).isEqualTo(createEntries(0, 10));
    }

    @Test
    void refusesReadWhileJournalIsOff() {
        var cluster = new LockCluster(1, 3, 1, WorldSettings.DEFAULTS, LockSettings.DEFAULTS);

        assertThatThrownBy(() -> cluster.readJournal(cluster.awaitLeader()))
                .hasMessageContaining("the lease journal is off");
    }

    private static List<LeaseJournalEntry> createEntries(int start, int end) {
        return IntStream.range(start, end)
                .<LeaseJournalEntry>mapToObj(millis -> new LeaseJournalEntry.Renewal(new SessionId(1), millis, millis))
                .toList();
    }

    private static List<LeaseJournalEntry> readEntries(JournalFiles files) throws IOException {
        var entries = new ArrayList<LeaseJournalEntry>();
        var request = Optional.of(LockAdminProtocol.ReadJournal.FROM_START);
        while (request.isPresent()) {
            LockAdminProtocol.JournalPage page = files.readPage(request.get());
            entries.addAll(page.entries());
            request = page.nextRequest();
        }
        return entries;
    }
}
