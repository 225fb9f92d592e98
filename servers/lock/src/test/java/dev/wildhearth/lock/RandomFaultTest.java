package dev.wildhearth.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.LeaseEvent;
import dev.wildhearth.cluster.lock.LeaseJournalEntry;
import dev.wildhearth.cluster.lock.LoadReport;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.simulation.SimulatedNetwork;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Workers contend for a few resources under seeded faults. {@code -Dlock.seedCount=N} runs more seeds. */
class RandomFaultTest {
    static LongStream createSeeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("lock.seedCount", 12));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("createSeeds")
    void keepsLeasesExclusiveAndServesEveryWaiter(long seed) {
        new FaultRun(seed).runAndVerify();
    }

    @Test
    void replaysSeedExactly() {
        assertThat(new FaultRun(1).runAndVerify()).isEqualTo(new FaultRun(1).runAndVerify());
    }

    private static final class FaultRun {
        private final LockCluster cluster;
        private final RandomGenerator random;
        private final SimulatedNetwork network;
        private final Map<ResourceId, Long> highestTokens = new HashMap<>();

        /** Outside the drift bound two workers may both consider a lease valid, but all other checks still apply. */
        private final boolean isDriftBounded;

        private boolean isAcquiring = true;

        FaultRun(long seed) {
            cluster = new LockCluster(seed, seed % 3 == 0 ? 5 : 3, 4);
            random = cluster.simulation.getRandom();
            network = cluster.simulation.getNetwork();
            isDriftBounded = seed % 4 != 0;
        }

        /** Returns the trace hash. */
        long runAndVerify() {
            network.setDuplicationProbability(0.02);
            network.setResetProbability(0.001);
            network.setDelaySpikes(0.002, Duration.ofMillis(400));
            for (RecordingWorker worker : cluster.workers) {
                worker.onLeaseUsable = this::verifyExclusiveLeases;
                cluster.getNode(worker)
                        .getContext()
                        .loop()
                        .scheduleRepeating(Duration.ofMillis(10), () -> sendRandomRequest(worker));
                cluster.getNode(worker)
                        .getContext()
                        .loop()
                        .scheduleRepeating(Duration.ofMillis(500), () -> reportRandomLoad(worker));
            }
            for (int faultIndex = 0; faultIndex < 12; faultIndex++) {
                double drift = isDriftBounded ? 0.05 : 0.5;
                cluster.simulation
                        .getNodes()
                        .forEach(node -> node.getClock().setRate(random.nextBoolean() ? 1 - drift : 1 + drift));
                cluster.plannerDelay.isEnabled = random.nextBoolean();
                cluster.runMillis(300);
                Runnable recovery = injectFault();
                cluster.runMillis(random.nextInt(3500));
                recovery.run();
                cluster.waitUntil(cluster::areReplicasServing);
                cluster.runMillis(random.nextInt(1000));
            }
            network.setResetProbability(0);
            network.setDelaySpikes(0, Duration.ZERO);
            isAcquiring = false;
            cluster.plannerDelay.isEnabled = false;
            cluster.runMillis(6000);

            assertThat(cluster.workers)
                    .allMatch(worker ->
                            worker.grantCount > 0 && worker.awaitedResources.isEmpty() && worker.session.isValid());
            assertThat(cluster.awaitResult(cluster.admin.listSessions()))
                    .hasSize(4)
                    .allSatisfy(session -> assertThat(
                                    cluster.workers.get(session.worker().index()).leases)
                            .hasSize(session.leaseCount()));
            verifyJournals();
            cluster.assertPlannerMatchesReplicatedState();
            return cluster.simulation.getTraceHash();
        }

        private void sendRandomRequest(RecordingWorker worker) {
            List.copyOf(worker.revokedResources).forEach(worker::releaseLease);
            ResourceId resourceId = ResourceId.ofPlayer(1 + random.nextInt(40));
            if (isAcquiring && worker.isOpen && !worker.awaitedResources.contains(resourceId)) {
                if (worker.leases.containsKey(resourceId)) {
                    worker.releaseLease(resourceId);
                } else {
                    worker.acquireLease(resourceId);
                }
            }
        }

        private void reportRandomLoad(RecordingWorker worker) {
            if (isAcquiring && worker.isOpen) {
                var area = new AreaId(random.nextInt(512));
                var link = new LoadReport.AreaLink(area, new AreaId(512 + random.nextInt(512)), 100);
                worker.session.reportLoad(
                        new LoadReport(500, 500, 0, false, List.of(new LoadReport.AreaLoad(area, 500)), List.of(link)));
            }
        }

        /** A valid session holds no lease that was granted again, even if the later holder is invalid or has released it. */
        private void verifyExclusiveLeases() {
            for (RecordingWorker worker : cluster.workers) {
                worker.leases.forEach((resourceId, token) -> highestTokens.merge(resourceId, token.value(), Math::max));
            }
            for (RecordingWorker worker : cluster.workers) {
                if (isDriftBounded && worker.session.isValid()) {
                    worker.leases.forEach(this::verifyHighestToken);
                }
            }
        }

        private void verifyHighestToken(ResourceId resourceId, FencingToken token) {
            long highestToken = highestTokens.getOrDefault(resourceId, 0L);
            if (token.value() != highestToken) {
                throw new AssertionError(
                        "a valid session holds a lease that was granted again: resourceId=%s token=%d highestToken=%d"
                                .formatted(resourceId, token.value(), highestToken));
            }
        }

        /** Returns the action that ends the fault. */
        private Runnable injectFault() {
            SimulatedNode replica = random.nextBoolean() ? cluster.awaitLeader() : selectElement(cluster.replicas);
            SimulatedNode node = random.nextBoolean() ? replica : cluster.getNode(selectElement(cluster.workers));
            switch (random.nextInt(6)) {
                case 0 -> replica.crash();
                case 1 -> replica.losePower();
                case 2 -> {
                    replica.crash();
                    replica.getDisk().wipe();
                }
                case 3 -> node.pause();
                case 4 -> network.isolateNode(node.getId());
                default -> {
                    List<SimulatedNode> nodes = cluster.simulation.getNodes();
                    for (int linkIndex = 0; linkIndex < 20; linkIndex++) {
                        network.blockLink(
                                selectElement(nodes).getId(),
                                selectElement(nodes).getId());
                    }
                }
            }
            if (!replica.isRunning()) {
                return () -> cluster.startReplica(replica);
            }
            return node.isPaused() ? node::resume : network::heal;
        }

        private <T> T selectElement(List<T> elements) {
            return elements.get(random.nextInt(elements.size()));
        }

        private void verifyJournals() {
            var events = new TreeMap<Long, LeaseEvent>();
            for (SimulatedNode replica : cluster.replicas) {
                for (LeaseJournalEntry entry : cluster.readJournal(replica)) {
                    if (entry instanceof LeaseJournalEntry.Applied applied) {
                        assertThat(events.computeIfAbsent(applied.eventNumber(), _ -> applied.event()))
                                .isEqualTo(applied.event());
                    }
                }
            }
            Map<ResourceId, SessionId> holders = new HashMap<>();
            long lastToken = 0;
            for (Map.Entry<Long, LeaseEvent> entry : events.entrySet()) {
                if (!events.containsKey(entry.getKey() - 1)) {
                    // Wiped disks can remove an event from every journal.
                    holders.clear();
                }
                switch (entry.getValue()) {
                    case LeaseEvent.Granted grant -> {
                        assertThat(holders.put(grant.resourceId(), grant.sessionId()))
                                .isNull();
                        assertThat(grant.token().value()).isGreaterThan(lastToken);
                        lastToken = grant.token().value();
                    }
                    case LeaseEvent.Released release -> holders.remove(release.resourceId(), release.sessionId());
                    case LeaseEvent.SessionEnded end -> holders.values().removeIf(end.sessionId()::equals);
                    case LeaseEvent.SessionOpened _ -> {}
                }
            }
            assertThat(lastToken).isPositive();
        }
    }
}
