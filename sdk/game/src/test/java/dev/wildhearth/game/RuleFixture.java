package dev.wildhearth.game;

import static dev.wildhearth.world.NaturalBlocks.LOG;
import static dev.wildhearth.world.NaturalBlocks.STONE;
import static dev.wildhearth.world.Outcome.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.engine.TestWorld;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.AcceptTrade;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.BreakBlock;
import dev.wildhearth.protocol.game.ExchangeItems;
import dev.wildhearth.protocol.game.LinkMachine;
import dev.wildhearth.protocol.game.OfferTrade;
import dev.wildhearth.protocol.game.PlaceBlock;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.Preconditions.ExpectedBlock;
import java.util.List;
import java.util.stream.IntStream;

/** A world with the built-in rules, whose tests act on one row of blocks above the terrain. */
abstract class RuleFixture {
    /** Blocks with x up to 31 are in one chunk, and those from 32 in the next. */
    static final Actor FIRST_PLAYER = new Actor(1, toBlock(32), List.of());

    static final Actor SECOND_PLAYER = new Actor(2, toBlock(32), List.of());
    static final Actor ADMIN = new Actor(3, toBlock(32), List.of(Actor.ADMIN_PERMISSION));

    TestWorld world = new TestWorld(new WildhearthPlugin());
    long lastSequenceNumber;

    Outcome placeBlock(Actor actor, int x, int blockType) {
        world.giveItems(actor.playerId(), ItemStack.of(blockType, 1));
        return runAction(
                actor,
                ActionId.PLACE_BLOCK,
                PlaceBlock.newBuilder().setPosition(toPosition(x)).setBlockType(blockType));
    }

    Outcome breakBlock(Actor actor, int x) {
        return runAction(actor, ActionId.BREAK_BLOCK, BreakBlock.newBuilder().setPosition(toPosition(x)));
    }

    void placeChest(int x, int blockType, int logCount) {
        placeBlock(FIRST_PLAYER, x, blockType);
        world.giveItems(1, ItemStack.of(LOG, logCount));
        assertThat(runAction(
                        FIRST_PLAYER,
                        ActionId.EXCHANGE_ITEMS,
                        ExchangeItems.newBuilder().setContainer(toPosition(x)).setDeposit(toItems(LOG, logCount))))
                .isEqualTo(SAVED);
    }

    Outcome withdrawLogs(Actor actor, int x) {
        return runAction(
                actor,
                ActionId.EXCHANGE_ITEMS,
                ExchangeItems.newBuilder().setContainer(toPosition(x)).setWithdrawal(toItems(LOG, 1)));
    }

    void linkConveyor(int... chestXs) {
        placeBlock(FIRST_PLAYER, 32, Materials.CONVEYOR);
        assertThat(linkMachine(FIRST_PLAYER, 32, false, chestXs)).isEqualTo(SAVED);
    }

    Outcome linkMachine(Actor actor, int machineX, boolean isRing, int... chestXs) {
        var action = LinkMachine.newBuilder().setMachine(toPosition(machineX)).setIsRing(isRing);
        IntStream.of(chestXs).forEach(x -> action.addContainers(toPosition(x)));
        return runAction(actor, ActionId.LINK_MACHINE, action);
    }

    long offerLogsForStone(int logCount) {
        world.giveItems(1, ItemStack.of(LOG, logCount));
        world.giveItems(2, ItemStack.of(STONE, 1));
        assertThat(runAction(
                        FIRST_PLAYER,
                        ActionId.OFFER_TRADE,
                        OfferTrade.newBuilder()
                                .setRecipientId(2)
                                .addOffered(toItems(LOG, logCount))
                                .addRequested(toItems(STONE, 1))))
                .isEqualTo(SAVED);
        return lastSequenceNumber;
    }

    Outcome acceptTrade(long offerId) {
        return runAction(
                SECOND_PLAYER,
                ActionId.ACCEPT_TRADE,
                AcceptTrade.newBuilder().setSenderId(1).setOfferId(offerId));
    }

    Outcome runAction(Actor actor, ActionId actionId, Message.Builder payload, ExpectedBlock... expectedBlocks) {
        lastSequenceNumber++;
        return world.runAction(actor, actionId.getNumber(), payload.build().toByteArray(), List.of(expectedBlocks));
    }

    int getBlock(int x) {
        return world.query(transaction -> transaction.getBlock(toBlock(x)));
    }

    static BlockPosition toBlock(int x) {
        return new BlockPosition(x, 220, 40);
    }

    static Position toPosition(int x) {
        return Position.newBuilder().setX(x).setY(220).setZ(40).build();
    }

    static Items toItems(int type, int count) {
        return Items.newBuilder().setType(type).setCount(count).build();
    }

    /** Creates a shared container whose slots hold {@code stacks}. */
    void createContainer(int x, int slotCount, int stackLimit, List<ItemStack> stacks) {
        world.update(transaction -> {
            transaction.setBlock(toBlock(x), Materials.SHARED_CHEST);
            fillSlots(
                    transaction,
                    transaction.createContainer(toBlock(x), new ContainerSpec(slotCount, stackLimit, 0)),
                    stacks);
        });
    }

    /** Gives the first player an inventory in which {@code stacks} occupy all slots. */
    void fillInventory(ItemStack... stacks) {
        world.update(transaction -> {
            transaction.getInventory(1).setSpec(new ContainerSpec(stacks.length, 64, 1));
            fillSlots(transaction, transaction.getInventory(1), List.of(stacks));
        });
    }

    private static void fillSlots(Transaction transaction, Inventory container, List<ItemStack> stacks) {
        for (int slotIndex = 0; slotIndex < stacks.size(); slotIndex++) {
            transaction.declareCreated(stacks.get(slotIndex));
            container.setSlot(slotIndex, stacks.get(slotIndex));
        }
    }
}
