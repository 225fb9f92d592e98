package dev.wildhearth.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.simulator.FenceInterceptingAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.worker.context.WorkerSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Every edit gets an answer while resources are slow or unavailable on all workers. All durations are simulated. */
class SlowResourceTest {
    private static final Duration EDIT_DEADLINE = WorkerSettings.DEFAULTS.editDeadline();

    private Duration chunkLoadDelay = Duration.ZERO;
    private Duration playerLoadDelay = Duration.ZERO;

    @Test
    void pipelinedEditsOnUnavailableChunksExpireTogether() {
        try (TestCluster cluster = startCluster()) {
            PlayerClient player = cluster.logIn(1);
            chunkLoadDelay = Duration.ofDays(1);

            List<CompletableFuture<EditResult>> results = submitEdits(player, Town.changeAllChunks(), 100);
            Duration answerTime = cluster.measureDuration(() -> results.forEach(cluster::waitForResult));

            assertThat(results).allMatch(result -> result.join().status() == EditResult.Status.EXPIRED);
            assertThat(answerTime).isBetween(EDIT_DEADLINE, EDIT_DEADLINE.plusSeconds(1));
            cluster.assertInvariantsHold();
        }
    }

    @Test
    void pipelinedEditsOnUnavailableChunksExpireInGroupsAtFullWorker() {
        try (TestCluster cluster = startCluster(TestCluster.createSettings(Duration.ofMinutes(2), 40))) {
            PlayerClient player = cluster.logIn(1);
            chunkLoadDelay = Duration.ofDays(1);

            List<CompletableFuture<EditResult>> results = submitEdits(player, Town.changeAllChunks(), 100);
            Duration answerTime = cluster.measureDuration(() -> results.forEach(cluster::waitForResult));

            assertThat(results).allMatch(result -> result.join().status() == EditResult.Status.EXPIRED);
            // The worker admits the 100 edits in three groups.
            assertThat(answerTime).isLessThan(EDIT_DEADLINE.plusSeconds(1).multipliedBy(3));
        }
    }

    @Test
    void loadsSlowerThanStallTimeoutSaveEveryEdit() {
        try (TestCluster cluster = startCluster()) {
            List<PlayerClient> players =
                    LongStream.rangeClosed(1, 4).mapToObj(cluster::logIn).toList();
            chunkLoadDelay = Duration.ofMillis(3500);
            playerLoadDelay = chunkLoadDelay;

            players.stream()
                    .flatMap(player -> submitEdits(player, Town.changeAllChunks(), 50).stream())
                    .toList()
                    .forEach(cluster::waitUntilSaved);

            cluster.assertInvariantsHold();
        }
    }

    @Test
    void contendedLeasesThatLoadSlowerThanPinTimeoutAreUsed() {
        try (TestCluster cluster = startCluster()) {
            List<PlayerClient> players =
                    LongStream.rangeClosed(1, 2).mapToObj(cluster::logIn).toList();
            chunkLoadDelay = Duration.ofMillis(2300);
            Action edit = Actions.triggerExplosion(Town.listCorners(250).subList(0, 1), 1);

            IntStream.range(0, players.size())
                    .mapToObj(index -> cluster.startEdit(players.get(index), cluster.routeToWorker(index, edit)))
                    .toList()
                    .forEach(cluster::waitUntilSaved);

            cluster.assertInvariantsHold();
        }
    }

    @Test
    void contendedLeaseThatNeverLoadsEndsNoSession() {
        try (TestCluster cluster = startCluster()) {
            List<PlayerClient> players =
                    LongStream.rangeClosed(1, 4).mapToObj(cluster::logIn).toList();
            chunkLoadDelay = Duration.ofDays(1);
            Action edit = Actions.triggerExplosion(Town.listCorners(250).subList(0, 1), 1);

            for (int round = 0; round < 4; round++) {
                List<CompletableFuture<EditResult>> results = IntStream.range(0, players.size())
                        .mapToObj(index -> players.get(index).getSdk().submitAsync(cluster.routeToWorker(index, edit)))
                        .toList();
                results.forEach(result ->
                        assertThat(cluster.waitForResult(result).status()).isEqualTo(EditResult.Status.EXPIRED));
            }

            assertThat(cluster.servers.sumMetric("lock_expired_sessions_total")).isZero();
        }
    }

    private static List<CompletableFuture<EditResult>> submitEdits(PlayerClient player, Action action, int editCount) {
        return Collections.nCopies(editCount, action).stream()
                .map(player.getSdk()::submitAsync)
                .toList();
    }

    private TestCluster startCluster() {
        return startCluster(SimulationSettings.DEFAULTS);
    }

    /** With fewer workers, a gateway would attribute three stalled ones to a common failure. */
    private TestCluster startCluster(SimulationSettings settings) {
        return new TestCluster(
                settings.withWorkerCount(8),
                (context, world) -> new FenceInterceptingAssembly(
                        context,
                        world,
                        (worker, resourceId, token, position) -> context.loop()
                                .schedule(
                                        resourceId.isChunk() ? chunkLoadDelay : playerLoadDelay,
                                        () -> worker.onFenced(resourceId, token, position))));
    }
}
