package dev.wildhearth.simulator.player;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.cluster.edit.BanClient;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.game.Materials;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.Ban;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BanTest {
    private static final long GRIEFER_ID = 2;
    private static final Position TARGET_CHEST = Town.CHESTS.getLast();

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    private final NodeContext admin = cluster.servers.startClientHost();
    private final BanClient bans = new BanClient(admin, new PlacementClient(admin));
    private final List<Disconnect> disconnects = new ArrayList<>();

    @Test
    void banEndsTheConnectionWithinASecondAndSurvivesAPowerLoss() {
        PlayerClient griefer = logInGriefer();
        for (int index = 0; index < 50; index++) {
            griefer.getSdk()
                    .submit(Actions.grantItemsToPlayer(GRIEFER_ID, List.of(TestCluster.createStone(1)), 0, 0), _ -> {});
        }

        Duration delay = cluster.measureDuration(() -> {
            setBan(new Ban(Ban.PERMANENT, false, "theft"));
            cluster.waitUntil(griefer::isClosed);
        });
        setBan(Ban.createKick("must not replace the ban"));
        cluster.restartAfterPowerLoss();
        cluster.waitUntil(startGriefer(0)::isClosed);
        cluster.waitUntil(startGriefer(1)::isClosed);

        assertThat(delay).isLessThan(Duration.ofSeconds(1));
        assertThat(disconnects)
                .hasSize(3)
                .containsOnly(Disconnect.newBuilder()
                        .setCode(Disconnect.Code.BANNED)
                        .setMessage("theft")
                        .build());
        assertThat(setBan(null)).isTrue();
        assertThat(setBan(null)).isFalse();
        logInGriefer();
        cluster.assertInvariantsHold();
    }

    @Test
    void kickEndsTheClientAndAllowsANewLogin() {
        PlayerClient griefer = logInGriefer();

        setBan(Ban.createKick("warning"));
        cluster.waitUntil(griefer::isClosed);

        assertThat(disconnects).extracting(Disconnect::getCode).containsExactly(Disconnect.Code.KICKED);
        cluster.saveEdit(logInGriefer(), Town.installChest(TARGET_CHEST, 1, 0));
    }

    @Test
    void suspendsMachinesAcrossARestartUntilTheBanEnds() {
        Position conveyor = Town.createPosition(2, 240, 2);
        cluster.saveEdits(
                logInGriefer(),
                List.of(
                        Town.installChest(Town.CHESTS.getFirst(), 100, 0),
                        Town.installChest(TARGET_CHEST, 1, 0),
                        Actions.grantItemsToPlayer(
                                GRIEFER_ID, List.of(Actions.createItems(Materials.CONVEYOR, 1)), 0, 0),
                        Actions.placeBlock(conveyor, Materials.CONVEYOR),
                        Actions.linkMachine(conveyor, List.of(Town.CHESTS.getFirst(), TARGET_CHEST), false)));
        PlayerClient viewer = cluster.logIn(1);
        cluster.runMillis(3000);

        setBan(new Ban(admin.loop().getWallClockMillis() + 30_000, true, ""));
        cluster.runMillis(1000);
        int expectedCount = cluster.countItems(viewer, TARGET_CHEST);
        cluster.runMillis(3000);
        cluster.restartAfterPowerLoss();

        assertThat(cluster.countItems(viewer, TARGET_CHEST)).isGreaterThan(1).isEqualTo(expectedCount);
        cluster.runMillis(30_000);
        assertThat(cluster.countItems(logInGriefer(), TARGET_CHEST)).isGreaterThan(expectedCount);
        cluster.assertInvariantsHold();
    }

    @Test
    void refusesBanThatEndsBeforeTheActiveOne() {
        setBan(new Ban(Ban.PERMANENT, false, "theft"));

        assertThatThrownBy(() -> setBan(new Ban(admin.loop().getWallClockMillis() + 2000, false, "spam")))
                .hasMessageContaining("unban");

        cluster.runMillis(3000);
        cluster.waitUntil(startGriefer(0)::isClosed);
        assertThat(disconnects).extracting(Disconnect::getMessage).containsExactly("theft");
    }

    @Test
    void refusesExtensionThatResumesSuspendedMachines() {
        setBan(new Ban(admin.loop().getWallClockMillis() + 60_000, true, ""));

        assertThatThrownBy(() -> setBan(new Ban(Ban.PERMANENT, false, ""))).hasMessageContaining("machines");

        assertThat(setBan(new Ban(Ban.PERMANENT, true, ""))).isTrue();
        assertThat(setBan(null)).isTrue();
    }

    @Test
    void clocksThatAreAheadNeitherEndNorReplaceBan() {
        setBan(new Ban(admin.loop().getWallClockMillis() + 60_000, true, "theft"));
        cluster.stepWallClocks(Duration.ofDays(90));
        cluster.restartAfterPowerLoss();

        assertThat(setBan(Ban.createKick("must not replace the ban"))).isTrue();
        cluster.waitUntil(startGriefer(0)::isClosed);

        assertThat(disconnects).extracting(Disconnect::getMessage).containsExactly("theft");
        assertThat(setBan(null)).isTrue();
        cluster.stepWallClocks(Duration.ofDays(-90));
        logInGriefer();
    }

    @ParameterizedTest
    @ValueSource(ints = {-90, 90})
    void banLastsItsDurationWhateverTheClocks(int stepDays) {
        cluster.stepWallClocks(Duration.ofDays(stepDays));
        setBan(new Ban(admin.loop().getWallClockMillis() + 20_000, false, "theft"));

        cluster.runMillis(18_000);
        cluster.waitUntil(startGriefer(0)::isClosed);
        cluster.runMillis(2000);

        logInGriefer();
    }

    @Test
    void outageDelaysEndOfBan() {
        setBan(new Ban(admin.loop().getWallClockMillis() + 60_000, false, "theft"));
        cluster.servers.getNodes().forEach(ClusterNode::losePower);
        cluster.runMillis(120_000);
        cluster.restartAfterPowerLoss();

        cluster.waitUntil(startGriefer(0)::isClosed);
        long remainingMillis =
                disconnects.getFirst().getBanEndUnixMillis() - admin.loop().getWallClockMillis();
        assertThat(remainingMillis).isBetween(40_000L, 60_000L);
        cluster.runMillis(remainingMillis);
        assertThat(setBan(new Ban(admin.loop().getWallClockMillis() + 5000, false, "spam")))
                .isFalse();
        cluster.runMillis(5100);

        logInGriefer();
    }

    private boolean setBan(@Nullable Ban ban) {
        CompletableFuture<Boolean> result = bans.setBan(GRIEFER_ID, Optional.ofNullable(ban));
        cluster.waitUntil(result::isDone);
        return result.join();
    }

    private PlayerClient logInGriefer() {
        PlayerClient client = startGriefer(1);
        cluster.waitUntil(client.getSdk()::isConnected);
        return client;
    }

    private PlayerClient startGriefer(int gatewayIndex) {
        PlayerClient client = cluster.startClient(
                GRIEFER_ID,
                ClientSettings.DEFAULTS.withViewRadiusChunks(1).withInitialGatewayIndex(gatewayIndex),
                new ClientListener() {
                    @Override
                    public void onClosed(Disconnect cause) {
                        disconnects.add(cause);
                    }
                });
        client.expectBan(() -> true);
        return client;
    }
}
