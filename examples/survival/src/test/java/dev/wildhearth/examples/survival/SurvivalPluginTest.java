package dev.wildhearth.examples.survival;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.engine.Quotas;
import dev.wildhearth.engine.TestWorld;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Outcome;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Everything stands on a platform above the terrain, from x = 0 to 99 and z = 0 to 39. */
class SurvivalPluginTest {
    private static final int Y = 230;
    private static final int HORDE_SIZE = 12;
    private static final ItemStack GOLD = ItemStack.of(NaturalBlocks.GOLD_ORE, 7);

    private TestWorld world = createWorld(Quotas.DEFAULTS);

    @Test
    void givesADropToExactlyOnePlayer() {
        world.giveItems(1, GOLD);
        long dropId = spawnEntity(createPlayer(1, 10), SurvivalPlugin.DROP_ACTION_ID, 0);
        assertThat(runOnEntity(createPlayer(2, 19), SurvivalPlugin.PICK_UP_ACTION_ID, dropId, 10, 0)
                        .reason())
                .startsWith("out of reach");
        assertThat(runOnEntity(createPlayer(2, 12), SurvivalPlugin.PICK_UP_ACTION_ID, dropId, 10, 0))
                .isEqualTo(Outcome.SAVED);
        assertThat(runOnEntity(createPlayer(3, 12), SurvivalPlugin.PICK_UP_ACTION_ID, dropId, 10, 0)
                        .reason())
                .startsWith("no entity");
        assertThat(LongStream.of(1, 2, 3).map(playerId -> world.countPlayerItems(playerId, GOLD.type())))
                .containsExactly(0L, 7L, 0L);
    }

    @Test
    void dropsOneItemOfAStack() {
        world.giveItems(1, GOLD);

        long dropId = spawnEntity(createPlayer(1, 10), SurvivalPlugin.DROP_ONE_ACTION_ID, 0);

        assertThat(world.<Long>queryEntity(dropId, drop -> drop.getContainer().countItems(GOLD)))
                .isOne();
        assertThat(world.countPlayerItems(1, GOLD.type())).isEqualTo(6);
    }

    @Test
    void expiresADrop() {
        world.giveItems(1, GOLD);
        spawnEntity(createPlayer(1, 10), SurvivalPlugin.DROP_ACTION_ID, 0);
        world.advanceTicks(Drops.LIFETIME_TICKS - 1);
        assertThat(world.listEntities()).hasSize(1);
        world.advanceTicks(200);
        assertThat(world.listEntities()).isEmpty();
    }

    @Test
    void killsAPlayerWhoSendsNoEditAndDropsHalfTheInventory() {
        Actor home = createPlayer(1, 90);
        world.logIn(home);
        world.giveItems(1, GOLD);
        spawnHorde(10);
        world.setPlayerPosition(1, createPosition(20));
        world.advanceTicks(80);
        assertThat(readHealth(1)).isBetween(1L, Health.MAX_HEALTH - 1L);
        assertThat(world.advanceTicks(240)).containsOnly(Outcome.SAVED);
        assertThat(world.findTeleportDestination(1)).contains(home.position());
        assertThat(readHealth(1)).isEqualTo(Health.MAX_HEALTH);
        long dropId = world.listEntities().getLast().id();
        assertThat(world.<Long>queryEntity(dropId, drop -> drop.getContainer().countItems(GOLD)))
                .isEqualTo(4);
        assertThat(world.countPlayerItems(1, GOLD.type())).isEqualTo(3);
    }

    @Test
    void killsAPlayerInAChunkThatIsFullOfEntities() {
        world = createWorld(Quotas.DEFAULTS.withEntities(HORDE_SIZE, HORDE_SIZE));
        world.logIn(createPlayer(1, 90));
        world.giveItems(1, GOLD);
        for (int index = 0; index < HORDE_SIZE; index++) {
            world.giveItems(2, GOLD);
            spawnEntity(createPlayer(2, 10), SurvivalPlugin.DROP_ACTION_ID, 0);
        }
        spawnHorde(17);
        world.setPlayerPosition(1, createPosition(10));
        world.advanceTicks(240);
        assertThat(world.findTeleportDestination(1)).isPresent();
        assertThat(world.countPlayerItems(1, GOLD.type())).isEqualTo(7);
    }

    @Test
    void regeneratesMoreThanOneZombieTakes() {
        spawnZombie(10);
        world.logIn(createPlayer(1, 11));

        world.advanceTicks(20 * Zombies.CALM_TICKS);

        assertThat(readHealth(1)).isEqualTo(Health.MAX_HEALTH - 2);
        assertThat(world.findTeleportDestination(1)).isEmpty();
    }

    @Test
    void keepsAZombieNearItsHome() {
        long zombieId = spawnZombie(10);
        world.logIn(createPlayer(1, 27));

        world.advanceTicks(4000);

        assertThat(world.getEntityPosition(zombieId).toBlockPosition().x()).isBetween(2, 18);
        assertThat(readHealth(1)).isEqualTo(Health.MAX_HEALTH);
    }

    @Test
    void stopsAZombieAtAWall() {
        world.update(transaction -> IntStream.range(0, 80)
                .forEach(index ->
                        transaction.setBlock(new BlockPosition(15, Y + index % 2, index / 2), NaturalBlocks.STONE)));
        long zombieId = spawnZombie(10);
        world.logIn(createPlayer(1, 20));
        world.advanceTicks(200);
        assertThat(world.getEntityPosition(zombieId).toBlockPosition()).isEqualTo(createPosition(14));
        assertThat(readHealth(1)).isEqualTo(Health.MAX_HEALTH);
    }

    @Test
    void dropsLootAfterEnoughAttacksAtTheAllowedRate() {
        long zombieId = spawnZombie(10);
        Actor fighter = createPlayer(1, 11);
        assertThat(runOnEntity(fighter, SurvivalPlugin.PICK_UP_ACTION_ID, zombieId, 10, 0)
                        .reason())
                .startsWith("wrong type");
        assertThat(runOnEntity(fighter, SurvivalPlugin.ATTACK_ACTION_ID, zombieId, 10, 0))
                .isEqualTo(Outcome.SAVED);
        assertThat(runOnEntity(fighter, SurvivalPlugin.ATTACK_ACTION_ID, zombieId, 10, 0)
                        .reason())
                .isEqualTo("attack is too early");
        world.advanceTicks(10);
        assertThat(runOnEntity(fighter, SurvivalPlugin.ATTACK_ACTION_ID, zombieId, 10, 0))
                .isEqualTo(Outcome.SAVED);
        assertThat(runOnEntity(
                        fighter,
                        SurvivalPlugin.PICK_UP_ACTION_ID,
                        world.listEntities().getFirst().id(),
                        10,
                        0))
                .isEqualTo(Outcome.SAVED);
        assertThat(world.countPlayerItems(1, SurvivalPlugin.BONE)).isEqualTo(1);
        assertThat(world.listEntities())
                .singleElement()
                .matches(successor -> successor.type() == Zombies.TYPE && successor.id() != zombieId);
    }

    @Test
    void loadsACartThatRollsOverAStep() {
        world.update(transaction -> transaction.setBlock(createPosition(25), NaturalBlocks.STONE));
        world.giveItems(1, ItemStack.of(NaturalBlocks.LOG, 5));
        long cartId = spawnEntity(createPlayer(1, 10), SurvivalPlugin.BUILD_CART_ACTION_ID, 0);
        assertThat(runOnEntity(createPlayer(1, 10), SurvivalPlugin.PUSH_CART_ACTION_ID, cartId, 10, 0))
                .isEqualTo(Outcome.SAVED);
        world.advanceTicks(40);
        world.giveItems(1, GOLD);
        assertThat(runOnEntity(createPlayer(1, 20), SurvivalPlugin.DEPOSIT_ACTION_ID, cartId, 10, 0))
                .isEqualTo(Outcome.SAVED);
        world.advanceTicks(200);
        assertThat(world.getEntityPosition(cartId).toBlockPosition()).isEqualTo(createPosition(42));
        assertThat(runOnEntity(createPlayer(2, 42), SurvivalPlugin.WITHDRAW_ACTION_ID, cartId, 42, -1)
                        .reason())
                .startsWith("slot is empty");
        assertThat(runOnEntity(createPlayer(2, 42), SurvivalPlugin.WITHDRAW_ACTION_ID, cartId, 42, 0))
                .isEqualTo(Outcome.SAVED);
        assertThat(world.countPlayerItems(2, GOLD.type())).isEqualTo(7);
    }

    @Test
    void returnsADismantledCartAndItsContentsOnlyToItsOwner() {
        Actor owner = createPlayer(1, 10);
        world.giveItems(1, ItemStack.of(NaturalBlocks.LOG, 5));
        long cartId = spawnEntity(owner, SurvivalPlugin.BUILD_CART_ACTION_ID, 0);
        world.giveItems(1, GOLD);
        assertThat(runOnEntity(owner, SurvivalPlugin.DEPOSIT_ACTION_ID, cartId, 10, 0))
                .isEqualTo(Outcome.SAVED);

        assertThat(runOnEntity(createPlayer(2, 10), SurvivalPlugin.DISMANTLE_CART_ACTION_ID, cartId, 10, 0)
                        .reason())
                .startsWith("missing permission");
        assertThat(runOnEntity(owner, SurvivalPlugin.DISMANTLE_CART_ACTION_ID, cartId, 10, 0))
                .isEqualTo(Outcome.SAVED);

        assertThat(world.listEntities()).isEmpty();
        assertThat(world.countPlayerItems(1, GOLD.type())).isEqualTo(7);
        assertThat(world.countPlayerItems(1, NaturalBlocks.LOG)).isEqualTo(5);
    }

    private static TestWorld createWorld(Quotas quotas) {
        var world = new TestWorld(quotas, new SurvivalPlugin());
        world.update(transaction -> IntStream.range(0, 4000)
                .forEach(index ->
                        transaction.setBlock(new BlockPosition(index % 100, Y - 1, index / 100), NaturalBlocks.STONE)));
        return world;
    }

    private void spawnHorde(int x) {
        IntStream.range(0, HORDE_SIZE).forEach(_ -> spawnZombie(x));
    }

    private long spawnZombie(int x) {
        long zombieId = spawnEntity(
                new Actor(9, createPosition(x), List.of(Actor.ADMIN_PERMISSION)),
                SurvivalPlugin.SPAWN_ZOMBIE_ACTION_ID,
                10);
        world.removePlayerPosition(9);
        return zombieId;
    }

    private long spawnEntity(Actor actor, int actionId, int argument) {
        assertThat(world.runAction(
                        actor, actionId, ByteBuffer.allocate(4).putInt(argument).array()))
                .isEqualTo(Outcome.SAVED);
        return ByteBuffer.wrap(world.getLastReply()).getLong();
    }

    private Outcome runOnEntity(Actor actor, int actionId, long entityId, int hintX, int argument) {
        return world.runAction(actor, actionId, encodeTarget(entityId, hintX, argument));
    }

    private long readHealth(long playerId) {
        return world.query(transaction -> Payloads.readLong(transaction.getPlayerData(playerId), Health.HEALTH_KEY));
    }

    private static byte[] encodeTarget(long entityId, int hintX, int argument) {
        return ByteBuffer.allocate(24)
                .putLong(entityId)
                .putInt(hintX)
                .putInt(Y)
                .putInt(20)
                .putInt(argument)
                .array();
    }

    private static Actor createPlayer(long playerId, int x) {
        return new Actor(playerId, createPosition(x), List.of());
    }

    private static BlockPosition createPosition(int x) {
        return new BlockPosition(x, Y, 20);
    }
}
