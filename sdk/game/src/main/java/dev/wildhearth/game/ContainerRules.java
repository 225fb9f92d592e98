package dev.wildhearth.game;

import static dev.wildhearth.game.Payloads.createRule;
import static dev.wildhearth.game.Payloads.toBlockPosition;
import static dev.wildhearth.game.Payloads.toItemStack;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Authorization;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.ExchangeItems;
import dev.wildhearth.protocol.game.TransferItems;
import dev.wildhearth.world.ItemStack;
import java.util.List;

/** Moves items between containers and inventories. */
final class ContainerRules {
    private ContainerRules() {}

    static void registerRules(GameRegistry registry) {
        registry.addAction(
                ActionId.EXCHANGE_ITEMS_VALUE,
                createRule(
                        ExchangeItems.parser(),
                        (action, authorization) -> authorization.requireReach(toBlockPosition(action.getContainer())),
                        (action, resources) -> resources.addChunk(toBlockPosition(action.getContainer())),
                        ContainerRules::exchangeItems));
        registry.addAction(
                ActionId.TRANSFER_ITEMS_VALUE,
                createRule(
                        TransferItems.parser(),
                        ContainerRules::authorizeTransfer,
                        ContainerRules::declareTransfer,
                        ContainerRules::transferItems));
    }

    private static void exchangeItems(ExchangeItems action, ActionTransaction transaction) {
        Inventory container = transaction.openContainer(toBlockPosition(action.getContainer()));
        swapItems(
                transaction.getActorInventory(),
                List.of(toItemStack(action.getDeposit())),
                container,
                List.of(toItemStack(action.getWithdrawal())));
    }

    private static void authorizeTransfer(TransferItems action, Authorization authorization) {
        authorization.requireReach(toBlockPosition(action.getSource()));
        authorization.requireReach(toBlockPosition(action.getTarget()));
    }

    private static void declareTransfer(TransferItems action, ResourceDeclaration resources) {
        resources.addChunk(toBlockPosition(action.getSource()));
        resources.addChunk(toBlockPosition(action.getTarget()));
    }

    private static void transferItems(TransferItems action, ActionTransaction transaction) {
        Inventory source = transaction.openContainer(toBlockPosition(action.getSource()));
        Inventory target = transaction.openContainer(toBlockPosition(action.getTarget()));
        source.moveItems(toItemStack(action.getItems()), target);
    }

    /** Removes both sides before adding either, so full inventories can swap and neither pays with what it receives. */
    static void swapItems(Inventory first, List<ItemStack> fromFirst, Inventory second, List<ItemStack> fromSecond) {
        fromFirst.forEach(first::removeItems);
        fromSecond.forEach(second::removeItems);
        fromFirst.forEach(second::addItems);
        fromSecond.forEach(first::addItems);
    }
}
