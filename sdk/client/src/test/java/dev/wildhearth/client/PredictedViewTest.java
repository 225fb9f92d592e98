package dev.wildhearth.client;

import static dev.wildhearth.world.NaturalBlocks.STONE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.FakeNetwork.FakeConnection;
import dev.wildhearth.protocol.ChunkEffect;
import dev.wildhearth.protocol.ChunkSnapshot;
import dev.wildhearth.protocol.ContainerUpdate;
import dev.wildhearth.protocol.EarlyEffect;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Outcome;
import dev.wildhearth.protocol.PlayerUpdate;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Slot;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.protocol.game.AcceptTrade;
import dev.wildhearth.protocol.game.CancelTrade;
import dev.wildhearth.protocol.game.IgniteExplosive;
import dev.wildhearth.protocol.game.TradeOffer;
import dev.wildhearth.world.Blast;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Mutation.SetBlock;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test starts with an empty inventory, and an open chest that holds 10 stone. */
class PredictedViewTest {
    private static final Position CHEST = Actions.createPosition(0, 0, 0);

    private final FakeNetwork network = new FakeNetwork();
    private final PredictedView view = new PredictedView();
    private final WildhearthClient client = new WildhearthClient(
            network, network, new SplittableRandom(1), () -> "token", ClientSettings.DEFAULTS, view);
    private FakeConnection connection;

    @BeforeEach
    void openChest() {
        client.start();
        acceptLogin();
        client.openContainer(CHEST);
        connection.deliverFrame(ServerFrame.newBuilder()
                .addPlayerUpdates(PlayerUpdate.newBuilder().setIsSnapshot(true).setSlotCount(1)));
        deliverChest(10);
        connection.frames.clear();
    }

    @Test
    void movesOnlyThoseItemsOfSavedWithdrawalThatItsSourceShows() {
        view.submit(client, Actions.exchangeItems(CHEST, null, Actions.createItems(STONE, 10)), _ -> {});
        deliverChest(4);

        connection.deliverFrame(ServerFrame.newBuilder()
                .addEditReplies(EditReply.newBuilder()
                        .setSequenceNumber(1)
                        .setOutcome(Outcome.SAVED)
                        .setChangesInventory(true)
                        .addChangedChunks(ChunkEffect.newBuilder().setVersion(9).addContainerIndexes(0))));

        assertThat(view.getInventory()).extracting(Items::getCount).containsExactly(4);
        assertThat(view.getContainer(CHEST).orElseThrow())
                .extracting(Items::getCount)
                .containsExactly(0);
    }

    /** The edit has changed neither part, contrary to its prediction. */
    @Test
    void endsPredictionWithoutSnapshotsAfterReplyWithoutEffects() {
        view.submit(client, Actions.exchangeItems(CHEST, null, Actions.createItems(STONE, 4)), _ -> {});
        network.advanceTime(Duration.ZERO);
        connection.deliverFrame(ServerFrame.newBuilder()
                .addEditReplies(EditReply.newBuilder()
                        .setSequenceNumber(1)
                        .setOutcome(Outcome.SAVED)
                        .setReloadsView(true)));
        assertThat(view.getContainer(CHEST).orElseThrow().getFirst().getCount()).isEqualTo(6);

        connection.deliverFrame(ServerFrame.newBuilder()
                .addPlayerUpdates(PlayerUpdate.newBuilder().setLastSequenceNumber(1))
                .addEarlyEffects(EarlyEffect.newBuilder()
                        .setSequenceNumber(1)
                        .setChunk(ChunkEffect.newBuilder().addContainerIndexes(0))));

        assertThat(view.getContainer(CHEST).orElseThrow().getFirst().getCount()).isEqualTo(10);
        assertThat(view.getPredictedEditCount()).isZero();
    }

    @Test
    void acceptsOnlyTheOfferInViewEvenIfItsIdRecurs() throws IOException {
        var offer = TradeOffer.newBuilder().setSenderId(3).setOfferId(40).setExpirationTick(9);
        var update = PlayerUpdate.newBuilder();
        update.addDataBuilder().setKey("client/trade/3").setValue(offer.build().toByteString());
        connection.deliverFrame(ServerFrame.newBuilder().addPlayerUpdates(update));

        Action acceptance = view.addExpectations(Actions.acceptTrade(3, 40));

        assertThat(AcceptTrade.parseFrom(acceptance.payload()).getExpirationTick())
                .isEqualTo(9);
    }

    @Test
    void declinesNoOfferIfNoneIsInViewButWithdrawsItsOwn() throws IOException {
        Action refusal = view.addExpectations(Actions.cancelTrade(2, 1));
        Action withdrawal = view.addExpectations(Actions.cancelTrade(1, 2));

        assertThat(CancelTrade.parseFrom(refusal.payload()).getOfferId()).isEqualTo(-1);
        assertThat(CancelTrade.parseFrom(withdrawal.payload()).getOfferId()).isZero();
    }

    @Test
    void expectsAirWhereBlastLeavesLoadedChunks() throws IOException {
        var explosive = new BlockPosition(15, 9, 4);
        Action ignition = Actions.igniteExplosive(Actions.createPosition(15, 9, 4));
        ChunkSnapshot.Builder chunk = ChunkSnapshot.newBuilder().setTerrain(ByteString.copyFrom(new byte[16]));
        connection.deliverFrame(ServerFrame.newBuilder()
                .addChunkSnapshots(chunk.clone()
                        .addBlockChanges(new SetBlock(explosive.getBlockIndex(), Blast.EXPLOSIVE_TYPE).pack())));

        Action partlyLoaded = view.addExpectations(ignition);
        connection.deliverFrame(ServerFrame.newBuilder().addChunkSnapshots(chunk.setChunkX(1)));

        assertThat(IgniteExplosive.parseFrom(partlyLoaded.payload()).hasBlastChecksum())
                .isTrue();
        assertThat(partlyLoaded).isEqualTo(view.addExpectations(ignition));
    }

    @Test
    void predictsOfferOnceAlthoughItIsAcceptedTwice() {
        TradeOffer offer = TradeOffer.newBuilder()
                .setSenderId(2)
                .setOfferId(3)
                .addOffered(Actions.createItems(STONE, 10))
                .build();
        ServerFrame.Builder frame = ServerFrame.newBuilder();
        frame.addPlayerUpdatesBuilder()
                .addDataBuilder()
                .setKey("client/trade/2")
                .setValue(offer.toByteString());
        connection.deliverFrame(frame);

        view.submit(client, Actions.acceptTrade(2, 3), _ -> {});
        view.submit(client, Actions.acceptTrade(2, 3), _ -> {});

        assertThat(view.getInventory()).extracting(Items::getCount).containsExactly(10);
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void keepsContainerThatWasOpenedWhileRefusalWasInFlight(boolean closesFirst, boolean isOpenSent) {
        if (closesFirst) {
            client.closeContainer(CHEST);
        }
        client.openContainer(CHEST);
        if (isOpenSent) {
            network.advanceTime(Duration.ZERO);
        }

        deliverRefusal();
        assertThat(connection.frames)
                .anyMatch(frame -> frame.getOpenContainersList().contains(CHEST));
        deliverChest(10);

        assertThat(view.getContainer(CHEST)).isPresent();
        connection.handler.onClose("reset");
        acceptLogin();
        assertThat(connection.frames)
                .anyMatch(frame -> frame.getOpenContainersList().contains(CHEST));
    }

    @Test
    void doesNotReopenRefusedContainer() {
        deliverRefusal();

        connection.handler.onClose("reset");
        acceptLogin();

        assertThat(connection.frames).allMatch(frame -> frame.getOpenContainersCount() == 0);
    }

    private void acceptLogin() {
        connection = network.waitForConnection();
        connection.handler.onOpen();
        connection.deliverFrame(ServerFrame.newBuilder()
                .setWelcome(Welcome.newBuilder()
                        .setPlayerId(1)
                        .setWorldSideChunks(16)
                        .setMaxOutstandingEdits(8)
                        .addFeatures(Feature.PRECONDITIONS)
                        .addFeatures(Feature.PREDICTION)));
    }

    private void deliverRefusal() {
        connection.deliverFrame(ServerFrame.newBuilder()
                .addContainerUpdates(
                        ContainerUpdate.newBuilder().setPosition(CHEST).setCloseReason("out of reach")));
    }

    private void deliverChest(int stoneCount) {
        connection.deliverFrame(ServerFrame.newBuilder()
                .addContainerUpdates(ContainerUpdate.newBuilder()
                        .setPosition(CHEST)
                        .setIsSnapshot(true)
                        .setSlotCount(1)
                        .addSlots(Slot.newBuilder().setItems(Actions.createItems(STONE, stoneCount)))));
    }
}
