package dev.wildhearth.simulator.player;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.fault.DiskDamage;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import org.junit.jupiter.api.Test;

/** All disks return to a state before a player's first login. */
class DiscardedLoginTest {
    @Test
    void refusesResumeWithoutReportingKick() {
        try (var cluster = new TestCluster()) {
            cluster.logIn(2);
            cluster.runMillis(10_000);
            var disks = new DiskDamage(cluster.servers);
            PlayerClient player = cluster.logIn(1);

            cluster.servers.getNodes().forEach(disks::rollBackDisk);
            cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);

            assertThat(cluster.runEdit(player, Town.changeAllChunks()).reason()).contains("log in with a new client");
        }
    }
}
