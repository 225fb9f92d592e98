package dev.wildhearth.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.cluster.log.PartitionHistory.StopReason;
import dev.wildhearth.cluster.store.ComparisonProgress;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.ComparisonOperator;
import dev.wildhearth.simulator.fault.DiskDamage;
import dev.wildhearth.simulator.fault.RowDamage;
import dev.wildhearth.simulator.recovery.LogRollbackTest;
import dev.wildhearth.simulator.undo.UndoOperator;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.undo.Undo;
import dev.wildhearth.undo.UndoClients;
import dev.wildhearth.undo.UndoException;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.worker.context.WorkerSettings;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One store loses a chunk's rows silently, and a worker that needs no second copy builds on that store's. */
class ForkTest {
    private static final Position CHEST = Town.CHESTS.getFirst();
    private static final ResourceId CHUNK_ID = new BlockPosition(CHEST.getX(), 0, CHEST.getZ()).getChunkId();
    private static final Action WITHDRAWAL = Actions.exchangeItems(CHEST, null, TestCluster.createStone(1));

    private static final Action GRANT = Actions.grantItems(List.of(TestCluster.createStone(1)), 36, 64);

    private final TestCluster cluster = new TestCluster(
            TestCluster.createSettings(Duration.ofSeconds(1), WorkerSettings.DEFAULTS.maxQueuedRequests()),
            (context, settings) -> new SingleCopyAssembly(context, settings, this::isRunning));
    private final WorldSettings world = cluster.servers.getSettings().world();
    private final int partition = world.getPartition(CHUNK_ID);
    private final ComparisonOperator operator = new ComparisonOperator(cluster.servers);
    private final List<ClusterNode> stores =
            fetchStatus().partitionMap().assignments().get(partition).servingStores().stream()
                    .map(cluster.servers::getNode)
                    .toList();
    private final ClusterNode damagedStore = stores.getFirst();
    private final List<ClusterNode> intactStores = stores.subList(1, stores.size());
    private final PlayerClient player = cluster.logIn(findPlayerInOtherPartition(1));

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void stopsOnlyForkedPartitionAlsoAfterRestarts() {
        forkChunk();
        cluster.servers.getNodes(Role.CHUNKSTORE).forEach(ClusterNode::losePower);
        cluster.servers.getNodes(Role.CHUNKSTORE).forEach(ClusterNode::ensureRunning);
        cluster.servers.waitUntilServing();

        // Enough edits that each log replica writes a snapshot.
        long snapshotCount = cluster.servers.sumMetric("raft_snapshots_total");
        while (cluster.servers.sumMetric("raft_snapshots_total") < snapshotCount + 10) {
            cluster.saveEdit(player, Actions.grantItems(List.of(), 36, 64));
        }
        cluster.restartAfterPowerLoss();

        assertThat(fetchStatus().describeStops())
                .containsExactly("partition is stopped because the history has forked: partition=" + partition);
        EditResult refusedEdit = cluster.waitForResult(cluster.startEdit(player, WITHDRAWAL));
        assertThat(refusedEdit.isSaved()).isFalse();
        assertThat(refusedEdit.reason()).endsWith("the history has forked: partition=" + partition);
        cluster.saveEdit(player, Actions.grantItems(List.of(), 36, 64));
        cluster.servers.waitUntil(() -> fetchStatus().retainedBytes() == 0, () -> "the log retains records");
        assertThat(cluster.servers.sumMetric("store_damaged_copies_total")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, 28", "1, 5"})
    void resumesWithChosenBranch(int storeIndex, int expectedStoneCount) {
        forkChunk();

        chooseBranch(stores.get(storeIndex));

        cluster.servers.waitUntilReplicated();
        cluster.saveEdit(player, WITHDRAWAL);
        assertThat(cluster.countItems(player, CHEST)).isEqualTo(expectedStoneCount - 1);
        assertAllCopiesMatch();
    }

    /** The chosen branch has version 1. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void replacesViewOfUndoneBranchAndFollowsChosenOne(int undoneVersion) {
        Position undoneChest = CHEST.toBuilder().setY(CHEST.getY() + 1).build();
        startSecondBranch();
        // The gateway must not continue its subscription from the first branch.
        player.getSdk().close();
        cluster.runMillis(1000);
        PlayerClient viewer = cluster.logIn(player.getPlayerId());
        cluster.saveEdit(viewer, Town.installChest(undoneChest, 30, 0));
        viewer.getSdk().openContainer(undoneChest);
        cluster.waitUntil(() -> viewer.getView().getContainer(undoneChest).isPresent());
        for (int version = 1; version < undoneVersion; version++) {
            cluster.saveEdit(viewer, Actions.exchangeItems(undoneChest, null, TestCluster.createStone(1)));
        }
        cluster.runMillis(500);
        assertThat(viewer.getView().getBlock(CHEST)).hasValue(NaturalBlocks.AIR);
        intactStores.forEach(ClusterNode::ensureRunning);
        waitUntilStopped(StopReason.FORKED);

        chooseBranch(intactStores.getFirst());
        cluster.servers.waitUntilReplicated();
        cluster.runMillis(1000);

        assertThat(viewer.getView().getBlock(undoneChest)).hasValue(NaturalBlocks.AIR);
        assertThat(viewer.getView().getBlock(CHEST).orElseThrow()).isNotEqualTo(NaturalBlocks.AIR);
        assertThat(viewer.getView().getContainer(undoneChest)).isEmpty();
        // Through the other gateway, so that the viewer's gets the delta from a store.
        PlayerClient editor = cluster.startClient(findPlayerInOtherPartition(100), 1);
        cluster.saveEdit(editor, Actions.breakBlock(CHEST));
        cluster.runMillis(500);
        assertThat(viewer.getView().getBlock(CHEST)).hasValue(NaturalBlocks.AIR);
    }

    @Test
    void servesNoOtherBranchFromStoreThatMissedTheChoice() {
        forkChunk();
        damagedStore.crashProcess();
        chooseBranch(intactStores.getFirst());
        cluster.runMillis(2000);
        intactStores.forEach(ClusterNode::crashProcess);
        damagedStore.ensureRunning();

        CompletableFuture<EditResult> withdrawal =
                cluster.startEdit(player, Actions.exchangeItems(CHEST, null, TestCluster.createStone(20)));
        cluster.runMillis(3000);
        intactStores.forEach(ClusterNode::ensureRunning);

        assertThat(cluster.waitForResult(withdrawal).isSaved()).isFalse();
        assertThat(cluster.countItems(player, CHEST)).isEqualTo(5);
        assertAllCopiesMatch();
    }

    @Test
    void resumesWithoutOperatorWhenThirdCopyReturns() {
        cluster.saveEdit(player, Town.installChest(CHEST, 5, 0));
        cluster.runMillis(5000);
        intactStores.getLast().crashProcess();
        damagedStore.losePower();
        new RowDamage(damagedStore, world).forgePlayer(partition);
        damagedStore.ensureRunning();
        var _ = operator.compareCopies();
        waitUntilStopped(StopReason.NO_AGREEMENT);

        intactStores.getLast().ensureRunning();

        cluster.servers.waitUntilReplicated();
        cluster.saveEdit(player, WITHDRAWAL);
        cluster.assertInvariantsHold();
    }

    @Test
    void savesNoEditOfClientThatLoggedInOnDiscardedBranch() {
        long playerId = findPlayerInPartition();
        PlayerClient firstClient = cluster.logIn(playerId);
        cluster.saveEdit(firstClient, GRANT);
        firstClient.getSdk().close();
        startSecondBranch();
        PlayerClient secondClient = cluster.logIn(playerId);
        intactStores.forEach(ClusterNode::ensureRunning);
        waitUntilStopped(StopReason.FORKED);
        // The chosen record has an outcome of the first client under the same epoch and sequence number.
        CompletableFuture<EditResult> grant = cluster.startEdit(secondClient, GRANT);

        chooseBranch(intactStores.getFirst());

        assertThat(cluster.waitForResult(grant).isSaved()).isFalse();
        cluster.saveEdit(cluster.logIn(playerId), GRANT);
    }

    @Test
    void closesClientThatIsAheadOfChosenRecord() {
        PlayerClient client = cluster.logIn(findPlayerInPartition());
        waitUntilFlushed();
        MemoryRowStore oldRows = damagedStore.getRows().copy();
        cluster.saveEdit(client, GRANT);
        waitUntilFlushed();
        damagedStore.losePower();
        new RowDamage(damagedStore, world).revertRows(partition, oldRows, () -> true);
        damagedStore.ensureRunning();
        chooseBranch(damagedStore);

        CompletableFuture<EditResult> grant = cluster.startEdit(client, GRANT);
        cluster.runMillis(10_000);

        assertThat(grant).isCompletedWithValueMatching(result -> !result.isSaved());
        cluster.saveEdit(cluster.logIn(client.getPlayerId()), GRANT);
    }

    @Test
    void tellsPlayerOfStoppedPartitionTheReason() {
        var reasons = new ArrayList<String>();

        cluster.startClient(findPlayerInPartition(), ClientSettings.DEFAULTS, new ClientListener() {
            @Override
            public void onConnectionLost(String reason) {
                reasons.add(reason);
            }
        });
        forkChunk();
        cluster.runMillis(2000);

        assertThat(reasons).anyMatch(reason -> reason.contains("the history has forked"));
    }

    @Test
    void savesNoEditOnDiscardedBranchOfStoreThatReachesNoLog() {
        startSecondBranch();
        cluster.saveEdit(player, Town.installChest(CHEST, 30, 0));
        cluster.runMillis(500);
        cluster.links.blockBothWays(List.of(damagedStore.getId()), cluster.servers.getNodeIds(Role.COMMITLOG));
        intactStores.forEach(ClusterNode::ensureRunning);
        waitUntilStopped(StopReason.FORKED);
        chooseBranch(intactStores.getFirst());
        cluster.runMillis(2000);
        intactStores.forEach(ClusterNode::crashProcess);

        CompletableFuture<EditResult> withdrawal =
                cluster.startEdit(player, Actions.exchangeItems(CHEST, null, TestCluster.createStone(20)));
        cluster.runMillis(1000);
        intactStores.forEach(ClusterNode::ensureRunning);

        assertThat(cluster.waitForResult(withdrawal).isSaved()).isFalse();
    }

    @Test
    void undoRevertsNoDiscardedEdit() {
        PlayerClient thief = cluster.logIn(findPlayerInOtherPartition(100));
        startSecondBranch();
        cluster.saveEdit(player, Town.installChest(CHEST, 30, 0));
        cluster.saveEdit(thief, WITHDRAWAL);
        intactStores.forEach(ClusterNode::ensureRunning);
        waitUntilStopped(StopReason.FORKED);
        chooseBranch(intactStores.getFirst());
        cluster.servers.waitUntilReplicated();
        cluster.saveEdit(thief, Actions.exchangeItems(CHEST, null, TestCluster.createStone(3)));

        new UndoOperator(cluster.servers).revertEdits(UndoSelection.ofPlayers(List.of(thief.getPlayerId())));

        assertThat(cluster.countItems(player, CHEST)).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptedRollbackOfLogKeepsChoice(boolean doesLogKeepStop) throws IOException {
        PlayerClient thief = cluster.logIn(findPlayerInOtherPartition(100));
        startSecondBranch();
        cluster.saveEdit(player, Town.installChest(CHEST, 30, 0));
        cluster.saveEdit(thief, WITHDRAWAL);
        var disks = new DiskDamage(cluster.servers);
        intactStores.forEach(ClusterNode::ensureRunning);
        waitUntilStopped(StopReason.FORKED);
        if (doesLogKeepStop) {
            cluster.runMillis(1000);
            cluster.servers.getNodes(Role.COMMITLOG).forEach(disks::takeBackup);
        }
        chooseBranch(intactStores.getFirst());
        cluster.servers.waitUntilReplicated();
        cluster.saveEdit(thief, Actions.exchangeItems(CHEST, null, TestCluster.createStone(3)));
        waitUntilFlushed();

        cluster.servers.getNodes(Role.COMMITLOG).forEach(disks::rollBackDisk);
        LogRollbackTest.acceptRollback(cluster, false);
        cluster.runMillis(10_000);

        assertThat(fetchStatus().stoppedPartitions()).isEmpty();
        new UndoOperator(cluster.servers).revertEdits(UndoSelection.ofPlayers(List.of(thief.getPlayerId())));
        assertThat(cluster.countItems(player, CHEST)).isEqualTo(5);
    }

    @Test
    void undoSkipsNoEditOfTemporarilyStoppedPartition() {
        PlayerClient thief = cluster.logIn(findPlayerInOtherPartition(100));
        cluster.saveEdit(player, Town.installChest(CHEST, 5, 0));
        cluster.saveEdit(thief, WITHDRAWAL);
        cluster.runMillis(5000);
        UndoSelection selection = UndoSelection.ofPlayers(List.of(thief.getPlayerId()));
        var isStopPending = new AtomicBoolean();
        var undo = new Undo(new UndoClients(cluster.servers.startClientHost(), world, result -> {
            cluster.waitUntil(result::isDone);
            if (isStopPending.getAndSet(false)) {
                stopPartitionTemporarily();
            }
        }));

        // The journal's scan is the only one of a single partition, and follows the search for edits.
        assertThatThrownBy(() -> undo.revertEdits(selection, progress -> isStopPending.set(progress.totalCount() == 1)))
                .isInstanceOf(UndoException.class)
                .hasMessageContaining("stopped partition")
                .hasMessageEndingWith("partition=" + partition);
        cluster.servers.waitUntilReplicated();

        assertThat(undo.revertEdits(selection, _ -> {}).conflicts()).isEmpty();
        assertThat(cluster.countItems(player, CHEST)).isEqualTo(5);
    }

    @Test
    void keepsViewWhileOnlyStoreHasOlderVersion() {
        PlayerClient viewer = cluster.startClient(findPlayerInOtherPartition(100), 1);
        startSecondBranch();
        cluster.runMillis(5000);

        cluster.runEdit(
                player,
                Town.installChest(CHEST.toBuilder().setY(CHEST.getY() + 1).build(), 30, 0));
        cluster.runMillis(1000);

        assertThat(viewer.getSdk().isConnected()).isTrue();
        assertThat(viewer.getView().getBlock(CHEST).orElseThrow()).isNotEqualTo(NaturalBlocks.AIR);
    }

    @Test
    void replacesViewOfOutvotedCopy() throws IOException {
        int blockIndex = TestCluster.toBlockPosition(CHEST).getBlockIndex();
        PlayerClient viewer = viewAlteredChunk(new Mutation.SetBlock(blockIndex, NaturalBlocks.SAND));
        assertThat(viewer.getView().getBlock(CHEST)).hasValue(NaturalBlocks.SAND);
        intactStores.forEach(ClusterNode::ensureRunning);
        cluster.servers.waitUntilServing();

        cluster.waitUntil(operator.compareCopies()::isDone);
        cluster.runMillis(1000);

        assertThat(viewer.getView().getBlock(CHEST)).isEqualTo(player.getView().getBlock(CHEST));
    }

    @Test
    void replacesViewThatDeltaDoesNotFit() throws IOException {
        int blockIndex = TestCluster.toBlockPosition(CHEST).getBlockIndex();
        PlayerClient viewer = viewAlteredChunk(new Mutation.SetContainer(blockIndex, Optional.empty()));
        viewer.getSdk().openContainer(CHEST);
        cluster.runMillis(500);
        damagedStore.crashProcess();
        intactStores.forEach(ClusterNode::ensureRunning);
        cluster.runMillis(5000);

        cluster.saveEdit(player, WITHDRAWAL);
        cluster.runMillis(500);

        assertThat(cluster.countItems(viewer, CHEST)).isEqualTo(4);
    }

    /** Leaves only the store running whose chunk has {@code mutation} without a new version, and loads it at the second gateway. */
    private PlayerClient viewAlteredChunk(Mutation mutation) throws IOException {
        cluster.saveEdit(player, Town.installChest(CHEST, 5, 0));
        waitUntilFlushed();
        stores.forEach(ClusterNode::losePower);
        MemoryRowStore rows = damagedStore.getRows();
        byte[] state = rows.readValue(Table.STATE, partition, CHUNK_ID.value());
        Resource chunk = new ResourceImage(CHUNK_ID, state, new byte[0], new byte[0]).toResource();
        chunk.apply(mutation);
        rows.writeChanges(
                List.of(new RowChange.Put(Table.STATE, partition, CHUNK_ID.value(), ResourceImage.encodeState(chunk))));
        damagedStore.ensureRunning();
        PlayerClient viewer = cluster.startClient(findPlayerInOtherPartition(100), 1);
        cluster.waitUntil(() -> viewer.getView().getBlock(CHEST).isPresent());
        return viewer;
    }

    /** Returns while the partition is stopped and the store whose copy will resume it is starting. */
    private void stopPartitionTemporarily() {
        intactStores.getLast().crashProcess();
        damagedStore.losePower();
        new RowDamage(damagedStore, world).forgePlayer(partition);
        damagedStore.ensureRunning();
        var _ = operator.compareCopies();
        waitUntilStopped(StopReason.NO_AGREEMENT);
        cluster.runMillis(1000);
        intactStores.getLast().ensureRunning();
    }

    /** All nodes run while {@link #cluster} is being constructed. */
    private boolean isRunning(NodeId nodeId) {
        return cluster == null || cluster.servers.getNode(nodeId).getMachine().isRunning();
    }

    private void waitUntilFlushed() {
        cluster.servers.waitUntil(() -> fetchStatus().retainedBytes() == 0, () -> "the log retains records");
    }

    private long findPlayerInPartition() {
        return LongStream.range(1, 100)
                .filter(playerId -> world.getPartition(ResourceId.ofPlayer(playerId)) == partition)
                .findFirst()
                .orElseThrow();
    }

    /** Leaves only the store running that has lost the chunk's first version. */
    private void startSecondBranch() {
        cluster.saveEdit(player, Town.installChest(CHEST, 5, 0));
        cluster.runMillis(5000);
        cluster.servers.waitUntil(() -> fetchStatus().fenceEntryCount() == 0, () -> "fence entries are not evicted");
        stores.forEach(ClusterNode::losePower);
        new RowDamage(damagedStore, world).revertRows(partition, new MemoryRowStore(), () -> true);
        damagedStore.ensureRunning();
    }

    /** Leaves 5 stone in the intact stores' branch, and 28 in the other, whose version 2 would fit the first. */
    private void forkChunk() {
        startSecondBranch();
        cluster.saveEdit(player, Town.installChest(CHEST, 30, 0));
        cluster.saveEdit(player, WITHDRAWAL);
        cluster.saveEdit(player, WITHDRAWAL);
        intactStores.forEach(ClusterNode::ensureRunning);
        waitUntilStopped(StopReason.FORKED);
    }

    private long findPlayerInOtherPartition(long firstPlayerId) {
        return LongStream.range(firstPlayerId, firstPlayerId + 99)
                .filter(playerId -> world.getPartition(ResourceId.ofPlayer(playerId)) != partition)
                .findFirst()
                .orElseThrow();
    }

    private void chooseBranch(ClusterNode store) {
        var choice = new CompletableFuture<Long>();
        operator.getLog().chooseBranch(partition, store.getId(), choice::complete);
        cluster.waitUntil(choice::isDone);
        cluster.servers.waitUntil(
                () -> fetchStatus().stoppedPartitions().isEmpty(), () -> "the partition is not resumed");
    }

    private void waitUntilStopped(StopReason reason) {
        cluster.servers.waitUntil(
                () -> fetchStatus().stoppedPartitions().stream()
                        .anyMatch(entry -> entry.history().stopReason().equals(Optional.of(reason))),
                () -> "the partition is not stopped: reason=" + reason);
    }

    private void assertAllCopiesMatch() {
        cluster.servers.waitUntilReplicated();
        CompletableFuture<ComparisonProgress> comparison = operator.compareCopies();
        cluster.waitUntil(comparison::isDone);
        assertThat(comparison.join().countPartitions(ComparisonProgress.Result.MATCHED))
                .isEqualTo(world.partitionCount());
    }

    private LogStatus fetchStatus() {
        return cluster.fetchLogStatus(operator);
    }
}
