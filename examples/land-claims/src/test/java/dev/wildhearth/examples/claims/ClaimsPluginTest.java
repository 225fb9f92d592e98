package dev.wildhearth.examples.claims;

import static dev.wildhearth.world.Outcome.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.engine.TestWorld;
import dev.wildhearth.game.Materials;
import dev.wildhearth.game.WildhearthPlugin;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Outcome;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClaimsPluginTest {
    private static final Actor OWNER = new Actor(1, toBlock(32), List.of(Actor.REMOTE_PERMISSION));
    private static final Actor STRANGER = new Actor(2, toBlock(32), List.of());
    private static final Actor MEMBER = new Actor(3, toBlock(32), List.of("guild:red"));
    private static final String VETO = "land is claimed";

    private final TestWorld world = new TestWorld(new WildhearthPlugin(), new ClaimsPlugin());

    @BeforeEach
    void claimChunkWithSharedChest() {
        assertThat(claimChunk(OWNER, 32, "guild:red")).isEqualTo(SAVED);
        assertThat(placeBlock(OWNER, 32, Materials.SHARED_CHEST)).isEqualTo(SAVED);
        world.giveItems(OWNER.playerId(), ItemStack.of(NaturalBlocks.LOG, 5));
        runAction(OWNER, Actions.exchangeItems(toPosition(32), Actions.createItems(NaturalBlocks.LOG, 5), null));
    }

    @Test
    void vetoesStrangerAndAdmitsMember() {
        Action withdrawal = Actions.exchangeItems(toPosition(32), null, Actions.createItems(NaturalBlocks.LOG, 1));

        assertThat(placeBlock(STRANGER, 33, NaturalBlocks.STONE).reason()).startsWith(VETO);
        assertThat(runAction(STRANGER, withdrawal).reason()).startsWith(VETO);
        assertThat(runAction(STRANGER, Actions.breakBlock(toPosition(32))).reason())
                .startsWith(VETO);
        assertThat(world.countPlayerItems(STRANGER.playerId(), NaturalBlocks.STONE))
                .isEqualTo(1);
        assertThat(placeBlock(STRANGER, 31, NaturalBlocks.STONE)).isEqualTo(SAVED);
        assertThat(runAction(MEMBER, withdrawal)).isEqualTo(SAVED);
        assertThat(world.countContainerItems(toBlock(32), NaturalBlocks.LOG)).isEqualTo(4);
    }

    @Test
    void releasesOnlyTheClaimsOfAnErasedPlayer() {
        assertThat(claimChunk(STRANGER, 31, "")).isEqualTo(SAVED);

        assertThat(world.erasePlayer(OWNER.playerId())).isEqualTo(SAVED);

        assertThat(placeBlock(STRANGER, 33, NaturalBlocks.STONE)).isEqualTo(SAVED);
        assertThat(placeBlock(MEMBER, 31, NaturalBlocks.STONE).reason()).startsWith(VETO);
    }

    /** The block rule makes each removal lease the adjacent chunks too. */
    @ParameterizedTest
    @ValueSource(ints = {64, 65, 100, 400})
    void releasesAnyNumberOfClaimsOfAnErasedPlayer(int claimCount) {
        var sandWorld = new TestWorld(
                new WildhearthPlugin(),
                new ClaimsPlugin(),
                registry -> registry.addBlockRule(2200, Set.of(NaturalBlocks.SAND), (_, _) -> {}));
        var admin = new Actor(7, toBlock(32), List.of(Actor.ADMIN_PERMISSION, Actor.REMOTE_PERMISSION));
        List<Integer> xValues = IntStream.range(0, claimCount)
                .mapToObj(index -> 48 * (index + 1))
                .toList();
        xValues.forEach(
                x -> assertThat(sandWorld.runAction(admin, ClaimsPlugin.CLAIM_CHUNK_ACTION_ID, encodePayload(x, "")))
                        .isEqualTo(SAVED));

        assertThat(sandWorld.erasePlayer(admin.playerId())).isEqualTo(SAVED);
        assertThat(sandWorld.advanceTicks(10)).allMatch(SAVED::equals);

        assertThat(xValues)
                .allMatch(x -> sandWorld.getBlockData(new BlockPosition(x, 0, 32), Claim.DATA_KEY).length == 0);
        assertThat(sandWorld.advanceTicks(10)).isEmpty();
    }

    @Test
    void stopsCountingClaimsThatAnImportHasRemoved() {
        for (int index = 1; index < ClaimChunk.MAX_CLAIM_COUNT; index++) {
            assertThat(claimChunk(OWNER, 32 + 16 * index, "")).isEqualTo(SAVED);
        }
        world.update(transaction -> Claim.removeClaim(toBlock(48), transaction));
        world.update(transaction -> Claim.removeClaim(toBlock(64), transaction));

        assertThat(claimChunk(OWNER, 48, "")).isEqualTo(SAVED);
        assertThat(claimChunk(OWNER, 800, "")).isEqualTo(SAVED);
        assertThat(claimChunk(OWNER, 900, "").reason()).startsWith("too many claims");
    }

    @Test
    void countsALostClaimOnceIfItsOwnerClaimsItAgain() {
        world.update(transaction -> Claim.removeClaim(toBlock(32), transaction));

        for (int index = 0; index < ClaimChunk.MAX_CLAIM_COUNT; index++) {
            assertThat(claimChunk(OWNER, 32 + 16 * index, "")).isEqualTo(SAVED);
        }

        assertThat(claimChunk(OWNER, 900, "").reason()).startsWith("too many claims");
    }

    @Test
    void vetoesExplosionFromAdjacentChunk() {
        placeBlock(STRANGER, 31, Materials.EXPLOSIVE);

        assertThat(runAction(STRANGER, Actions.igniteExplosive(toPosition(31))).reason())
                .startsWith(VETO);

        assertThat(world.getBlock(toBlock(31))).isEqualTo(Materials.EXPLOSIVE);
        assertThat(world.countContainerItems(toBlock(32), NaturalBlocks.LOG)).isEqualTo(5);
    }

    @Test
    void vetoesStrangersConveyorUntilRelease() {
        placeBlock(STRANGER, 30, Materials.CHEST);
        placeBlock(STRANGER, 31, Materials.CONVEYOR);
        Action link = Actions.linkMachine(toPosition(31), List.of(toPosition(32), toPosition(30)), false);
        assertThat(runAction(STRANGER, link)).isEqualTo(SAVED);

        assertThat(world.advanceTicks(16))
                .hasSize(2)
                .allMatch(outcome -> outcome.reason().startsWith(VETO));
        assertThat(releaseChunk(OWNER, 32)).isEqualTo(SAVED);
        world.advanceTicks(16);

        assertThat(world.countContainerItems(toBlock(30), NaturalBlocks.LOG)).isEqualTo(2);
    }

    @Test
    void letsOnlyOwnerChangeClaim() {
        assertThat(claimChunk(MEMBER, 32, "").reason()).startsWith(VETO);
        assertThat(releaseChunk(MEMBER, 32).reason()).startsWith(VETO);
        assertThat(claimChunk(OWNER, 32, "")).isEqualTo(SAVED);
        assertThat(placeBlock(MEMBER, 33, NaturalBlocks.STONE).reason()).startsWith(VETO);
    }

    @Test
    void limitsClaimsPerPlayer() {
        for (int index = 1; index < ClaimChunk.MAX_CLAIM_COUNT; index++) {
            assertThat(claimChunk(OWNER, 32 + 16 * index, "")).isEqualTo(SAVED);
        }

        assertThat(claimChunk(OWNER, 0, "").reason()).startsWith("too many claims");
        releaseChunk(OWNER, 32);
        assertThat(claimChunk(OWNER, 0, "")).isEqualTo(SAVED);
    }

    @Test
    void keepsClaimWhoseBlockIsBreakable() {
        var claimBlock = new BlockPosition(48, 0, 32);
        world.update(transaction -> transaction.setBlock(claimBlock, NaturalBlocks.STONE));
        claimChunk(OWNER, 48, "");
        Action removal = Actions.breakBlock(Actions.createPosition(48, 0, 32));

        assertThat(runAction(new Actor(2, claimBlock, List.of()), removal).reason())
                .startsWith(VETO);
        assertThat(runAction(OWNER, removal)).isEqualTo(SAVED);

        assertThat(placeBlock(new Actor(2, toBlock(48), List.of()), 48, NaturalBlocks.STONE)
                        .reason())
                .startsWith(VETO);
        assertThat(releaseChunk(OWNER, 48)).isEqualTo(SAVED);
    }

    @Test
    void vetoesStrangersConveyorThatPredatesClaim() {
        releaseChunk(OWNER, 32);
        linkConveyorInsideChunk(STRANGER);
        claimChunk(OWNER, 32, "guild:red");

        world.advanceTicks(16);

        assertThat(world.countContainerItems(toBlock(32), NaturalBlocks.LOG)).isEqualTo(5);
    }

    @Test
    void admitsMembersConveyorUntilPermissionChanges() {
        linkConveyorInsideChunk(MEMBER);

        world.advanceTicks(16);
        claimChunk(OWNER, 32, "guild:blue");
        world.advanceTicks(16);

        assertThat(world.countContainerItems(toBlock(32), NaturalBlocks.LOG)).isEqualTo(3);
    }

    @Test
    void admitsOtherPluginsMachineInBottomLayerOnly() {
        var sharedWorld = new TestWorld(new ClaimsPlugin(), registry -> {
            registry.addMachine(2001, createRule((_, _) -> {}));
            registry.addAction(
                    2000,
                    createRule((payload, transaction) -> transaction.setMachine(
                            new BlockPosition(32, payload[0], 32),
                            new Machine(2001, "timer", new Machine.Schedule(20, 0), payload))));
        });
        sharedWorld.runAction(OWNER, ClaimsPlugin.CLAIM_CHUNK_ACTION_ID, encodePayload(32, ""));

        assertThat(sharedWorld.runAction(STRANGER, 2000, new byte[] {0})).isEqualTo(SAVED);
        assertThat(sharedWorld.runAction(STRANGER, 2000, new byte[] {1}).reason())
                .startsWith(VETO);
    }

    @Test
    void vetoesMembersConveyorFromAnotherClaimOfTheOwner() {
        claimChunk(OWNER, 32, "");
        claimChunk(OWNER, 31, "guild:red");
        placeBlock(MEMBER, 30, Materials.CHEST);
        placeBlock(MEMBER, 31, Materials.CONVEYOR);
        assertThat(runAction(
                        MEMBER, Actions.linkMachine(toPosition(31), List.of(toPosition(32), toPosition(30)), false)))
                .isEqualTo(SAVED);

        world.advanceTicks(16);

        assertThat(world.countContainerItems(toBlock(32), NaturalBlocks.LOG)).isEqualTo(5);
    }

    @Test
    void keepsClaimWhenWaterFlowsIntoItsBlock() {
        var claimBlock = new BlockPosition(32, 0, 32);
        var spring = new BlockPosition(31, 0, 32);
        var floodedWorld = new TestWorld(
                new WildhearthPlugin(),
                new ClaimsPlugin(),
                registry -> registry.addBlockRule(
                        2000, Set.of(500), (_, transaction) -> transaction.setBlock(claimBlock, NaturalBlocks.WATER)));
        floodedWorld.update(transaction -> transaction.setBlock(claimBlock, NaturalBlocks.AIR));
        floodedWorld.runAction(OWNER, ClaimsPlugin.CLAIM_CHUNK_ACTION_ID, encodePayload(32, ""));
        floodedWorld.update(transaction -> transaction.setBlock(spring, 500));

        assertThat(floodedWorld.advanceTicks(2)).contains(SAVED);

        assertThat(floodedWorld.getBlockData(claimBlock, "client/claim")).isNotEmpty();
    }

    /** An edit that writes data can be undone only as a whole, and only while that data is unchanged. */
    @Test
    void addsNoDataToMembersWithdrawal() {
        runAction(MEMBER, Actions.exchangeItems(toPosition(32), null, Actions.createItems(NaturalBlocks.LOG, 1)));

        List<String> chunkKeys =
                world.query(transaction -> transaction.getChunkData(toBlock(32)).listKeys(""));
        List<String> blockKeys =
                world.query(transaction -> transaction.getBlockData(toBlock(32)).listKeys(""));
        assertThat(chunkKeys).isEmpty();
        assertThat(blockKeys).isEmpty();
    }

    private static <T extends Transaction> Rule<byte[], T> createRule(BiConsumer<byte[], T> body) {
        return new Rule<>() {
            @Override
            public byte[] decodePayload(byte[] payload) {
                return payload;
            }

            @Override
            public void apply(byte[] payload, T transaction) {
                body.accept(payload, transaction);
            }
        };
    }

    private void linkConveyorInsideChunk(Actor actor) {
        placeBlock(actor, 30, Materials.CHEST);
        placeBlock(actor, 33, Materials.CONVEYOR);
        assertThat(runAction(
                        actor, Actions.linkMachine(toPosition(33), List.of(toPosition(32), toPosition(30)), false)))
                .isEqualTo(SAVED);
    }

    private Outcome claimChunk(Actor actor, int x, String memberPermission) {
        return world.runAction(actor, ClaimsPlugin.CLAIM_CHUNK_ACTION_ID, encodePayload(x, memberPermission));
    }

    private Outcome releaseChunk(Actor actor, int x) {
        return world.runAction(actor, ClaimsPlugin.RELEASE_CHUNK_ACTION_ID, encodePayload(x, ""));
    }

    private static byte[] encodePayload(int x, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(3 * Integer.BYTES + bytes.length)
                .putInt(x)
                .putInt(220)
                .putInt(40)
                .put(bytes)
                .array();
    }

    private Outcome runAction(Actor actor, Action action) {
        return world.runAction(actor, action.actionId(), action.payload().toByteArray());
    }

    private Outcome placeBlock(Actor actor, int x, int blockType) {
        world.giveItems(actor.playerId(), ItemStack.of(blockType, 1));
        return runAction(actor, Actions.placeBlock(toPosition(x), blockType));
    }

    /** Blocks with x up to 31 are in one chunk, and those from 32 in the next. */
    private static BlockPosition toBlock(int x) {
        return new BlockPosition(x, 220, 40);
    }

    private static Position toPosition(int x) {
        return Actions.createPosition(x, 220, 40);
    }
}
