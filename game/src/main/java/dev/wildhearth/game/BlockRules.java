package dev.wildhearth.game;

import static dev.wildhearth.game.Payloads.createRule;
import static dev.wildhearth.game.Payloads.toBlockPosition;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.BreakBlock;
import dev.wildhearth.protocol.game.PlaceBlock;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;

/** Placing turns one item into a block, and breaking turns it back. */
final class BlockRules {
    private static final int CHEST_SLOT_COUNT = 27;
    private static final int CHEST_STACK_LIMIT = 64;

    private BlockRules() {}

    static void registerRules(GameRegistry registry) {
        registry.addAction(
                ActionId.PLACE_BLOCK_VALUE,
                createRule(
                        PlaceBlock.parser(),
                        (action, resources) -> resources.addChunkWithBlocks(toBlockPosition(action.getPosition())),
                        BlockRules::placeBlock));
        registry.addAction(
                ActionId.BREAK_BLOCK_VALUE,
                createRule(
                        BreakBlock.parser(),
                        (action, resources) -> resources.addChunkWithBlocks(toBlockPosition(action.getPosition())),
                        BlockRules::breakBlock));
    }

    private static void placeBlock(PlaceBlock action, ActionTransaction transaction) {
        BlockPosition position = toBlockPosition(action.getPosition());
        int blockType = action.getBlockType();
        transaction.requireReach(position);
        if (!Materials.isBuildable(blockType)) {
            throw new RejectionException("block cannot be placed: blockType=" + blockType);
        }
        if (!Materials.isReplaceable(transaction.getBlock(position))) {
            throw new RejectionException("position is occupied: position=" + position);
        }
        var item = ItemStack.of(blockType, 1);
        transaction.getActorInventory().removeItems(item);
        transaction.declareDestroyed(item);
        transaction.setBlock(position, blockType);
        if (blockType == Materials.CHEST || blockType == Materials.SHARED_CHEST) {
            long ownerId = blockType == Materials.CHEST ? transaction.getActor().playerId() : ContainerSpec.NO_OWNER;
            transaction.createContainer(position, new ContainerSpec(CHEST_SLOT_COUNT, CHEST_STACK_LIMIT, ownerId));
        }
    }

    private static void breakBlock(BreakBlock action, ActionTransaction transaction) {
        BlockPosition position = toBlockPosition(action.getPosition());
        transaction.requireReach(position);
        int blockType = transaction.getBlock(position);
        if (!Materials.isBuildable(blockType)) {
            throw new RejectionException("block cannot be broken: position=" + position + " blockType=" + blockType);
        }
        Inventory inventory = transaction.getActorInventory();
        if (transaction.findContainer(position).isPresent()) {
            transaction.openContainer(position);
            transaction.removeContainer(position).forEach(inventory::addItems);
        }
        if (transaction.findMachine(position).isPresent()) {
            Conveyor.requireOwnership(transaction, position);
            transaction.removeMachine(position);
        }
        var item = ItemStack.of(blockType, 1);
        transaction.setBlock(position, NaturalBlocks.AIR);
        transaction.declareCreated(item);
        inventory.addItems(item);
    }
}
