package dev.wildhearth.system.promises;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.system.promises.History.Holder;
import dev.wildhearth.system.promises.History.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Machines that circulate items between the conveyor chests of two sites, from both sites' areas. Clients cannot count
 * the steps, so a ring has one balance for its two chests, which no step may change.
 */
final class Conveyors {
    /** An item type that only conveyors move. */
    static final int TRACER_TYPE = 103;
    /** Another such type, so that a step does not always exchange one tracer for another. */
    static final int FILLER_TYPE = 104;

    private static final int CONVEYOR_TYPE = 10_005;
    private static final int COUNT = 4 * Sites.COUNT;

    private Conveyors() {}

    /** Returns the holder under which the contents of {@code holder} are counted. */
    static Holder getBalanceHolder(Holder holder) {
        return holder.kind() == Kind.CONVEYOR_CHEST ? new Holder(holder.kind(), holder.index() & ~1) : holder;
    }

    static List<Action> createStartActions() {
        var actions = new ArrayList<Action>();
        actions.add(Actions.grantItems(List.of(Actions.createItems(CONVEYOR_TYPE, COUNT)), 0, 0));
        for (int index = 0; index < COUNT; index++) {
            List<Position> ring = IntStream.of(index % Sites.COUNT, (index % Sites.COUNT) ^ 1)
                    .mapToObj(siteIndex -> Sites.getChestPosition(new Holder(Kind.CONVEYOR_CHEST, siteIndex)))
                    .toList();
            actions.add(Actions.placeBlock(getPosition(index), CONVEYOR_TYPE));
            actions.add(Actions.linkMachine(getPosition(index), ring, true));
        }
        return actions;
    }

    static List<Action> createStopActions() {
        return IntStream.range(0, COUNT)
                .mapToObj(index -> Actions.breakBlock(getPosition(index)))
                .toList();
    }

    private static Position getPosition(int index) {
        return Sites.getBlockPosition(
                Sites.getSiteChunk(index % Sites.COUNT), Sites.FIRST_MACHINE_BLOCK_INDEX + index / Sites.COUNT);
    }
}
