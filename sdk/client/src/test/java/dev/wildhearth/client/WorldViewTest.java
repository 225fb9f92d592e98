package dev.wildhearth.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.ChunkDelta;
import dev.wildhearth.protocol.ChunkSnapshot;
import dev.wildhearth.protocol.ChunkVersion;
import dev.wildhearth.protocol.ContainerUpdate;
import dev.wildhearth.protocol.DataEntry;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.NearbyPlayer;
import dev.wildhearth.protocol.NearbyPlayers;
import dev.wildhearth.protocol.PlayerUpdate;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Slot;
import dev.wildhearth.protocol.game.TradeOffer;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.Terrain;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WorldViewTest {
    private static final Position POSITION = Actions.createPosition(17, 0, 2);
    private static final Items ITEMS = Actions.createItems(NaturalBlocks.STONE, 5);
    private static final Slot SLOT =
            Slot.newBuilder().setIndex(1).setItems(ITEMS).build();

    private final WorldView view = new WorldView();

    @Test
    void tracksBlocksUntilChunkIsUnloaded() {
        Terrain terrain = new TerrainGenerator(WorldSettings.DEFAULTS).generateTerrain(ResourceId.ofChunk(1, 0));
        deliverFrame(ServerFrame.newBuilder()
                .addChunkSnapshots(ChunkSnapshot.newBuilder()
                        .setChunkX(1)
                        .setTerrain(ByteString.copyFrom(terrain.getEncoding()))));
        assertThat(view.getBlock(POSITION)).hasValue(NaturalBlocks.BEDROCK);

        int blockChange = new Mutation.SetBlock(new BlockPosition(17, 0, 2).getBlockIndex(), NaturalBlocks.AIR).pack();
        deliverFrame(ServerFrame.newBuilder()
                .addChunkDeltas(
                        ChunkDelta.newBuilder().setChunkX(1).setVersion(4).addBlockChanges(blockChange)));
        assertThat(view.getBlock(POSITION)).hasValue(NaturalBlocks.AIR);
        assertThat(view.getChunkVersion(1, 0)).hasValue(4);

        deliverFrame(ServerFrame.newBuilder()
                .addUnloadedChunks(ChunkVersion.newBuilder().setChunkX(1)));
        assertThat(view.getBlock(POSITION)).isEmpty();
        assertThat(view.getLoadedChunkCount()).isZero();
    }

    @Test
    void replacesInventoryAndOffersWithSnapshot() {
        TradeOffer offer = TradeOffer.newBuilder().setSenderId(7).setOfferId(3).build();
        deliverFrame(ServerFrame.newBuilder()
                .addPlayerUpdates(PlayerUpdate.newBuilder().setIsSnapshot(true).setSlotCount(2)));
        deliverFrame(ServerFrame.newBuilder()
                .addPlayerUpdates(PlayerUpdate.newBuilder()
                        .addSlots(SLOT)
                        .addData(DataEntry.newBuilder().setKey("client/trade/7").setValue(offer.toByteString()))
                        .addData(DataEntry.newBuilder()
                                .setKey("client/wallet")
                                .setValue(ByteString.copyFromUtf8("9")))));
        assertThat(view.countInventoryItems(NaturalBlocks.STONE)).isEqualTo(5);
        assertThat(view.getTradeOffers()).containsExactly(offer);

        deliverFrame(ServerFrame.newBuilder()
                .addPlayerUpdates(PlayerUpdate.newBuilder().setIsSnapshot(true).setSlotCount(3)));
        assertThat(view.getInventory()).hasSize(3).containsOnly(Items.getDefaultInstance());
        assertThat(view.getPlayerData()).isEmpty();
    }

    @Test
    void ignoresSnapshotOfContainerThatClientClosed() {
        var frame = ServerFrame.newBuilder()
                .addContainerUpdates(ContainerUpdate.newBuilder()
                        .setPosition(POSITION)
                        .setIsSnapshot(true)
                        .setSlotCount(2)
                        .addSlots(SLOT));
        view.onContainerOpened(POSITION);
        deliverFrame(frame);
        assertThat(view.getContainer(POSITION)).hasValue(List.of(Items.getDefaultInstance(), ITEMS));

        view.onContainerClosed(POSITION);
        deliverFrame(frame);
        assertThat(view.getContainer(POSITION)).isEmpty();
    }

    @Test
    void forgetsNearbyPlayersOfLostConnection() {
        deliverFrame(ServerFrame.newBuilder()
                .setNearbyPlayers(NearbyPlayers.newBuilder()
                        .addMovedPlayers(
                                NearbyPlayer.newBuilder().setPlayerId(7).setPosition(POSITION))));
        assertThat(view.getNearbyPlayers()).containsExactly(Map.entry(7L, POSITION));

        view.onConnectionLost("reset");
        assertThat(view.getNearbyPlayers()).isEmpty();
    }

    private void deliverFrame(ServerFrame.Builder frame) {
        view.onFrame(frame.build(), 0);
    }
}
