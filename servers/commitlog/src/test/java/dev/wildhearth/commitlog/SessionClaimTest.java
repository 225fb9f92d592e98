package dev.wildhearth.commitlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lock service whose disks were rolled back issues a session id and a token to a second process. */
class SessionClaimTest {
    private final LogCluster cluster = new LogCluster(1, 3);
    private final ScriptedWorker firstWorker = new ScriptedWorker(cluster);
    private final ScriptedWorker.Lease lease = firstWorker.acquireLease(ResourceId.ofChunk(1, 1));

    /** Without the claim, the log takes the second process's batch 1 for a resend, and repeats its acceptance. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acknowledgesNoBatchOfSecondProcessWithSameSessionId(boolean areReplicasRestarted) {
        assertThat(firstWorker.commitWrite(lease)).isTrue();
        if (areReplicasRestarted) {
            restartReplicas();
        }

        var secondWorker = new ScriptedWorker(cluster, firstWorker.sessionId);
        secondWorker.submitWrite(lease, 0, Long.BYTES);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(cluster.readValues(0)).contains(1L).doesNotContain(2L);
        assertThat(secondWorker.acceptedPositions)
                .as("acceptances of the batch that the log lacks")
                .isEmpty();
        assertThat(secondWorker.isSessionRefused).isTrue();
    }

    @Test
    void keepsClaimOfFirstProcessAfterRefusalAndRestart() {
        var secondWorker = new ScriptedWorker(cluster, firstWorker.sessionId);
        cluster.waitUntil(() -> secondWorker.isSessionRefused);
        secondWorker.stream.startSession(cluster.openSession());

        restartReplicas();

        assertThat(firstWorker.commitWrite(lease)).isTrue();
        assertThat(firstWorker.isSessionRefused).isFalse();
    }

    /** The markers exceed {@code snapshotEntryCount}, so the replicas read the claim from their snapshots. */
    private void restartReplicas() {
        for (int markerCount = 0; markerCount < 300; markerCount++) {
            var _ = cluster.appendMarker();
        }
        cluster.replicas.forEach(SimulatedNode::crash);
        cluster.replicas.forEach(cluster::startReplica);
        cluster.waitForReplicas();
    }
}
