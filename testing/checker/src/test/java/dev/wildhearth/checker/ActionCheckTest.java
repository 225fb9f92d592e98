package dev.wildhearth.checker;

import static dev.wildhearth.checker.RunFixture.CHUNK_ID;
import static dev.wildhearth.checker.RunFixture.DIRT;
import static dev.wildhearth.checker.RunFixture.INITIAL_STONE_COUNT;
import static dev.wildhearth.checker.RunFixture.INVENTORY;
import static dev.wildhearth.checker.RunFixture.PLAYER_ID;
import static dev.wildhearth.checker.RunFixture.POSITION;
import static dev.wildhearth.checker.RunFixture.STONE;
import static dev.wildhearth.checker.RunFixture.createItems;
import static dev.wildhearth.checker.RunFixture.createPlacement;
import static dev.wildhearth.checker.RunFixture.createPosition;
import static dev.wildhearth.checker.RunFixture.writeBlock;
import static dev.wildhearth.checker.RunFixture.writeContainer;
import static dev.wildhearth.checker.RunFixture.writeSlot;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.checker.RunFixture.ResourceWrite;
import dev.wildhearth.checker.format.EditStatus;
import dev.wildhearth.checker.format.Location;
import dev.wildhearth.checker.format.ResourceIds;
import dev.wildhearth.checker.format.SentEdit;
import dev.wildhearth.checker.format.Write;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.AcceptTrade;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.BreakBlock;
import dev.wildhearth.protocol.game.CraftItems;
import dev.wildhearth.protocol.game.ExchangeItems;
import dev.wildhearth.protocol.game.IgniteExplosive;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.protocol.game.InstallMachine;
import dev.wildhearth.protocol.game.OfferTrade;
import dev.wildhearth.protocol.game.TradeOffer;
import dev.wildhearth.protocol.game.TransferItems;
import dev.wildhearth.protocol.game.TriggerExplosion;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ActionCheckTest {
    private static final long PARTNER_ID = 2;
    private static final Position FIRST_POSITION = createPosition(20);
    private static final Position SECOND_POSITION = createPosition(40);
    private static final Location FIRST_CHEST = Location.ofBlock(FIRST_POSITION);
    private static final Location SECOND_CHEST = Location.ofBlock(SECOND_POSITION);

    private RunFixture run;

    @BeforeEach
    void createRun(@TempDir Path directory) {
        run = new RunFixture(directory);
        for (Position position : List.of(FIRST_POSITION, SECOND_POSITION)) {
            installContainer(
                    InstallContainer.newBuilder()
                            .setPosition(position)
                            .addItems(createItems(DIRT, 5))
                            .build(),
                    writeSlot(Location.ofBlock(position), DIRT, 5));
        }
    }

    @Test
    void detectsPlacementOnOccupiedPosition() {
        run.placeStone(POSITION, 9);
        run.assertValid();

        run.placeStone(POSITION, 8);
        run.assertViolations(Invariant.ATOMICITY);
    }

    @Test
    void allowsOnlyBlockDataOfLandClaimsInBuiltInAction() {
        installChestWithBlockData(createPosition(60), "claims/member/1");
        installChestWithBlockData(createPosition(61), "client/claim");
        run.assertViolations(Invariant.ATOMICITY);

        run.addRequest(new SentEdit(PLAYER_ID + 1, run.permissions, 1, 1200, new byte[0], EditStatus.UNKNOWN, 0, 10));
        run.assertValid();

        installChestWithBlockData(createPosition(62), "client/sign");
        run.assertViolations(Invariant.ATOMICITY);
    }

    @Test
    void detectsBlockBrokenTwice() {
        var action = BreakBlock.newBuilder().setPosition(POSITION).build();
        run.placeStone(POSITION, 9);
        run.saveEdit(PLAYER_ID, ActionId.BREAK_BLOCK, action, writeBlock(POSITION, 0), writeSlot(INVENTORY, STONE, 10));
        run.assertValid();

        run.saveEdit(PLAYER_ID, ActionId.BREAK_BLOCK, action, writeBlock(POSITION, 0), writeSlot(INVENTORY, STONE, 11));
        run.assertViolations(Invariant.ATOMICITY, Invariant.ITEM_CONSERVATION);
    }

    @Test
    void detectsTransferComputedFromStaleCopy() {
        var action = TransferItems.newBuilder()
                .setSource(FIRST_POSITION)
                .setTarget(SECOND_POSITION)
                .setItems(createItems(DIRT, 2))
                .build();
        run.saveEdit(
                PLAYER_ID,
                ActionId.TRANSFER_ITEMS,
                action,
                writeSlot(FIRST_CHEST, DIRT, 3),
                writeSlot(SECOND_CHEST, DIRT, 7));
        run.assertValid();

        run.saveEdit(
                PLAYER_ID,
                ActionId.TRANSFER_ITEMS,
                action,
                writeSlot(FIRST_CHEST, DIRT, 3),
                writeSlot(SECOND_CHEST, DIRT, 9));
        run.assertViolations(Invariant.ATOMICITY, Invariant.ITEM_CONSERVATION);
    }

    @Test
    void detectsExchangeWithoutItsWithdrawal() {
        var action = ExchangeItems.newBuilder()
                .setContainer(FIRST_POSITION)
                .setDeposit(createItems(STONE, 1))
                .setWithdrawal(createItems(DIRT, 1))
                .build();
        run.saveEdit(
                PLAYER_ID,
                ActionId.EXCHANGE_ITEMS,
                action,
                writeSlot(INVENTORY, STONE, 9),
                writeSlot(FIRST_CHEST, STONE, 1),
                writeSlot(FIRST_CHEST, DIRT, 4),
                writeSlot(INVENTORY, DIRT, 1));
        run.assertValid();

        run.saveEdit(
                PLAYER_ID,
                ActionId.EXCHANGE_ITEMS,
                action,
                writeSlot(INVENTORY, STONE, 8),
                writeSlot(FIRST_CHEST, STONE, 2));
        run.assertViolations(Invariant.ATOMICITY);
    }

    @Test
    void detectsCraftingWithoutInputs() {
        int bricks = 18;
        var action = CraftItems.newBuilder().setRecipe("bricks").setCount(1).build();
        run.saveEdit(
                PLAYER_ID,
                ActionId.CRAFT_ITEMS,
                action,
                writeSlot(INVENTORY, STONE, 6),
                writeSlot(INVENTORY, bricks, 4));
        run.assertValid();

        run.saveEdit(PLAYER_ID, ActionId.CRAFT_ITEMS, action, writeSlot(INVENTORY, bricks, 8));
        run.assertViolations(Invariant.ATOMICITY, Invariant.ITEM_CONSERVATION);
    }

    @Test
    void detectsExplosionThatMissesOneChunk() {
        var action = TriggerExplosion.newBuilder()
                .addCenters(POSITION)
                .addCenters(createPosition(17))
                .setBlocksPerCenter(1)
                .build();
        run.saveEdit(
                PLAYER_ID,
                ActionId.TRIGGER_EXPLOSION,
                action,
                writeBlock(POSITION, GameDefinitions.RUBBLE),
                writeBlock(createPosition(17), GameDefinitions.RUBBLE));
        run.assertValid();

        run.saveEdit(PLAYER_ID, ActionId.TRIGGER_EXPLOSION, action, writeBlock(POSITION, 0));
        assertThat(run.assertViolations(Invariant.ATOMICITY).toString())
                .contains("chunk=chunk(1,0) missingBlockCount=1");
    }

    @Test
    void detectsDestructionBeyondBlastRadius() {
        run.grantItems(PLAYER_ID, GameDefinitions.EXPLOSIVE, 2);
        run.placeStone(createPosition(4), 9);
        run.placeStone(createPosition(5), 8);
        detonateExplosive(1, createPosition(4));
        run.assertValid();

        detonateExplosive(0, createPosition(5));
        run.assertViolations(Invariant.ATOMICITY);
    }

    @Test
    void detectsSecondAcceptanceOfOffer() {
        long offerId = offerStones(1, 1);
        acceptOffer(offerId, 1);
        run.assertValid();

        acceptOffer(offerId, 2);
        run.assertViolations(Invariant.ATOMICITY);
    }

    @Test
    void detectsOfferWithoutSendersConsent() {
        offerStones(1, 9);

        run.assertViolations(Invariant.ATOMICITY);
    }

    @Test
    void detectsDuplicateUniqueId() {
        installUniqueItem(createPosition(60));
        run.assertValid();

        installUniqueItem(createPosition(80));
        assertThat(run.assertViolations(Invariant.ITEM_CONSERVATION).toString()).contains("uniqueId=77");
    }

    @Test
    void detectsConveyorStepInWrongDirection() {
        installConveyor();
        stepConveyor(4, 6);
        run.assertValid();

        stepConveyor(5, 5);
        run.assertViolations(Invariant.ATOMICITY);
    }

    @Test
    void detectsConveyorStepThatMovesTwoItems() {
        installConveyor();
        stepConveyor(3, 7);

        run.assertViolations(Invariant.ATOMICITY);
    }

    @Test
    void detectsConveyorStepThatDuplicatesItem() {
        installConveyor();
        stepConveyor(5, 6);

        run.assertViolations(Invariant.ATOMICITY, Invariant.ITEM_CONSERVATION);
    }

    @Test
    void detectsProductionWithoutProducer() {
        run.commitWrites(0, 1, MachineDefinition.PRODUCER_RULE_ID, writeSlot(FIRST_CHEST, DIRT, 6));

        run.assertViolations(Invariant.ATOMICITY, Invariant.ITEM_CONSERVATION);
    }

    private void installContainer(InstallContainer action, ResourceWrite slot) {
        run.saveEdit(
                PLAYER_ID,
                ActionId.INSTALL_CONTAINER,
                action,
                writeBlock(action.getPosition(), GameDefinitions.REINFORCED_CHEST),
                writeContainer(Location.ofBlock(action.getPosition())),
                slot);
    }

    private void installChestWithBlockData(Position position, String key) {
        installContainer(
                InstallContainer.newBuilder().setPosition(position).build(),
                new ResourceWrite(
                        Location.ofBlock(position).resourceId(),
                        new Write.DataWrite("wildhearth/block/7/" + key, new byte[] {1})));
    }

    private void installUniqueItem(Position position) {
        Location location = Location.ofBlock(position);
        installContainer(
                InstallContainer.newBuilder()
                        .setPosition(position)
                        .setUniqueItemType(DIRT)
                        .setUniqueItemCount(1)
                        .build(),
                new ResourceWrite(location.resourceId(), new Write.SlotWrite(location.index(), 0, DIRT, 1, 77)));
    }

    private void detonateExplosive(int remainingCount, Position destroyedPosition) {
        var placement = createPlacement(POSITION).toBuilder()
                .setBlockType(GameDefinitions.EXPLOSIVE)
                .build();
        run.saveEdit(
                PLAYER_ID,
                ActionId.PLACE_BLOCK,
                placement,
                writeBlock(POSITION, GameDefinitions.EXPLOSIVE),
                writeSlot(INVENTORY, GameDefinitions.EXPLOSIVE, remainingCount));
        run.saveEdit(
                PLAYER_ID,
                ActionId.IGNITE_EXPLOSIVE,
                IgniteExplosive.newBuilder().setPosition(POSITION).build(),
                writeBlock(POSITION, 0),
                writeBlock(destroyedPosition, 0));
    }

    private long offerStones(int requestedCount, int storedCount) {
        long offerId = 4;
        var action = OfferTrade.newBuilder()
                .setRecipientId(PARTNER_ID)
                .addOffered(createItems(STONE, requestedCount))
                .build();
        var offer = TradeOffer.newBuilder()
                .setSenderId(PLAYER_ID)
                .setOfferId(offerId)
                .addOffered(createItems(STONE, storedCount))
                .build();
        assertThat(run.saveEdit(PLAYER_ID, ActionId.OFFER_TRADE, action, writeOffer(offer.toByteArray())))
                .isEqualTo(offerId);
        return offerId;
    }

    private void acceptOffer(long offerId, int partnerCount) {
        var action = AcceptTrade.newBuilder()
                .setSenderId(PLAYER_ID)
                .setOfferId(offerId)
                .build();
        run.saveEdit(
                PARTNER_ID,
                ActionId.ACCEPT_TRADE,
                action,
                writeOffer(new byte[0]),
                writeSlot(INVENTORY, STONE, INITIAL_STONE_COUNT - partnerCount),
                writeSlot(Location.ofInventory(PARTNER_ID), STONE, partnerCount));
    }

    private static ResourceWrite writeOffer(byte[] offer) {
        return new ResourceWrite(
                ResourceIds.ofPlayer(PARTNER_ID), new Write.DataWrite("client/trade/" + PLAYER_ID, offer));
    }

    private void installConveyor() {
        var conveyor = InstallMachine.Conveyor.newBuilder()
                .addContainers(FIRST_POSITION)
                .addContainers(SECOND_POSITION);
        var configuration = new ByteWriter();
        // No owner, two positions, not a ring, and no created items.
        IntStream.of(0, 2, 20, 200, 3, 40, 200, 3, 0, 0, 0, 0).forEach(configuration::writeInt);
        var machine = new Write.MachineWrite(
                Location.ofBlock(POSITION).index(), MachineDefinition.CONVEYOR_RULE_ID, configuration.toByteArray());
        run.saveEdit(
                PLAYER_ID,
                ActionId.INSTALL_MACHINE,
                InstallMachine.newBuilder()
                        .setPosition(POSITION)
                        .setConveyor(conveyor)
                        .build(),
                writeBlock(POSITION, GameDefinitions.REINFORCED_MACHINE),
                new ResourceWrite(CHUNK_ID, machine));
    }

    private void stepConveyor(int firstCount, int secondCount) {
        run.commitWrites(
                0,
                1,
                MachineDefinition.CONVEYOR_RULE_ID,
                writeSlot(FIRST_CHEST, DIRT, firstCount),
                writeSlot(SECOND_CHEST, DIRT, secondCount));
    }
}
