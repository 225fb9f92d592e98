package dev.wildhearth.game;

import static dev.wildhearth.game.Payloads.createRule;
import static dev.wildhearth.game.Payloads.toBlockPosition;
import static dev.wildhearth.game.Payloads.toItemStack;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Authorization;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.GrantItems;
import dev.wildhearth.protocol.game.GrantItemsToPlayer;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.protocol.game.InstallMachine;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import java.util.List;

/** Actions with which an administrator stocks the world. They are ordinary edits, so they are audited like any other. */
final class AdminRules {
    private AdminRules() {}

    static void registerRules(GameRegistry registry) {
        registry.addAction(
                ActionId.GRANT_ITEMS_VALUE,
                createRule(
                        GrantItems.parser(),
                        AdminRules::requireAdmin,
                        (_, _) -> {},
                        (action, transaction) ->
                                grantItems(transaction.getActor().playerId(), action, transaction)));
        registry.addAction(
                ActionId.GRANT_ITEMS_TO_PLAYER_VALUE,
                createRule(
                        GrantItemsToPlayer.parser(),
                        AdminRules::requireAdmin,
                        (action, resources) -> resources.addPlayer(action.getRecipientId()),
                        (action, transaction) -> grantItems(action.getRecipientId(), action.getGrant(), transaction)));
        registry.addAction(
                ActionId.INSTALL_CONTAINER_VALUE,
                createRule(
                        InstallContainer.parser(),
                        AdminRules::requireAdmin,
                        (action, resources) -> resources.addChunkWithBlocks(toBlockPosition(action.getPosition())),
                        AdminRules::installContainer));
        registry.addAction(
                ActionId.INSTALL_MACHINE_VALUE,
                createRule(
                        InstallMachine.parser(),
                        AdminRules::requireAdmin,
                        (action, resources) -> resources.addChunkWithBlocks(toBlockPosition(action.getPosition())),
                        AdminRules::installMachine));
    }

    private static void requireAdmin(Object action, Authorization authorization) {
        authorization.requirePermission(Actor.ADMIN_PERMISSION);
    }

    private static void grantItems(long recipientId, GrantItems action, ActionTransaction transaction) {
        Inventory inventory = transaction.getInventory(recipientId);
        ContainerSpec spec = inventory.getSpec();
        var grownSpec = new ContainerSpec(
                Math.max(spec.slotCount(), action.getSlotCount()),
                Math.max(spec.stackLimit(), action.getStackLimit()),
                spec.ownerId());
        if (!grownSpec.equals(spec)) {
            inventory.setSpec(grownSpec);
        }
        createItems(transaction, inventory, action.getItemsList());
    }

    private static void installContainer(InstallContainer action, ActionTransaction transaction) {
        BlockPosition position = toBlockPosition(action.getPosition());
        installBlock(transaction, position, Materials.REINFORCED_CHEST);
        Inventory container = transaction.createContainer(
                position, new ContainerSpec(action.getSlotCount(), action.getStackLimit(), ContainerSpec.NO_OWNER));
        createItems(transaction, container, action.getItemsList());
        for (int count = 0; count < action.getUniqueItemCount(); count++) {
            container.addItems(transaction.createUniqueItem(action.getUniqueItemType()));
        }
    }

    private static void installMachine(InstallMachine action, ActionTransaction transaction) {
        BlockPosition position = toBlockPosition(action.getPosition());
        installBlock(transaction, position, Materials.REINFORCED_MACHINE);
        var schedule = new Machine.Schedule(action.getPeriodTicks(), action.getPhaseTicks());
        Machine machine = switch (action.getKindCase()) {
            case CONVEYOR -> toConfiguration(action.getConveyor()).toMachine(action.getLabel(), schedule);
            case PRODUCER -> {
                transaction.createContainer(position, Producer.OUTPUT_SPEC);
                yield Producer.createMachine(
                        toItemStack(action.getProducer().getCreatedPerStep()), action.getLabel(), schedule);
            }
            case KIND_NOT_SET -> throw new RejectionException("machine kind is not set");
        };
        transaction.setMachine(position, machine);
    }

    private static Conveyor.Configuration toConfiguration(InstallMachine.Conveyor conveyor) {
        List<BlockPosition> containers = conveyor.getContainersList().stream()
                .map(Payloads::toBlockPosition)
                .toList();
        return new Conveyor.Configuration(
                ContainerSpec.NO_OWNER, containers, conveyor.getIsRing(), toItemStack(conveyor.getCreatedPerStep()));
    }

    private static void installBlock(ActionTransaction transaction, BlockPosition position, int blockType) {
        if (transaction.findContainer(position).isPresent()
                || transaction.findMachine(position).isPresent()) {
            throw new RejectionException("position has a container or machine: position=" + position);
        }
        transaction.setBlock(position, blockType);
    }

    private static void createItems(Transaction transaction, Inventory inventory, List<Items> stacks) {
        for (Items items : stacks) {
            ItemStack stack = toItemStack(items);
            transaction.declareCreated(stack);
            inventory.addItems(stack);
        }
    }
}
