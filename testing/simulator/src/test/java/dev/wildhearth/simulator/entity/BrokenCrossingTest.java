package dev.wildhearth.simulator.entity;

import static dev.wildhearth.simulator.entity.EntityWorld.createPosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.checker.CheckResult;
import dev.wildhearth.checker.Invariant;
import dev.wildhearth.cluster.log.Batch;
import dev.wildhearth.cluster.log.CommitStream;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.Proxies;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.worker.WorkerClients;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Workers save only one half of a crossing, which the checker must find in the evidence of the real stores. */
class BrokenCrossingTest {
    private static final int ACTION_ID = 2000;
    private static final GamePlugin PLUGIN = registry -> registry.addAction(
            ACTION_ID,
            PluginAssembly.createRule(
                    (_, _) -> {},
                    (_, transaction) -> transaction
                            .spawnEntity(EntityWorld.CART, createPosition(110))
                            .moveTo(createPosition(114), 8)));

    @Test
    void acceptsAWholeCrossing() {
        CheckResult result = runCrossing(_ -> false);
        assertThat(result.violations()).isEmpty();
        assertThat(result.statistics()).containsEntry("entity_count", 1L).containsEntry("entity_crossing_count", 1L);
    }

    @Test
    void detectsADuplicatedEntity() {
        assertThat(runCrossing(set -> set.entity().isEmpty()).violationCounts())
                .containsKey(Invariant.ENTITY_UNIQUENESS);
    }

    @Test
    void detectsALostEntity() {
        assertThat(runCrossing(set -> set.entity().isPresent()).violations())
                .anyMatch(violation -> violation.message().contains("crossing does not move one entity"));
    }

    private static CheckResult runCrossing(Predicate<Mutation.SetEntity> isDropped) {
        try (var cluster = new TestCluster(
                SimulationSettings.DEFAULTS, (node, settings) -> new PluginAssembly(node, settings, PLUGIN) {
                    @Override
                    protected WorkerClients createWorkerClients() {
                        WorkerClients clients = super.createWorkerClients();
                        return new WorkerClients(
                                clients.lockSessionFactory(),
                                clients.commitStreamFactory().andThen(stream -> dropMutations(stream, isDropped)),
                                clients.resourceReader(),
                                clients.machineIndex(),
                                clients.placement());
                    }
                })) {
            cluster.saveEdit(cluster.logIn(1), PluginAssembly.createAction(ACTION_ID, 0));
            cluster.runMillis(1000);
            return cluster.verifyRun();
        }
    }

    private static CommitStream dropMutations(CommitStream stream, Predicate<Mutation.SetEntity> isDropped) {
        return Proxies.replaceVoidMethod(CommitStream.class, stream, "submitBatch", arguments -> {
            var batch = (Batch) arguments[0];
            stream.submitBatch(new Batch(
                    batch.wallClockMillis(),
                    batch.guards(),
                    batch.partitions().stream()
                            .map(partition -> new Batch.PartitionDeltas(
                                    partition.partition(), rewriteDeltas(partition.deltas(), isDropped)))
                            .toList()));
        });
    }

    private static byte[] rewriteDeltas(byte[] deltas, Predicate<Mutation.SetEntity> isDropped) {
        var writer = new ByteWriter();
        for (var reader = new ByteReader(deltas); reader.hasRemaining(); ) {
            ResourceDelta delta = ResourceDelta.CODEC.read(reader);
            boolean isCrossing = delta.cause().ruleId() == ResourceDelta.Cause.CROSSING_RULE_ID;
            List<Mutation> mutations = delta.mutations().stream()
                    .filter(mutation ->
                            !(isCrossing && mutation instanceof Mutation.SetEntity set && isDropped.test(set)))
                    .toList();
            ResourceDelta.CODEC.write(
                    writer,
                    new ResourceDelta(delta.resourceId(), delta.version(), delta.token(), delta.cause(), mutations));
        }
        return writer.toByteArray();
    }
}
