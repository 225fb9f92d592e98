package dev.wildhearth.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.engine.RuleOutput;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.world.Audience;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.TransientMessage;
import org.junit.jupiter.api.Test;

/** The messages of many machine steps are published together when a stalled commit log continues. */
class MessageBurstTest {
    private static final int ACTION_ID = 1000;
    private static final int MACHINE_ID = 1001;
    private static final int MACHINE_COUNT = 1500;

    @Test
    void workerSurvivesMessagesBeyondTransportLimit() {
        try (TestCluster cluster = PluginAssembly.startCluster(
                SimulationSettings.DEFAULTS.withWorkerCount(1), MessageBurstTest::registerRules)) {
            PlayerClient player = cluster.logIn(1);
            cluster.saveEdit(player, PluginAssembly.createAction(ACTION_ID, MACHINE_COUNT));
            Fault stall = cluster.links.blockOneWay(
                    cluster.servers.getNodeIds(Role.COMMITLOG), cluster.servers.getNodeIds(Role.WORKER));
            cluster.runMillis(800);
            stall.reversal().run();

            cluster.waitUntil(
                    () -> cluster.servers.sumMetric("machine_steps_total", "outcome", "saved") == MACHINE_COUNT);
            cluster.runMillis(1000);

            assertThat(cluster.servers.sumMetric("gateway_dropped_messages_total"))
                    .isPositive();
            cluster.saveEdit(player, PluginAssembly.createAction(ACTION_ID, 0));
        }
    }

    private static void registerRules(GameRegistry registry) {
        var machine = new Machine(MACHINE_ID, "test", new Machine.Schedule(10, 0), PluginAssembly.encodePayload(0));
        registry.addAction(ACTION_ID, PluginAssembly.createRule((_, _) -> {}, (machineCount, transaction) -> {
            for (int index = 0; index < machineCount; index++) {
                transaction.setMachine(BlockPosition.ofBlockIndex(ResourceId.ofChunk(1, 1), index), machine);
            }
        }));
        registry.addMachine(MACHINE_ID, PluginAssembly.createRule((_, _) -> {}, (_, transaction) -> {
            transaction.removeMachine(transaction.getMachinePosition());
            for (int index = 0; index < RuleOutput.MAX_MESSAGE_COUNT; index++) {
                transaction.sendMessage(Audience.ofPlayer(2), "test", new byte[TransientMessage.MAX_PAYLOAD_BYTES]);
            }
        }));
    }
}
