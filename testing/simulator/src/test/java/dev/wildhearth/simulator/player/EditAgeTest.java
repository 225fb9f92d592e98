package dev.wildhearth.simulator.player;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An edit expires at its maximum age, and not earlier, under wrong wall clocks and across restarts. */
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
    @CsvSource({"5,SAVED", "40,EXPIRED"})
    void completeOutageCountsTowardsAge(int outageSeconds, EditResult.Status expected) {
        assertThat(submitDuringOutage(Duration.ofSeconds(outageSeconds), Duration.ZERO))
                .isEqualTo(expected);
    }

    @Test
    @KnownBug(id = "client-55", failure = "status of the late edit")
    void completeOutageCountsAlsoIfWallClocksAreSetBack() {
        assertThat(submitDuringOutage(Duration.ofSeconds(40), Duration.ofMinutes(-1)))
                .as("status of the late edit")
                .isEqualTo(EditResult.Status.EXPIRED);
    }

    private EditResult.Status submitDuringOutage(Duration outage, Duration wallClockStep) {
        PlayerClient client = logIn(Duration.ofSeconds(30));
        cluster.servers.getNodes().forEach(ClusterNode::losePower);
        var result = client.getSdk().submitAsync(Town.changeAllChunks());
        cluster.stepWallClocks(wallClockStep);
        cluster.runMillis(outage.toMillis());
        cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);
        return cluster.waitForResult(result).status();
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
