package dev.wildhearth.commitlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeBatchTest {
    private static final int LARGE_BATCH_BYTES = 3 << 20;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 4, 8, 16})
    void commitsLargeAndSmallBatchesOnceAndInOrderAcrossFailover(int crashDelayMillis) {
        var settings = new CommitLogSettings(64 << 20, Duration.ofSeconds(20), 4);
        var cluster = new LogCluster(crashDelayMillis, 3, settings, GuardPolicy.STRICT);
        List<ScriptedWorker> workers =
                Stream.generate(() -> new ScriptedWorker(cluster)).limit(2).toList();
        List<ScriptedWorker.Lease> leases = workers.stream()
                .map(worker -> worker.acquireLease(ResourceId.ofPlayer(1L + workers.indexOf(worker))))
                .toList();
        var leader = cluster.waitForLeader();

        for (int index = 0; index < workers.size(); index++) {
            for (int byteCount : new int[] {LARGE_BATCH_BYTES, Long.BYTES, LARGE_BATCH_BYTES}) {
                workers.get(index).submitWrite(leases.get(index), index, byteCount);
            }
        }
        cluster.simulation.runFor(Duration.ofMillis(crashDelayMillis));
        leader.crash();
        cluster.waitUntil(() -> workers.stream().allMatch(worker -> worker.acceptedPositions.size() == 3));

        for (int partition = 0; partition < workers.size(); partition++) {
            assertThat(cluster.readValues(partition)).containsExactly(1L, 2L, 3L);
        }
    }
}
