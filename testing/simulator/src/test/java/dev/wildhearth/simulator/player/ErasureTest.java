package dev.wildhearth.simulator.player;

import static dev.wildhearth.simulator.ScriptedWorld.ADMIN_ID;
import static dev.wildhearth.simulator.ScriptedWorld.GOLD;
import static dev.wildhearth.simulator.ScriptedWorld.HOLDER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.OWNER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.STONE;
import static dev.wildhearth.simulator.ScriptedWorld.THIEF_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Entity;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.cluster.edit.BanClient;
import dev.wildhearth.cluster.edit.ErasureClient;
import dev.wildhearth.cluster.log.PartitionViewClient;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.StoreAdminClient;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.undo.UndoProgress;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.PluginData;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.undo.Conflict;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Erases {@link ScriptedWorld#HOLDER_ID}. The erase rule removes that player's entry from a shared record. */
class ErasureTest {
    private static final ResourceId RECORD_ID = ResourceId.ofPlayer(HOLDER_ID);
    private static final String DIRECTORY = "directory";
    private static final byte[] EMAIL = "holder@example.com".getBytes(StandardCharsets.UTF_8);
    private static final byte[] OLD_EMAIL = "earlier@example.com".getBytes(StandardCharsets.UTF_8);

    private Consumer<ActionTransaction> furtherEraseRule = _ -> {};

    @AutoClose
    private final ScriptedWorld world = new ScriptedWorld(SimulationSettings.DEFAULTS, registry -> {
        registry.addLogoutRule(3000, _ -> {
            throw new RejectionException("a failed logout rule must not prevent an erasure");
        });
        registry.addLogoutRule(
                3001,
                transaction -> transaction
                        .getOrCreateRecord("logouts")
                        .getData()
                        .setValue(formatKey(transaction), new byte[1]));
        registry.addEraseRule(
                3002,
                transaction -> transaction
                        .findRecord(DIRECTORY)
                        .ifPresent(directory -> directory.getData().removeValue(formatKey(transaction))));
        registry.addEraseRule(3003, transaction -> furtherEraseRule.accept(transaction));
    });

    private final NodeContext admin = world.cluster.servers.startClientHost();
    private final PlacementClient placement = new PlacementClient(admin);
    private final ErasureClient erasures = new ErasureClient(admin, placement);

    @Test
    void leavesOnlyATombstoneThatSurvivesAPowerLoss() {
        world.saveEdit(HOLDER_ID, transaction -> {
            transaction.getPlayerData(HOLDER_ID).setValue("email", EMAIL);
            transaction.setReply(EMAIL);
        });
        world.tryEdit(HOLDER_ID, _ -> {
            throw new RejectionException(new String(EMAIL, StandardCharsets.UTF_8));
        });
        storeEmail(EMAIL);
        world.grantItems(HOLDER_ID, GOLD, 70);
        PlayerRecord before = readPlayer();

        erasePlayer();
        world.cluster.waitUntil(world.getClient(HOLDER_ID)::isClosed);
        world.cluster.restartAfterPowerLoss();

        PlayerRecord tombstone = readPlayer();
        assertThat(tombstone.getCustomData()).containsOnlyKeys(PlayerRecord.ERASED_KEY);
        assertThat(tombstone.getInventory().getSlots()).allMatch(ItemStack::isEmpty);
        assertThat(tombstone.getPosition()).isEmpty();
        assertThat(tombstone.getTravelOrigin()).isEmpty();
        assertThat(tombstone.getVersion()).isGreaterThan(before.getVersion());
        assertThat(tombstone.getEpoch()).isGreaterThan(before.getEpoch());
        assertThat(tombstone.getLastSequenceNumber()).isEqualTo(before.getLastSequenceNumber());
        assertThat(ResourceImage.encodeState(before)).containsSequence(EMAIL);
        assertThat(new String(ResourceImage.encodeState(tombstone), StandardCharsets.ISO_8859_1))
                .doesNotContain("example.com");
        assertThat(readEmail()).isEmpty();
        assertThat(world.operator.readResource(ResourceId.ofRecord("logouts")).getCustomData())
                .containsKey(Long.toString(HOLDER_ID));
        assertThat(world.operator.readErasedPlayers().playerIds()).containsExactly(HOLDER_ID);
    }

    @Test
    void refusesEveryLoginWhateverTheBans() {
        setBan(Optional.of(new Ban(Ban.PERMANENT, true, "spam from holder@example.com")));

        erasePlayer();

        assertThat(Ban.readFrom(readPlayer())).contains(new Ban(Ban.PERMANENT, true, ""));
        setBan(Optional.empty());
        setBan(Optional.of(Ban.createKick("holder@example.com")));
        assertThat(Ban.readFrom(readPlayer()).orElseThrow().reason()).isEmpty();
        var disconnects = new ArrayList<Disconnect>();
        PlayerClient client = world.cluster.startClient(HOLDER_ID, ClientSettings.DEFAULTS, new ClientListener() {
            @Override
            public void onClosed(Disconnect cause) {
                disconnects.add(cause);
            }
        });
        client.expectBan(() -> true);
        world.cluster.waitUntil(client::isClosed);
        assertThat(disconnects).extracting(Disconnect::getMessage).containsExactly(Ban.ERASED.reason());
    }

    @Test
    void storesNothingThatLaterRulesWrite() {
        erasePlayer();

        world.saveEdit(OWNER_ID, transaction -> {
            assertThat(transaction.hasPlayer(HOLDER_ID)).isFalse();
            assertThat(transaction.isPlayerErased(HOLDER_ID)).isTrue();
            assertThat(transaction.getInventory(HOLDER_ID).tryAddItems(ItemStack.of(GOLD, 1)))
                    .isFalse();
            transaction.getPlayerData(HOLDER_ID).setValue("email", EMAIL);
            transaction.teleportPlayer(HOLDER_ID, ScriptedWorld.createPosition(1));
        });

        assertThat(readPlayer().getCustomData()).containsOnlyKeys(PlayerRecord.ERASED_KEY);
        assertThat(world.tryEdit(OWNER_ID, transaction -> {
                    transaction.declareCreated(ItemStack.of(GOLD, 1));
                    transaction.getInventory(HOLDER_ID).setSlot(0, ItemStack.of(GOLD, 1));
                }))
                .isFalse();
    }

    @Test
    void rejectsTheAcceptanceOfAnOpenOffer() {
        world.grantItems(OWNER_ID, GOLD, 5);
        EditResult offer = world.cluster.runEdit(
                world.getClient(HOLDER_ID),
                Actions.offerTrade(OWNER_ID, List.of(), List.of(Actions.createItems(GOLD, 5))));
        assertThat(offer.isSaved()).isTrue();

        erasePlayer();

        assertThat(world.cluster
                        .runEdit(world.getClient(OWNER_ID), Actions.acceptTrade(HOLDER_ID, offer.sequenceNumber()))
                        .isSaved())
                .isFalse();
        assertThat(world.countItems(OWNER_ID, GOLD)).isEqualTo(5);
    }

    @Test
    void changesNothingIfARuleFailsOrInAPreview() {
        storeEmail(EMAIL);
        world.grantItems(HOLDER_ID, GOLD, 3);

        List<PluginData> pluginData = awaitResult(erasures.previewErasure(HOLDER_ID));
        furtherEraseRule = transaction -> transaction.getActorInventory().removeItems(ItemStack.of(GOLD, 1));

        assertThatThrownBy(this::erasePlayer).hasMessageContainingAll("rule_id=3003", "items are not conserved");
        assertThat(pluginData).extracting(PluginData::resourceId).containsExactly(ResourceId.ofRecord(DIRECTORY));
        assertThat(((Mutation.SetCustomData) pluginData.getFirst().values().getFirst()).value())
                .isEqualTo(EMAIL);
        assertThat(readEmail()).isEqualTo(EMAIL);
        assertThat(world.operator.readErasedPlayers().playerIds()).isEmpty();
        world.saveEdit(
                HOLDER_ID,
                transaction -> assertThat(
                                transaction.getActorInventory().getSlot(0).count())
                        .isEqualTo(3));
    }

    @Test
    void runsTheRulesAgainWhenRepeated() {
        storeEmail(EMAIL);
        erasePlayer();
        world.saveEdit(
                ADMIN_ID,
                transaction -> transaction.getRecord(DIRECTORY).getData().setValue(Long.toString(HOLDER_ID), EMAIL));

        erasePlayer();

        assertThat(readEmail()).isEmpty();
    }

    @Test
    void revertsOthersAndNeverRestoresTheErasedPlayer() {
        BlockPosition chest = world.createChest(1, GOLD, 10);
        storeEmail(EMAIL);
        world.saveEdit(
                HOLDER_ID, transaction -> transaction.getPlayerData(HOLDER_ID).setValue("email", EMAIL));
        world.grantItems(HOLDER_ID, STONE, 2);
        world.startSelection();
        world.withdrawItems(THIEF_ID, chest, GOLD, 10);
        world.giveGold(THIEF_ID, HOLDER_ID, 4);
        world.saveEdit(
                THIEF_ID, transaction -> transaction.getPlayerData(HOLDER_ID).removeValue("email"));
        world.saveEdit(
                THIEF_ID,
                transaction -> transaction.getRecord(DIRECTORY).getData().removeValue(Long.toString(HOLDER_ID)));
        world.saveEdit(
                THIEF_ID,
                transaction -> transaction
                        .getInventory(HOLDER_ID)
                        .moveItems(ItemStack.of(STONE, 2), transaction.getActorInventory()));
        erasePlayer();

        UndoReport preview = world.operator.previewEdits(world.selectPlayer(THIEF_ID));
        UndoReport report = world.revertThief();
        world.operator.revertEdits(UndoSelection.ofAuthors(List.of(), List.of(ResourceDelta.Cause.ERASURE_RULE_ID)));

        assertThat(report.conflicts()).isEqualTo(preview.conflicts());
        assertThat(report.conflicts())
                .extracting(UndoReport.ConflictTotal::location)
                .contains("player(erased)")
                .doesNotContain(RECORD_ID.toString());
        assertThat(world.countItems(chest, GOLD)).isEqualTo(6);
        assertThat(world.countItems(THIEF_ID, STONE)).isEqualTo(2);
        assertThat(readEmail()).isEmpty();
        assertThat(readPlayer().getCustomData()).containsOnlyKeys(PlayerRecord.ERASED_KEY);
        assertThatThrownBy(() -> world.operator.previewEdits(world.selectPlayer(HOLDER_ID)))
                .hasMessageContaining("erased");
        assertThatThrownBy(() -> world.operator.previewEdits(UndoSelection.ofResource(RECORD_ID)))
                .hasMessageContaining("erased");
    }

    /** The erase rule cannot find a removed entity, so it cannot clear its keys. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "false, false"})
    void restoresNoRemovedEntityWithThePlayersData(boolean isOwner, boolean isWriter) {
        BlockPosition position = ScriptedWorld.createPosition(2);
        Function<Transaction, Optional<Entity>> findPet =
                transaction -> transaction.listEntitiesNear(EntityPosition.ofBlock(position), 1).stream()
                        .findFirst();
        world.saveEdit(
                isOwner ? HOLDER_ID : ScriptedWorld.OWNER_ID,
                transaction -> transaction.spawnEntity(1, EntityPosition.ofBlock(position)));
        world.saveEdit(
                isWriter ? HOLDER_ID : ScriptedWorld.OWNER_ID,
                transaction ->
                        findPet.apply(transaction).orElseThrow().getData().setValue("name", EMAIL));
        world.saveEdit(
                THIEF_ID,
                transaction ->
                        transaction.removeEntity(findPet.apply(transaction).orElseThrow()));
        erasePlayer();

        UndoReport report = world.revertThief();

        assertThat(world.runQuery(findPet).isEmpty()).isEqualTo(isOwner || isWriter);
        assertThat(report.conflicts())
                .map(UndoReport.ConflictTotal::kind)
                .isEqualTo(isOwner || isWriter ? List.of(Conflict.Kind.PLAYER_ERASED) : List.of());
    }

    @ParameterizedTest
    @ValueSource(longs = {HOLDER_ID, THIEF_ID})
    void restoresNoMachineThatThePlayerConfigured(long removerId) {
        BlockPosition position = ScriptedWorld.createPosition(2);
        long installerId = removerId == HOLDER_ID ? THIEF_ID : HOLDER_ID;
        world.saveEdit(
                installerId,
                transaction -> transaction.setMachine(position, ScriptedWorld.createPump(position, position)));
        world.startSelection();
        world.saveEdit(removerId, transaction -> transaction.removeMachine(position));
        erasePlayer();

        UndoReport report = world.operator.revertEdits(world.selectChunk(position));

        assertThat(report.conflicts()).map(UndoReport.ConflictTotal::kind).containsExactly(Conflict.Kind.PLAYER_ERASED);
        assertThat(((Chunk) world.operator.readResource(position.getChunkId())).getMachines())
                .isEmpty();
    }

    @Test
    void storesNoOldConfigurationOfAMachineThatAnEraseRuleRemoves() {
        BlockPosition position = ScriptedWorld.createPosition(2);
        world.saveEdit(
                HOLDER_ID,
                transaction -> transaction.setMachine(position, ScriptedWorld.createPump(position, position)));
        furtherEraseRule = transaction -> transaction.removeMachine(position);

        erasePlayer();

        var deltas = new ArrayList<ResourceDelta>();
        awaitResult(new StoreAdminClient(admin, SimulationSettings.DEFAULTS.world(), new PartitionViewClient(admin))
                .scanAuditTrail(
                        AuditQuery.ofPositions(0, world.fetchLogPosition()),
                        (_, record) -> deltas.addAll(record.decodeDeltas())));
        assertThat(deltas.stream()
                        .filter(delta -> delta.cause().isErasure())
                        .flatMap(delta -> delta.decodeInverses().stream())
                        .filter(Mutation.SetMachine.class::isInstance)
                        .map(inverse -> ((Mutation.SetMachine) inverse)
                                .machine()
                                .orElseThrow()
                                .configuration()))
                .containsExactly(new byte[0]);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresBlocksButNoDataThatThePlayerReplaced(boolean isErasedDuringUndo) {
        BlockPosition sign = ScriptedWorld.createPosition(2);
        BlockPosition wall = ScriptedWorld.createPosition(3);
        world.saveEdit(HOLDER_ID, transaction -> {
            transaction.setBlock(sign, STONE);
            transaction.setBlock(wall, STONE);
            transaction.getBlockData(sign).setValue("text", OLD_EMAIL);
        });
        world.startSelection();
        world.saveEdit(HOLDER_ID, transaction -> transaction.getBlockData(sign).removeValue("text"));
        world.saveEdit(HOLDER_ID, transaction -> transaction.setBlock(wall, NaturalBlocks.AIR));
        if (!isErasedDuringUndo) {
            erasePlayer();
        }

        UndoReport report = isErasedDuringUndo
                ? world.operator.revertEditsAround(
                        world.selectChunk(sign), UndoProgress.Phase.SEARCHING, this::erasePlayer)
                : world.operator.revertEdits(world.selectChunk(sign));

        assertThat(report.conflicts())
                .extracting(UndoReport.ConflictTotal::kind)
                .containsExactly(Conflict.Kind.PLAYER_ERASED);
        assertThat(report.pausedResourceCount()).isZero();
        assertThat(world.readBlocks(List.of(wall))).containsExactly(STONE);
        assertThat(world.<byte[]>runQuery(
                        transaction -> transaction.getBlockData(sign).getValue("text")))
                .isEmpty();
    }

    private void storeEmail(byte[] email) {
        world.saveEdit(
                HOLDER_ID,
                transaction ->
                        transaction.getOrCreateRecord(DIRECTORY).getData().setValue(formatKey(transaction), email));
    }

    private byte[] readEmail() {
        return world.operator.readResource(ResourceId.ofRecord(DIRECTORY)).getCustomValue(Long.toString(HOLDER_ID));
    }

    private PlayerRecord readPlayer() {
        return (PlayerRecord) world.operator.readResource(RECORD_ID);
    }

    private void erasePlayer() {
        world.getClient(HOLDER_ID).expectBan(() -> true);
        awaitResult(erasures.erasePlayer(HOLDER_ID));
    }

    private void setBan(Optional<Ban> ban) {
        world.getClient(HOLDER_ID).expectBan(() -> true);
        awaitResult(new BanClient(admin, placement).setBan(HOLDER_ID, ban));
    }

    private <T> T awaitResult(CompletableFuture<T> result) {
        world.cluster.waitUntil(result::isDone);
        return result.join();
    }

    private static String formatKey(ActionTransaction transaction) {
        return Long.toString(transaction.getActor().playerId());
    }
}
