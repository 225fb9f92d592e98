package dev.wildhearth.simulator.workload;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.EntityPlugin;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The part of a {@link Workload} that uses the {@link EntityPlugin}. It draws from a random source of its own. */
public final class EntityWorkload {
    private static final double SEED_PROBABILITY = 0.5;
    private static final int MAX_TARGET_COUNT = 8;

    private final SimulatedCluster cluster;
    private final Choices choices;
    private final EntityPlugin plugin = new EntityPlugin();

    /** The entities that some player has seen, and has not seen removed. */
    private final List<EntityPlugin.Target> targets = new ArrayList<>();

    private EntityWorkload(SimulatedCluster cluster, Choices choices) {
        this.cluster = cluster;
        this.choices = choices;
        cluster.addPlugin(plugin);
        cluster.getTrace().addCount("seeds_with_entities", 1);
    }

    /** Decides whether a seed has entities. No node of {@code cluster} may have started. */
    public static Optional<EntityWorkload> drawWorkload(SimulatedCluster cluster) {
        var choices = new Choices(new SplittableRandom(
                HashCommon.murmurHash3(cluster.getSimulation().getSeed() + 1)));
        return choices.drawEvent(SEED_PROBABILITY)
                ? Optional.of(new EntityWorkload(cluster, choices))
                : Optional.empty();
    }

    void runStep(PlayerClient client) {
        List<EntityPlugin.Operation> operations = List.of(EntityPlugin.Operation.values());
        submitCommand(
                client,
                choices.drawElement(
                        targets.isEmpty()
                                ? operations.subList(0, 2)
                                : operations.subList(targets.size() < MAX_TARGET_COUNT ? 0 : 2, operations.size())),
                _ -> {});
    }

    /** Requires that a mob near {@code client} steps and crosses a border, and then stops the mobs. */
    void checkProgress(Supplier<PlayerClient> client) {
        long initialStepCount = countSavedEdits("entity_step");
        long initialCrossingCount = countSavedEdits("entity_crossing");
        var hasMob = new AtomicBoolean();
        cluster.waitUntil(
                () -> {
                    client.get().getSdk().moveTo(Town.WORKING_POSITION);
                    if (!hasMob.get() && client.get().getSdk().getPendingEditCount() == 0) {
                        submitCommand(
                                client.get(), EntityPlugin.Operation.SPAWN_MOB, result -> hasMob.set(result.isSaved()));
                    }
                    return hasMob.get()
                            && countSavedEdits("entity_step") > initialStepCount
                            && countSavedEdits("entity_crossing") > initialCrossingCount;
                },
                () -> "no mob steps and crosses a border: hasMob=" + hasMob);
        plugin.stopMobs();
    }

    private void submitCommand(PlayerClient client, EntityPlugin.Operation operation, Consumer<EditResult> callback) {
        EntityPlugin.Target target = targets.isEmpty() ? EntityPlugin.Target.NONE : choices.drawElement(targets);
        Action action = new EntityPlugin.Command(
                        operation, target, choices.random().nextLong())
                .toAction(choices.drawElement(Town.ALL_CHESTS));
        client.getSdk().submit(action, result -> {
            if (result.isSaved()) {
                cluster.getTrace().addCount("saved.entity." + operation, 1);
                EntityPlugin.Target reply = EntityPlugin.Target.decodeReply(result.payload());
                targets.removeIf(known -> known.entityId() == reply.entityId());
                if (operation != EntityPlugin.Operation.REMOVE && operation != EntityPlugin.Operation.REMOVE_NEAREST) {
                    targets.add(reply);
                }
            } else if (result.reason().startsWith("no entity:")) {
                targets.remove(target);
            } else if (result.reason().contains("feature=entities")) {
                cluster.getTrace().addCount("refused.entity_before_finalization", 1);
            } else if (result.reason().matches("(rule failed|items are not conserved|entity exists twice).*")) {
                throw new AssertionError(
                        "an entity's edit has failed: operation=%s reason=%s".formatted(operation, result.reason()));
            }
            callback.accept(result);
        });
    }

    private long countSavedEdits(String label) {
        return cluster.sumMetric("machine_steps_total", "label", label, "outcome", "saved");
    }
}
