package dev.wildhearth.system.plugin;

import static dev.wildhearth.world.Outcome.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.engine.Quotas;
import dev.wildhearth.engine.TestWorld;
import dev.wildhearth.testing.KnownBug;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Outcome;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs the examples' jars in one game, on a floor along x. Chunks start at multiples of 16. */
class ExamplesTogetherIT {
    private static final int CLAIM_ACTION_ID = 1200;
    private static final int DROP_ONE_ACTION_ID = 1809;
    private static final int ATTACK_ACTION_ID = 1802;
    private static final int SPAWN_ZOMBIE_ACTION_ID = 1803;
    private static final int BUILD_CART_ACTION_ID = 1804;
    private static final int PUSH_CART_ACTION_ID = 1805;
    private static final int SPRING = 12_108;
    private static final int DROP_LIFETIME_TICKS = 6000;
    private static final int MAX_PLAYER_ENTITIES = 2;
    private static final String GUILD = "guild:red";
    private static final long OWNER_ID = 1;
    private static final long MEMBER_ID = 2;
    private static final long STRANGER_ID = 3;

    private URLClassLoader loader;
    private TestWorld world;

    @BeforeEach
    void loadExamples() throws IOException {
        var urls = new ArrayList<URL>();
        for (String name : List.of("land-claims", "survival", "flowing-water", "furnace", "player-shop", "auction")) {
            urls.add(ExampleCluster.getJar(name).toUri().toURL());
        }
        loader = new URLClassLoader(urls.toArray(URL[]::new), getClass().getClassLoader());
        world = new TestWorld(
                new Quotas(9600, 76_800, 4096, 512, MAX_PLAYER_ENTITIES, 256),
                ServiceLoader.load(GamePlugin.class, loader).stream()
                        .map(ServiceLoader.Provider::get)
                        .toArray(GamePlugin[]::new));
        world.update(transaction -> {
            for (int x = 16; x < 112; x++) {
                for (int z = 31; z <= 49; z++) {
                    transaction.setBlock(new BlockPosition(x, 219, z), NaturalBlocks.STONE);
                }
            }
        });
    }

    @AfterEach
    void closeLoader() throws IOException {
        loader.close();
    }

    @Test
    void cartOfMemberCrossesTheGuildsLandAndCartOfStrangerStops() {
        List.of(32, 48, 64).forEach(this::claimChunk);

        long memberCartId = pushNewCart(MEMBER_ID, 40);
        long strangerCartId = pushNewCart(STRANGER_ID, 24);
        world.advanceTicks(200);

        assertThat(world.getEntityPosition(memberCartId).toBlockPosition()).isEqualTo(toBlock(72));
        assertThat(world.getEntityPosition(strangerCartId).toBlockPosition()).isEqualTo(toBlock(31));
    }

    @Test
    void dropOfMemberExpiresInTheGuildsLand() {
        claimChunk(32);
        assertThat(dropItem(MEMBER_ID, 40)).isEqualTo(SAVED);

        world.advanceTicks(DROP_LIFETIME_TICKS + 200);

        assertThat(world.listEntities()).isEmpty();
    }

    @Test
    void strangerKillsZombieWhoseHomeIsClaimed() {
        claimChunk(32);
        var administrator = new Actor(9, toBlock(46), List.of(Actor.ADMIN_PERMISSION));
        world.runAction(administrator, SPAWN_ZOMBIE_ACTION_ID, encodeInteger(1));
        long zombieId = ByteBuffer.wrap(world.getLastReply()).getLong();
        world.update(transaction ->
                transaction.getEntity(zombieId, toBlock(46)).teleportTo(EntityPosition.ofBlock(toBlock(52))));

        assertThat(useEntity(STRANGER_ID, ATTACK_ACTION_ID, zombieId, 52)).isEqualTo(SAVED);
    }

    @Test
    @KnownBug(id = "rule-33", failure = "blocks of the claim")
    void springOfStrangerFloodsNoClaim() {
        claimChunk(32);
        placeSpring(OWNER_ID, 40);
        List<Integer> initialTypes = listBorderBlocks();

        placeSpring(STRANGER_ID, 48);

        assertThat(listBorderBlocks()).as("blocks of the claim").isEqualTo(initialTypes);
    }

    @Test
    @KnownBug(id = "entity-5", failure = "playerEntities")
    void forgottenDropsStopCountingAfterTheirLifetime() {
        for (int count = 0; count < MAX_PLAYER_ENTITIES; count++) {
            assertThat(dropItem(STRANGER_ID, 20)).isEqualTo(SAVED);
        }
        world.setPlayerPosition(STRANGER_ID, toBlock(500));

        world.advanceTicks(DROP_LIFETIME_TICKS + 200);

        assertThat(dropItem(STRANGER_ID, 500)).isEqualTo(SAVED);
    }

    private List<Integer> listBorderBlocks() {
        return IntStream.range(32, 48)
                .mapToObj(z -> world.getBlock(new BlockPosition(47, 220, z)))
                .toList();
    }

    private void placeSpring(long playerId, int x) {
        world.giveItems(playerId, ItemStack.of(SPRING, 1));
        Action action = Actions.placeBlock(Actions.createPosition(x, 220, 40), SPRING);
        assertThat(runAction(playerId, x, action.actionId(), action.payload().toByteArray()))
                .isEqualTo(SAVED);
        world.advanceTicks(40);
    }

    private void claimChunk(int x) {
        byte[] permission = GUILD.getBytes(StandardCharsets.UTF_8);
        ByteBuffer payload = ByteBuffer.allocate(3 * Integer.BYTES + permission.length);
        assertThat(runAction(
                        OWNER_ID,
                        x,
                        CLAIM_ACTION_ID,
                        putBlock(payload, x).put(permission).array()))
                .isEqualTo(SAVED);
    }

    private long pushNewCart(long playerId, int x) {
        world.giveItems(playerId, ItemStack.of(NaturalBlocks.LOG, 5));
        assertThat(runAction(playerId, x, BUILD_CART_ACTION_ID, encodeInteger(0)))
                .isEqualTo(SAVED);
        long cartId = ByteBuffer.wrap(world.getLastReply()).getLong();
        assertThat(useEntity(playerId, PUSH_CART_ACTION_ID, cartId, x)).isEqualTo(SAVED);
        return cartId;
    }

    private Outcome dropItem(long playerId, int x) {
        world.giveItems(playerId, ItemStack.of(NaturalBlocks.LOG, 1));
        return runAction(playerId, x, DROP_ONE_ACTION_ID, encodeInteger(0));
    }

    private Outcome useEntity(long playerId, int actionId, long entityId, int x) {
        ByteBuffer payload = ByteBuffer.allocate(Long.BYTES + 4 * Integer.BYTES).putLong(entityId);
        return runAction(playerId, x, actionId, putBlock(payload, x).putInt(0).array());
    }

    private Outcome runAction(long playerId, int x, int actionId, byte[] payload) {
        var actor = new Actor(playerId, toBlock(x), playerId == MEMBER_ID ? List.of(GUILD) : List.of());
        return world.runAction(actor, actionId, payload);
    }

    private static ByteBuffer putBlock(ByteBuffer payload, int x) {
        return payload.putInt(x).putInt(220).putInt(40);
    }

    private static byte[] encodeInteger(int value) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(value).array();
    }

    private static BlockPosition toBlock(int x) {
        return new BlockPosition(x, 220, 40);
    }
}
