package dev.wildhearth.game;

import static dev.wildhearth.game.Payloads.createBlockRule;
import static dev.wildhearth.game.Payloads.toBlockPosition;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.BreakBlock;
import dev.wildhearth.protocol.game.PlaceBlock;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import java.util.ArrayList;
import java.util.List;

/** Placing turns one item into a block, and breaking turns a block into its drops. */
final class BlockRules {
    private static final int CHEST_SLOT_COUNT = 27;
    private static final int CHEST_STACK_LIMIT = 64;

    /** Finding room takes a scan of the inventory for each stack. */
    private static final int MAX_MERGED_STACK_COUNT = 256;

    private BlockRules() {}

    static void registerRules(GameRegistry registry) {
        registry.addAction(
                ActionId.PLACE_BLOCK_VALUE,
                createBlockRule(PlaceBlock.parser(), PlaceBlock::getPosition, BlockRules::placeBlock));
        registry.addAction(
                ActionId.BREAK_BLOCK_VALUE,
                createBlockRule(BreakBlock.parser(), BreakBlock::getPosition, BlockRules::breakBlock));
    }

    private static void placeBlock(PlaceBlock action, ActionTransaction transaction) {
        BlockPosition position = toBlockPosition(action.getPosition());
        int blockType = action.getBlockType();
        if (!transaction.getContent().isBuildable(blockType)) {
            throw new RejectionException("block cannot be placed: blockType=" + blockType);
        }
        // A plug-in's machine or container needs no block, and a conveyor or a later removal would take it over.
        if (!transaction.getContent().isReplaceable(transaction.getBlock(position))
                || transaction.findMachine(position).isPresent()
                || transaction.findContainer(position).isPresent()) {
            throw new RejectionException("position is occupied: position=" + position);
        }
        var item = ItemStack.of(blockType, 1);
        transaction.getActorInventory().removeItems(item);
        transaction.declareDestroyed(item);
        transaction.setBlock(position, blockType);
        if (blockType == Materials.CHEST || blockType == Materials.SHARED_CHEST) {
            long ownerId = blockType == Materials.CHEST ? transaction.getActor().playerId() : ContainerSpec.NO_OWNER;
            transaction.createContainer(position, new ContainerSpec(CHEST_SLOT_COUNT, CHEST_STACK_LIMIT, ownerId));
        } else if (blockType == Materials.CONVEYOR) {
            Conveyor.installUnlinked(transaction, position);
        }
    }

    /** An administrator breaks every block, whoever owns it. Only a buildable block has drops. */
    private static void breakBlock(BreakBlock action, ActionTransaction transaction) {
        BlockPosition position = toBlockPosition(action.getPosition());
        boolean isAdmin = transaction.getActor().hasPermission(Actor.ADMIN_PERMISSION);
        int blockType = transaction.getBlock(position);
        boolean hasContainer = transaction.findContainer(position).isPresent();
        boolean hasMachine = transaction.findMachine(position).isPresent();
        boolean isEmpty = blockType == NaturalBlocks.AIR && !hasContainer && !hasMachine;
        if (isAdmin ? isEmpty : !transaction.getContent().isBuildable(blockType)) {
            throw new RejectionException("block cannot be broken: position=" + position + " blockType=" + blockType);
        }
        var items = new ArrayList<ItemStack>();
        if (hasContainer) {
            if (!isAdmin) {
                transaction.openContainer(position);
            }
            items.addAll(transaction.removeContainer(position));
        }
        if (hasMachine) {
            if (!isAdmin) {
                Conveyor.requireOwnership(transaction, position);
            }
            transaction.removeMachine(position);
        }
        transaction.setBlock(position, NaturalBlocks.AIR);
        for (ItemStack drop : transaction.getContent().getDrops(blockType)) {
            items.add(drop);
            transaction.declareCreated(drop);
        }
        if (isAdmin) {
            addItemsWithGrowth(transaction.getActorInventory(), splitStacks(items, transaction.getContent()));
        } else {
            items.forEach(transaction.getActorInventory()::addItems);
        }
    }

    /** Splits the stacks that exceed their item's own limit, as far as an inventory could hold them. */
    private static List<ItemStack> splitStacks(List<ItemStack> items, GameContent content) {
        var stacks = new ArrayList<ItemStack>(items.size());
        for (ItemStack stack : items) {
            int stackLimit = content.getStackLimit(stack.type(), stack.count());
            for (int count = stack.count(); count > 0; count -= stackLimit) {
                if (stacks.size() > ContainerSpec.MAX_SLOT_COUNT) {
                    throw new RejectionException("no room: maxSlotCount=" + ContainerSpec.MAX_SLOT_COUNT);
                }
                stacks.add(stack.withCount(Math.min(count, stackLimit)));
            }
        }
        return stacks;
    }

    /** Adds {@code items}, and enlarges {@code inventory} for those that do not fit, so that none is destroyed. */
    private static void addItemsWithGrowth(Inventory inventory, List<ItemStack> items) {
        var overflow = new ArrayList<>(items);
        if (items.size() <= MAX_MERGED_STACK_COUNT) {
            overflow.removeIf(inventory::tryAddItems);
        }
        if (overflow.isEmpty()) {
            return;
        }
        ContainerSpec spec = inventory.getSpec();
        int slotIndex = inventory.getUsedSlotCount();
        if (slotIndex + overflow.size() > ContainerSpec.MAX_SLOT_COUNT) {
            throw new RejectionException("no room: stackCount=%d usedSlotCount=%d maxSlotCount=%d"
                    .formatted(overflow.size(), slotIndex, ContainerSpec.MAX_SLOT_COUNT));
        }
        inventory.setSpec(new ContainerSpec(
                Math.max(spec.slotCount(), slotIndex + overflow.size()),
                overflow.stream().mapToInt(ItemStack::count).reduce(spec.stackLimit(), Math::max),
                spec.ownerId()));
        for (ItemStack stack : overflow) {
            inventory.setSlot(slotIndex++, stack);
        }
    }
}
