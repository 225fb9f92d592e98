package dev.wildhearth.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class WitnessFileTest {
    private final Simulation simulation = new Simulation(1);
    private final NodeContext context =
            simulation.addNode(new NodeId(Role.CHUNKSTORE, 0)).start();

    @Test
    void readsFormatVersion1() throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(24).putInt(1).putLong(70).putLong(-5);
        var checksum = new CRC32C();
        checksum.update(bytes.array(), 0, bytes.position());
        try (Disk.File file = context.disk().openFile("log-witness")) {
            file.write(0, bytes.putInt((int) checksum.getValue()).flip());
        }

        assertThat(new WitnessFile(context).getWitness()).isEqualTo(new QualifiedPosition(70, -5));
    }

    @Test
    void readsLargestStateAndShorterSuccessor() {
        long max = Long.MAX_VALUE;
        var lockWitness = new LockWitness(
                Collections.nCopies(8, new LockWitness.Incarnation(-1, max)),
                max,
                max,
                max,
                new LockWitness.Rollout(max, "a".repeat(64), "b".repeat(64)),
                max);
        var file = new WitnessFile(context);
        for (int startCount : List.of(RecoveryState.MAX_INCARNATION_COUNT, 1)) {
            var state = new RecoveryState(Collections.nCopies(startCount, new QualifiedPosition(max, -1)), lockWitness);

            file.advanceRecoveryState(state);
            simulation.runFor(Duration.ofSeconds(1));

            assertThat(new WitnessFile(context).getRecoveryState()).isEqualTo(state);
        }
    }
}
