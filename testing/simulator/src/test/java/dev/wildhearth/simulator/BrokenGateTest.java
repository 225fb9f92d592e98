package dev.wildhearth.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.codec.VersionGate;
import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.upgrade.Finalizer;
import dev.wildhearth.runtime.upgrade.VersionProtocol;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.cluster.UpgradeOperator;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Breaks one rule of the cluster version on every node, and expects the simulator to notice. */
class BrokenGateTest {
    private static final int MAX_SEED_COUNT = 20;

    @Test
    void detectsActivationAtPreparation() {
        assertThatNoException().isThrownBy(() -> prepareWhileNodeIsDown(_ -> {}));
        assertThatThrownBy(() -> prepareWhileNodeIsDown(node -> {
                    ClusterVersion version = node.network().getClusterVersion();
                    activateVersion(version, version.getPreparedVersion());
                }))
                .hasMessageContaining("unpreparedIds=[chunkstore-0]");
    }

    @Test
    void detectsActivationWithoutFinalization() {
        assertFailure("others have not prepared", node -> {
            ClusterVersion version = node.network().getClusterVersion();
            activateVersion(version, version.getAnnouncement().release().maxClusterVersion());
        });
    }

    @Test
    void detectsSenderThatIgnoresTheVersion() {
        assertFailure(
                "needs a higher cluster version",
                _ -> VersionGate.requireVersion(UpgradeOperator.TARGET_VERSION, "addition"));
    }

    /** The node fails between the check and the preparation. */
    private static void prepareWhileNodeIsDown(Consumer<NodeContext> periodicDefect) {
        var simulation = new Simulation(1);
        simulation.setDefaultRelease(UpgradeOperator.NEW_RELEASE);
        var cluster = new SimulatedCluster(
                simulation, SimulationSettings.DEFAULTS, addDefect(periodicDefect), UpgradeOperator.INITIAL_VERSION);
        var _ = new UpgradeOperator(cluster);
        cluster.getNodes().forEach(node -> node.getMachine().setRelease(UpgradeOperator.NEW_RELEASE));
        cluster.startNodes();
        cluster.getNodes(Role.CHUNKSTORE).getFirst().crashProcess();
        var _ = new Finalizer(cluster.getAdminContext(), UpgradeOperator.TARGET_VERSION)
                .executeStep(VersionProtocol.Step.PREPARE);
        simulation.runFor(Duration.ofSeconds(1));
    }

    private static BiFunction<NodeContext, WorldSettings, ServerAssembly> addDefect(
            Consumer<NodeContext> periodicDefect) {
        return (node, world) -> {
            node.loop().scheduleRepeating(Duration.ofMillis(20), () -> periodicDefect.accept(node));
            return new ServerAssembly(node, world);
        };
    }

    private static void activateVersion(ClusterVersion clusterVersion, int version) {
        try {
            clusterVersion.activateVersion(version);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void assertFailure(String expectedMessage, Consumer<NodeContext> periodicDefect) {
        Optional<Throwable> firstFailure = LongStream.iterate(0, seed -> seed + 1)
                .filter(SeedRun::hasUpgrade)
                .limit(MAX_SEED_COUNT)
                .mapToObj(seed -> new SeedRun(seed, addDefect(periodicDefect)).runToCompletion())
                .flatMap(result -> result.failure().stream())
                .findFirst();

        assertThat(firstFailure)
                .hasValueSatisfying(failure -> assertThat(failure).hasMessageContaining(expectedMessage));
    }
}
