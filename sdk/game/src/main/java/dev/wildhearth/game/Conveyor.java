package dev.wildhearth.game;

import static dev.wildhearth.game.Payloads.createRule;
import static dev.wildhearth.game.Payloads.toBlockPosition;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Authorization;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.MachineTransaction;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.api.Rule;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.LinkMachine;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A machine that links containers in any chunks. One step atomically moves one item across every link. */
final class Conveyor implements Rule<Conveyor.Configuration, MachineTransaction> {
    private static final int RULE_ID = 100;
    private static final int MAX_CONTAINER_COUNT = ResourceDeclaration.MAX_RESOURCE_COUNT;
    private static final int MAX_PLAYER_CONTAINER_COUNT = 16;
    private static final int PLAYER_PERIOD_TICKS = 8;
    private static final String PLAYER_LABEL = "conveyor";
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
                        LinkMachine.parser(), Conveyor::authorizeLink, Conveyor::declareLink, Conveyor::linkMachine));
    }

    /** Records the actor as the owner of a new conveyor block, in a machine that has no link and is almost never due. */
    static void installUnlinked(ActionTransaction transaction, BlockPosition position) {
        var configuration =
                new Configuration(transaction.getActor().playerId(), List.of(position), false, ItemStack.EMPTY);
        transaction.setMachine(
                position, configuration.toMachine(PLAYER_LABEL, new Machine.Schedule(Integer.MAX_VALUE, 0)));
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
    public OptionalLong findOwner(Configuration configuration) {
        return OptionalLong.of(configuration.ownerId());
    }

    @Override
    public void declareResources(Configuration configuration, ResourceDeclaration resources) {
        configuration.containers().forEach(resources::addChunk);
    }

    @Override
    public void apply(Configuration configuration, MachineTransaction transaction) {
        var containers =
                new ArrayList<@Nullable Inventory>(configuration.containers().size());
        for (BlockPosition position : configuration.containers()) {
            // Ownership is checked in every step, because another player's chest may have replaced the linked one.
            containers.add(transaction
                    .findContainer(position)
                    .filter(container -> container.getSpec().isAccessibleTo(configuration.ownerId()))
                    .orElse(null));
        }
        new ConveyorStep(containers, configuration.isRing(), transaction.getTick()).moveItems();
        Inventory first = containers.getFirst();
        if (first != null && !configuration.createdPerStep().isEmpty()) {
            Producer.produceItems(transaction, first, configuration.createdPerStep());
        }
    }

    private static void authorizeLink(LinkMachine action, Authorization authorization) {
        authorization.requireReach(toBlockPosition(action.getMachine()));
        if (action.getContainersCount() < 2 || action.getContainersCount() > MAX_PLAYER_CONTAINER_COUNT) {
            throw new RejectionException("containerCount must be from 2 to " + MAX_PLAYER_CONTAINER_COUNT
                    + ": containerCount=" + action.getContainersCount());
        }
        listContainers(action).forEach(authorization::requireReach);
    }

    private static void declareLink(LinkMachine action, ResourceDeclaration resources) {
        resources.addChunkWithBlocks(toBlockPosition(action.getMachine()));
        listContainers(action).forEach(resources::addChunk);
    }

    private static void linkMachine(LinkMachine action, ActionTransaction transaction) {
        BlockPosition position = toBlockPosition(action.getMachine());
        if (transaction.getBlock(position) != Materials.CONVEYOR) {
            throw new RejectionException("no conveyor: position=" + position);
        }
        requireOwnership(transaction, position);
        List<BlockPosition> containers = listContainers(action);
        containers.forEach(transaction::openContainer);
        var configuration =
                new Configuration(transaction.getActor().playerId(), containers, action.getIsRing(), ItemStack.EMPTY);
        var schedule = new Machine.Schedule(
                PLAYER_PERIOD_TICKS, Math.floorMod(transaction.getSequenceNumber(), PLAYER_PERIOD_TICKS));
        transaction.setMachine(position, configuration.toMachine(PLAYER_LABEL, schedule));
    }

    private static List<BlockPosition> listContainers(LinkMachine action) {
        return action.getContainersList().stream()
                .map(Payloads::toBlockPosition)
                .toList();
    }
}
