package dev.wildhearth.examples.furnace;

import dev.wildhearth.api.BlockRule;
import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.Interceptor;
import dev.wildhearth.api.InterceptorTransaction;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.api.WorldChange;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/** Smelts one ingot in 2 s. A furnace without inputs has no pending update, and costs nothing until its contents change. */
final class Furnace implements Interceptor, BlockRule {
    /** One byte, in percent. It is absent while the furnace is idle. */
    static final String PROGRESS_KEY = "client/furnace/progress";

    /** A furnace has this entry from its first update on, so it can be recognized without loading the chunk's blocks. */
    private static final String STEP_TICK_KEY = "furnace/step_tick";

    private static final int STEP_TICKS = 4;
    private static final int STEP_PERCENT = 10;
    private static final List<ItemStack> INPUTS =
            List.of(ItemStack.of(NaturalBlocks.IRON_ORE, 1), ItemStack.of(NaturalBlocks.COAL_ORE, 1));
    private static final ItemStack OUTPUT = ItemStack.of(FurnacePlugin.STEEL_INGOT, 1);

    static boolean isSmelting(BlockPosition position, Transaction transaction) {
        return transaction.getBlockData(position).getValue(PROGRESS_KEY).length > 0;
    }

    /** Gives a new furnace its container, and runs a furnace whose contents a player or machine has changed. */
    @Override
    public void interceptChanges(List<WorldChange> changes, InterceptorTransaction transaction) {
        for (WorldChange change : changes) {
            BlockPosition position = change.position();
            if (change instanceof WorldChange.BlockChange block && block.type() == FurnacePlugin.FURNACE) {
                createContainer(position, transaction.findAuthorId().orElse(ContainerSpec.NO_OWNER), transaction);
                setStepTick(transaction.getBlockData(position), 0);
            } else if (change instanceof WorldChange.ContainerChange contents && isFurnace(contents, transaction)) {
                transaction.scheduleBlockUpdate(position, 1);
            }
        }
    }

    @Override
    public void updateBlock(BlockPosition position, Transaction transaction) {
        CustomData data = transaction.getBlockData(position);
        if (data.getValue(STEP_TICK_KEY).length == 0) {
            // An import runs no interceptor.
            if (transaction.findContainer(position).isEmpty()) {
                createContainer(position, ContainerSpec.NO_OWNER, transaction);
            }
            setStepTick(data, 0);
        }
        long remainingTicks = ByteBuffer.wrap(data.getValue(STEP_TICK_KEY)).getLong() - transaction.getCurrentTick();
        if (remainingTicks > 0) {
            // A change nearby has replaced the timer with this earlier update.
            transaction.scheduleBlockUpdate(position, Math.clamp(remainingTicks, 1, STEP_TICKS));
            return;
        }
        Inventory contents = transaction.getContainer(position);
        byte[] progress = data.getValue(PROGRESS_KEY);
        int percent = progress.length == 0 ? 0 : progress[0] + STEP_PERCENT;
        if (percent == 100 && canSmelt(contents)) {
            smeltIngot(contents, transaction);
        }
        if (!canSmelt(contents)) {
            data.removeValue(PROGRESS_KEY);
        } else {
            data.setValue(PROGRESS_KEY, new byte[] {(byte) (percent % 100)});
            setStepTick(data, transaction.getCurrentTick() + STEP_TICKS);
            transaction.scheduleBlockUpdate(position, STEP_TICKS);
        }
    }

    /** An imported furnace lacks its entry. The blocks are loaded only for a deposit of an input that lets the container smelt. */
    private static boolean isFurnace(WorldChange.ContainerChange change, Transaction transaction) {
        BlockPosition position = change.position();
        return transaction.getBlockData(position).getValue(STEP_TICK_KEY).length > 0
                || (change.addedItems().stream().anyMatch(added -> INPUTS.contains(added.withCount(1)))
                        && transaction
                                .findContainer(position)
                                .filter(Furnace::canSmelt)
                                .isPresent()
                        && transaction.getBlock(position) == FurnacePlugin.FURNACE);
    }

    private static void createContainer(BlockPosition position, long ownerId, Transaction transaction) {
        transaction.createContainer(position, new ContainerSpec(4, 64, ownerId));
    }

    private static boolean canSmelt(Inventory contents) {
        boolean hasRoom = IntStream.range(0, contents.getSpec().slotCount())
                .mapToObj(contents::getSlot)
                .anyMatch(stack -> stack.isEmpty()
                        || (stack.type() == OUTPUT.type() && stack.count() < contents.getStackLimit(OUTPUT.type())));
        return hasRoom && INPUTS.stream().allMatch(input -> contents.countItems(input) >= input.count());
    }

    private static void smeltIngot(Inventory contents, Transaction transaction) {
        contents.addItems(OUTPUT);
        transaction.declareCreated(OUTPUT);
        INPUTS.forEach(contents::removeItems);
        INPUTS.forEach(transaction::declareDestroyed);
    }

    private static void setStepTick(CustomData data, long tick) {
        data.setValue(
                STEP_TICK_KEY, ByteBuffer.allocate(Long.BYTES).putLong(tick).array());
    }
}
