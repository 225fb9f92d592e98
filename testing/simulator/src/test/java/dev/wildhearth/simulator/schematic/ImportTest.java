package dev.wildhearth.simulator.schematic;

import static dev.wildhearth.simulator.ScriptedWorld.ADMIN_ID;
import static dev.wildhearth.simulator.ScriptedWorld.GOLD;
import static dev.wildhearth.simulator.ScriptedWorld.OWNER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.STONE;
import static dev.wildhearth.simulator.ScriptedWorld.THIEF_ID;
import static dev.wildhearth.simulator.ScriptedWorld.createPosition;
import static dev.wildhearth.world.NaturalBlocks.AIR;
import static dev.wildhearth.world.NaturalBlocks.SAND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.schematic.ChunkSender;
import dev.wildhearth.schematic.ImportPlan;
import dev.wildhearth.schematic.ImportProgress;
import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.Terrain;
import dev.wildhearth.world.imports.ImportCounts;
import dev.wildhearth.world.undo.Conflict;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What an import does to the things that it finds, and what viewers, stores and undos make of it. */
class ImportTest {
    private static final BlockPosition FIRST = createPosition(4);
    private static final BlockPosition CHEST = createPosition(5);
    private static final BlockPosition LAST = createPosition(7);
    private static final BlockPosition OUTSIDE = createPosition(8);
    private static final ResourceId CHUNK_ID = FIRST.getChunkId();
    private static final byte[] VALUE = {7};

    @AutoClose
    private final ScriptedWorld world = new ScriptedWorld();

    private final ImportOperator operator = new ImportOperator(world.cluster.servers);

    @Test
    void refillsNoChestThatAPlayerHasEmptied() {
        ImportPlan plan = createPlan("town", STONE, 50);
        operator.runImport(plan);
        world.withdrawItems(THIEF_ID, CHEST, GOLD, 50);
        world.saveEdit(THIEF_ID, transaction -> transaction.setBlock(FIRST, AIR));
        operator.runImport(ImportOperator.createPlan("other", OUTSIDE, OUTSIDE, _ -> STONE, _ -> List.of()));
        world.cluster.restartAfterPowerLoss();

        ImportProgress repetition = operator.runImport(plan);

        assertThat(repetition).isEqualTo(new ImportProgress(ImportCounts.NONE, 1));
        assertThat(world.countItems(CHEST, GOLD)).isZero();
        assertThat(world.countItems(THIEF_ID, GOLD)).isEqualTo(50);
        assertThat(world.readBlocks(List.of(FIRST, LAST))).containsExactly(AIR, STONE);
    }

    @Test
    void replacesOnlyWhatIsInItsBoxAndRefundsQuotas() {
        world.createChest(OUTSIDE.x(), GOLD, 3);
        world.saveEdit(OWNER_ID, transaction -> {
            ScriptedWorld.createItems(
                    transaction, transaction.createContainer(FIRST, new ContainerSpec(4, 64, OWNER_ID)), STONE, 70);
            transaction.setMachine(LAST, ScriptedWorld.createPump(FIRST, FIRST));
            transaction.getBlockData(LAST).setValue("text", VALUE);
            transaction.getBlockData(OUTSIDE).setValue("text", VALUE);
            transaction.getChunkData(FIRST).setValue("claim", VALUE);
        });
        assertThat(listQuotaKeys()).hasSize(2);

        ImportProgress result = operator.runImport(createPlan("town", SAND, 50));
        world.cluster.runMillis(1000);

        assertThat(result.counts()).isEqualTo(new ImportCounts(1, 1, 50, 1, 70, 1));
        var chunk = (Chunk) world.operator.readResource(CHUNK_ID);
        assertThat(chunk.getContainers()).containsOnlyKeys(CHEST.getBlockIndex(), OUTSIDE.getBlockIndex());
        assertThat(chunk.getMachines()).isEmpty();
        assertThat(chunk.getBlockData().listEntries("text"))
                .extracting(Mutation.SetBlockData::blockIndex)
                .containsExactly(OUTSIDE.getBlockIndex());
        assertThat(chunk.getCustomData()).containsOnlyKeys("claim");
        assertThat(listQuotaKeys()).isEmpty();
        // No block rule was notified, so the sand has not fallen.
        assertThat(world.readBlocks(List.of(createPosition(3), FIRST, CHEST, LAST, OUTSIDE)))
                .containsExactly(AIR, SAND, SAND, SAND, STONE);
    }

    @Test
    void showsNewBlocksAndContentsToViewers() {
        world.createChest(CHEST.x(), GOLD, 3);
        Position chest = Actions.createPosition(CHEST.x(), CHEST.y(), CHEST.z());
        Position first = Actions.createPosition(FIRST.x(), FIRST.y(), FIRST.z());
        PlayerClient viewer = world.getClient(ADMIN_ID);
        viewer.getSdk().moveTo(first);
        world.cluster.waitUntil(() -> viewer.getView().getBlock(first).isPresent());

        operator.runImport(createPlan("blocks", GOLD, 10));
        world.cluster.waitUntil(() -> viewer.getView().getBlock(first).orElse(AIR) == GOLD);
        assertThat(world.cluster.countItems(viewer, chest)).isEqualTo(10);
        viewer.getSdk().openContainer(chest);
        world.cluster.runMillis(500);
        operator.runImport(createPlan("open chest", STONE, 20));
        world.cluster.runMillis(200);

        assertThat(viewer.getView().getBlock(first)).hasValue(STONE);
        assertThat(viewer.getView().getContainer(chest).orElseThrow().stream()
                        .mapToInt(Items::getCount)
                        .sum())
                .isEqualTo(20);
    }

    @Test
    void reachesAStoreThatCatchesUpFromTheAuditTrail() throws IOException {
        world.saveEdit(ADMIN_ID, transaction -> transaction.setBlock(OUTSIDE, GOLD));
        NodeId storeId = world.cluster.listInitialStores(CHUNK_ID).getFirst();
        ClusterNode store = world.cluster.servers.getNode(storeId);
        world.cluster.runMillis(5000);
        var oldRows = store.getRows().copy();
        operator.runImport(createPlan("town", STONE, 50));
        world.saveEdit(ADMIN_ID, transaction -> transaction.setBlock(FIRST, GOLD));
        world.cluster.runMillis(20_000);

        store.crashProcess();
        store.setRows(oldRows);
        store.ensureRunning();
        world.cluster.waitUntil(() -> world.cluster.servers.sumMetric("store_replayed_records_total") > 0);

        world.cluster.servers.waitUntilReplicated();

        int partition = world.cluster.servers.getSettings().world().getPartition(CHUNK_ID);
        Terrain terrain = Terrain.wrap(store.getRows().readValue(Table.EDITED_TERRAIN, partition, CHUNK_ID.value()));
        assertThat(terrain.getBlock(LAST.getBlockIndex())).isEqualTo(STONE);
        assertThat(terrain.getBlock(OUTSIDE.getBlockIndex())).isEqualTo(GOLD);
        assertThat(world.cluster.servers.sumMetric("store_partition_copies_total"))
                .isZero();
    }

    @Test
    void undoKeepsImportedBlocksEvenIfTheyEqualTheRevertedOnes() {
        world.createChest(CHEST.x(), GOLD, 30);
        world.startSelection();
        world.withdrawItems(THIEF_ID, CHEST, GOLD, 30);
        world.saveEdit(THIEF_ID, transaction -> transaction.setBlock(FIRST, STONE));
        world.saveEdit(THIEF_ID, transaction -> transaction.setBlock(OUTSIDE, STONE));
        operator.runImport(createPlan("town", STONE, 50));

        UndoReport report = world.revertThief();

        assertThat(report.conflicts())
                .extracting(UndoReport.ConflictTotal::kind)
                .containsExactlyInAnyOrder(Conflict.Kind.CHANGED_SINCE, Conflict.Kind.NO_ROOM);
        assertThat(world.readBlocks(List.of(FIRST, OUTSIDE))).containsExactly(STONE, AIR);
        assertThat(world.countItems(CHEST, GOLD)).isEqualTo(50);
        assertThat(world.countItems(THIEF_ID, GOLD)).isEqualTo(30);
    }

    @Test
    void restoreReportsAnImportAndRevertsOnlyLaterEdits() {
        world.startSelection();
        world.saveEdit(THIEF_ID, transaction -> transaction.setBlock(LAST, STONE));
        ImportPlan plan = createPlan("town", STONE, 50);
        operator.runImport(plan);
        world.withdrawItems(THIEF_ID, CHEST, GOLD, 20);
        world.saveEdit(THIEF_ID, transaction -> transaction.setBlock(FIRST, GOLD));

        UndoReport preview = world.operator.previewEdits(world.selectChunk(FIRST));
        UndoReport report = world.operator.revertEdits(world.selectChunk(FIRST));

        assertThat(report.conflicts())
                .isEqualTo(preview.conflicts())
                .extracting(UndoReport.ConflictTotal::kind)
                .containsExactlyInAnyOrder(Conflict.Kind.NOT_RECORDED, Conflict.Kind.CHANGED_SINCE);
        assertThat(world.readBlocks(List.of(FIRST, LAST))).containsOnly(STONE);
        assertThat(world.countItems(CHEST, GOLD)).isEqualTo(50);
        assertThat(world.countItems(THIEF_ID, GOLD)).isZero();
        assertThat(operator.runImport(plan).earlierChunkCount()).isEqualTo(1);
    }

    @Test
    void sendsNoMoreChunksThanItsRateAllows() {
        ImportPlan plan = ImportOperator.createPlan(
                "paced", new BlockPosition(0, 9, 0), new BlockPosition(127, 9, 127), _ -> STONE, _ -> List.of());

        var result = ChunkSender.sendChunks(world.cluster.servers.startClientHost(), plan, 16, _ -> {});

        // The last of four requests of 16 chunks leaves after 3 s.
        assertThat(world.cluster.measureDuration(() -> world.cluster.waitUntil(result::isDone)))
                .isBetween(Duration.ofSeconds(3), Duration.ofSeconds(4));
        assertThat(result.join().counts().chunkCount()).isEqualTo(64);
    }

    private List<String> listQuotaKeys() {
        return world.operator.readResource(ResourceId.ofPlayer(OWNER_ID)).listCustomKeys("wildhearth/quota/");
    }

    /** Fills the row from {@link #FIRST} to {@link #LAST}. */
    private static ImportPlan createPlan(String importId, int blockType, int goldCount) {
        int key = CHEST.getBlockIndex();
        return ImportOperator.createPlan(
                importId,
                FIRST,
                LAST,
                _ -> blockType,
                _ -> List.of(
                        new Mutation.SetContainer(key, Optional.of(new ContainerSpec(4, 64, ContainerSpec.NO_OWNER))),
                        new Mutation.SetSlot(key, 2, ItemStack.of(GOLD, goldCount)),
                        new Mutation.SetBlockData(key, "client/label", VALUE)));
    }
}
