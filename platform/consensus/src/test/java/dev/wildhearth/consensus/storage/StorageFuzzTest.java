package dev.wildhearth.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.consensus.storage.LogRecord.Entry;
import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedDisk;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class StorageFuzzTest {
    private static final int SEGMENT_BYTES = 1024;
    private static final NodeId NODE_ID = new NodeId(Role.LOCK, 0);
    private static final GroupIdentity IDENTITY = new GroupIdentity(1, Role.LOCK);
    private static final Membership MEMBERSHIP = new Membership(List.of(NODE_ID), List.of(NODE_ID), List.of());

    /** Writes entries and snapshots, and remembers what it was told is durable. */
    private static final class Workload {
        final Simulation simulation;
        final SimulatedNode node;
        long durableIndex;
        long lastIndex;
        ReplicaStore store;

        Workload(long seed) throws IOException {
            simulation = new Simulation(seed);
            node = simulation.addNode(NODE_ID);
            reopenStore();
        }

        /** Checks that everything recovered is exactly what was written. */
        void reopenStore() throws IOException {
            var opened = ReplicaStore.open(node.start(), IDENTITY, SEGMENT_BYTES);
            store = opened.store();
            if (opened.state().termVote().term() == 0) {
                store.saveTermVote(new LogRecord.TermVote(1, Optional.of(NODE_ID)));
            }
            lastIndex = 0;
            opened.state().snapshot().ifPresent(snapshot -> {
                lastIndex = snapshot.metadata().index();
                assertThat(snapshot.parts())
                        .hasSize(2)
                        .allSatisfy(part -> assertThat(part.get()).isEqualTo(createPayload(lastIndex)));
            });
            for (Entry entry : opened.state().entries()) {
                assertThat(entry.index()).isEqualTo(++lastIndex);
                assertThat(((Operation.Commands) entry.operation()).commands())
                        .containsExactly(createPayload(lastIndex));
                assertThat(opened.state().termVote().votedFor()).contains(NODE_ID);
            }
            if (lastIndex > durableIndex) {
                durableIndex = lastIndex;
            }
        }

        void writeRecords(int count, Supplier<Duration> interval) {
            for (int step = 0; step < count; step++) {
                long index = ++lastIndex;
                byte[] payload = createPayload(index);
                var snapshot = Snapshot.ofEncodedParts(
                        new Snapshot.Metadata(index, 1, 1, MEMBERSHIP, 2), List.of(payload, payload));
                int choice = simulation.getRandom().nextInt(30);
                if (choice == 0) {
                    store.installSnapshot(snapshot);
                } else {
                    store.appendEntries(List.of(new Entry(index, 1, new Operation.Commands(List.of(payload)))));
                }
                if (choice > 27) {
                    store.saveSnapshot(snapshot);
                }
                store.runWhenDurable(() -> durableIndex = index);
                simulation.runFor(interval.get());
            }
        }

        boolean wasCorrupt() {
            return node.getMetrics().getValue("raft_corrupt_disks_total") > 0;
        }
    }

    @Property(tries = 200, seed = "1")
    void keepsDurableRecordsAcrossCrashesPowerLossAndFullDisk(@ForAll long seed) throws IOException {
        var workload = new Workload(seed);
        RandomGenerator random = workload.simulation.getRandom();
        SimulatedDisk disk = workload.node.getDisk();
        for (int round = 0; round < 30; round++) {
            disk.setCapacityBytes(random.nextInt(4) == 0 ? disk.getUsedBytes() + random.nextInt(500) : Long.MAX_VALUE);
            workload.writeRecords(random.nextInt(30), () -> Duration.ofNanos(random.nextInt(2_000_000)));
            if (random.nextInt(4) == 0) {
                disk.setCapacityBytes(Long.MAX_VALUE);
                workload.simulation.waitUntil(() -> workload.durableIndex == workload.lastIndex, Duration.ofSeconds(1));
            }
            if (random.nextBoolean()) {
                workload.node.crash();
            } else {
                workload.node.losePower();
            }

            workload.reopenStore();

            assertThat(workload.wasCorrupt()).isFalse();
            assertThat(workload.lastIndex).isEqualTo(workload.durableIndex);
        }
    }

    @Property(tries = 500, seed = "1")
    void detectsBitFlipUnlessItCostsAtMostTheLastFrame(@ForAll long seed) throws IOException {
        var workload = new Workload(seed);
        workload.writeRecords(60, () -> Duration.ofMillis(50));
        workload.node.crash();

        workload.node.getDisk().corruptRandomByte();
        workload.reopenStore();

        assertThat(workload.lastIndex).isIn(workload.wasCorrupt() ? List.of(0L) : List.of(59L, 60L));
    }

    @Test
    void readsSnapshotPartOfAnySizeThatItWrote() throws IOException {
        var disk = new SimulatedDisk(new SplittableRandom(1));
        var metadata = new Snapshot.Metadata(1, 1, 1, MEMBERSHIP, 1);
        int partBytes = Protocol.MAX_MESSAGE_BYTES + 1;

        SnapshotFiles.writeSnapshot(disk, IDENTITY, Snapshot.ofEncodedParts(metadata, List.of(new byte[partBytes])));

        assertThat(SnapshotFiles.readSnapshot(disk, metadata).parts().getFirst().get().length)
                .isEqualTo(partBytes);
    }

    @Test
    void rejectsEveryTornOverwriteOfRecycledFrame() {
        var codec = Codecs.derive(String.class);
        ByteBuffer bytes =
                Frames.encodeFrame(new ByteWriter(), 1, 0, codec, "old").getFirst();
        ByteBuffer newFrame =
                Frames.encodeFrame(new ByteWriter(), 2, 0, codec, "new").getFirst();

        for (int index = 0; index < newFrame.limit(); index++) {
            assertThat(Frames.isValidFrame(bytes, 0, 2, 0))
                    .as("writtenBytes=%d", index)
                    .isFalse();
            bytes.put(index, newFrame.get(index));
        }

        assertThat(Frames.isValidFrame(bytes, 0, 2, 0)).isTrue();
    }

    @Test
    void refusesNewerFormatWithoutTouchingIt() throws IOException {
        var disk = new SimulatedDisk(new SplittableRandom(1));
        try (Disk.File file = disk.openFile(FileKind.SEGMENT.getFileName(1))) {
            file.write(
                    0,
                    Frames.encodeFrame(new ByteWriter(), 1, 0, Codecs.derive(Integer.class), 3)
                            .getFirst());
        }

        assertThatThrownBy(() -> ReplicaDirectory.recoverState(disk, IDENTITY, SEGMENT_BYTES, () -> {}))
                .hasMessageContaining("version=3");
        assertThat(disk.listFiles()).containsExactly(FileKind.SEGMENT.getFileName(1));
    }

    @Test
    void refusesToBootstrapExistingReplica() throws IOException {
        var disk = new SimulatedDisk(new SplittableRandom(1));
        ReplicaDirectory.bootstrapGroup(disk, 1, List.of(NODE_ID));

        assertThatThrownBy(() -> ReplicaDirectory.bootstrapGroup(disk, 1, List.of(NODE_ID)))
                .hasMessageContaining("already holds a replica");
    }

    private static byte[] createPayload(long index) {
        var random = new SplittableRandom(index);
        byte[] payload = new byte[random.nextInt(300)];
        random.nextBytes(payload);
        return payload;
    }
}
