package dev.wildhearth.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Large edits arrive faster than a slow commit log accepts them. All durations are simulated. */
class OverloadTest {
    private static final Action EXPLOSION = Actions.triggerExplosion(Town.listCorners(220), 2000);
    private static final Duration COMMIT_DELAY = Duration.ofMillis(20);

    @Test
    void shedsOnlyLargeEditsAndRecovers() {
        try (TestCluster cluster = startCluster()) {
            List<PlayerClient> players = logInPlayers(cluster);
            PlayerClient bystander = cluster.logIn(100);
            Action grant = cluster.routeToWorker(
                    cluster.findOwner(EXPLOSION.anchor()).index(),
                    Actions.grantItems(List.of(TestCluster.createStone(1)), 0, 0));
            cluster.saveEdit(bystander, grant);
            var results = new ArrayList<CompletableFuture<EditResult>>();

            for (int round = 0; round < 20; round++) {
                results.addAll(submitExplosions(players, 10));
                CompletableFuture<EditResult> smallEdit = bystander.getSdk().submitAsync(grant);
                cluster.runMillis(150);
                assertThat(smallEdit).isCompletedWithValueMatching(EditResult::isSaved);
            }
            cluster.runMillis(1000);

            assertThat(results).allMatch(CompletableFuture::isDone);
            assertThat(results.stream().map(result -> result.join().reason())).containsOnly("", "worker is overloaded");
            submitExplosions(players, 1).forEach(cluster::waitUntilSaved);
            cluster.assertInvariantsHold();
        }
    }

    @Test
    void savesEveryEditOfShortBurst() {
        try (TestCluster cluster = startCluster()) {
            List<PlayerClient> players = logInPlayers(cluster);

            Duration burstTime =
                    cluster.measureDuration(() -> submitExplosions(players, 35).forEach(cluster::waitUntilSaved));

            assertThat(burstTime).isGreaterThan(Duration.ofMillis(600));
        }
    }

    @Test
    void refusesNoLargeEditThatWaitsForOutage() {
        try (TestCluster cluster = startCluster()) {
            List<PlayerClient> players = logInPlayers(cluster);
            assertThat(runSteadyLoad(cluster, players, () -> {}))
                    .as("refusals without an outage")
                    .isEmpty();

            List<ClusterNode> replicas = cluster.servers.getNodes(Role.COMMITLOG);
            replicas.forEach(ClusterNode::pauseProcess);
            List<String> reasons = runSteadyLoad(cluster, players, () -> replicas.forEach(ClusterNode::ensureRunning));

            assertThat(reasons).as("refusals after the outage").isEmpty();
        }
    }

    /** Submits explosions below the capacity for 8 s, and returns the reasons of those that are not saved. */
    private static List<String> runSteadyLoad(TestCluster cluster, List<PlayerClient> players, Runnable onHalfway) {
        var results = new ArrayList<CompletableFuture<EditResult>>();
        for (int round = 0; round < 160; round++) {
            if (round == 80) {
                onHalfway.run();
            }
            results.addAll(submitExplosions(players, 1));
            cluster.runMillis(50);
        }
        cluster.waitUntil(() -> results.stream().allMatch(CompletableFuture::isDone));
        return results.stream()
                .map(CompletableFuture::join)
                .filter(result -> !result.isSaved())
                .map(EditResult::reason)
                .distinct()
                .toList();
    }

    private static List<PlayerClient> logInPlayers(TestCluster cluster) {
        List<PlayerClient> players =
                LongStream.rangeClosed(1, 12).mapToObj(cluster::logIn).toList();
        cluster.saveEdit(players.getFirst(), EXPLOSION);
        return players;
    }

    private static List<CompletableFuture<EditResult>> submitExplosions(
            List<PlayerClient> players, int countPerPlayer) {
        return players.stream()
                .flatMap(player ->
                        Collections.nCopies(countPerPlayer, EXPLOSION).stream().map(player.getSdk()::submitAsync))
                .toList();
    }

    private static TestCluster startCluster() {
        var cluster = new TestCluster();
        cluster.servers
                .getNodes(Role.COMMITLOG)
                .forEach(node -> node.getMachine().getDisk().setSyncDelay(COMMIT_DELAY));
        return cluster;
    }
}
