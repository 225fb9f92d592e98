package dev.wildhearth.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.NamedRecord;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NamedResource;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class NamedRecordTest {
    private static final String NAME = "guild/north";
    private static final ContainerSpec SPEC = new ContainerSpec(4, 64, ContainerSpec.NO_OWNER);
    private static final ItemStack STONE = ItemStack.of(NaturalBlocks.STONE, 5);

    private final TestWorld world = new TestWorld();

    @Test
    void keepsUniqueItemInEscrowAndReturnsIt() {
        ItemStack amulet = world.query(transaction -> {
            ItemStack item = transaction.createUniqueItem(20_001);
            transaction.createRecord(NAME).createContainer("vault", SPEC).addItems(item);
            return item;
        });

        world.update(transaction ->
                transaction.getRecord(NAME).getContainer("vault").moveItems(amulet, transaction.getInventory(1)));

        world.update(transaction ->
                assertThat(transaction.getInventory(1).getSlot(0)).isEqualTo(amulet));
    }

    @Test
    void rejectsRemovalThatLosesItems() {
        createGuild();

        assertThatThrownBy(() -> world.update(transaction -> transaction.removeRecord(NAME)))
                .hasMessageContaining("items are not conserved");

        world.update(transaction -> {
            NamedRecord guild = transaction.getRecord(NAME);
            assertThat(guild.getContainer("vault").getSlot(0)).isEqualTo(STONE);
            assertThat(guild.getData().listKeys("")).containsExactly("motto");
        });
    }

    @Test
    void createsEmptyRecordAfterRemoval() {
        createGuild();
        world.update(transaction -> transaction.removeRecord(NAME).forEach(transaction::declareDestroyed));

        world.update(transaction -> {
            assertThat(transaction.findRecord(NAME)).isEmpty();
            NamedRecord guild = transaction.createRecord(NAME);
            assertThat(guild.listContainers()).isEmpty();
            assertThat(guild.getData().listKeys("")).isEmpty();
        });
    }

    @Test
    void rejectsInvalidUse() {
        createGuild();

        assertRejected("record exists", transaction -> transaction.createRecord(NAME));
        assertRejected("no record", transaction -> transaction.removeRecord("guild/south"));
        assertRejected(
                "container exists", transaction -> transaction.getRecord(NAME).createContainer("vault", SPEC));
        assertRejected(
                "reserved", transaction -> transaction.getRecord(NAME).getData().removeValue(NamedResource.NAME_KEY));
        assertRejected("no record", transaction -> {
            CustomData data = transaction.getRecord(NAME).getData();
            transaction.removeRecord(NAME).forEach(transaction::declareDestroyed);
            data.setValue("motto", new byte[1]);
        });
        for (String name : List.of("", "a".repeat(129), "line\nbreak", "\ud800")) {
            assertRejected("name must be", transaction -> transaction.createRecord(name));
        }
    }

    @Test
    void derivesStoredIdBetweenChunksAndPlayers() {
        // The SHA-256 of "abc" starts with ba7816bf8f01cfea.
        ResourceId id = ResourceId.ofRecord("abc");

        assertThat(id.value()).isEqualTo(0x6e9e_05af_e3c0_73faL);
        assertThat(List.of(id.isChunk(), id.isNamedRecord(), id.isPlayer())).containsExactly(false, true, false);
        assertThat(id)
                .isStrictlyBetween(
                        ResourceId.ofChunk(ResourceId.MAX_SIDE_CHUNKS - 1, ResourceId.MAX_SIDE_CHUNKS - 1),
                        ResourceId.ofPlayer(1));
        assertThat(ResourceId.ofPlayer(ResourceId.MAX_PLAYER_ID).isNamedRecord())
                .isFalse();
    }

    private void assertRejected(String reason, Consumer<Transaction> body) {
        assertThatThrownBy(() -> world.update(body)).hasMessageContaining(reason);
    }

    private void createGuild() {
        world.update(transaction -> {
            NamedRecord guild = transaction.createRecord(NAME);
            transaction.declareCreated(STONE);
            guild.createContainer("vault", SPEC).addItems(STONE);
            guild.getData().setValue("motto", new byte[] {1});
        });
    }
}
