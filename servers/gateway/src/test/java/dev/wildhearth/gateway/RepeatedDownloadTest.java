package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static dev.wildhearth.gateway.GatewayFixture.offsetSpawn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.gateway.view.WireValues;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.ContainerUpdate;
import dev.wildhearth.protocol.EarlyEffect;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.PlayerUpdate;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * A client does not download again what it holds unchanged. A fake worker's reply has neither deltas nor summaries, like
 * that of a very large edit or a repeated outcome.
 */
class RepeatedDownloadTest {
    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void keepsBlockDataAfterLargeEditOfPredictingClient() {
        TestClient client = logInNearBlockData();

        client.sendEdit(1, SPAWN);
        fixture.runMillis(1000);

        assertThat(client.received.getBlockDataUpdatesCount())
                .as("transmissions of unchanged block data")
                .isOne();
        assertThat(client.received.getEarlyEffectsList())
                .singleElement()
                .matches(effect ->
                        effect.getSequenceNumber() == 1 && effect.getChunk().getChangesBlocks());
        assertThat(client.received.getConfirmedChunksCount()).isEqualTo(TestClient.VIEW_CHUNK_COUNT - 1);
    }

    @Test
    void keepsInventoryAndContainerAfterReplyWithoutEffects() {
        fixture.log.commit(
                SPAWN.getChunkId(),
                new Mutation.SetContainer(
                        SPAWN.getBlockIndex(), Optional.of(new ContainerSpec(4, 64, ContainerSpec.NO_OWNER))));
        TestClient client = logInNearBlockData();
        client.sendFrame(ClientFrame.newBuilder().addOpenContainers(WireValues.toPosition(SPAWN)));
        fixture.runMillis(200);

        client.sendEdit(1, SPAWN);
        fixture.runMillis(1000);

        assertThat(client.received.getContainerUpdatesList())
                .filteredOn(ContainerUpdate::getIsSnapshot)
                .hasSize(1);
        assertThat(client.received.getPlayerUpdatesList())
                .map(PlayerUpdate::getIsSnapshot)
                .containsExactly(true, false);
        assertThat(client.received.getPlayerUpdates(1).getLastSequenceNumber()).isOne();
        assertThat(client.received.getEarlyEffectsList())
                .flatMap(effect -> effect.getChunk().getContainerIndexesList())
                .containsExactly(SPAWN.getBlockIndex());
    }

    @Test
    void sendsDeltasButConfirmsNothingUntilStoresReachEdit() {
        TestClient client = logInNearBlockData();
        FakeViewSource source = fixture.viewSources.getFirst();
        source.maxPosition = fixture.log.getPosition();
        BlockPosition block = offsetSpawn(1);
        fixture.log.setBlock(block, 7);
        long changePosition = fixture.log.getPosition();
        client.sendEdit(1, SPAWN);
        client.sendEdit(2, SPAWN);
        client.waitForReplies(2);

        source.maxPosition = changePosition;
        fixture.runMillis(150);

        client.assertChunkIsCurrent(block.getChunkId());
        assertThat(client.received.getConfirmedChunksList()).isEmpty();
        assertThat(client.received.getEarlyEffectsList()).isEmpty();
        source.maxPosition = Long.MAX_VALUE;
        fixture.runMillis(150);
        assertThat(client.received.getEarlyEffectsList())
                .map(EarlyEffect::getSequenceNumber)
                .containsExactly(1L, 2L);
    }

    @Test
    void announcesEffectThatFollowsReplyInFrameOfItsDelta() {
        TestClient client = logInNearBlockData();
        FakeViewSource source = fixture.viewSources.getFirst();
        source.maxPosition = fixture.log.getPosition();
        fixture.log.commitWithCause(
                SPAWN.getChunkId(), new ResourceDelta.Cause(1, 1, 0, 2), new Mutation.SetBlock(0, 7));
        client.sendEdit(1, SPAWN);
        client.waitForReplies(1);

        source.maxPosition = Long.MAX_VALUE;
        fixture.runMillis(150);

        assertThat(client.messages)
                .filteredOn(frame -> frame.getChunkDeltasCount() > 0)
                .singleElement()
                .satisfies(frame -> assertThat(frame.getEarlyEffectsList())
                        .map(effect -> effect.getChunk().getVersion())
                        .containsExactly(frame.getChunkDeltas(0).getVersion()));
    }

    @Test
    void boundsEffectsOfChunkThatLagsBehindManyEdits() {
        TestClient client = logInNearBlockData();
        FakeViewSource source = fixture.viewSources.getFirst();
        source.maxChunkPosition = fixture.log.getPosition();
        for (int number = 1; number <= EditWindow.SIZE + 1; number++) {
            client.sendEdit(number, SPAWN);
            client.waitForReplies(number);
        }

        source.maxChunkPosition = Long.MAX_VALUE;
        fixture.runMillis(1000);

        assertThat(client.received.getEarlyEffectsList()).isEmpty();
        assertThat(client.received.getConfirmedChunksCount()).isEqualTo(TestClient.VIEW_CHUNK_COUNT);
        assertThat(client.received.getBlockDataUpdatesCount()).isEqualTo(2);
    }

    private TestClient logInNearBlockData() {
        fixture.log.commit(
                SPAWN.getChunkId(),
                new Mutation.SetBlock(SPAWN.getBlockIndex(), 5),
                new Mutation.SetBlockData(SPAWN.getBlockIndex(), "client/text", new byte[] {1}));
        TestClient client = fixture.createClient("1");
        client.hello.addFeatures(Feature.PREDICTION);
        assertThat(client.logIn(0).received.getBlockDataUpdatesCount()).isOne();
        return client;
    }
}
