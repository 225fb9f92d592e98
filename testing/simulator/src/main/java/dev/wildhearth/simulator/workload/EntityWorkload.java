package dev.wildhearth.simulator.workload;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.VisibleEntity;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.EntityPlugin;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.world.BlockPosition;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The part of a {@link Workload} that uses the {@link EntityPlugin}. It draws from a random source of its own. */
public final class EntityWorkload {
    private static final double SEED_PROBABILITY = 0.5;
    private static final double BAN_PROBABILITY = 0.01;
    private static final double DEPLOYMENT_PROBABILITY = 0.02;
    private static final double CONTAINER_PROBABILITY = 0.8;
    private static final int MAX_TARGET_COUNT = 8;

    /** Longer than the longest motion. */
    private static final Duration ARRIVAL_TIME = Duration.ofSeconds(5);

    private final SimulatedCluster cluster;
    private final Choices choices;
    private final boolean hasUndos;
    private final EntityOperator operator;
    private final EntityPlugin plugin = new EntityPlugin();

    /** The entities that some player has seen, and has not seen removed. */
    private final List<EntityPlugin.Target> targets = new ArrayList<>();

    /** The entities that some edit may have sent away from the four chunks at the center, which every view includes. */
    private final Set<Long> travelerIds = new HashSet<>();

    private final Map<PlayerClient, EntityObserver> observers = new LinkedHashMap<>();

    private EntityWorkload(SimulatedCluster cluster, Choices choices, boolean hasUndos) {
        this.hasUndos = hasUndos;
        this.cluster = cluster;
        this.choices = choices;
        cluster.setVersionedPlugin(plugin::createVersion);
        operator = new EntityOperator(cluster, choices);
        cluster.getTrace().addCount("seeds_with_entities", 1);
    }

    /** Returns a workload for a run in which undos remove and restore entities. No node of {@code cluster} may have started. */
    public static EntityWorkload createForUndos(SimulatedCluster cluster) {
        return new EntityWorkload(cluster, cluster.getChoices(), true);
    }

    /** Decides whether a seed has entities. No node of {@code cluster} may have started. */
    public static Optional<EntityWorkload> drawWorkload(SimulatedCluster cluster) {
        var choices = new Choices(new SplittableRandom(
                HashCommon.murmurHash3(cluster.getSimulation().getSeed() + 1)));
        return choices.drawEvent(SEED_PROBABILITY)
                ? Optional.of(new EntityWorkload(cluster, choices, false))
                : Optional.empty();
    }

    /** Starts a client that also shows entities. Its view must have a radius of 1. */
    PlayerClient startObserver(Function<ClientListener, PlayerClient> clientFactory) {
        var observer = new EntityObserver(cluster);
        PlayerClient client = clientFactory.apply(observer);
        observers.put(client, observer);
        return client;
    }

    /** Requires that no client has lost an entity that stayed at the center, and that each open one shows what is stored. */
    void checkViews() {
        cluster.getSimulation().runFor(ARRIVAL_TIME);
        StoredEntities stored = StoredEntities.readNearCenter(cluster);
        Map<Long, VisibleEntity> storedEntities = stored.entities();
        cluster.waitUntil(
                () -> observers.values().stream().noneMatch(EntityObserver::isReloading),
                () -> "clients keep logging in or reloading chunks");
        observers.forEach((client, observer) -> {
            List<Long> lostIds = observer.getLostIds().stream()
                    .filter(id -> storedEntities.containsKey(id) && !travelerIds.contains(id))
                    .toList();
            if (!lostIds.isEmpty() && !hasUndos) {
                throw new AssertionError(
                        "a frame has omitted entities: client=%s entityIds=%s".formatted(client, lostIds));
            }
            if (!client.isClosed()) {
                Position position = client.getSdk().getPosition().orElseThrow();
                var expectedEntities = new HashMap<>(storedEntities);
                expectedEntities
                        .values()
                        .removeIf(entity ->
                                Math.abs(entity.chunkId().getChunkX() - position.getX() / BlockPosition.CHUNK_SIDE) > 1
                                        || Math.abs(entity.chunkId().getChunkZ()
                                                        - position.getZ() / BlockPosition.CHUNK_SIDE)
                                                > 1);
                if (!observer.getEntities().equals(expectedEntities)) {
                    throw new AssertionError(
                            "a view's entities differ from the stored ones: client=%s expected=%s actual=%s"
                                    .formatted(client, expectedEntities, observer.getEntities()));
                }
                cluster.getTrace().addCount("checked.visible_entity_count", expectedEntities.size());
                observer.checkFinalView(client, stored);
            }
        });
    }

    /** Faults and players must have stopped. */
    public void finishOperations() {
        operator.finishOperations();
    }

    boolean wasBanned(long playerId) {
        return operator.wasBanned(playerId);
    }

    public void stopMobs() {
        plugin.stopMobs();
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
        EntityObserver observer = observers.get(client);
        if (observer != null && !observer.getEntities().isEmpty() && choices.drawEvent(CONTAINER_PROBABILITY)) {
            observer.toggleContainer(
                    client,
                    choices.drawElement(List.copyOf(observer.getEntities().keySet())));
        }
        if (!client.isAdmin() && choices.drawEvent(BAN_PROBABILITY)) {
            operator.banPlayer(client.getPlayerId());
        }
        if (choices.drawEvent(DEPLOYMENT_PROBABILITY)) {
            operator.deployNextVersion();
        }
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
                        submitCommand(client.get(), EntityPlugin.Operation.SPAWN_MOB, result -> {
                            hasMob.set(result.isSaved());
                            if (result.reason().startsWith("quota exceeded")) {
                                submitCommand(client.get(), EntityPlugin.Operation.REMOVE_NEAREST, _ -> {});
                            }
                        });
                    }
                    return hasMob.get()
                            && countSavedEdits("entity_step") > initialStepCount
                            && countSavedEdits("entity_crossing") > initialCrossingCount;
                },
                () -> "no mob steps and crosses a border: hasMob=" + hasMob);
        stopMobs();
    }

    private void submitCommand(PlayerClient client, EntityPlugin.Operation operation, Consumer<EditResult> callback) {
        EntityPlugin.Target target = targets.isEmpty() ? EntityPlugin.Target.NONE : choices.drawElement(targets);
        Action action = new EntityPlugin.Command(
                        operation, target, choices.random().nextLong())
                .toAction(choices.drawElement(Town.ALL_CHESTS));
        if (operation == EntityPlugin.Operation.PUSH || operation == EntityPlugin.Operation.TELEPORT) {
            travelerIds.add(target.entityId());
        }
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
            } else if (result.reason().matches("quota exceeded: (player|chunk)Entities.*")) {
                cluster.getTrace().addCount("refused.entity_quota", 1);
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
