package dev.wildhearth.gateway;

import static dev.wildhearth.protocol.limit.RequestLimits.MAX_EXPECTED_BLOCKS;
import static dev.wildhearth.protocol.limit.RequestLimits.MAX_EXPECTED_STACKS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.ExpectedBlock;
import dev.wildhearth.protocol.Items;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreconditionLimitTest {
    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void burstOfTheLargestPreconditionsStaysWithinTheFrameAndRequestLimits() {
        var player = new SdkPlayer(fixture, "1", ClientSettings.DEFAULTS);
        var action = new Action(1, ByteString.EMPTY, null, createBlocks(MAX_EXPECTED_BLOCKS, MAX_EXPECTED_STACKS));
        var results = new ArrayList<EditResult>();

        for (int index = 0; index < 600; index++) {
            player.client.submit(action, results::add);
        }

        fixture.waitUntil(() -> results.size() == 600);
        assertThat(results).allMatch(EditResult::isSaved);
        assertThat(player.loginCount).isOne();
    }

    @ParameterizedTest
    @CsvSource({"33,0,too many expected blocks", "1,65,too many expected stacks"})
    void sdkAndGatewayRefuseLargerPreconditions(int blockCount, int stackCount, String expectedReason) {
        List<ExpectedBlock> blocks = createBlocks(blockCount, stackCount);
        var player = new SdkPlayer(fixture, "1", ClientSettings.DEFAULTS);
        TestClient client = fixture.logIn("2");

        var result = player.client.submitAsync(new Action(1, ByteString.EMPTY, null, blocks));
        client.sendFrame(ClientFrame.newBuilder()
                .addEdits(Edit.newBuilder().setSequenceNumber(1).addAllExpectedBlocks(blocks)));

        fixture.waitUntil(() -> result.isDone() && client.received.hasDisconnect());
        assertThat(result.join().status()).isEqualTo(EditResult.Status.NOT_SENT);
        assertThat(result.join().reason()).startsWith(expectedReason);
        assertThat(client.received.getDisconnect().getCode()).isEqualTo(Disconnect.Code.LIMIT_EXCEEDED);
        assertThat(client.received.getDisconnect().getMessage()).startsWith(expectedReason);
    }

    private static List<ExpectedBlock> createBlocks(int blockCount, int stackCount) {
        ExpectedBlock block = ExpectedBlock.newBuilder()
                .setPosition(Actions.createPosition(1, 2, 3))
                .setBlockType(4)
                .build();
        var blocks = new ArrayList<>(Collections.nCopies(blockCount - 1, block));
        Items stack = Items.newBuilder().setType(1).setCount(1).setUniqueId(1).build();
        ExpectedBlock.Builder chest = block.toBuilder();
        chest.getContentsBuilder().addAllItems(Collections.nCopies(stackCount, stack));
        blocks.add(chest.build());
        return blocks;
    }
}
