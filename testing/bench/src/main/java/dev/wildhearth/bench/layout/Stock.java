package dev.wildhearth.bench.layout;

import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.client.Actions;
import dev.wildhearth.game.Materials;
import dev.wildhearth.protocol.Items;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The initial contents of an inventory or container: {@code itemCount} items spread over types 1 to {@code typeCount}. */
public record Stock(int itemCount, int typeCount, int uniqueItemCount) {
    public static final int UNIQUE_ITEM_TYPE = Materials.AMULET;

    /** A block type of which a player that makes conflicting spends holds exactly one item. */
    public static final int SINGLE_ITEM_TYPE = Scenario.World.MAX_ITEM_TYPE_COUNT + 1;

    /** The block type with which abusive players build and fill their chests. */
    public static final int ABUSE_ITEM_TYPE = SINGLE_ITEM_TYPE + 1;

    /** The most containers that one conveyor can link. */
    public static final int ABUSE_CHEST_COUNT = 16;

    /** What an abusive player holds besides its ordinary stock. */
    public static final List<Items> ABUSE_ITEMS = List.of(
            Actions.createItems(ABUSE_ITEM_TYPE, 1000),
            Actions.createItems(Materials.CHEST, ABUSE_CHEST_COUNT),
            Actions.createItems(Materials.CONVEYOR, 1000));

    /** Returns the stacks of interchangeable items. */
    public List<Items> listItems() {
        return IntStream.rangeClosed(1, Math.min(typeCount, itemCount))
                .mapToObj(type -> Actions.createItems(type, getCount(type)))
                .toList();
    }

    /** Draws up to {@code count} interchangeable items of one type. */
    public Optional<Items> drawItems(int count, RandomGenerator random) {
        int type = 1 + random.nextInt(typeCount);
        return getCount(type) == 0
                ? Optional.empty()
                : Optional.of(Actions.createItems(type, Math.min(count, getCount(type))));
    }

    private int getCount(int itemType) {
        return itemCount / typeCount + (itemType <= itemCount % typeCount ? 1 : 0);
    }
}
