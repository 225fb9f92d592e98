package dev.wildhearth.system.undo;

import static dev.wildhearth.system.RunningCluster.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import dev.wildhearth.undo.Undo;
import dev.wildhearth.undo.UndoClients;
import dev.wildhearth.undo.UndoProgress;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.world.undo.JournalEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UndoIT {
    private static final long GRIEFER_ID = 2;
    private static final int THEFT_COUNT = 400;
    private static final String UNDO_COMMAND = "undo --player " + GRIEFER_ID + " --area 6,6,4,4 --since 1h";
    private static final int STONE = 1;
    private static final int PLANKS = 17;
    private static final int BRICKS = 18;
    private static final int SHARED_CHEST = 10_003;
    private static final int EXPLOSIVE = 10_004;
    private static final int CONVEYOR = 10_005;
    private static final int AMULET = 20_001;

    // The town spans four areas.
    private static final Position TOWN_CHEST = Actions.createPosition(127, 240, 127);
    private static final Position GRIEFER_CHEST = Actions.createPosition(128, 240, 128);
    private static final List<Position> WALL = IntStream.range(0, 4)
            .mapToObj(index -> Actions.createPosition(127 + index % 2, 220, 127 + index / 2))
            .toList();

    @TempDir
    private Path root;

    @Test
    void revertsGriefingThroughWorkerKillAndInterruption() throws IOException {
        CommandResult.runCommand(
                        root,
                        "cluster init --workers 2 --gateways 1 --set world.side_chunks=64 --set world.partition_count=8 "
                                + String.join(" ", TestClusters.OPTIONS))
                .assertSuccess();
        try (var cluster = new RunningCluster(root)) {
            WildhearthClient builder = cluster.connectPlayer(cluster.issueToken(1));
            buildTown(builder);
            JsonNode expectedChunk = cluster.queryJson("inspect chunk 7,7");
            var expectedTotals = (ObjectNode) cluster.queryJson("world census").path("totals_by_type");
            damageTown(cluster.connectPlayer(cluster.issueToken(GRIEFER_ID)));
            saveEdits(builder, List.of(Actions.placeBlock(WALL.getFirst(), PLANKS)));
            expectedTotals.remove(String.valueOf(PLANKS));

            cluster.waitForJson(
                    "audit --area 6,6,4,4 --rule 100",
                    result -> result.findValuesAsText("machine_owner_id").contains(String.valueOf(GRIEFER_ID)));
            assertThat(cluster.runCommand(UNDO_COMMAND).assertSuccess())
                    .contains("CHANGED_SINCE block(127,220,127)", "nothing has changed");
            assertThat(readWall(cluster)).containsExactly(PLANKS, 0, 0, 0);
            runInterruptedUndo(cluster);
            JsonNode report = cluster.queryJson(UNDO_COMMAND + " --apply");

            assertThat(report.path("previously_reverted_edit_count").asInt()).isBetween(1, THEFT_COUNT - 1);
            assertThat(report.findValuesAsText("location")).containsExactly("block(127,220,127)");
            assertThat(readWall(cluster)).containsExactly(PLANKS, BRICKS, BRICKS, BRICKS);
            assertThat(cluster.queryJson("inspect chunk 7,7").required("containers"))
                    .isEqualTo(expectedChunk.required("containers"));
            assertThat(cluster.queryJson("inspect chunk 8,8").required("machines"))
                    .isEmpty();
            assertThat(cluster.queryJson("world census").path("totals_by_type")).isEqualTo(expectedTotals);

            long position =
                    cluster.queryJson("world census").required("position").asLong();
            saveEdits(builder, WALL.stream().map(Actions::breakBlock).toList());
            cluster.runCommand("world restore --area 7,7,2,1 --apply --to-position " + position)
                    .assertSuccess();
            assertThat(readWall(cluster)).containsExactly(PLANKS, BRICKS, 0, 0);
            assertSecondConfirmation(cluster, builder);
            assertNoDebitWithoutPreview(cluster, builder);
            assertThat(cluster.runCommand("undo --abort").assertSuccess()).contains("resumed_resource_count=0");
            cluster.runCommand("undo --abort --player 2").assertFailure("takes no selection");
            cluster.runCommand("undo --player 2").assertFailure("needs --since");
            cluster.runCommand("undo --since 1h").assertFailure("needs a player or a rule");
            cluster.runCommand("undo --player 0 --since 1h").assertFailure("playerId must be from 1");
            cluster.runCommand("undo --player 2 --since 1h --until 2h").assertFailure("time range is empty");
        }
    }

    /** Player 3 moves stone between two shared chests, and {@code builder} takes it after the preview. */
    private static void assertSecondConfirmation(RunningCluster cluster, WildhearthClient builder) {
        String command = "undo --player 3 --since-position 0";
        Items stone = Actions.createItems(STONE, 16);
        saveEdits(
                builder,
                List.of(Actions.installContainer(InstallContainer.newBuilder()
                        .setPosition(GRIEFER_CHEST)
                        .setSlotCount(27)
                        .setStackLimit(64)
                        .build())));
        saveEdits(
                cluster.connectPlayer(cluster.issueToken(3)),
                List.of(
                        Actions.exchangeItems(TOWN_CHEST, null, stone),
                        Actions.exchangeItems(GRIEFER_CHEST, stone, null)));
        assertThat(cluster.queryJson(command).required("debited_player_ids")).isEmpty();
        saveEdits(builder, List.of(Actions.exchangeItems(GRIEFER_CHEST, null, stone)));

        cluster.runCommand(command + " --apply").assertFailure("player_ids=[1]");

        assertThat(cluster.runCommand(command + " --apply").assertSuccess())
                .contains("reverted=2 (by earlier commands: 0) skipped=0", "Other players who lose items: [1]");
    }

    /** Like {@link #assertSecondConfirmation}, for player 4 and without a stored preview. */
    private static void assertNoDebitWithoutPreview(RunningCluster cluster, WildhearthClient builder) {
        String command = "undo --player 4 --since-position 0 --apply";
        Items stone = Actions.createItems(STONE, 16);
        saveEdits(
                cluster.connectPlayer(cluster.issueToken(4)),
                List.of(
                        Actions.exchangeItems(TOWN_CHEST, null, stone),
                        Actions.exchangeItems(GRIEFER_CHEST, stone, null)));
        saveEdits(builder, List.of(Actions.exchangeItems(GRIEFER_CHEST, null, stone)));
        JsonNode expectedContainers = cluster.queryJson("inspect player 1").required("containers");

        cluster.runCommand(command).assertFailure("player_ids=[1]");

        assertThat(cluster.queryJson("inspect player 1").required("containers")).isEqualTo(expectedContainers);
        assertThat(cluster.runCommand(command).assertSuccess())
                .contains("reverted=2 (by earlier commands: 0) skipped=0", "Other players who lose items: [1]");
    }

    private static void buildTown(WildhearthClient builder) {
        saveEdits(
                builder,
                List.of(
                        Actions.grantItems(
                                List.of(Actions.createItems(BRICKS, WALL.size()), Actions.createItems(PLANKS, 1)),
                                0,
                                0),
                        Actions.grantItemsToPlayer(
                                GRIEFER_ID,
                                Stream.of(EXPLOSIVE, SHARED_CHEST, CONVEYOR)
                                        .map(type -> Actions.createItems(type, 1))
                                        .toList(),
                                0,
                                0),
                        Actions.installContainer(InstallContainer.newBuilder()
                                .setPosition(TOWN_CHEST)
                                .setSlotCount(27)
                                .setStackLimit(64)
                                .addItems(Actions.createItems(STONE, 1000))
                                .setUniqueItemType(AMULET)
                                .setUniqueItemCount(3)
                                .build())));
        saveEdits(
                builder,
                WALL.stream()
                        .map(position -> Actions.placeBlock(position, BRICKS))
                        .toList());
    }

    private static void damageTown(WildhearthClient griefer) {
        Position explosive = Actions.createPosition(128, 221, 128);
        Position conveyor = Actions.createPosition(129, 240, 129);
        saveEdits(griefer, List.of(Actions.placeBlock(explosive, EXPLOSIVE), Actions.igniteExplosive(explosive)));
        for (int count = 0; count < THEFT_COUNT; count += 50) {
            saveEdits(
                    griefer,
                    Collections.nCopies(50, Actions.exchangeItems(TOWN_CHEST, null, Actions.createItems(STONE, 1))));
        }
        saveEdits(
                griefer,
                List.of(
                        Actions.placeBlock(GRIEFER_CHEST, SHARED_CHEST),
                        Actions.placeBlock(conveyor, CONVEYOR),
                        Actions.linkMachine(conveyor, List.of(TOWN_CHEST, GRIEFER_CHEST), false)));
    }

    /** Kills the worker that ran the first step, and ends the undo after its third. */
    private static void runInterruptedUndo(RunningCluster running) {
        Cluster cluster = running.getCluster();
        var undo = new Undo(UndoClients.open(cluster.getAdminContext(), cluster.getWorldSettings()));
        var stepCount = new AtomicInteger();
        assertThatThrownBy(() -> undo.revertEdits(UndoSelection.ofPlayers(List.of(GRIEFER_ID)), progress -> {
                    if (progress.phase() == UndoProgress.Phase.REVERTING && stepCount.incrementAndGet() == 1) {
                        cluster.killNodes(List.of(AdminSession.open(cluster)
                                .inspectLease(JournalEntry.RESOURCE_ID)
                                .holder()
                                .orElseThrow()
                                .session()
                                .worker()));
                    } else if (stepCount.get() == 3) {
                        throw new CancellationException();
                    }
                }))
                .isInstanceOf(CancellationException.class);
    }

    private static List<Integer> readWall(RunningCluster cluster) {
        return WALL.stream()
                .map(block -> cluster.queryJson(
                                "inspect block %d,%d,%d".formatted(block.getX(), block.getY(), block.getZ()))
                        .required("block_type")
                        .asInt())
                .toList();
    }

    private static void saveEdits(WildhearthClient client, List<Action> actions) {
        actions.stream()
                .map(client::submitAsync)
                .toList()
                .forEach(result -> assertThat(awaitResult(result)).matches(EditResult::isSaved));
    }
}
