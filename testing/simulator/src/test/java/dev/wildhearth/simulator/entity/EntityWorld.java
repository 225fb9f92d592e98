package dev.wildhearth.simulator.entity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.Entity;
import dev.wildhearth.api.EntityRule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.checker.Invariant;
import dev.wildhearth.client.Actions;
import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.List;

/** A {@link ScriptedWorld} with carts and mobs, whose stored entities a test can read without any lease. */
final class EntityWorld implements AutoCloseable {
    static final int CART = 1;
    static final int MOB = 2;
    static final int MOB_RULE_ID = 6000;
    static final int Y = 240;

    /** Where an entity is stored. */
    record StoredEntity(ResourceId chunkId, EntityState state, long goldCount) {}

    final ScriptedWorld script;
    final TestCluster cluster;
    EntityRule mobRule = (_, _) -> {};

    EntityWorld() {
        script = new ScriptedWorld(
                SimulationSettings.DEFAULTS,
                registry -> registry.addEntityRule(
                        MOB_RULE_ID, MOB, 10, 32, (mob, transaction) -> mobRule.stepEntity(mob, transaction)));
        cluster = script.cluster;
    }

    /** All entities of these tests stay in the row of chunks at z = 31, which is far from where players start. */
    static EntityPosition createPosition(double x) {
        return EntityPosition.ofBlocks(x, Y, 500.5);
    }

    static BlockPosition createHint(double x) {
        return createPosition(x).toBlockPosition();
    }

    static Entity spawnCart(Transaction transaction, double x) {
        Entity cart = transaction.spawnEntity(CART, createPosition(x));
        cart.createContainer(new ContainerSpec(4, 64, ContainerSpec.NO_OWNER));
        cart.getData().setValue("name", new byte[] {7});
        return cart;
    }

    /** Returns the id of a new cart that belongs to nobody. */
    long createCart(double x, int goldCount) {
        return script.runQuery(transaction -> {
            Entity cart = spawnCart(transaction, x);
            ScriptedWorld.createItems(transaction, cart.getContainer(), ScriptedWorld.GOLD, goldCount);
            return cart.getId();
        });
    }

    /** Logs a player in, and moves that player to {@code x}. */
    PlayerClient startVisitor(long playerId, double x) {
        PlayerClient client = cluster.logIn(playerId);
        moveVisitor(client, x);
        return client;
    }

    void moveVisitor(PlayerClient client, double x) {
        client.getSdk().moveTo(Actions.createPosition((int) x, Y, 500));
        cluster.runMillis(1000);
    }

    List<StoredEntity> readEntities() {
        var entities = new ArrayList<StoredEntity>();
        for (int chunkX = 0; chunkX < SimulationSettings.WORLD_SIDE_CHUNKS; chunkX++) {
            var chunk = (Chunk) script.operator.readResource(ResourceId.ofChunk(chunkX, 31));
            chunk.getEntities().asMap().forEach((key, state) -> {
                Container container = chunk.getContainer(key);
                long goldCount = container == null
                        ? 0
                        : container.getSlots().stream()
                                .mapToLong(ItemStack::count)
                                .sum();
                entities.add(new StoredEntity(chunk.getId(), state, goldCount));
            });
        }
        return entities;
    }

    StoredEntity readOnlyEntity() {
        List<StoredEntity> entities = readEntities();
        assertThat(entities).hasSize(1);
        return entities.getFirst();
    }

    long countEdits(String label, String outcome) {
        return cluster.servers.sumMetric("machine_steps_total", "label", label, "outcome", outcome);
    }

    /** The checker has no definition of the items that a script creates, so only the entities' invariants are checked. */
    void assertEntityInvariantsHold() {
        assertThat(cluster.verifyRun().violations())
                .filteredOn(violation -> violation.invariant() != Invariant.ITEM_CONSERVATION
                        && !violation.message().contains("ruleId=5000"))
                .isEmpty();
    }

    @Override
    public void close() {
        script.close();
    }
}
