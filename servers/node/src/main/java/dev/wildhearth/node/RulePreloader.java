package dev.wildhearth.node;

import dev.wildhearth.client.Actions;
import dev.wildhearth.engine.TestWorld;
import dev.wildhearth.game.WildhearthPlugin;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Outcome;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs the common built-in rules once in memory. Loading and linking their classes would otherwise block a new worker's
 * event loop, and so its session renewals, when its first edits arrive.
 */
final class RulePreloader {
    private RulePreloader() {}

    static List<Outcome> runActions() {
        var world = new TestWorld(new WildhearthPlugin());
        var actor = new Actor(1, new BlockPosition(0, 220, 0), List.of(Actor.ADMIN_PERMISSION));
        world.createPlayer(2);
        Items stone = Actions.createItems(NaturalBlocks.STONE, 1);
        Position block = Actions.createPosition(0, 220, 0);
        Position source = Actions.createPosition(1, 220, 0);
        Position target = Actions.createPosition(2, 220, 0);
        InstallContainer.Builder chest =
                InstallContainer.newBuilder().setSlotCount(1).setStackLimit(1);
        return Stream.of(
                        Actions.grantItems(List.of(stone), 0, 0),
                        Actions.placeBlock(block, NaturalBlocks.STONE),
                        Actions.breakBlock(block),
                        Actions.installContainer(chest.setPosition(source).build()),
                        Actions.installContainer(chest.setPosition(target).build()),
                        Actions.exchangeItems(source, stone, null),
                        Actions.transferItems(source, target, stone),
                        Actions.offerTrade(2, List.of(stone), List.of()),
                        Actions.triggerExplosion(List.of(block), 1))
                .map(action -> world.runAction(
                        actor, action.actionId(), action.payload().toByteArray()))
                .toList();
    }
}
