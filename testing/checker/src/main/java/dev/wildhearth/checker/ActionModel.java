package dev.wildhearth.checker;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.wildhearth.checker.format.Location;
import dev.wildhearth.checker.format.Permissions;
import dev.wildhearth.checker.format.SentEdit;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.AcceptTrade;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.BreakBlock;
import dev.wildhearth.protocol.game.CancelTrade;
import dev.wildhearth.protocol.game.CraftItems;
import dev.wildhearth.protocol.game.ExchangeItems;
import dev.wildhearth.protocol.game.GrantItems;
import dev.wildhearth.protocol.game.GrantItemsToPlayer;
import dev.wildhearth.protocol.game.IgniteExplosive;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.protocol.game.InstallMachine;
import dev.wildhearth.protocol.game.LinkMachine;
import dev.wildhearth.protocol.game.OfferTrade;
import dev.wildhearth.protocol.game.PlaceBlock;
import dev.wildhearth.protocol.game.TransferItems;
import dev.wildhearth.protocol.game.TriggerExplosion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a saved action must change, derived from the request that the client sent. */
final class ActionModel {
    /** The block data that the land claims example, which a benchmark can install, adds to the edits of any rule. */
    private static final Pattern LAND_CLAIM_KEY =
            Pattern.compile("wildhearth/block/\\d+/(client/claim|claims/member/.+)");

    private static final int CLAIM_CHUNK_ACTION_ID = 1200;

    private final SentEdit edit;
    private final EditChanges changes;
    private final Location inventory;

    private ActionModel(SentEdit edit, EditChanges changes) {
        this.edit = edit;
        this.changes = changes;
        inventory = Location.ofInventory(edit.playerId());
    }

    static boolean isLandClaim(SentEdit edit) {
        return edit.actionId() == CLAIM_CHUNK_ACTION_ID;
    }

    /** Returns what remains of {@code effects} after the changes that {@code edit} defines are taken out. */
    static EditChanges explainEdit(SentEdit edit, List<Effect> effects, boolean hasLandClaims) {
        var changes = new EditChanges(effects);
        changes.getData()
                .keySet()
                .removeIf(key ->
                        hasLandClaims && LAND_CLAIM_KEY.matcher(key.key()).matches());
        try {
            new ActionModel(edit, changes).expectAction();
            if (edit.actionId() < GameDefinitions.FIRST_PLUGIN_RULE_ID) {
                AuthorizationModel.checkEdit(edit, effects, changes);
                QuotaModel.expectCharges(edit, effects, changes);
            }
        } catch (InvalidProtocolBufferException e) {
            changes.reportMismatch("payload or stored offer is malformed: cause=" + e.getMessage());
        }
        return changes;
    }

    /** The checker has no definition of a plug-in's rule, so it allows any change that leaves item totals equal. */
    static void expectPluginRule(int ruleId, EditChanges changes) {
        var totals = new HashMap<Item, Long>();
        changes.getItems().forEach((holding, count) -> totals.merge(holding.item(), count, Long::sum));
        changes.getItems().keySet().removeIf(holding -> totals.getOrDefault(holding.item(), 0L) == 0);
        Stream.of(changes.getBlocks(), changes.getContainers(), changes.getMachines(), changes.getData())
                .forEach(Map::clear);
        changes.getEntityMoves().clear();
        if (ruleId < GameDefinitions.FIRST_PLUGIN_RULE_ID) {
            changes.reportMismatch("rule is not defined: ruleId=" + ruleId);
        }
    }

    private void expectAction() throws InvalidProtocolBufferException {
        byte[] payload = edit.payload();
        switch (edit.actionId()) {
            case ActionId.PLACE_BLOCK_VALUE -> expectPlacement(PlaceBlock.parseFrom(payload));
            case ActionId.BREAK_BLOCK_VALUE -> expectRemoval(BreakBlock.parseFrom(payload));
            case ActionId.EXCHANGE_ITEMS_VALUE -> expectExchange(ExchangeItems.parseFrom(payload));
            case ActionId.TRANSFER_ITEMS_VALUE -> expectTransfer(TransferItems.parseFrom(payload));
            case ActionId.OFFER_TRADE_VALUE -> TradeModel.expectOffer(edit, OfferTrade.parseFrom(payload), changes);
            case ActionId.ACCEPT_TRADE_VALUE ->
                TradeModel.expectAcceptance(edit, AcceptTrade.parseFrom(payload), changes);
            case ActionId.CANCEL_TRADE_VALUE ->
                TradeModel.expectCancellation(edit, CancelTrade.parseFrom(payload), changes);
            case ActionId.IGNITE_EXPLOSIVE_VALUE ->
                ExplosionModel.expectChainReaction(IgniteExplosive.parseFrom(payload), inventory, changes);
            case ActionId.CRAFT_ITEMS_VALUE -> expectCrafting(CraftItems.parseFrom(payload));
            case ActionId.LINK_MACHINE_VALUE -> expectLink(LinkMachine.parseFrom(payload));
            case ActionId.GRANT_ITEMS_VALUE ->
                expectCreation(inventory, GrantItems.parseFrom(payload).getItemsList());
            case ActionId.GRANT_ITEMS_TO_PLAYER_VALUE -> {
                var action = GrantItemsToPlayer.parseFrom(payload);
                expectCreation(
                        Location.ofInventory(action.getRecipientId()),
                        action.getGrant().getItemsList());
            }
            case ActionId.INSTALL_CONTAINER_VALUE -> expectContainer(InstallContainer.parseFrom(payload));
            case ActionId.INSTALL_MACHINE_VALUE -> expectMachine(InstallMachine.parseFrom(payload));
            case ActionId.TRIGGER_EXPLOSION_VALUE ->
                ExplosionModel.expectCraters(TriggerExplosion.parseFrom(payload), changes);
            default -> expectPluginRule(edit.actionId(), changes);
        }
    }

    private void expectPlacement(PlaceBlock action) {
        Location location = Location.ofBlock(action.getPosition());
        changes.expectBlock(
                location, action.getBlockType(), type -> type == GameDefinitions.AIR || type == GameDefinitions.WATER);
        changes.expectCreation(inventory, Item.ofType(action.getBlockType()), -1);
        if (GameDefinitions.isChest(action.getBlockType())) {
            changes.expectContainer(location, true);
        } else if (action.getBlockType() == GameDefinitions.CONVEYOR && edit.permissions() != Permissions.UNRECORDED) {
            changes.expectMachine(
                    location,
                    defineMachine(
                            MachineDefinition.CONVEYOR_RULE_ID,
                            List.of(action.getPosition()),
                            false,
                            Items.getDefaultInstance()));
        }
    }

    private void expectRemoval(BreakBlock action) {
        Location location = Location.ofBlock(action.getPosition());
        boolean hadMachine = changes.getMachines().remove(location, Optional.empty());
        boolean hadContainer = changes.getContainers().remove(location, false);
        int blockType = changes.expectBlock(
                location,
                GameDefinitions.AIR,
                edit.permissions() == Permissions.ADMIN
                        ? type -> type != GameDefinitions.AIR || hadMachine || hadContainer
                        : GameDefinitions::isDestructible);
        if (GameDefinitions.isDestructible(blockType)) {
            changes.expectCreation(inventory, Item.ofType(blockType), 1);
        }
        if (hadContainer) {
            changes.expectContentsMove(location, inventory);
        } else if (GameDefinitions.isChest(blockType) || blockType == GameDefinitions.REINFORCED_CHEST) {
            changes.reportMismatch("container was not removed: location=" + location);
        }
    }

    private void expectExchange(ExchangeItems action) {
        Location container = Location.ofBlock(action.getContainer());
        expectMove(inventory, container, action.getDeposit());
        expectMove(container, inventory, action.getWithdrawal());
    }

    private void expectTransfer(TransferItems action) {
        expectMove(Location.ofBlock(action.getSource()), Location.ofBlock(action.getTarget()), action.getItems());
    }

    private void expectCrafting(CraftItems action) {
        Map<Integer, Integer> recipe = GameDefinitions.RECIPES.get(action.getRecipe());
        if (recipe == null) {
            changes.reportMismatch("recipe is not defined: recipe=" + action.getRecipe());
            return;
        }
        recipe.forEach((itemType, count) -> {
            if (itemType == GameDefinitions.AMULET) {
                changes.expectUniqueCreation(inventory, itemType, count * action.getCount());
            } else {
                changes.expectCreation(inventory, Item.ofType(itemType), (long) count * action.getCount());
            }
        });
    }

    private void expectLink(LinkMachine action) {
        changes.expectMachine(
                Location.ofBlock(action.getMachine()),
                defineMachine(
                        MachineDefinition.CONVEYOR_RULE_ID,
                        action.getContainersList(),
                        action.getIsRing(),
                        Items.getDefaultInstance()));
    }

    private void expectContainer(InstallContainer action) {
        Location location = Location.ofBlock(action.getPosition());
        changes.expectBlock(location, GameDefinitions.REINFORCED_CHEST, _ -> true);
        changes.expectContainer(location, true);
        expectCreation(location, action.getItemsList());
        changes.expectUniqueCreation(location, action.getUniqueItemType(), action.getUniqueItemCount());
    }

    private void expectMachine(InstallMachine action) {
        Location location = Location.ofBlock(action.getPosition());
        changes.expectBlock(location, GameDefinitions.REINFORCED_MACHINE, _ -> true);
        if (action.hasProducer()) {
            changes.expectContainer(location, true);
            changes.expectMachine(
                    location,
                    defineMachine(
                            MachineDefinition.PRODUCER_RULE_ID,
                            List.of(action.getPosition()),
                            false,
                            action.getProducer().getCreatedPerStep()));
        } else {
            InstallMachine.Conveyor conveyor = action.getConveyor();
            changes.expectMachine(
                    location,
                    defineMachine(
                            MachineDefinition.CONVEYOR_RULE_ID,
                            conveyor.getContainersList(),
                            conveyor.getIsRing(),
                            conveyor.getCreatedPerStep()));
        }
    }

    private void expectCreation(Location container, List<Items> stacks) {
        stacks.forEach(items -> changes.expectCreation(container, Item.of(items), items.getCount()));
    }

    private void expectMove(Location source, Location target, Items items) {
        changes.expectMove(source, target, Item.of(items), items.getCount());
    }

    private static MachineDefinition defineMachine(
            int ruleId, List<Position> containers, boolean isRing, Items created) {
        Item createdItem = created.getCount() == 0 ? Item.ofType(0) : Item.of(created);
        return new MachineDefinition(
                ruleId, containers.stream().map(Location::ofBlock).toList(), isRing, createdItem, created.getCount());
    }
}
