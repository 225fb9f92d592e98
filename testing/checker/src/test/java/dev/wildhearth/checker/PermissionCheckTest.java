package dev.wildhearth.checker;

import static dev.wildhearth.checker.RunFixture.CHUNK_ID;
import static dev.wildhearth.checker.RunFixture.INVENTORY;
import static dev.wildhearth.checker.RunFixture.PLAYER_ID;
import static dev.wildhearth.checker.RunFixture.POSITION;
import static dev.wildhearth.checker.RunFixture.STONE;
import static dev.wildhearth.checker.RunFixture.createItems;
import static dev.wildhearth.checker.RunFixture.writeBlock;
import static dev.wildhearth.checker.RunFixture.writeContainer;
import static dev.wildhearth.checker.RunFixture.writeSlot;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.checker.RunFixture.ResourceWrite;
import dev.wildhearth.checker.format.Location;
import dev.wildhearth.checker.format.Permissions;
import dev.wildhearth.checker.format.Write;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.BreakBlock;
import dev.wildhearth.protocol.game.ExchangeItems;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.protocol.game.PlaceBlock;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Permissions, ownership and quotas. */
class PermissionCheckTest {
    private static final Location BLOCK = Location.ofBlock(POSITION);
    private static final String CHARGE_KEY = QuotaData.CHARGE_KEY_PREFIX + BLOCK.index();

    private RunFixture run;

    @BeforeEach
    void createRun(@TempDir Path directory) {
        run = new RunFixture(directory);
        run.grantItems(PLAYER_ID, GameDefinitions.CHEST, 1);
        run.grantItems(PLAYER_ID, GameDefinitions.CONVEYOR, 1);
    }

    @ParameterizedTest
    @EnumSource
    void letsOnlyAdministratorBreakReinforcedBlock(Permissions permissions) {
        installContainer(0);
        run.permissions = permissions;

        breakBlock(new ResourceWrite(CHUNK_ID, new Write.ContainerWrite(BLOCK.index(), false)));

        assertViolation(permissions != Permissions.ADMIN, "block differs");
    }

    @ParameterizedTest
    @EnumSource
    void detectsGrantWithoutPermission(Permissions permissions) {
        run.permissions = permissions;

        run.grantItems(PLAYER_ID, RunFixture.DIRT, 1);

        assertViolation(permissions.isOrdinary(), "action needs a permission");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, PLAYER_ID, 2})
    void detectsUseOfAnotherPlayersContainer(long ownerId) {
        installContainer(ownerId);
        run.permissions = Permissions.NONE;

        run.saveEdit(
                PLAYER_ID,
                ActionId.EXCHANGE_ITEMS,
                ExchangeItems.newBuilder()
                        .setContainer(POSITION)
                        .setDeposit(createItems(STONE, 1))
                        .build(),
                writeSlot(INVENTORY, STONE, 9),
                writeSlot(BLOCK, STONE, 1));

        assertViolation(ownerId == 2, "belongs to another player");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void requiresChargeForPrivateChest(long total) {
        run.permissions = Permissions.NONE;

        placeBlock(
                GameDefinitions.CHEST,
                writeContainer(BLOCK),
                new ResourceWrite(CHUNK_ID, new Write.OwnerWrite(BLOCK.index(), PLAYER_ID)),
                writeTotal(INVENTORY.resourceId(), QuotaData.CONTAINERS_KEY, total));

        assertViolation(total != 1, "quota total differs");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5, 10})
    void requiresChargeToAreaForConveyor(long areaTotal) {
        placeConveyor(areaTotal);

        assertViolation(areaTotal != 5, "quota total differs");
    }

    @Test
    void detectsRemovalWithoutRefund() {
        placeConveyor(5);

        breakBlock(
                new ResourceWrite(CHUNK_ID, new Write.MachineWrite(BLOCK.index(), 0, new byte[0])),
                writeSlot(INVENTORY, GameDefinitions.CONVEYOR, 1));

        assertViolation(true, "charge has no machine");
    }

    @Test
    void acceptsConveyorWithoutMachineInHistoryOfRelease() {
        run.permissions = Permissions.UNRECORDED;

        placeBlock(GameDefinitions.CONVEYOR);

        run.assertValid();
    }

    private void assertViolation(boolean isExpected, String description) {
        if (isExpected) {
            assertThat(run.assertViolations(Invariant.ATOMICITY).toString()).contains(description);
        } else {
            run.assertValid();
        }
    }

    private void installContainer(long ownerId) {
        run.saveEdit(
                PLAYER_ID,
                ActionId.INSTALL_CONTAINER,
                InstallContainer.newBuilder().setPosition(POSITION).build(),
                writeBlock(POSITION, GameDefinitions.REINFORCED_CHEST),
                writeContainer(BLOCK),
                new ResourceWrite(CHUNK_ID, new Write.OwnerWrite(BLOCK.index(), ownerId)));
    }

    private void placeConveyor(long areaTotal) {
        run.permissions = Permissions.NONE;
        placeBlock(
                GameDefinitions.CONVEYOR,
                new ResourceWrite(
                        CHUNK_ID,
                        new Write.MachineWrite(
                                BLOCK.index(),
                                MachineDefinition.CONVEYOR_RULE_ID,
                                // The owner, one container, no ring and no created item.
                                encodeNumbers(1, 1, POSITION.getX(), POSITION.getY(), POSITION.getZ(), 0, 0, 0, 0))),
                new ResourceWrite(CHUNK_ID, new Write.DataWrite(CHARGE_KEY, encodeNumbers(1, 5))),
                writeTotal(INVENTORY.resourceId(), QuotaData.STEPS_KEY, 5),
                writeTotal(CHUNK_ID, QuotaData.STEPS_KEY, areaTotal));
    }

    private void placeBlock(int blockType, ResourceWrite... otherWrites) {
        run.saveEdit(
                PLAYER_ID,
                ActionId.PLACE_BLOCK,
                PlaceBlock.newBuilder()
                        .setPosition(POSITION)
                        .setBlockType(blockType)
                        .build(),
                Stream.concat(
                                Stream.of(writeBlock(POSITION, blockType), writeSlot(INVENTORY, blockType, 0)),
                                Stream.of(otherWrites))
                        .toArray(ResourceWrite[]::new));
    }

    private void breakBlock(ResourceWrite... otherWrites) {
        run.saveEdit(
                PLAYER_ID,
                ActionId.BREAK_BLOCK,
                BreakBlock.newBuilder().setPosition(POSITION).build(),
                Stream.concat(Stream.of(writeBlock(POSITION, 0)), Stream.of(otherWrites))
                        .toArray(ResourceWrite[]::new));
    }

    private static ResourceWrite writeTotal(long resourceId, String key, long total) {
        byte[] value = total == 0
                ? new byte[0]
                : ByteBuffer.allocate(Long.BYTES).putLong(total).array();
        return new ResourceWrite(resourceId, new Write.DataWrite(key, value));
    }

    private static byte[] encodeNumbers(int... numbers) {
        var writer = new ByteWriter();
        IntStream.of(numbers).forEach(writer::writeInt);
        return writer.toByteArray();
    }
}
