package dev.wildhearth.simulator.worker;

import static dev.wildhearth.simulator.TestCluster.createStone;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.game.Materials;
import dev.wildhearth.gateway.routing.RoutingMode;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.simulator.FenceInterceptingAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Workers that compete for leases. Durations are simulated, and are shorter than the timeouts that would hide a stall. */
class PinningTest {
    private static final List<Position> CORNERS = Town.listCorners(Town.BUILDING_HEIGHT);

    @Test
    void laterEditOfPlayerPinsNothingWhileEarlierOneWaits() {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            PlayerClient partner = cluster.logIn(2);
            Action grant = Actions.grantItems(List.of(createStone(1)), 0, 0);
            cluster.saveEdit(player, cluster.routeToWorker(2, changeChunks(0)));
            cluster.saveEdit(player, cluster.routeToWorker(0, grant));
            cluster.saveEdit(partner, cluster.routeToWorker(1, grant));
            cluster.getWorker(2).pauseProcess();
            var earlierEdit = cluster.startEdit(player, cluster.routeToWorker(0, changeChunks(0)));
            var laterEdit = cluster.startEdit(player, cluster.routeToWorker(0, grant));

            var offer = cluster.startEdit(
                    partner, cluster.routeToWorker(1, Actions.offerTrade(1, List.of(createStone(1)), List.of())));

            assertThat(offer).isCompletedWithValueMatching(EditResult::isSaved);
            assertThat(List.of(earlierEdit, laterEdit)).noneMatch(CompletableFuture::isDone);
            cluster.getWorker(2).ensureRunning();
            List.of(earlierEdit, laterEdit).forEach(cluster::waitUntilSaved);
            cluster.assertInvariantsHold();
        }
    }

    @Test
    void readyEditsRunWhilePinDelaysRelease() {
        try (var cluster = new TestCluster()) {
            PlayerClient pinner = cluster.logIn(1);
            PlayerClient revoker = cluster.logIn(2);
            PlayerClient resident = cluster.logIn(3);
            cluster.saveEdit(pinner, cluster.routeToWorker(2, changeChunks(1)));
            cluster.saveEdit(resident, cluster.routeToWorker(0, changeChunks(0)));
            cluster.getWorker(2).pauseProcess();
            var pinningEdit = cluster.startEdit(pinner, cluster.routeToWorker(0, changeChunks(0, 1)));
            var revokingEdit = cluster.startEdit(revoker, cluster.routeToWorker(1, changeChunks(0)));

            var readyEdit = cluster.startEdit(resident, cluster.routeToWorker(0, changeChunks(0)));

            assertThat(readyEdit).isCompletedWithValueMatching(EditResult::isSaved);
            assertThat(List.of(pinningEdit, revokingEdit)).noneMatch(CompletableFuture::isDone);
            cluster.getWorker(2).ensureRunning();
            List.of(pinningEdit, revokingEdit).forEach(cluster::waitUntilSaved);
            cluster.assertInvariantsHold();
        }
    }

    @Test
    void refusedFenceUnpinsHigherResources() {
        var refusalCount = new AtomicInteger();
        ResourceId lowestChunkId =
                TestCluster.toBlockPosition(CORNERS.getFirst()).getChunkId();
        BiFunction<NodeContext, WorldSettings, ServerAssembly> assemblyFactory = (context, world) ->
                new FenceInterceptingAssembly(context, world, (worker, resourceId, token, position) -> {
                    if (resourceId.equals(lowestChunkId) && refusalCount.compareAndSet(0, 1)) {
                        context.loop().schedule(Duration.ofMillis(200), () -> worker.onFenceRefused(resourceId, token));
                    } else {
                        worker.onFenced(resourceId, token, position);
                    }
                });
        try (var cluster = new TestCluster(SimulationSettings.DEFAULTS, assemblyFactory)) {
            PlayerClient first = cluster.logIn(1);
            PlayerClient second = cluster.logIn(2);
            var edits = List.of(
                    cluster.startEdit(first, cluster.routeToWorker(0, changeChunks(0, 1))),
                    cluster.startEdit(second, cluster.routeToWorker(1, changeChunks(0, 1))));
            assertThat(edits).noneMatch(CompletableFuture::isDone);

            assertThat(cluster.measureDuration(() -> edits.forEach(cluster::waitUntilSaved)))
                    .isLessThan(Duration.ofMillis(500));
            cluster.assertInvariantsHold();
        }
    }

    @Test
    void opposingChainExplosionsFinishWhileSmallEditsContinue() {
        try (var cluster = new TestCluster()) {
            List<PlayerClient> players =
                    LongStream.rangeClosed(1, 3).mapToObj(cluster::logIn).toList();
            List<Position> eastwardChain = placeChain(cluster, players.get(0), 0, 215);
            List<Position> westwardChain =
                    placeChain(cluster, players.get(1), 1, 222).reversed();
            cluster.saveEdit(
                    players.get(0),
                    cluster.routeToWorker(0, Actions.triggerExplosion(List.of(Town.createPosition(-45, 250, 0)), 1)));

            var edits = new ArrayList<CompletableFuture<EditResult>>();
            edits.add(players.get(0)
                    .getSdk()
                    .submitAsync(cluster.routeToWorker(0, Actions.igniteExplosive(eastwardChain.getFirst()))));
            edits.add(players.get(1)
                    .getSdk()
                    .submitAsync(cluster.routeToWorker(1, Actions.igniteExplosive(westwardChain.getFirst()))));
            int smallEditCount = 0;
            for (; !edits.stream().allMatch(CompletableFuture::isDone); smallEditCount++) {
                assertThat(cluster.measureDuration(
                                () -> cluster.saveEdit(players.get(2), cluster.routeToWorker(2, changeChunks(3)))))
                        .isLessThan(Duration.ofMillis(250));
            }

            assertThat(smallEditCount).isBetween(2, 100);
            edits.forEach(cluster::waitUntilSaved);
            for (List<Position> chain : List.of(eastwardChain, westwardChain)) {
                assertThat(cluster.waitForResult(
                                        cluster.startEdit(players.get(2), Actions.igniteExplosive(chain.getLast())))
                                .reason())
                        .contains("no explosive");
            }
            cluster.assertInvariantsHold();
        }
    }

    @ParameterizedTest
    @EnumSource
    void crowdNeitherStarvesNorLivelocks(RoutingMode routing) {
        try (var cluster = new TestCluster(SimulationSettings.DEFAULTS.withRouting(routing))) {
            List<PlayerClient> crowd =
                    LongStream.rangeClosed(1, 60).mapToObj(cluster::logIn).toList();
            var savedCounts = new int[crowd.size()];
            var isStopped = new AtomicBoolean();
            for (int index = 0; index < crowd.size(); index++) {
                int playerIndex = index;
                Action action = index % 10 == 0 ? changeChunks(3, 2, 1, 0) : changeChunks(index % 4, index / 4 % 4);
                repeatEdit(crowd.get(index), action, () -> savedCounts[playerIndex]++, isStopped);
            }

            // An interval is shorter than the pin timeout, which would break a deadlock. Only random routing hands
            // leases over for each edit.
            int intervalMillis = routing == RoutingMode.RANDOM ? 500 : 250;
            for (int interval = 0; interval < 4000 / intervalMillis; interval++) {
                Arrays.fill(savedCounts, 0);
                for (int elapsedMillis = 0; elapsedMillis < intervalMillis; elapsedMillis += 250) {
                    int[] previousCounts = savedCounts.clone();
                    cluster.runMillis(250);
                    assertThat(IntStream.range(0, crowd.size())
                                    .filter(index -> savedCounts[index] > previousCounts[index]))
                            .as("players with a saved edit in 250 ms")
                            .hasSizeGreaterThan(crowd.size() / 2);
                }
                assertThat(savedCounts).doesNotContain(0);
            }
            isStopped.set(true);
            cluster.assertInvariantsHold();
        }
    }

    private static void repeatEdit(PlayerClient client, Action action, Runnable onSaved, AtomicBoolean isStopped) {
        client.getSdk().submit(action, result -> {
            assertThat(result.status()).isEqualTo(EditResult.Status.SAVED);
            onSaved.run();
            if (!isStopped.get()) {
                repeatEdit(client, action, onSaved, isStopped);
            }
        });
    }

    /** Places a line of explosives along the border of twelve chunks. */
    private static List<Position> placeChain(TestCluster cluster, PlayerClient player, int workerIndex, int y) {
        List<Position> chain = IntStream.rangeClosed(-15, 15)
                .mapToObj(index -> Town.createPosition(3 * index, y, 0))
                .toList();
        cluster.saveEdit(
                player, Actions.grantItems(List.of(Actions.createItems(Materials.EXPLOSIVE, chain.size())), 0, 0));
        chain.forEach(position -> cluster.saveEdit(
                player, cluster.routeToWorker(workerIndex, Actions.placeBlock(position, Materials.EXPLOSIVE))));
        return chain;
    }

    private static Action changeChunks(int... lockOrderIndexes) {
        return Actions.triggerExplosion(
                IntStream.of(lockOrderIndexes).mapToObj(CORNERS::get).toList(), 1);
    }
}
