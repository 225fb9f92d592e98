package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.protocol.Feature;
import dev.wildhearth.testing.KnownBug;
import dev.wildhearth.world.Mutation;
import org.junit.jupiter.api.Test;

/** A client does not download again what it holds unchanged. */
class RepeatedDownloadTest {
    /** A fake worker's reply has no deltas, like that of a large edit. */
    @Test
    @KnownBug(id = "client-15", failure = "transmissions of unchanged block data")
    void keepsBlockDataAfterLargeEditOfPredictingClient() {
        var fixture = new GatewayFixture();
        fixture.log.commit(
                SPAWN.getChunkId(),
                new Mutation.SetBlock(SPAWN.getBlockIndex(), 5),
                new Mutation.SetBlockData(SPAWN.getBlockIndex(), "client/text", new byte[] {1}));
        TestClient client = fixture.createClient("1");
        client.hello.addFeatures(Feature.PREDICTION);
        assertThat(client.logIn(0).received.getBlockDataUpdatesCount()).isOne();

        client.sendEdit(1, SPAWN);
        fixture.runMillis(1000);

        assertThat(client.received.getBlockDataUpdatesCount())
                .as("transmissions of unchanged block data")
                .isOne();
    }
}
