package dev.wildhearth.commitlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowFeedTest {
    @Test
    void deliversRecordThatTakesLongerThanSilenceTimeout() {
        var cluster = new LogCluster(1, 3);
        var worker = new ScriptedWorker(cluster);
        ScriptedWorker.Lease lease = worker.acquireLease(ResourceId.ofPlayer(1));
        MemoryStore store = cluster.stores.getFirst();
        store.node.crash();
        assertThat(worker.commitWrite(lease, 0, 100_000)).isTrue();
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.replicas.forEach(replica ->
                cluster.simulation.getNetwork().getUplink(replica.getId()).setBandwidth(70_000));
        store.startProcess();
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(store.getEvents(0)).hasSize(1);
    }
}
