package dev.wildhearth.bench.setup;

import static dev.wildhearth.bench.bot.Positions.toMessage;

import dev.wildhearth.bench.layout.ContainerSite;
import dev.wildhearth.bench.layout.MachineSite;
import dev.wildhearth.bench.layout.Stock;
import dev.wildhearth.bench.layout.WorldLayout;
import dev.wildhearth.bench.model.Player;
import dev.wildhearth.bench.scenario.ClientKind;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.protocol.game.InstallMachine;
import dev.wildhearth.world.ContainerSpec;
import java.util.ArrayList;

/** Creates the administrative edits that stock a scenario's world, with room for every item that can reach each container. */
final class SetupActions {
    private static final int STACK_LIMIT = 1 << 30;

    /** Slots for the natural block types, which a player may mine. */
    private static final int SPARE_SLOT_COUNT = 20;

    private final int slotCount;

    SetupActions(Scenario scenario, WorldLayout layout) {
        long uniqueItemCount = layout.listRegionContainers().stream()
                .mapToLong(container -> container.stock().uniqueItemCount())
                .sum();
        slotCount = (int) Math.min(
                ContainerSpec.MAX_SLOT_COUNT, uniqueItemCount + scenario.world().itemTypeCount() + SPARE_SLOT_COUNT);
    }

    Action createGrant(Player player, Stock stock) {
        var items = new ArrayList<>(stock.listItems());
        if (player.group().client().conflictingSpendProbability() > 0) {
            items.add(Actions.createItems(Stock.SINGLE_ITEM_TYPE, 1));
        }
        if (player.kind() == ClientKind.ABUSIVE) {
            items.addAll(Stock.ABUSE_ITEMS);
        }
        return Actions.grantItemsToPlayer(player.getId(), items, slotCount, STACK_LIMIT);
    }

    Action createContainerInstallation(ContainerSite container) {
        return Actions.installContainer(InstallContainer.newBuilder()
                .setPosition(toMessage(container.position()))
                .setSlotCount(slotCount)
                .setStackLimit(STACK_LIMIT)
                .addAllItems(container.stock().listItems())
                .setUniqueItemCount(container.stock().uniqueItemCount())
                .setUniqueItemType(Stock.UNIQUE_ITEM_TYPE)
                .build());
    }

    static Action createMachineInstallation(MachineSite machine) {
        Items createdItems = machine.itemsCreatedPerStep() == 0
                ? Items.getDefaultInstance()
                : Actions.createItems(1, machine.itemsCreatedPerStep());
        InstallMachine.Builder payload = InstallMachine.newBuilder()
                .setPosition(toMessage(machine.position()))
                .setPeriodTicks(machine.periodTicks())
                .setPhaseTicks(machine.phaseTicks())
                .setLabel(machine.label());
        if (machine.containers().isEmpty()) {
            payload.setProducer(InstallMachine.Producer.newBuilder().setCreatedPerStep(createdItems));
        } else {
            payload.setConveyor(InstallMachine.Conveyor.newBuilder()
                    .addAllContainers(machine.containers().stream()
                            .map(container -> toMessage(container.position()))
                            .toList())
                    .setIsRing(machine.isRing())
                    .setCreatedPerStep(createdItems));
        }
        return Actions.installMachine(payload.build());
    }
}
