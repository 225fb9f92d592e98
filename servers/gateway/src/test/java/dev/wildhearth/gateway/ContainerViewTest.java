package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static dev.wildhearth.gateway.GatewayFixture.offsetSpawn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.gateway.view.WireValues;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.ContainerUpdate;
import dev.wildhearth.protocol.DataEntry;
import dev.wildhearth.protocol.PlayerUpdate;
import dev.wildhearth.protocol.Slot;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ContainerViewTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final TestClient client = fixture.logIn("1");

    @Test
    void sendsContentsOnlyWhileOpen() {
        setOwner(SPAWN, ContainerSpec.NO_OWNER);
        setItemCount(SPAWN, 3);
        assertThat(client.received.getContainerUpdatesList()).isEmpty();

        assertThat(openContainer(SPAWN).getIsSnapshot()).isTrue();
        setItemCount(SPAWN, 4);
        client.sendFrame(ClientFrame.newBuilder().addCloseContainers(WireValues.toPosition(SPAWN)));
        setItemCount(SPAWN, 5);

        assertThat(client.received.getContainerUpdatesList())
                .map(update -> update.getSlots(0).getItems().getCount())
                .containsExactly(3, 4);
    }

    @Test
    void showsNoContentsOlderThanOwnReplies() {
        setOwner(SPAWN, 1);
        setItemCount(SPAWN, 3);
        openContainer(SPAWN);
        client.sendFrame(ClientFrame.newBuilder().addCloseContainers(WireValues.toPosition(SPAWN)));
        fixture.viewSources.get(0).maxChunkPosition = fixture.log.getPosition();
        setItemCount(SPAWN, 4);
        client.sendEdit(1, SPAWN);
        client.waitForReplies(1);

        openContainer(SPAWN);
        fixture.viewSources.get(0).maxChunkPosition = fixture.log.getPosition();
        client.sendEdit(2, SPAWN);
        fixture.runMillis(100);

        assertThat(client.received.getContainerUpdatesList())
                .map(update -> update.getSlots(0).getItems().getCount())
                .containsExactly(3, 4);
    }

    @Test
    void refusesMissingDistantAndForeignContainers() {
        setOwner(offsetSpawn(9), ContainerSpec.NO_OWNER);
        setOwner(offsetSpawn(1), 2);

        assertThat(openContainer(SPAWN).getCloseReason()).contains("no container");
        assertThat(openContainer(offsetSpawn(9)).getCloseReason()).contains("out of reach");
        assertThat(openContainer(offsetSpawn(1)).getCloseReason()).contains("another player");
    }

    @Test
    void closesContainerWhenPlayerWalksAway() {
        assertClosedAfter(() -> client.moveTo(offsetSpawn(9)));
    }

    @Test
    void closesContainerWhenOwnerChanges() {
        assertClosedAfter(() -> setOwner(SPAWN, 2));
    }

    @Test
    void sendsInventoryAndOnlyClientData() {
        fixture.log.commit(
                ResourceId.ofPlayer(1),
                new Mutation.SetSlot(PlayerRecord.INVENTORY_KEY, 2, ItemStack.of(7, 3)),
                new Mutation.SetCustomData("client/offer", new byte[] {1}),
                new Mutation.SetCustomData("private", new byte[] {2}));
        fixture.runMillis(100);
        PlayerUpdate change = client.received.getPlayerUpdates(1);
        PlayerUpdate snapshot = fixture.logIn("1").received.getPlayerUpdates(0);

        for (PlayerUpdate update : List.of(change, snapshot)) {
            assertThat(update.getDataList()).map(DataEntry::getKey).containsExactly("client/offer");
            assertThat(update.getSlotsList()).map(Slot::getIndex).containsExactly(2);
        }
    }

    @Test
    void doesNotDelayInventoryForUnavailableContainer() {
        setOwner(SPAWN, ContainerSpec.NO_OWNER);
        openContainer(SPAWN);
        fixture.viewSources.get(0).maxChunkPosition = fixture.log.getPosition();

        setInventoryCount(1);
        fixture.runMillis(80);

        assertThat(client.received.getPlayerUpdatesCount()).isEqualTo(2);
    }

    private void setInventoryCount(int itemCount) {
        fixture.log.commit(
                ResourceId.ofPlayer(1),
                new Mutation.SetSlot(PlayerRecord.INVENTORY_KEY, 0, ItemStack.of(7, itemCount)));
    }

    private void assertClosedAfter(Runnable change) {
        setOwner(SPAWN, 1);
        setItemCount(SPAWN, 3);
        assertThat(openContainer(SPAWN).getIsSnapshot()).isTrue();

        change.run();
        setItemCount(SPAWN, 4);

        assertThat(client.received.getContainerUpdatesList()).hasSize(2);
        assertThat(client.received.getContainerUpdates(1).getCloseReason()).isNotEmpty();
    }

    private ContainerUpdate openContainer(BlockPosition position) {
        fixture.runMillis(20);
        client.sendFrame(ClientFrame.newBuilder().addOpenContainers(WireValues.toPosition(position)));
        fixture.runMillis(100);
        return client.received.getContainerUpdatesList().getLast();
    }

    private void setOwner(BlockPosition position, long ownerId) {
        fixture.log.commit(
                position.getChunkId(),
                new Mutation.SetContainer(position.getBlockIndex(), Optional.of(new ContainerSpec(4, 64, ownerId))));
    }

    private void setItemCount(BlockPosition position, int itemCount) {
        fixture.log.commit(
                position.getChunkId(), new Mutation.SetSlot(position.getBlockIndex(), 0, ItemStack.of(7, itemCount)));
        fixture.runMillis(100);
    }
}
