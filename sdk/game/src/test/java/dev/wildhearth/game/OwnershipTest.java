package dev.wildhearth.game;

import static dev.wildhearth.world.NaturalBlocks.AIR;
import static dev.wildhearth.world.NaturalBlocks.LOG;
import static dev.wildhearth.world.Outcome.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Rule;
import dev.wildhearth.engine.Quotas;
import dev.wildhearth.engine.TestWorld;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.ExchangeItems;
import dev.wildhearth.protocol.game.InstallMachine;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Who may use and remove what another player has built, and how much one player may build. */
class OwnershipTest extends RuleFixture {
    private static final int CONVEYOR_STEPS = 150;

    @Test
    void keepsUnlinkedConveyorForThePlayerWhoPlacedIt() {
        placeChest(28, Materials.SHARED_CHEST, 5);
        placeChest(34, Materials.SHARED_CHEST, 5);
        placeBlock(FIRST_PLAYER, 32, Materials.CONVEYOR);

        assertThat(linkMachine(SECOND_PLAYER, 32, false, 28, 34).reason()).contains("another player");
        assertThat(breakBlock(SECOND_PLAYER, 32).reason()).contains("another player");
        assertThat(world.advanceTicks(16)).isEmpty();
        assertThat(linkMachine(FIRST_PLAYER, 32, false, 28, 34)).isEqualTo(SAVED);
    }

    @Test
    void letsAdministratorBreakEveryBlock() {
        placeChest(28, Materials.CHEST, 5);
        placeChest(34, Materials.CHEST, 1);
        linkConveyor(28, 34);
        runAction(
                ADMIN,
                ActionId.INSTALL_MACHINE,
                InstallMachine.newBuilder()
                        .setPosition(toPosition(30))
                        .setPeriodTicks(1)
                        .setProducer(InstallMachine.Producer.newBuilder().setCreatedPerStep(toItems(LOG, 10_000))));
        world.update(transaction -> transaction.setBlock(toBlock(31), 11_000));
        world.advanceTicks(1);

        assertThat(breakBlock(FIRST_PLAYER, 30).reason()).contains("cannot be broken");
        assertThat(Stream.of(28, 30, 31, 32, 34).map(x -> breakBlock(ADMIN, x))).containsOnly(SAVED);

        assertThat(Stream.of(28, 30, 31, 32, 34).map(this::getBlock)).containsOnly(AIR);
        assertThat(world.advanceTicks(16)).isEmpty();
        assertThat(world.countPlayerItems(ADMIN.playerId(), LOG)).isEqualTo(10_006);
        assertThat(world.countPlayerItems(ADMIN.playerId(), Materials.REINFORCED_MACHINE))
                .isZero();
    }

    @Test
    void givesAdministratorAllContentsOfLargestContainer() {
        int slotCount = ContainerSpec.MAX_SLOT_COUNT;
        createContainer(30, slotCount, 100, Collections.nCopies(slotCount, ItemStack.of(LOG, 100)));
        world.update(transaction -> transaction.setBlock(toBlock(30), Materials.REINFORCED_CHEST));

        assertThat(breakBlock(ADMIN, 30)).isEqualTo(SAVED);
        assertThat(world.countPlayerItems(ADMIN.playerId(), LOG)).isEqualTo(100L * slotCount);
    }

    @Test
    void limitsMachinesOfPlayerAndOfArea() {
        world = new TestWorld(new Quotas(CONVEYOR_STEPS + 10, 2 * CONVEYOR_STEPS + 10, 9, 9), new WildhearthPlugin());
        var thirdPlayer = new Actor(4, FIRST_PLAYER.position(), List.of());
        placeChest(28, Materials.SHARED_CHEST, 5);
        placeChest(29, Materials.SHARED_CHEST, 5);
        placeBlock(FIRST_PLAYER, 30, Materials.CONVEYOR);
        placeBlock(FIRST_PLAYER, 31, Materials.CONVEYOR);
        placeBlock(SECOND_PLAYER, 32, Materials.CONVEYOR);
        placeBlock(thirdPlayer, 33, Materials.CONVEYOR);

        assertThat(linkMachine(FIRST_PLAYER, 30, false, 28, 29)).isEqualTo(SAVED);
        assertThat(linkMachine(FIRST_PLAYER, 30, true, 28, 29)).isEqualTo(SAVED);
        assertThat(linkMachine(FIRST_PLAYER, 31, false, 28, 29).reason())
                .isEqualTo("quota exceeded: playerMachineStepsPerMinute=160");
        assertThat(linkMachine(SECOND_PLAYER, 32, false, 28, 29)).isEqualTo(SAVED);
        assertThat(linkMachine(thirdPlayer, 33, false, 28, 29).reason())
                .isEqualTo("quota exceeded: areaMachineStepsPerMinute=310");
        assertThat(breakBlock(ADMIN, 30)).isEqualTo(SAVED);
        assertThat(linkMachine(FIRST_PLAYER, 31, false, 28, 29)).isEqualTo(SAVED);
        assertThat(world.<List<String>>query(
                        transaction -> transaction.getPlayerData(1).listKeys("")))
                .isEmpty();
    }

    @Test
    void keepsMachineThatHasNoBlock() {
        world.update(transaction -> transaction.setMachine(toBlock(30), createMachine(200, 0)));

        assertThat(placeBlock(FIRST_PLAYER, 30, Materials.CONVEYOR).reason()).startsWith("position is occupied");
        assertThat(placeBlock(FIRST_PLAYER, 30, LOG).reason()).startsWith("position is occupied");
    }

    @Test
    void chargesOnlyForChangeOfRate() {
        world = new TestWorld(
                new Quotas(10, 10, 0, 0),
                registry -> registry.addAction(1000, new Rule<byte[], ActionTransaction>() {
                    @Override
                    public byte[] decodePayload(byte[] payload) {
                        return payload;
                    }

                    @Override
                    public void apply(byte[] payload, ActionTransaction transaction) {
                        transaction.setMachine(toBlock(30), createMachine(payload[0], payload[1]));
                    }
                }));
        assertThat(world.runAction(ADMIN, 1000, new byte[] {2, 0})).isEqualTo(SAVED);

        assertThat(world.runAction(FIRST_PLAYER, 1000, new byte[] {2, 7})).isEqualTo(SAVED);
        assertThat(world.runAction(FIRST_PLAYER, 1000, new byte[] {1, 7}).reason())
                .startsWith("quota exceeded");
    }

    @Test
    void limitsContainersOfPlayerAndOfChunk() {
        world = new TestWorld(new Quotas(0, 0, 3, 2), new WildhearthPlugin());

        assertThat(Stream.of(29, 30, 32).map(x -> placeBlock(FIRST_PLAYER, x, Materials.CHEST)))
                .containsOnly(SAVED);
        assertThat(placeBlock(FIRST_PLAYER, 33, Materials.CHEST).reason())
                .isEqualTo("quota exceeded: playerContainers=3");
        assertThat(breakBlock(ADMIN, 32)).isEqualTo(SAVED);
        assertThat(placeBlock(FIRST_PLAYER, 31, Materials.CHEST).reason())
                .isEqualTo("quota exceeded: chunkContainersPerOwner=2");
        assertThat(placeBlock(SECOND_PLAYER, 31, Materials.CHEST)).isEqualTo(SAVED);
        assertThat(placeBlock(FIRST_PLAYER, 33, Materials.CHEST)).isEqualTo(SAVED);
        assertThat(placeBlock(ADMIN, 34, Materials.CONVEYOR)).isEqualTo(SAVED);
    }

    @Test
    void revealsNoCountOfAnotherInventory() {
        long offerId = offerLogsForStone(30);
        placeBlock(SECOND_PLAYER, 30, Materials.SHARED_CHEST);
        runAction(
                FIRST_PLAYER,
                ActionId.EXCHANGE_ITEMS,
                ExchangeItems.newBuilder().setContainer(toPosition(30)).setDeposit(toItems(LOG, 13)));

        assertThat(acceptTrade(offerId).reason()).isEqualTo("too few items: type=" + LOG + " count=30");
    }

    private static Machine createMachine(int periodTicks, int configuration) {
        return new Machine(2000, "furnace", new Machine.Schedule(periodTicks, 0), new byte[] {(byte) configuration});
    }
}
