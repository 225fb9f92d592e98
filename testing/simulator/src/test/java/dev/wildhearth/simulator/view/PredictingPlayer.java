package dev.wildhearth.simulator.view;

import static dev.wildhearth.simulator.TestCluster.createStone;
import static dev.wildhearth.world.NaturalBlocks.AIR;
import static dev.wildhearth.world.NaturalBlocks.STONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.PredictedView;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The only player who uses stone and some blocks, so that each of its edits is saved. After every submission and every
 * frame, its predicted view must therefore equal a model to which each edit is applied at once.
 */
public final class PredictingPlayer implements ClientListener {
    static final List<Position> CHESTS = Town.CHESTS;

    /** Four in each of the town's chunks. */
    static final List<Position> BLOCKS = IntStream.range(0, 4)
            .boxed()
            .flatMap(level -> Town.listCorners(Town.BUILDING_HEIGHT + level).stream())
            .toList();

    private static final int INITIAL_STONE_COUNT = 1000;

    public final PredictedView view = new PredictedView();
    public final PlayerClient client;
    final List<String> mismatches = new ArrayList<>();
    final List<ServerFrame> frames = new ArrayList<>();

    /** The distinct sums of the stone that the inventory and the chests have shown after a frame. */
    final Set<Integer> stoneTotals = new HashSet<>();

    private final Map<Position, Integer> blockTypes = new LinkedHashMap<>();
    private final Map<Position, Integer> chestCounts = new LinkedHashMap<>();
    private int inventoryCount = INITIAL_STONE_COUNT;

    /** Logs in, installs and opens the chests, and waits for a complete view. */
    public PredictingPlayer(TestCluster cluster, long playerId, ClientSettings settings) {
        client = cluster.startClient(playerId, settings, view, this);
        cluster.saveEdit(client, Actions.grantItems(List.of(createStone(INITIAL_STONE_COUNT)), 0, 0));
        for (Position chest : CHESTS) {
            cluster.saveEdit(
                    client,
                    Actions.installContainer(InstallContainer.newBuilder()
                            .setPosition(chest)
                            .setSlotCount(100)
                            .setStackLimit(50)
                            .addItems(createStone(INITIAL_STONE_COUNT))
                            .build()));
            client.getSdk().openContainer(chest);
        }
        cluster.runMillis(500);
        BLOCKS.forEach(position -> blockTypes.put(position, AIR));
        CHESTS.forEach(chest -> chestCounts.put(chest, INITIAL_STONE_COUNT));
        frames.clear();
        stoneTotals.clear();
    }

    void toggleBlock(Position position) {
        boolean isPlacement = blockTypes.get(position) == AIR;
        blockTypes.put(position, isPlacement ? STONE : AIR);
        inventoryCount += isPlacement ? -1 : 1;
        submitEdit(isPlacement ? Actions.placeBlock(position, STONE) : Actions.breakBlock(position));
    }

    void exchangeStone(Position chest, int depositCount, int withdrawalCount) {
        chestCounts.computeIfPresent(chest, (_, count) -> count + depositCount - withdrawalCount);
        inventoryCount += withdrawalCount - depositCount;
        submitEdit(Actions.exchangeItems(chest, createStone(depositCount), createStone(withdrawalCount)));
    }

    void transferStone(Position source, Position target, int count) {
        chestCounts.merge(source, -count, Integer::sum);
        chestCounts.merge(target, count, Integer::sum);
        submitEdit(Actions.transferItems(source, target, createStone(count)));
    }

    @Override
    public void onFrame(ServerFrame frame, int frameBytes) {
        frames.add(frame);
        stoneTotals.add(countStone(view.getInventory())
                + CHESTS.stream()
                        .flatMap(chest -> view.getContainer(chest).stream())
                        .mapToInt(PredictingPlayer::countStone)
                        .sum());
        compareWithModel();
    }

    private void submitEdit(Action action) {
        view.submit(
                client.getSdk(), action, result -> assertThat(result.reason()).isEmpty());
        compareWithModel();
    }

    private void compareWithModel() {
        if (blockTypes.isEmpty()) {
            return;
        }
        blockTypes.forEach((position, type) ->
                compareValue("block", view.getBlock(position).orElse(-1), type));
        chestCounts.forEach((chest, count) ->
                view.getContainer(chest).ifPresent(slots -> compareValue("chest", countStone(slots), count)));
        compareValue("inventory", countStone(view.getInventory()), inventoryCount);
    }

    private void compareValue(String part, int actual, int expected) {
        if (actual != expected) {
            mismatches.add(
                    "part=%s actual=%d expected=%d frameCount=%d".formatted(part, actual, expected, frames.size()));
        }
    }

    private static int countStone(List<Items> slots) {
        return slots.stream()
                .filter(items -> items.getType() == STONE)
                .mapToInt(Items::getCount)
                .sum();
    }
}
