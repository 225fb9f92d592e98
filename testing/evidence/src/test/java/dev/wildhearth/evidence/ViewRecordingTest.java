package dev.wildhearth.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.checker.CheckResult;
import dev.wildhearth.checker.Invariant;
import dev.wildhearth.checker.format.TerrainDecoder;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.protocol.ChunkDelta;
import dev.wildhearth.protocol.ChunkSnapshot;
import dev.wildhearth.protocol.ChunkVersion;
import dev.wildhearth.protocol.ContainerUpdate;
import dev.wildhearth.protocol.DataEntry;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.PartStatuses;
import dev.wildhearth.protocol.PlayerUpdate;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Slot;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Feeds frames to a recorder and checks its history. Chunk (0,0) has versions 0 to 3, where version N placed a stone at
 * x=N. The viewer's record has one version, with five stones.
 */
class ViewRecordingTest {
    private static final long BUILDER_ID = 1;
    private static final long VIEWER_ID = 2;
    private static final int HEIGHT = 250;
    private static final int STONE = NaturalBlocks.STONE;
    private static final Position CHEST = Actions.createPosition(20, HEIGHT, 0);

    private final List<ChunkSnapshot> snapshots = new ArrayList<>();
    private EngineRun run;
    private PlayerRecorder viewer;

    @BeforeEach
    void createRun(@TempDir Path directory) {
        run = new EngineRun(directory);
        grantStones(BUILDER_ID);
        grantStones(VIEWER_ID);
        snapshots.add(run.takeSnapshot(0, 0));
        for (int x = 1; x <= 3; x++) {
            run.runAction(BUILDER_ID, Actions.placeBlock(Actions.createPosition(x, HEIGHT, 0), STONE));
            snapshots.add(run.takeSnapshot(0, 0));
        }
        viewer = run.getRecorder(VIEWER_ID);
        viewer.onConnected(
                Welcome.newBuilder()
                        .setWorldSideChunks(EngineRun.WORLD.sideChunks())
                        .build(),
                0);
        deliverInventory(1, 5);
    }

    @Test
    void digestsGeneratedBlocksLikeTheirEncoding() {
        var terrainGenerator = new TerrainGenerator(new WorldSettings(1, 1, 64, 4, 0, 77));
        for (int chunkX = 0; chunkX < 64; chunkX++) {
            ResourceId chunkId = ResourceId.ofChunk(chunkX, chunkX);
            var expected =
                    new TerrainDecoder(terrainGenerator.generateTerrain(chunkId).getEncoding());
            var actual = GeneratedBlocks.of(terrainGenerator, chunkId);

            assertThat(actual.computeDigest()).isEqualTo(expected.computeDigest());
            assertThat(IntStream.range(0, 1 << 16).filter(index -> actual.getBlock(index) != expected.getBlock(index)))
                    .isEmpty();
        }
    }

    @Test
    void acceptsMergedAndOverlappingDeltas() {
        deliverSnapshot(snapshots.get(1));
        deliverDelta(2, 1, 2);
        deliverDelta(3, 3, 3);

        assertViolations();
    }

    @Test
    void reportsProgressOfStaleChunk() {
        deliverSnapshot(snapshots.get(1));
        deliverStatuses(PartStatuses.newBuilder().addAllStaleChunks(List.of(0, 0)));
        deliverDelta(2, 2);
        assertThat(computeProgress()).isEqualTo(new ViewProgress(2, true));

        deliverStatuses(PartStatuses.newBuilder().addAllCurrentChunks(List.of(0, 0)));
        assertThat(computeProgress()).isEqualTo(new ViewProgress(2, false));
    }

    @Test
    void reportsViewAsStaleFromWelcomeUntilSnapshot() {
        deliverSnapshot(snapshots.get(1));
        deliverFrame(ServerFrame.newBuilder().setWelcome(Welcome.newBuilder().addFeatures(Feature.PART_STATUSES)));
        assertThat(computeProgress()).isEqualTo(new ViewProgress(1, true));

        deliverSnapshot(snapshots.get(3));
        assertThat(computeProgress()).isEqualTo(new ViewProgress(3, false));
    }

    @Test
    void reportsViewWithStaleInventoryAsStale() {
        deliverStatuses(PartStatuses.newBuilder().setIsInventoryStale(true));
        assertThat(computeProgress().isStale()).isTrue();

        deliverStatuses(PartStatuses.newBuilder().setIsInventoryStale(false));
        assertThat(computeProgress().isStale()).isFalse();
    }

    @Test
    void acceptsSnapshotOfCompactedTerrain() {
        ((Chunk) run.findResource(ResourceId.ofChunk(0, 0))).compactBlocks();
        deliverSnapshot(run.takeSnapshot(0, 0));

        assertViolations();
    }

    @Test
    void detectsOlderSnapshotAfterUnload() {
        deliverSnapshot(snapshots.get(3));
        deliverFrame(ServerFrame.newBuilder().addUnloadedChunks(ChunkVersion.getDefaultInstance()));
        deliverSnapshot(snapshots.get(2));
        deliverDelta(3, 3);

        assertThat(assertViolations(Invariant.MONOTONIC_VIEWS).toString())
                .contains("playerId=2 resource=chunk(0,0) previousVersion=3 version=2");
    }

    @Test
    void detectsDeltaThatOvertakesItsSnapshot() {
        deliverDelta(3, 3);
        deliverSnapshot(snapshots.get(2));

        assertViolations(Invariant.MONOTONIC_VIEWS, Invariant.CONVERGENCE);
    }

    @Test
    void detectsSkippedDeltaThatAnotherViewerReceived() {
        PlayerRecorder affectedViewer = viewer;
        viewer = run.getRecorder(BUILDER_ID);
        deliverSnapshot(snapshots.get(1));
        deliverDelta(2, 2);
        deliverDelta(3, 3);
        viewer.onClosed(Disconnect.getDefaultInstance());
        viewer = affectedViewer;
        deliverSnapshot(snapshots.get(1));
        deliverDelta(3, 3);

        assertViolations(Invariant.NO_UNSAVED_VIEWS);
    }

    @Test
    void detectsUnsavedEditUnderVersionThatWasLaterReused() {
        deliverSnapshot(snapshots.get(2));
        deliverDelta(3, 9);

        assertViolations(Invariant.NO_UNSAVED_VIEWS);
    }

    @Test
    void detectsVersionThatWasNeverSaved() {
        deliverSnapshot(snapshots.get(3));
        deliverDelta(4, 4);

        assertViolations(Invariant.NO_UNSAVED_VIEWS, Invariant.CONVERGENCE);
    }

    @Test
    void detectsSnapshotWithTerrainOfAnotherChunk() {
        deliverSnapshot(snapshots.get(3));
        deliverSnapshot(snapshots.get(3).toBuilder()
                .setTerrain(run.takeSnapshot(1, 1).getTerrain())
                .build());

        assertViolations(Invariant.NO_UNSAVED_VIEWS);
    }

    @Test
    void detectsViewerThatStaysBehind() {
        deliverSnapshot(snapshots.get(2));

        assertViolations(Invariant.CONVERGENCE);
    }

    @Test
    void detectsChunkThatNeverArrives() {
        assertViolations(Invariant.CONVERGENCE);
    }

    @Test
    void detectsUnsavedInventory() {
        deliverSnapshot(snapshots.get(3));
        deliverInventory(1, 6);

        assertViolations(Invariant.NO_UNSAVED_VIEWS);
    }

    @Test
    void detectsUnsavedTradeOffer() {
        deliverSnapshot(snapshots.get(3));
        var offer = DataEntry.newBuilder().setKey("client/trade/1").setValue(ByteString.copyFromUtf8("offer"));
        deliverFrame(ServerFrame.newBuilder()
                .addPlayerUpdates(PlayerUpdate.newBuilder().setVersion(1).addData(offer)));

        assertViolations(Invariant.NO_UNSAVED_VIEWS);
    }

    @Test
    void detectsInventoryThatReverts() {
        deliverSnapshot(snapshots.get(3));
        grantStones(VIEWER_ID);
        deliverInventory(2, 10);
        deliverInventory(1, 5);

        assertViolations(Invariant.MONOTONIC_VIEWS, Invariant.CONVERGENCE);
    }

    @Test
    void detectsOpenContainerThatStaysBehind() {
        openContainerAndMissDeposit();

        assertViolations(Invariant.CONVERGENCE);
    }

    @Test
    void acceptsClosedContainerThatStaysBehind() {
        openContainerAndMissDeposit();
        viewer.onContainerClosed(CHEST);

        assertViolations();
    }

    @Test
    void failsWithoutFinalView() {
        deliverSnapshot(snapshots.get(3));

        assertThat(run.verifyRun().violationCounts()).containsOnlyKeys(Invariant.COMPLETE_EVIDENCE);
    }

    private void openContainerAndMissDeposit() {
        deliverSnapshot(snapshots.get(3));
        run.runAction(
                BUILDER_ID,
                Actions.installContainer(InstallContainer.newBuilder()
                        .setPosition(CHEST)
                        .setSlotCount(1)
                        .setStackLimit(64)
                        .addItems(Actions.createItems(STONE, 7))
                        .build()));
        viewer.onContainerOpened(CHEST);
        deliverFrame(ServerFrame.newBuilder()
                .addContainerUpdates(ContainerUpdate.newBuilder()
                        .setPosition(CHEST)
                        .setVersion(1)
                        .setIsSnapshot(true)
                        .addSlots(createSlot(7))));
        run.runAction(BUILDER_ID, Actions.exchangeItems(CHEST, Actions.createItems(STONE, 1), null));
    }

    private void grantStones(long playerId) {
        run.runAction(playerId, Actions.grantItems(List.of(Actions.createItems(STONE, 5)), 0, 0));
    }

    private void deliverSnapshot(ChunkSnapshot snapshot) {
        deliverFrame(ServerFrame.newBuilder().addChunkSnapshots(snapshot));
    }

    private void deliverDelta(long version, int... stoneXCoordinates) {
        var delta = ChunkDelta.newBuilder().setVersion(version);
        for (int x : stoneXCoordinates) {
            delta.addBlockChanges(new Mutation.SetBlock(new BlockPosition(x, HEIGHT, 0).getBlockIndex(), STONE).pack());
        }
        deliverFrame(ServerFrame.newBuilder().addChunkDeltas(delta));
    }

    private void deliverInventory(long version, int stoneCount) {
        deliverFrame(ServerFrame.newBuilder()
                .addPlayerUpdates(PlayerUpdate.newBuilder().setVersion(version).addSlots(createSlot(stoneCount))));
    }

    private void deliverStatuses(PartStatuses.Builder statuses) {
        deliverFrame(ServerFrame.newBuilder().setPartStatuses(statuses));
    }

    private ViewProgress computeProgress() {
        return viewer.computeProgress(Position.getDefaultInstance());
    }

    private void deliverFrame(ServerFrame.Builder frame) {
        viewer.onFrameReceived(ReceivedFrame.of(frame.build()));
    }

    private static Slot createSlot(int stoneCount) {
        return Slot.newBuilder()
                .setItems(Actions.createItems(STONE, stoneCount))
                .build();
    }

    private CheckResult assertViolations(Invariant... expectedInvariants) {
        viewer.recordFinalView(Position.getDefaultInstance());
        CheckResult checkResult = run.verifyRun();
        assertThat(checkResult.violationCounts().keySet())
                .as("%s", checkResult)
                .containsExactlyInAnyOrder(expectedInvariants);
        return checkResult;
    }
}
