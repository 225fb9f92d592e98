package dev.wildhearth.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.LockAdminProtocol;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LeaseTest {
    private static final ResourceId CHUNK = ResourceId.ofChunk(3, 4);

    private final LockCluster cluster = new LockCluster(1, 3, 3);
    private final RecordingWorker first = cluster.workers.get(0);
    private final RecordingWorker second = cluster.workers.get(1);
    private final RecordingWorker third = cluster.workers.get(2);

    @Test
    void grantsInArrivalOrderAndSaysWhetherOthersWait() {
        FencingToken firstToken = queueTwoWaiters();
        assertThat(first.revokedResources).containsExactly(CHUNK);

        first.releaseLease(CHUNK);
        FencingToken secondToken = cluster.awaitLease(second, CHUNK);
        assertThat(secondToken).isGreaterThan(firstToken);
        assertThat(second.revokedResources).containsExactly(CHUNK);

        second.releaseLease(CHUNK);
        assertThat(cluster.awaitLease(third, CHUNK)).isGreaterThan(secondToken);
        assertThat(third.revokedResources).isEmpty();
    }

    @Test
    void inspectsSeveralLeasesInRequestOrder() {
        FencingToken token = cluster.acquireLease(first, CHUNK);

        var leases = cluster.awaitResult(cluster.admin.inspectLeases(List.of(ResourceId.ofChunk(900, 900), CHUNK)));

        assertThat(leases)
                .map(lease -> lease.holder().map(LockAdminProtocol.Holder::token))
                .containsExactly(Optional.empty(), Optional.of(token));
    }

    @Test
    void reportsHolderWaitersAndContention() {
        FencingToken token = queueTwoWaiters();

        var details = cluster.awaitResult(cluster.admin.inspectLease(CHUNK));

        assertThat(details.holder().orElseThrow().token()).isEqualTo(token);
        assertThat(details.holder().orElseThrow().session().worker()).isEqualTo(first.nodeId);
        assertThat(details.waiters())
                .map(LockAdminProtocol.SessionSummary::worker)
                .containsExactly(second.nodeId, third.nodeId);
        assertThat(cluster.awaitResult(cluster.admin.listBusiestAreas(5)).mostContended())
                .map(LockAdminProtocol.AreaRate::areaId)
                .containsExactly(AreaId.ofChunk(CHUNK));
        assertThat(cluster.awaitLeader().getMetrics().getValue("lock_waiters")).isEqualTo(2);
        assertThat(cluster.sumMetric("lock_revocations_total")).isEqualTo(1);
    }

    @Test
    void skipsWaiterWhoseSessionEnded() {
        queueTwoWaiters();
        cluster.getNode(second).crash();
        cluster.waitUntil(() -> cluster.placement.hasSessionEnded(second.sessionIds.getFirst()));

        first.releaseLease(CHUNK);

        cluster.awaitLease(third, CHUNK);
        assertThat(cluster.sumMetric("lock_grants_total")).isEqualTo(2);
    }

    @Test
    void ignoresReleaseOfStaleOrForeignToken() {
        FencingToken staleToken = cluster.acquireLease(first, CHUNK);
        first.releaseLease(CHUNK);
        FencingToken currentToken = cluster.acquireLease(first, CHUNK);

        first.session.releaseLease(CHUNK, staleToken);
        second.session.releaseLease(CHUNK, currentToken);
        cluster.runMillis(100);

        assertThat(cluster.awaitResult(cluster.admin.inspectLease(CHUNK))
                        .holder()
                        .orElseThrow()
                        .token())
                .isEqualTo(currentToken);
    }

    @Test
    void sendsRevocationBeforeAcquisitionCommits() {
        cluster.acquireLease(first, CHUNK);
        cluster.getFollowers().forEach(SimulatedNode::pause);

        second.acquireLease(CHUNK);
        cluster.runMillis(100);

        assertThat(first.revokedResources).containsExactly(CHUNK);
        assertThat(cluster.sumMetric("lock_requests_total")).isEqualTo(1);
    }

    @Test
    void transfersLeasesOfPausedWorkerAfterItsDeadline() {
        cluster.acquireLease(first, CHUNK);
        cluster.getNode(first).pause();
        second.acquireLease(CHUNK);

        assertThat(cluster.waitUntil(() -> second.leases.containsKey(CHUNK))).isLessThan(Duration.ofMillis(1600));

        assertThat(first.session.isValid()).isFalse();
        cluster.getNode(first).resume();
        cluster.waitUntil(first.session::isValid);
        assertThat(first.sessionIds).hasSize(2);
        assertThat(first.leases).isEmpty();
    }

    @Test
    void expiresSessionWhoseTickLoopStopped() {
        FencingToken token = cluster.acquireLease(first, CHUNK);
        first.tickTimer.cancel();

        assertThat(cluster.acquireLease(second, CHUNK)).isGreaterThan(token);
    }

    @Test
    void endsRenewalOnlyAfterRevocationTimeout() {
        cluster.acquireLease(first, CHUNK);
        second.acquireLease(CHUNK);

        cluster.runMillis(7500);
        assertThat(first.session.isValid()).isTrue();
        cluster.awaitLease(second, CHUNK);

        assertThat(cluster.sumMetric("lock_expired_sessions_total")).isEqualTo(1);
    }

    @Test
    void keepsSessionWhoseReleasesAreEachDelayedByEditDeadline() {
        for (int playerId = 1; playerId <= 6; playerId++) {
            cluster.acquireLease(first, ResourceId.ofPlayer(playerId));
            second.acquireLease(ResourceId.ofPlayer(playerId));
            cluster.runMillis(3000);
            if (playerId > 1) {
                first.releaseLease(ResourceId.ofPlayer(playerId - 1));
            }
        }

        cluster.waitUntil(() -> second.leases.size() == 5);
        assertThat(first.sessionIds).hasSize(1);
    }

    @Test
    void restartedWorkerEndsPredecessorSessionWithoutExpiry() {
        cluster.acquireLease(first, CHUNK);
        cluster.getNode(first).losePower();

        var successor = new RecordingWorker(cluster.getNode(first).start());
        cluster.waitUntil(successor.session::isValid);
        cluster.acquireLease(successor, CHUNK);

        assertThat(cluster.sumMetric("lock_expired_sessions_total")).isZero();
    }

    @Test
    void fencesOlderOfTwoProcessesWhileNewerRuns() {
        var newer = new RecordingWorker(cluster.getNode(first).getContext());
        cluster.runMillis(10_000);

        assertThat(first.isOpen).isFalse();
        assertThat(newer.session.isValid()).isTrue();
        assertThat(newer.sessionIds).hasSize(1);

        newer.session.close(() -> {});
        cluster.waitUntil(first.session::isValid);
    }

    @Test
    void olderProcessThatReplacesItsSessionDoesNotFenceNewer() {
        first.tickTimer.cancel();
        var newer = new RecordingWorker(cluster.getNode(first).getContext());
        cluster.waitUntil(() -> !first.isOpen);

        first.session.replaceSession();
        cluster.runMillis(5000);

        assertThat(first.isOpen).isFalse();
        assertThat(newer.session.isValid()).isTrue();
        assertThat(newer.sessionIds).hasSize(1);
    }

    @Test
    void drainingKeepsLeasesAndClosingEndsThem() {
        cluster.acquireLease(first, CHUNK);
        second.acquireLease(CHUNK);
        first.session.startDraining();
        cluster.runMillis(2000);
        assertThat(cluster.placement.getLiveWorkers()).containsExactly(second.nodeId, third.nodeId);
        assertThat(cluster.placement.hasSessionEnded(first.sessionIds.getFirst()))
                .isFalse();

        var closeCount = new AtomicInteger();
        first.session.close(closeCount::incrementAndGet);
        cluster.runMillis(100);
        assertThat(closeCount).hasValue(1);
        assertThat(second.leases).containsKey(CHUNK);

        cluster.runMillis(5000);
        assertThat(closeCount).hasValue(1);
        assertThat(cluster.awaitResult(cluster.admin.listSessions())).hasSize(2);
    }

    @Test
    void restoredWorldIssuesHigherSessionIdsAndTokens() {
        var restoredWorld = new WorldSettings(1, 1, 512, 16, 1, 7);
        var restored = new LockCluster(1, 3, 1, restoredWorld, LockSettings.DEFAULTS);
        RecordingWorker worker = restored.workers.getFirst();
        SessionId sessionId = worker.sessionIds.getFirst();

        assertThat(sessionId).isEqualTo(SessionId.of(1, 1));
        assertThat(restored.acquireLease(worker, CHUNK).value()).isEqualTo(restoredWorld.getInitialCounter() + 1);
        assertThat(restored.placement.hasSessionEnded(first.sessionIds.getFirst()))
                .isTrue();
        assertThat(restored.placement.hasSessionEnded(sessionId)).isFalse();
        assertThat(restored.placement.hasSessionEnded(SessionId.of(1, 2))).isFalse();
    }

    private FencingToken queueTwoWaiters() {
        FencingToken token = cluster.acquireLease(first, CHUNK);
        for (RecordingWorker waiter : List.of(second, third)) {
            waiter.acquireLease(CHUNK);
            cluster.runMillis(200);
        }
        return token;
    }
}
