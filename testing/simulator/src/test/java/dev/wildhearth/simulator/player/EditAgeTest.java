package dev.wildhearth.simulator.player;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An edit expires at its maximum age under wrong wall clocks and across restarts, and earlier only in a complete outage. */
class EditAgeTest {
    private final TestCluster cluster = new TestCluster();

    @AfterEach
    void verifyRun() {
        try (cluster) {
            cluster.assertInvariantsHold();
        }
    }

    @ParameterizedTest
    @CsvSource({"WORKER,-60", "WORKER,60", "GATEWAY,-60", "GATEWAY,60", "LOCK,-60", "LOCK,60"})
    void ageIgnoresWallClocksOfRestartedRole(Role role, int stepMinutes) {
        PlayerClient client = logIn(Duration.ofSeconds(1));
        for (ClusterNode node : cluster.servers.getNodes(role)) {
            node.getMachine().getClock().stepWallClock(Duration.ofMinutes(stepMinutes));
            node.losePower();
            node.ensureRunning();
        }
        cluster.runMillis(20_000);

        assertOnlyLateEditExpires(client);
    }

    @ParameterizedTest
    @CsvSource({"-60,2000,SAVED", "60,2000,SAVED", "-60,11000,EXPIRED", "60,11000,EXPIRED"})
    void resendKeepsItsAgeAtGatewayWithOtherWallClock(int stepMinutes, int delayMillis, EditResult.Status expected) {
        PlayerClient client = logIn(Duration.ofSeconds(10));
        Fault stall = stallLink(client);
        var result = client.getSdk().submitAsync(Town.changeAllChunks());
        for (ClusterNode gateway : cluster.servers.getNodes(Role.GATEWAY)) {
            gateway.losePower();
            gateway.getMachine().getClock().stepWallClock(Duration.ofMinutes(stepMinutes));
            gateway.ensureRunning();
        }
        cluster.runMillis(delayMillis);
        client.getSdk().reconnect();
        stall.reversal().run();

        assertThat(cluster.waitForResult(result).status()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.95, 1.05})
    void stampsDoNotDriftWithGatewaysMonotonicClock(double rate) {
        PlayerClient client = logIn(Duration.ofSeconds(1));
        cluster.servers
                .getNodes(Role.GATEWAY)
                .forEach(gateway -> gateway.getMachine().getClock().setRate(rate));
        cluster.runMillis(60_000);

        assertOnlyLateEditExpires(client);
    }

    @ParameterizedTest
    @ValueSource(ints = {-60, 60})
    void runningGatewayFollowsRestartOfWorkersAndLockService(int stepMinutes) {
        PlayerClient client = logIn(Duration.ofSeconds(1));
        cluster.stepWallClocks(Duration.ofMinutes(stepMinutes));
        List.of(Role.WORKER, Role.LOCK)
                .forEach(role -> cluster.servers.getNodes(role).forEach(ClusterNode::losePower));
        cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);
        cluster.runMillis(20_000);

        assertOnlyLateEditExpires(client);
    }

    @ParameterizedTest
    @CsvSource({"40,0", "40,-20", "40,-60", "40,-3600", "40,3600", "5,0"})
    void completeOutageExpiresPendingEditWhateverTheWallClocks(int outageSeconds, int stepSeconds) {
        PlayerClient client = logIn(Duration.ofSeconds(30));
        cluster.servers.getNodes().forEach(ClusterNode::losePower);
        var result = client.getSdk().submitAsync(Town.changeAllChunks());
        cluster.stepWallClocks(Duration.ofSeconds(stepSeconds));
        if (stepSeconds != 0) {
            long nowMillis = cluster.servers.getClockMillis();
            cluster.servers
                    .getNodes()
                    .forEach(node -> cluster.servers
                            .getTimeline()
                            .addClockStep(node.getId().toString(), nowMillis, nowMillis));
        }
        cluster.runMillis(outageSeconds * 1000L);
        cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);

        assertThat(cluster.waitForResult(result).status()).isEqualTo(EditResult.Status.EXPIRED);
        cluster.runMillis(2000);
        assertThat(cluster.runEdit(client, Town.changeAllChunks()).status()).isEqualTo(EditResult.Status.SAVED);
    }

    @Test
    void pendingEditSurvivesIfNewWorkerIsFirstToReachNewLockLeader() {
        PlayerClient client = logIn(Duration.ofSeconds(30));
        Fault stall = stallLink(client);
        var result = client.getSdk().submitAsync(Town.changeAllChunks());
        List<NodeId> workerIds = cluster.servers.getNodeIds(Role.WORKER);
        Fault delay = cluster.links.blockOneWay(
                workerIds.subList(1, workerIds.size()), cluster.servers.getNodeIds(Role.LOCK));
        cluster.servers.getNodes(Role.LOCK).forEach(ClusterNode::losePower);
        cluster.servers.getNodes(Role.WORKER).getFirst().losePower();
        cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);
        cluster.runMillis(1500);
        delay.reversal().run();
        cluster.runMillis(3000);
        stall.reversal().run();

        assertThat(cluster.waitForResult(result).status()).isEqualTo(EditResult.Status.SAVED);
    }

    @Test
    void workerThatMissedRestartOfClockDoesNotSetItBack() {
        PlayerClient client = logIn(Duration.ofSeconds(30));
        List<NodeId> workerIds = cluster.servers.getNodeIds(Role.WORKER);
        List<ClusterNode> restartedNodes = Stream.concat(
                        cluster.servers.getNodes(Role.LOCK).stream(),
                        cluster.servers.getNodes(Role.WORKER).stream().skip(1))
                .toList();
        Fault isolation = cluster.links.blockOneWay(workerIds.subList(0, 1), cluster.servers.getNodeIds(Role.LOCK));
        restartedNodes.forEach(ClusterNode::losePower);
        restartedNodes.forEach(ClusterNode::ensureRunning);
        cluster.runMillis(20_000);
        cluster.saveEdit(client, Town.changeAllChunks());

        restartedNodes.forEach(ClusterNode::losePower);
        var result = client.getSdk().submitAsync(Town.changeAllChunks());
        cluster.runMillis(40_000);
        isolation.reversal().run();
        cluster.servers.getNodes(Role.LOCK).forEach(ClusterNode::ensureRunning);
        cluster.runMillis(5000);
        restartedNodes.forEach(ClusterNode::ensureRunning);

        assertThat(cluster.waitForResult(result).status()).isEqualTo(EditResult.Status.EXPIRED);
    }

    /** Stamps advance while the lock service records no time. One new session makes the next start as early as it can be. */
    @Test
    void editFromOutageOfLockServiceExpiresIfWorkersRestart() {
        cluster.restartAfterPowerLoss();
        PlayerClient client = logIn(Duration.ofHours(4));
        cluster.servers.getNodes(Role.LOCK).forEach(ClusterNode::losePower);
        cluster.runMillis(30_000);
        cluster.servers.getNodes(Role.WORKER).forEach(ClusterNode::losePower);
        var result = client.getSdk().submitAsync(Town.changeAllChunks());
        cluster.servers.getNodes(Role.LOCK).forEach(ClusterNode::ensureRunning);
        cluster.runMillis(5000);
        cluster.getWorker(0).ensureRunning();
        EditResult.Status status = cluster.waitForResult(result).status();
        cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);

        assertThat(status).isEqualTo(EditResult.Status.EXPIRED);
    }

    @Test
    void waitForFirstLoginCountsTowardAge() {
        cluster.servers.getNodes(Role.GATEWAY).forEach(ClusterNode::pauseProcess);
        PlayerClient client = cluster.startClient(
                1, ClientSettings.DEFAULTS.withViewRadiusChunks(1).withMaxEditAge(Duration.ofSeconds(2)));
        var lateResult = client.getSdk().submitAsync(Town.changeAllChunks());
        cluster.runMillis(2500);
        var timelyResult = client.getSdk().submitAsync(Town.changeAllChunks());
        cluster.servers.getNodes(Role.GATEWAY).forEach(ClusterNode::ensureRunning);

        assertThat(cluster.waitForResult(lateResult).status()).isEqualTo(EditResult.Status.EXPIRED);
        assertThat(cluster.waitForResult(timelyResult).status()).isEqualTo(EditResult.Status.SAVED);
    }

    /** The client's gateway gets no reply that would reveal the lag. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void editExpiresIfStoresKeptItsViewStale(boolean areStoresPaused) {
        PlayerClient client = cluster.startClient(
                1,
                ClientSettings.DEFAULTS
                        .withViewRadiusChunks(1)
                        .withInitialGatewayIndex(0)
                        .withMaxEditAge(Duration.ofMillis(1500)));
        PlayerClient builder = cluster.startClient(2, 1);
        cluster.waitUntil(
                () -> client.getSdk().isConnected() && builder.getSdk().isConnected());
        cluster.saveEdit(client, Town.changeAllChunks());
        cluster.saveEdit(builder, Town.changeAllChunks());
        cluster.runMillis(500);
        List<ClusterNode> stores = cluster.servers.getNodes(Role.CHUNKSTORE);
        Runnable recovery = () -> stores.forEach(ClusterNode::ensureRunning);
        if (areStoresPaused) {
            stores.forEach(ClusterNode::pauseProcess);
        } else {
            recovery = cluster.links
                    .blockOneWay(
                            cluster.servers.getNodeIds(Role.COMMITLOG), cluster.servers.getNodeIds(Role.CHUNKSTORE))
                    .reversal();
        }
        cluster.saveEdit(builder, Town.changeAllChunks());
        cluster.runMillis(2000);
        var result = client.getSdk().submitAsync(Town.changeAllChunks());
        cluster.runMillis(200);
        recovery.run();

        assertThat(cluster.waitForResult(result).status()).isEqualTo(EditResult.Status.EXPIRED);
        cluster.runMillis(5000);
        cluster.saveEdit(client, Town.changeAllChunks());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void failureOfOneStoreExpiresNoEdit(int storeIndex) {
        PlayerClient client = logIn(Duration.ofSeconds(1));
        cluster.runMillis(3000);
        ClusterNode store = cluster.servers.getNodes(Role.CHUNKSTORE).get(storeIndex);

        store.losePower();
        for (int index = 0; index < 60; index++) {
            cluster.saveEdit(client, Town.changeAllChunks());
            cluster.runMillis(100);
        }
        store.ensureRunning();
    }

    private void assertOnlyLateEditExpires(PlayerClient client) {
        cluster.waitUntil(client.getSdk()::isConnected);
        assertThat(cluster.runEdit(client, Town.changeAllChunks()).status())
                .as("status of the new edit")
                .isEqualTo(EditResult.Status.SAVED);

        Fault stall = stallLink(client);
        var result = client.getSdk().submitAsync(Town.changeAllChunks());
        cluster.runMillis(1100);
        stall.reversal().run();

        assertThat(cluster.waitForResult(result).status())
                .as("status of the late edit")
                .isEqualTo(EditResult.Status.EXPIRED);
    }

    private PlayerClient logIn(Duration maxEditAge) {
        PlayerClient client = cluster.startClient(
                1,
                ClientSettings.DEFAULTS
                        .withViewRadiusChunks(1)
                        .withMaxEditAge(maxEditAge)
                        .withEditTimeout(Duration.ofMinutes(1)));
        cluster.waitUntil(client.getSdk()::isConnected);
        cluster.saveEdit(client, Town.changeAllChunks());
        return client;
    }

    private Fault stallLink(PlayerClient client) {
        return cluster.links.blockOneWay(List.of(client.getHostId()), cluster.servers.getNodeIds(Role.GATEWAY));
    }
}
