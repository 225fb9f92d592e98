package dev.wildhearth.checker;

import static dev.wildhearth.checker.Invariant.ATOMICITY;
import static dev.wildhearth.checker.Invariant.ENTITY_UNIQUENESS;
import static dev.wildhearth.checker.Invariant.EXACTLY_ONCE;
import static dev.wildhearth.checker.Invariant.ITEM_CONSERVATION;
import static dev.wildhearth.checker.Invariant.SINGLE_HISTORY;
import static dev.wildhearth.checker.RunFixture.INVENTORY;
import static dev.wildhearth.checker.RunFixture.STONE;
import static dev.wildhearth.checker.RunFixture.writeSlot;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.checker.RunFixture.ResourceWrite;
import dev.wildhearth.checker.format.Location;
import dev.wildhearth.checker.format.ResourceIds;
import dev.wildhearth.checker.format.StorageRecord;
import dev.wildhearth.checker.format.Write;
import dev.wildhearth.protocol.game.ActionId;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Forged histories of one cart, which starts in the first chunk with four stones and one entry of data. */
class EntityCheckTest {
    private static final long CART_ID = 77;
    private static final int PLUGIN_RULE_ID = 2000;
    private static final int UNDO_RULE_ID = 999;
    private static final Location FIRST = new Location(ResourceIds.ofChunk(0, 0), 70_000);
    private static final Location SECOND = new Location(ResourceIds.ofChunk(1, 0), 70_001);
    private static final byte[] HEALTH = {20};

    private final RunFixture run;

    EntityCheckTest(@TempDir Path directory) {
        run = new RunFixture(directory);
        commitEdit(PLUGIN_RULE_ID, writeArrival(FIRST, 4, HEALTH), List.of(writeSlot(INVENTORY, STONE, 6)));
    }

    @Test
    void acceptsCrossingsAndCountsTheEntityWithItsItems() {
        commitEdit(CrossingModel.RULE_ID, writeDeparture(FIRST), writeArrival(SECOND, 4, HEALTH));
        commitEdit(CrossingModel.RULE_ID, writeDeparture(SECOND), writeArrival(FIRST, 4, HEALTH));
        assertThat(run.assertViolations().statistics())
                .containsEntry("entity_count", 1L)
                .containsEntry("entity_crossing_count", 2L)
                .containsEntry("item_count", 10L);
    }

    @Test
    void detectsACopyEvenIfALaterEditRemovesIt() {
        commitEdit(PLUGIN_RULE_ID, List.of(writeEntity(SECOND, CART_ID)), List.of());
        commitEdit(PLUGIN_RULE_ID, List.of(writeEntity(SECOND, 0)), List.of());
        assertThat(run.assertViolations(ENTITY_UNIQUENESS).toString()).contains("exists more than once");
    }

    @Test
    void detectsACrossingThatKeepsItsSource() {
        commitEdit(CrossingModel.RULE_ID, writeArrival(SECOND, 4, HEALTH), List.of());
        run.assertViolations(ENTITY_UNIQUENESS, ATOMICITY, ITEM_CONSERVATION);
    }

    @Test
    void detectsACrossingThatNeverArrives() {
        commitEdit(CrossingModel.RULE_ID, writeDeparture(FIRST), List.of());
        run.assertViolations(ATOMICITY, ITEM_CONSERVATION);
    }

    @Test
    void detectsACrossingAtTwoPositions() {
        commitEdit(CrossingModel.RULE_ID, writeDeparture(FIRST), List.of());
        commitEdit(CrossingModel.RULE_ID, writeArrival(SECOND, 4, HEALTH), List.of());
        run.assertViolations(ENTITY_UNIQUENESS, ATOMICITY);
    }

    @Test
    void detectsACrossingThatLosesAnItem() {
        commitEdit(CrossingModel.RULE_ID, writeDeparture(FIRST), writeArrival(SECOND, 3, HEALTH));
        run.assertViolations(ATOMICITY, ITEM_CONSERVATION);
    }

    @Test
    void detectsACrossingThatChangesData() {
        commitEdit(CrossingModel.RULE_ID, writeDeparture(FIRST), writeArrival(SECOND, 4, new byte[] {19}));
        run.assertViolations(ATOMICITY);
    }

    @Test
    void detectsAReusedId() {
        removeCart();
        commitEdit(PLUGIN_RULE_ID, List.of(writeEntity(SECOND, CART_ID)), List.of());
        run.assertViolations(ENTITY_UNIQUENESS);
    }

    @Test
    void acceptsAnUndoThatRestoresARemovedEntityOnlyOnce() {
        removeCart();
        commitEdit(UNDO_RULE_ID, List.of(writeEntity(FIRST, CART_ID)), List.of());
        run.assertValid();
        commitEdit(UNDO_RULE_ID, List.of(writeEntity(SECOND, CART_ID)), List.of());
        run.assertViolations(ENTITY_UNIQUENESS);
    }

    @Test
    void detectsAnUndoThatRestoresAnEntityWithoutASpawn() {
        commitEdit(UNDO_RULE_ID, List.of(writeEntity(SECOND, CART_ID + 1)), List.of());
        run.assertViolations(ENTITY_UNIQUENESS);
    }

    @Test
    void detectsAContainerWithoutItsEntity() {
        commitEdit(PLUGIN_RULE_ID, List.of(writeEntity(FIRST, 0), writeHealth(FIRST, new byte[0])), List.of());
        run.assertViolations(ENTITY_UNIQUENESS);
    }

    @Test
    void detectsAStepThatIsSavedOnBothSidesOfACrossing() {
        commitEdit(PLUGIN_RULE_ID, List.of(writeStep(FIRST, 40)), List.of());
        commitEdit(CrossingModel.RULE_ID, writeDeparture(FIRST), writeArrival(SECOND, 4, HEALTH));
        commitEdit(PLUGIN_RULE_ID, List.of(writeStep(SECOND, 60)), List.of());
        run.assertValid();
        commitEdit(PLUGIN_RULE_ID, List.of(writeStep(SECOND, 40)), List.of());
        run.assertViolations(EXACTLY_ONCE);
    }

    @Test
    void detectsABuiltInActionThatSpawnsAnEntity() {
        run.saveEdit(
                RunFixture.PLAYER_ID,
                ActionId.PLACE_BLOCK,
                RunFixture.createPlacement(RunFixture.POSITION),
                RunFixture.writeBlock(RunFixture.POSITION, STONE),
                writeSlot(INVENTORY, STONE, 5),
                writeEntity(SECOND, CART_ID + 1));
        run.assertViolations(ATOMICITY);
    }

    @Test
    void detectsAReplicaThatLacksTheEntity() {
        run.replicaCorruption =
                records -> records.replaceAll(record -> record instanceof StorageRecord.ResourceState state
                        ? new StorageRecord.ResourceState(
                                state.resourceId(),
                                state.version(),
                                state.blockVersion(),
                                state.blockDigest(),
                                state.lastSequenceNumber(),
                                state.terrain(),
                                state.contents().stream()
                                        .filter(write -> !(write instanceof Write.EntityWrite))
                                        .toList())
                        : record);
        run.assertViolations(SINGLE_HISTORY);
    }

    private void removeCart() {
        commitEdit(PLUGIN_RULE_ID, writeDeparture(FIRST), List.of(writeSlot(INVENTORY, STONE, 10)));
    }

    private void commitEdit(int ruleId, List<ResourceWrite> firstWrites, List<ResourceWrite> secondWrites) {
        run.commitWrites(
                0,
                1,
                ruleId,
                Stream.concat(firstWrites.stream(), secondWrites.stream()).toArray(ResourceWrite[]::new));
    }

    private static List<ResourceWrite> writeArrival(Location location, int stoneCount, byte[] health) {
        return List.of(
                writeEntity(location, CART_ID),
                writeHealth(location, health),
                RunFixture.writeContainer(location),
                writeSlot(location, STONE, stoneCount));
    }

    private static List<ResourceWrite> writeDeparture(Location location) {
        return List.of(
                writeSlot(location, STONE, 0),
                new ResourceWrite(location.resourceId(), new Write.ContainerWrite(location.index(), false)),
                writeHealth(location, new byte[0]),
                writeEntity(location, 0));
    }

    private static ResourceWrite writeEntity(Location location, long entityId) {
        return new ResourceWrite(location.resourceId(), new Write.EntityWrite(location.index(), entityId));
    }

    private static ResourceWrite writeHealth(Location location, byte[] health) {
        return new ResourceWrite(
                location.resourceId(),
                new Write.DataWrite(Write.EntityWrite.formatKeyPrefix(location.index()) + "health", health));
    }

    private static ResourceWrite writeStep(Location location, long tick) {
        return new ResourceWrite(location.resourceId(), new Write.EntityStepWrite(location.index(), tick));
    }
}
