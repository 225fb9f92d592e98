package dev.wildhearth.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.cluster.store.ReadProtocol;
import dev.wildhearth.cluster.store.ResourceReader;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.lock.LockSettings;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.worker.WorkerClients;
import dev.wildhearth.worker.context.WorkerSettings;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.MachineSuspensions;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Machines run although the stores answer no read or listing of some other partition. */
class UnavailablePartitionTest {
    private static final int ACTION_ID = 1000;
    private static final int MACHINE_ID = 1001;

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 100"})
    void runsMachinesOfAvailablePartitions(boolean isBanListUnavailable, int unavailableAreaCount) {
        try (var cluster = new TestCluster(
                SimulationSettings.DEFAULTS.withWorkerCount(1), (context, world) -> new ServerAssembly(context, world) {
                    @Override
                    public Server createWorker(WorkerSettings settings, LockSettings lock, RuleRegistry rules) {
                        return super.createWorker(
                                settings,
                                lock,
                                new RuleRegistry(List.<GamePlugin>of(UnavailablePartitionTest::registerRules)));
                    }

                    @Override
                    protected WorkerClients createWorkerClients() {
                        WorkerClients clients = super.createWorkerClients();
                        return new WorkerClients(
                                clients.lockSessionFactory(),
                                clients.commitStreamFactory(),
                                isBanListUnavailable
                                        ? dropBanListReads(clients.resourceReader())
                                        : clients.resourceReader(),
                                new IncompleteIndex(clients.machineIndex(), unavailableAreaCount),
                                clients.placement());
                    }
                })) {
            cluster.saveEdit(
                    cluster.logIn(PlayerTransport.FIRST_ORDINARY_PLAYER_ID), PluginAssembly.createAction(ACTION_ID, 0));

            cluster.runMillis(5000);

            assertThat(cluster.servers.sumMetric("machine_steps_total", "outcome", "idle"))
                    .isPositive();
        }
    }

    private static void registerRules(GameRegistry registry) {
        var machine = new Machine(MACHINE_ID, "test", new Machine.Schedule(10, 0), PluginAssembly.encodePayload(0));
        registry.addAction(
                ACTION_ID,
                PluginAssembly.createRule(
                        (_, _) -> {},
                        (_, transaction) -> transaction.setMachine(new BlockPosition(40, 220, 40), machine)));
        registry.addMachine(MACHINE_ID, PluginAssembly.createRule((_, _) -> {}, (_, _) -> {}));
    }

    private static ResourceReader dropBanListReads(ResourceReader reader) {
        return new ResourceReader() {
            @Override
            public Runnable readImage(
                    ReadProtocol.ReadResource query, long minPosition, Consumer<ReadProtocol.Image> callback) {
                return query.resourceId().equals(MachineSuspensions.RESOURCE_ID)
                        ? () -> {}
                        : reader.readImage(query, minPosition, callback);
            }

            @Override
            public boolean isConnected() {
                return reader.isConnected();
            }
        };
    }

    /** Announces further areas, whose listings it never answers. */
    private record IncompleteIndex(MachineIndex index, List<AreaId> unavailableAreas) implements MachineIndex {
        IncompleteIndex(MachineIndex index, int areaCount) {
            this(
                    index,
                    IntStream.rangeClosed(1, areaCount)
                            .mapToObj(areaX -> AreaId.ofChunk(ResourceId.ofChunk(areaX * AreaId.SIDE_CHUNKS, 1000)))
                            .toList());
        }

        @Override
        public void watchAreas(MachineIndex.Listener listener) {
            unavailableAreas.forEach(areaId -> listener.onAreaChanged(areaId, 0));
            index.watchAreas(listener);
        }

        @Override
        public void listMachines(
                AreaId areaId,
                List<MachineIndex.KnownChunk> knownChunks,
                long minPosition,
                Consumer<MachineIndex.Listing> callback) {
            if (!unavailableAreas.contains(areaId)) {
                index.listMachines(areaId, knownChunks, minPosition, callback);
            }
        }
    }
}
