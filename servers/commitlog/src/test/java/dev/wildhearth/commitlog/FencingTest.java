package dev.wildhearth.commitlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.log.Submission;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class FencingTest {
    private static final ResourceId CHUNK_ID = ResourceId.ofChunk(1, 1);
    private static final ResourceId OTHER_CHUNK_ID = ResourceId.ofChunk(2, 2);

    private final LogCluster cluster = new LogCluster(1, 3);
    private final ScriptedWorker firstWorker = new ScriptedWorker(cluster);
    private final ScriptedWorker secondWorker = new ScriptedWorker(cluster);

    @Test
    void writeBeforeFenceIsCoveredByReadPositionAndWriteAfterItIsRefused() {
        var staleLease = firstWorker.acquireLease(CHUNK_ID);
        FencingToken currentToken = cluster.grantToken();
        assertThat(firstWorker.commitWrite(staleLease)).isTrue();

        assertThat(secondWorker.commitFence(CHUNK_ID, currentToken)).hasValue(firstWorker.acceptedPositions.getLast());

        assertThat(firstWorker.commitWrite(staleLease)).isFalse();
        assertThat(firstWorker.refusalReasons.getLast()).contains("TOKEN_MISMATCH");
        assertThat(firstWorker.commitFence(CHUNK_ID, staleLease.token)).isEmpty();
        assertThat(cluster.readValues(0)).containsExactly(1L);
    }

    @Test
    void transferPrecedesItsBatchAndIsIdempotent() {
        var previousLease = firstWorker.acquireLease(CHUNK_ID);
        assertThat(firstWorker.commitWrite(previousLease)).isTrue();

        var lease = secondWorker.startTransfer(previousLease);

        assertThat(secondWorker.commitWrite(lease)).isTrue();
        assertThat(secondWorker.waitForFenceResult()).hasValue(firstWorker.acceptedPositions.getLast());
        secondWorker.stream.transferFence(CHUNK_ID, lease.token, previousLease.token);
        assertThat(secondWorker.waitForFenceResult()).isPresent();
        assertThat(firstWorker.commitWrite(previousLease)).isFalse();
    }

    @Test
    void transferAndItsBatchAreRefusedAfterEviction() {
        var previousLease = firstWorker.acquireLease(CHUNK_ID);
        firstWorker.stream.retireFence(CHUNK_ID, previousLease.token);
        cluster.waitForStatus(status -> status.fenceEntryCount() == 0);

        assertThat(secondWorker.commitWrite(secondWorker.startTransfer(previousLease)))
                .isFalse();
        assertThat(secondWorker.waitForFenceResult()).isEmpty();
    }

    @Test
    void transferAndItsBatchAreRefusedAfterAnotherFence() {
        var previousLease = firstWorker.acquireLease(CHUNK_ID);
        var otherLease = firstWorker.acquireLease(CHUNK_ID);

        assertThat(secondWorker.commitWrite(secondWorker.startTransfer(previousLease)))
                .isFalse();
        assertThat(secondWorker.waitForFenceResult()).isEmpty();
        assertThat(firstWorker.commitWrite(otherLease)).isTrue();
    }

    @Test
    void staleWriteLandsUnderPermissiveGuardPolicy() {
        var brokenCluster = new LogCluster(1, 3, LogCluster.SETTINGS, _ -> true);
        var zombie = new ScriptedWorker(brokenCluster);
        var staleLease = zombie.acquireLease(CHUNK_ID);
        new ScriptedWorker(brokenCluster).acquireLease(CHUNK_ID);

        assertThat(zombie.commitWrite(staleLease)).isTrue();
    }

    @Test
    void countsStaleWriteOnceAcrossReplicasAndReplay() {
        var staleLease = firstWorker.acquireLease(CHUNK_ID);
        assertThat(secondWorker.commitWrite(secondWorker.acquireLease(CHUNK_ID)))
                .isTrue();
        assertThat(firstWorker.commitWrite(staleLease)).isFalse();

        cluster.replicas.forEach(SimulatedNode::losePower);
        cluster.replicas.forEach(cluster::startReplica);
        cluster.waitForConvergence();

        assertThat(cluster.sumMetric("stale_writes_rejected_total")).isEqualTo(1);
        assertThat(cluster.sumMetric("log_accepted_batches_total")).isEqualTo(1);
    }

    @Test
    void newEntryInheritsFloorsOfEvictedEntry() {
        var retiredLease = firstWorker.acquireLease(CHUNK_ID);
        assertThat(firstWorker.commitWrite(retiredLease)).isTrue();
        firstWorker.stream.retireFence(CHUNK_ID, retiredLease.token);
        cluster.waitForStatus(status -> status.fenceEntryCount() == 0);

        assertThat(firstWorker.commitFence(CHUNK_ID, retiredLease.token)).isEmpty();
        assertThat(firstWorker.commitWrite(retiredLease)).isFalse();
        var lease = secondWorker.acquireLease(CHUNK_ID);
        assertThat(lease.minReadPosition).isEqualTo(firstWorker.acceptedPositions.getLast());
        assertThat(secondWorker.commitFence(CHUNK_ID, lease.token)).hasValue(lease.minReadPosition);
    }

    @Test
    void evictsOnlyEndedLeases() {
        var supersededLease = firstWorker.acquireLease(CHUNK_ID);
        var zombieLease = firstWorker.acquireLease(OTHER_CHUNK_ID);
        var idleLease = secondWorker.acquireLease(CHUNK_ID);
        firstWorker.stream.retireFence(CHUNK_ID, supersededLease.token);
        cluster.endedSessions.add(firstWorker.sessionId);

        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(cluster.fetchStatus().fenceEntryCount()).isEqualTo(1);
        assertThat(secondWorker.commitWrite(idleLease)).isTrue();
        assertThat(firstWorker.commitWrite(zombieLease)).isFalse();
        assertThat(cluster.sumMetric("stale_writes_rejected_total")).isEqualTo(1);
    }

    @Test
    void refusalClosesStreamAndNextBatchStartsAnother() {
        var lease = firstWorker.acquireLease(CHUNK_ID);
        var otherLease = firstWorker.acquireLease(OTHER_CHUNK_ID);
        firstWorker.submitWrite(lease, 0, Long.BYTES);
        lease.version = 7;
        firstWorker.submitWrite(lease, 0, Long.BYTES);
        firstWorker.submitWrite(otherLease, 1, Long.BYTES);
        cluster.waitUntil(() -> !firstWorker.refusalReasons.isEmpty());

        lease.version = 1;
        assertThat(firstWorker.commitWrite(lease)).isTrue();

        assertThat(firstWorker.refusalReasons).singleElement().asString().contains("VERSION_MISMATCH");
        assertThat(cluster.readValues(0)).containsExactly(1L, 2L);
        assertThat(cluster.readValues(1)).isEmpty();
        assertThat(cluster.sumMetric("stale_writes_rejected_total")).isZero();
    }

    @Test
    void versionMismatchReachesEveryStore() {
        var partitions = new ArrayList<Integer>();
        cluster.stores.forEach(store -> store.getFeed().getComparisonLog().setMismatchListener(partitions::add));
        var lease = firstWorker.acquireLease(CHUNK_ID);
        assertThat(firstWorker.commitWrite(lease)).isTrue();

        lease.version = 0;
        assertThat(firstWorker.commitWrite(lease)).isFalse();

        cluster.waitUntil(() -> partitions.size() == cluster.stores.size());
        assertThat(partitions).containsOnly(LogCluster.WORLD.getPartition(CHUNK_ID));
    }

    @Test
    void sessionOfEarlierGenerationSharesNothingWithSameCounterOfThisOne() {
        firstWorker.stream.startSession(SessionId.of(0, 7));
        secondWorker.stream.startSession(SessionId.of(1, 7));
        var earlierToken = new FencingToken(1_000_000);

        assertThat(firstWorker.commitFence(CHUNK_ID, earlierToken)).isEmpty();
        assertThat(firstWorker.commitWrite(new ScriptedWorker.Lease(CHUNK_ID, earlierToken, 0)))
                .isFalse();
        assertThat(secondWorker.commitWrite(secondWorker.acquireLease(CHUNK_ID)))
                .isTrue();

        assertThat(cluster.readEvents(0))
                .containsExactly(new MemoryStore.Event(LogCluster.WORLD.getInitialCounter() + 1, 1));
    }

    @Test
    void refusesOversizedBatchAndUnknownPartition() {
        var lease = firstWorker.acquireLease(CHUNK_ID);

        assertThat(firstWorker.commitWrite(lease, 0, Submission.MAX_BYTES)).isFalse();
        assertThat(firstWorker.commitWrite(lease, LogCluster.PARTITION_COUNT, Long.BYTES))
                .isFalse();

        assertThat(firstWorker.refusalReasons.getFirst()).contains("size limit");
        assertThat(firstWorker.refusalReasons.getLast()).contains("out of range");
        assertThat(firstWorker.commitWrite(lease)).isTrue();
    }
}
