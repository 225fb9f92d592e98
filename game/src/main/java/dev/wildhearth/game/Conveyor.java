package dev.wildhearth.game;

import static dev.wildhearth.game.Payloads.createRule;
import static dev.wildhearth.game.Payloads.toBlockPosition;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.MachineTransaction;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.LinkMachine;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A machine that links containers in any chunks. One step atomically moves one item across every link. */
final class Conveyor implements Rule<Conveyor.Configuration, MachineTransaction> {
    private static final int RULE_ID = 100;
    private static final int MAX_CONTAINER_COUNT = ResourceDeclaration.MAX_RESOURCE_COUNT;
    private static final int MAX_PLAYER_CONTAINER_COUNT = 16;
    private static final int PLAYER_PERIOD_TICKS = 8;
    private static final Codec<Configuration> CODEC = Codecs.derive(Configuration.class);

    /** {@code ownerId} is the player whose chests the conveyor may use besides shared ones. */
    record Configuration(long ownerId, List<BlockPosition> containers, boolean isRing, ItemStack createdPerStep) {
        Configuration {
            if (containers.isEmpty() || containers.size() > MAX_CONTAINER_COUNT) {
                throw new IllegalArgumentException("containerCount must be from 1 to %d: containerCount=%d"
                        .formatted(MAX_CONTAINER_COUNT, containers.size()));
            }
        }

        Machine toMachine(String label, Machine.Schedule schedule) {
            return new Machine(RULE_ID, label, schedule, CODEC.encode(this));
        }
    }

    static void registerRules(GameRegistry registry) {
        registry.addMachine(RULE_ID, new Conveyor());
        registry.addAction(
                ActionId.LINK_MACHINE_VALUE,
                createRule(
                        LinkMachine.parser(),
                        (action, resources) -> resources.addChunkWithBlocks(toBlockPosition(action.getMachine())),
                        Conveyor::linkMachine));
    }

    /** Rejects the edit if the machine at {@code position} is another player's conveyor. */
    static void requireOwnership(ActionTransaction transaction, BlockPosition position) {
        Machine machine = transaction.findMachine(position).orElse(null);
        if (machine != null
                && machine.ruleId() == RULE_ID
                && CODEC.decode(machine.configuration()).ownerId()
                        != transaction.getActor().playerId()) {
            throw new RejectionException("conveyor belongs to another player: position=" + position);
        }
    }

    @Override
    public Configuration decodePayload(byte[] payload) {
        return CODEC.decode(payload);
    }

    @Override
    public void declareResources(Configuration configuration, ResourceDeclaration resources) {
        configuration.containers().forEach(resources::addChunk);
    }

    @Override
    public void apply(Configuration configuration, MachineTransaction transaction) {
        int containerCount = configuration.containers().size();
        int linkCount = configuration.isRing() ? containerCount : containerCount - 1;
        // The last link runs first, so that an item does not travel the whole chain in one step.
        for (int linkIndex = linkCount - 1; linkIndex >= 0; linkIndex--) {
            Inventory source = findContainer(configuration, linkIndex, transaction);
            Inventory target = findContainer(configuration, (linkIndex + 1) % containerCount, transaction);
            if (source != null && target != null) {
                moveOneItem(
                        source,
                        target,
                        HashCommon.murmurHash3(transaction.getTick() * MAX_CONTAINER_COUNT + linkIndex));
            }
        }
        Inventory first =
                configuration.createdPerStep().isEmpty() ? null : findContainer(configuration, 0, transaction);
        if (first != null) {
            Producer.produceItems(transaction, first, configuration.createdPerStep());
        }
    }

    /** Ownership is checked in every step, because another player's chest may have replaced the linked one. */
    private static @Nullable Inventory findContainer(Configuration configuration, int index, Transaction transaction) {
        return transaction
                .findContainer(configuration.containers().get(index))
                .filter(container -> container.getSpec().isAccessibleTo(configuration.ownerId()))
                .orElse(null);
    }

    /** Starts at a slot chosen by {@code hash}, so that a conveyor does not drain one item type before the others. */
    private static void moveOneItem(Inventory source, Inventory target, long hash) {
        int usedSlotCount = source.getUsedSlotCount();
        for (int attempt = 0; attempt < usedSlotCount; attempt++) {
            int slotIndex = Math.floorMod((hash >>> 1) + attempt, usedSlotCount);
            ItemStack stack = source.getSlot(slotIndex);
            if (!stack.isEmpty()) {
                source.setSlot(slotIndex, stack.withCount(stack.count() - 1));
                if (!target.tryAddItems(stack.withCount(1))) {
                    source.setSlot(slotIndex, stack);
                }
                return;
            }
        }
    }

    private static void linkMachine(LinkMachine action, ActionTransaction transaction) {
        BlockPosition position = toBlockPosition(action.getMachine());
        transaction.requireReach(position);
        if (transaction.getBlock(position) != Materials.CONVEYOR) {
            throw new RejectionException("no conveyor: position=" + position);
        }
        if (action.getContainersCount() < 2 || action.getContainersCount() > MAX_PLAYER_CONTAINER_COUNT) {
            throw new RejectionException("containerCount must be from 2 to " + MAX_PLAYER_CONTAINER_COUNT
                    + ": containerCount=" + action.getContainersCount());
        }
        requireOwnership(transaction, position);
        List<BlockPosition> containers = action.getContainersList().stream()
                .map(Payloads::toBlockPosition)
                .toList();
        containers.forEach(transaction::openContainer);
        var configuration =
                new Configuration(transaction.getActor().playerId(), containers, action.getIsRing(), ItemStack.EMPTY);
        var schedule = new Machine.Schedule(
                PLAYER_PERIOD_TICKS, Math.floorMod(transaction.getSequenceNumber(), PLAYER_PERIOD_TICKS));
        transaction.setMachine(position, configuration.toMachine("conveyor", schedule));
    }
}
