package dev.wildhearth.simulator.undo;

import static dev.wildhearth.simulator.TestCluster.createStone;
import static dev.wildhearth.simulator.TestCluster.toBlockPosition;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.game.Materials;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.ComparisonOperator;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.undo.UndoException;
import dev.wildhearth.undo.UndoProgress;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.Conflict;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UndoTest {
    private static final long BUILDER_ID = 1;
    private static final long GRIEFER_ID = 2;
    private static final long ACCOMPLICE_ID = 3;
    private static final UndoSelection GRIEFING = UndoSelection.ofPlayers(List.of(GRIEFER_ID));
    private static final Position TOWN_CHEST = Town.CHESTS.getFirst();
    private static final Position OTHER_CHEST = Town.CHESTS.getLast();
    private static final Position CONVEYOR = Town.createPosition(2, 240, 2);
    private static final List<Position> WALL = Town.listCorners(Town.BUILDING_HEIGHT);
    private static final Position EXPLOSIVE = Town.createPosition(0, Town.BUILDING_HEIGHT + 1, 0);

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    private final UndoOperator operator = new UndoOperator(cluster.servers);
    private final PlayerClient builder = cluster.logIn(BUILDER_ID);
    private final PlayerClient griefer = cluster.logIn(GRIEFER_ID);
    private final PlayerClient accomplice = cluster.logIn(ACCOMPLICE_ID);

    @BeforeEach
    void buildTown() {
        List<Items> supplies = Stream.of(
                        Materials.BRICKS, Materials.EXPLOSIVE, Materials.CONVEYOR, Materials.SHARED_CHEST)
                .map(type -> Actions.createItems(type, 10))
                .toList();
        LongStream.of(BUILDER_ID, GRIEFER_ID, ACCOMPLICE_ID)
                .forEach(playerId -> cluster.saveEdit(builder, Actions.grantItemsToPlayer(playerId, supplies, 0, 0)));
        cluster.saveEdit(builder, Town.installChest(TOWN_CHEST, 100, 1));
        WALL.forEach(position -> cluster.saveEdit(builder, Actions.placeBlock(position, Materials.BRICKS)));
    }

    @AfterEach
    void verifyHistory() {
        cluster.assertInvariantsHold();
    }

    @Test
    void revertsExplosionsTheftsAndRunningConveyors() {
        Position wallChest = Town.createPosition(1, Town.BUILDING_HEIGHT, 0);
        cluster.saveEdits(
                builder,
                List.of(
                        Actions.placeBlock(wallChest, Materials.SHARED_CHEST),
                        Actions.transferItems(TOWN_CHEST, wallChest, createStone(9))));
        Map<String, Object> expectedContents = readContents();
        explodeWall();
        cluster.saveEdits(
                griefer,
                List.of(
                        withdrawStone(TOWN_CHEST, 25),
                        Actions.placeBlock(OTHER_CHEST, Materials.SHARED_CHEST),
                        Actions.placeBlock(CONVEYOR, Materials.CONVEYOR),
                        Actions.linkMachine(CONVEYOR, List.of(TOWN_CHEST, OTHER_CHEST), false)));
        cluster.runMillis(3000);
        assertThat(countStone(OTHER_CHEST)).isPositive();
        assertThat(readBlock(wallChest)).isEqualTo(NaturalBlocks.AIR);

        cluster.simulation.getNetwork().setDelay(Duration.ofMillis(15), Duration.ofMillis(20));
        UndoReport report = operator.revertEdits(GRIEFING);

        assertThat(report.conflicts()).isEmpty();
        assertThat(readContents()).isEqualTo(expectedContents);
    }

    @Test
    void previewPredictsTheReportAndChangesNothing() {
        explodeWall();
        cluster.saveEdit(griefer, withdrawStone(TOWN_CHEST, 32));
        giveStoneToAccomplice(20);
        cluster.saveEdit(builder, Actions.placeBlock(WALL.getFirst(), Materials.SHARED_CHEST));
        Map<String, Object> expectedContents = readContents();

        UndoReport preview = operator.undo.previewEdits(GRIEFING, _ -> {});

        assertThat(readContents()).isEqualTo(expectedContents);
        assertThat(preview.conflicts()).isNotEmpty();
        assertThat(preview.recoveries()).isNotEmpty().isEqualTo(preview.newRecoveries());
        assertThat(operator.revertEdits(GRIEFING))
                .usingRecursiveComparison()
                .ignoringFields("isPreview")
                .isEqualTo(preview);
    }

    @Test
    void keepsLaterEditsEvenIfTheyWroteAnEqualBlock() {
        explodeWall();
        cluster.saveEdit(griefer, Actions.placeBlock(CONVEYOR, Materials.BRICKS));
        cluster.saveEdits(
                builder,
                List.of(
                        Actions.placeBlock(WALL.getFirst(), Materials.SHARED_CHEST),
                        Actions.breakBlock(CONVEYOR),
                        Actions.placeBlock(CONVEYOR, Materials.BRICKS)));

        UndoReport report = operator.revertEdits(GRIEFING);

        assertThat(WALL)
                .map(this::readBlock)
                .containsExactly(Materials.SHARED_CHEST, Materials.BRICKS, Materials.BRICKS, Materials.BRICKS);
        assertThat(readBlock(CONVEYOR)).isEqualTo(Materials.BRICKS);
        assertThat(report.conflicts())
                .containsExactlyInAnyOrder(
                        createConflict(Conflict.Kind.CHANGED_SINCE, WALL.getFirst(), 0),
                        createConflict(Conflict.Kind.CHANGED_SINCE, CONVEYOR, 0));
    }

    @Test
    void takesStolenItemsFromLaterHoldersAndReportsConsumedOnes() {
        cluster.saveEdit(builder, Town.installChest(OTHER_CHEST, 50, 0));
        cluster.saveEdit(griefer, withdrawStone(TOWN_CHEST, 32));
        giveStoneToAccomplice(20);
        cluster.saveEdits(
                accomplice,
                List.of(Actions.exchangeItems(OTHER_CHEST, createStone(11), null), Actions.craftItems("bricks", 1)));

        UndoReport report = operator.revertEdits(GRIEFING);

        assertThat(countStone(TOWN_CHEST)).isEqualTo(96);
        assertThat(countStone(OTHER_CHEST)).isEqualTo(50);
        assertThat(report.recoveries())
                .extracting(UndoReport.Recovery::location, UndoReport.Recovery::itemCount)
                .containsExactly(tuple("player(3)", 5L), tuple("block" + toBlockPosition(OTHER_CHEST), 11L));
        assertThat(report.conflicts())
                .contains(new UndoReport.ConflictTotal(
                        Conflict.Kind.ITEMS_MISSING, "player(2)", NaturalBlocks.STONE, 0, 4));
    }

    @Test
    void leavesMovedItemsUnlessItFollowsThem() {
        cluster.saveEdit(griefer, withdrawStone(TOWN_CHEST, 32));
        giveStoneToAccomplice(20);

        assertThat(operator.revertEdits(GRIEFING.withFollowsItems(false)).recoveries())
                .isEmpty();

        assertThat(countStone(TOWN_CHEST)).isEqualTo(80);
    }

    @Test
    void takesNothingFromOthersToRepayTheSelectedPlayer() {
        Items bricks = Actions.createItems(Materials.BRICKS, 5);
        cluster.saveEdit(griefer, Actions.exchangeItems(TOWN_CHEST, bricks, null));
        cluster.saveEdit(builder, Actions.exchangeItems(TOWN_CHEST, null, bricks));
        Map<String, Object> expectedContents = readContents();

        assertThat(operator.revertEdits(GRIEFING).skippedEditCount()).isEqualTo(1);

        assertThat(readContents()).isEqualTo(expectedContents);
    }

    @Test
    void restoresNoBlockWhoseItemIsGoneUntilThatIsRevertedToo() {
        cluster.saveEdits(
                builder, List.of(withdrawStone(TOWN_CHEST, 1), Actions.placeBlock(CONVEYOR, NaturalBlocks.STONE)));
        cluster.saveEdit(griefer, Actions.breakBlock(CONVEYOR));
        giveStoneToAccomplice(1);
        cluster.saveEdit(accomplice, Actions.placeBlock(OTHER_CHEST, NaturalBlocks.STONE));

        assertThat(operator.revertEdits(GRIEFING).revertedEditCount()).isZero();
        assertThat(readBlock(CONVEYOR)).isEqualTo(NaturalBlocks.AIR);

        assertThat(operator.revertEdits(UndoSelection.ofPlayers(List.of(GRIEFER_ID, ACCOMPLICE_ID)))
                        .conflicts())
                .isEmpty();
        assertThat(List.of(CONVEYOR, OTHER_CHEST))
                .map(this::readBlock)
                .containsExactly(NaturalBlocks.STONE, NaturalBlocks.AIR);
    }

    @Test
    void returnsOnlyWhatFitsAndRemovesNoContainerWithOthersItems() {
        cluster.saveEdits(
                griefer,
                List.of(withdrawStone(TOWN_CHEST, 100), Actions.placeBlock(OTHER_CHEST, Materials.SHARED_CHEST)));
        int capacity = 11 * 64;
        cluster.saveEdits(
                builder,
                List.of(
                        Actions.grantItems(List.of(createStone(capacity)), 0, 0),
                        Actions.exchangeItems(TOWN_CHEST, createStone(capacity - 30), null),
                        Actions.exchangeItems(OTHER_CHEST, createStone(1), null)));

        UndoReport report = operator.revertEdits(GRIEFING);

        assertThat(countStone(TOWN_CHEST)).isEqualTo(capacity);
        assertThat(report.conflicts())
                .containsExactly(
                        createConflict(Conflict.Kind.NO_ROOM, TOWN_CHEST, 70),
                        createConflict(Conflict.Kind.CONTAINER_NOT_EMPTY, OTHER_CHEST, 0));
    }

    @Test
    void repeatedUndoChangesNothing() {
        cluster.saveEdit(builder, Actions.grantItemsToPlayer(GRIEFER_ID, List.of(createStone(64)), 0, 0));
        Map<String, Object> expectedContents = readContents();
        cluster.saveEdit(griefer, withdrawStone(TOWN_CHEST, 32));
        operator.revertEdits(GRIEFING);

        assertThat(operator.revertEdits(GRIEFING).previouslyRevertedEditCount()).isEqualTo(1);

        assertThat(readContents()).isEqualTo(expectedContents);
    }

    @Test
    void previewCountsNoChangesOfEarlierUndo() {
        cluster.saveEdit(griefer, withdrawStone(TOWN_CHEST, 32));
        var expectedChanges = operator.revertEdits(GRIEFING).changes();
        cluster.saveEdit(griefer, withdrawStone(TOWN_CHEST, 32));

        UndoReport preview = operator.previewEdits(GRIEFING);

        assertThat(preview.newChanges()).as("changes of the second preview").isEqualTo(expectedChanges);
        assertThat(preview.changes()).isEqualTo(expectedChanges.add(expectedChanges));
        assertThat(operator.revertEdits(GRIEFING).newChanges()).isEqualTo(expectedChanges);
    }

    @Test
    void undoStopsWhenAnotherSavesAStep() {
        Map<String, Object> expectedContents = stealInManyEdits();
        var secondOperator = new UndoOperator(cluster.servers);

        assertThatThrownBy(() -> operator.undo.revertEdits(GRIEFING, progress -> {
                    if (progress.phase() == UndoProgress.Phase.REVERTING) {
                        secondOperator.revertEdits(GRIEFING);
                    }
                }))
                .isInstanceOf(UndoException.class)
                .hasMessageContaining("another undo");

        assertThat(readContents()).isEqualTo(expectedContents);
    }

    @Test
    void stepRunsOnceWheneverItsWorkerLosesPower() {
        Map<String, Object> expectedContents = stealInManyEdits();
        List<ClusterNode> workers = cluster.servers.getNodes(Role.WORKER);
        var stepCount = new AtomicInteger();

        operator.undo.revertEdits(GRIEFING, progress -> {
            if (progress.phase() == UndoProgress.Phase.REVERTING) {
                // Each step is interrupted later than its predecessor.
                cluster.simulation.schedule(Duration.ofMillis(3L * stepCount.incrementAndGet()), () -> {
                    workers.forEach(ClusterNode::losePower);
                    workers.forEach(ClusterNode::ensureRunning);
                });
            }
        });

        assertThat(stepCount).hasValueGreaterThan(4);
        assertThat(readContents()).isEqualTo(expectedContents);
    }

    @Test
    void selectsByAreaAndTime() {
        cluster.saveEdit(griefer, withdrawStone(TOWN_CHEST, 1));
        cluster.runMillis(1000);
        long startMillis = cluster.servers.getClockMillis();
        cluster.runMillis(1000);
        cluster.saveEdits(
                griefer,
                List.of(
                        withdrawStone(TOWN_CHEST, 2),
                        Actions.breakBlock(WALL.getFirst()),
                        Actions.breakBlock(WALL.getLast())));

        operator.revertEdits(
                GRIEFING.withArea(getChunkRectangle(TOWN_CHEST)).withTimeRange(startMillis, Long.MAX_VALUE));

        assertThat(countStone(TOWN_CHEST)).isEqualTo(99);
        assertThat(WALL)
                .map(this::readBlock)
                .containsExactly(Materials.BRICKS, Materials.BRICKS, Materials.BRICKS, NaturalBlocks.AIR);
    }

    @Test
    void restoresAreaToPosition() {
        Map<String, Object> expectedContents = readContents();
        long position = fetchLogPosition();
        cluster.saveEdit(griefer, withdrawStone(TOWN_CHEST, 32));
        cluster.saveEdit(builder, Actions.breakBlock(WALL.getFirst()));
        cluster.saveEdit(accomplice, Actions.placeBlock(WALL.getFirst(), Materials.SHARED_CHEST));

        operator.revertEdits(UndoSelection.ofArea(getChunkRectangle(TOWN_CHEST)).withAfterPosition(position));

        assertThat(readContents()).isEqualTo(expectedContents);
    }

    @Test
    void restoresPlayerToPosition() {
        Map<String, Object> expectedContents = readContents();
        long position = fetchLogPosition();
        cluster.saveEdits(griefer, List.of(withdrawStone(TOWN_CHEST, 32), Actions.craftItems("bricks", 2)));
        giveStoneToAccomplice(20);

        operator.revertEdits(
                UndoSelection.ofResource(ResourceId.ofPlayer(GRIEFER_ID)).withAfterPosition(position));

        assertThat(readContents()).isEqualTo(expectedContents);
    }

    /** Returns the contents before the thefts. The thief has enough stone of their own to repay every theft twice. */
    private Map<String, Object> stealInManyEdits() {
        cluster.saveEdits(
                builder,
                List.of(
                        Town.installChest(OTHER_CHEST, 640, 0),
                        Actions.grantItemsToPlayer(GRIEFER_ID, List.of(createStone(640)), 0, 0)));
        Map<String, Object> contents = readContents();
        for (int count = 0; count < 10; count++) {
            cluster.saveEdits(griefer, Collections.nCopies(64, withdrawStone(OTHER_CHEST, 1)));
        }
        return contents;
    }

    private void explodeWall() {
        cluster.saveEdits(
                griefer,
                List.of(Actions.placeBlock(EXPLOSIVE, Materials.EXPLOSIVE), Actions.igniteExplosive(EXPLOSIVE)));
        assertThat(WALL).map(this::readBlock).containsOnly(NaturalBlocks.AIR);
    }

    private void giveStoneToAccomplice(int count) {
        long offerId = cluster.runEdit(
                        griefer, Actions.offerTrade(ACCOMPLICE_ID, List.of(createStone(count)), List.of()))
                .sequenceNumber();
        cluster.saveEdit(accomplice, Actions.acceptTrade(GRIEFER_ID, offerId));
    }

    private long fetchLogPosition() {
        return cluster.fetchLogStatus(new ComparisonOperator(cluster.servers)).position();
    }

    private Map<String, Object> readContents() {
        return operator.readContents(LongStream.of(BUILDER_ID, GRIEFER_ID, ACCOMPLICE_ID));
    }

    private int readBlock(Position position) {
        BlockPosition block = toBlockPosition(position);
        return ((Chunk) operator.readResource(block.getChunkId())).getBlock(block.getBlockIndex());
    }

    private int countStone(Position position) {
        BlockPosition block = toBlockPosition(position);
        return requireNonNull(operator.readResource(block.getChunkId()).getContainer(block.getBlockIndex()))
                .getSlots()
                .stream()
                .filter(stack -> stack.type() == NaturalBlocks.STONE)
                .mapToInt(ItemStack::count)
                .sum();
    }

    private static Action withdrawStone(Position container, int count) {
        return Actions.exchangeItems(container, null, createStone(count));
    }

    private static ChunkRectangle getChunkRectangle(Position position) {
        ResourceId chunkId = toBlockPosition(position).getChunkId();
        return new ChunkRectangle(chunkId.getChunkX(), chunkId.getChunkZ(), 1, 1);
    }

    private static UndoReport.ConflictTotal createConflict(Conflict.Kind kind, Position position, int stoneCount) {
        return new UndoReport.ConflictTotal(
                kind, "block" + toBlockPosition(position), stoneCount == 0 ? 0 : NaturalBlocks.STONE, 0, stoneCount);
    }
}
