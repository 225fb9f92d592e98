package dev.wildhearth.simulator.undo;

import static dev.wildhearth.simulator.ScriptedWorld.ADMIN_ID;
import static dev.wildhearth.simulator.ScriptedWorld.HOLDER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.OWNER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.STONE;
import static dev.wildhearth.simulator.ScriptedWorld.THIEF_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.Action;
import dev.wildhearth.examples.auction.AuctionPlugin;
import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.world.BlockPosition;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Undos of openings in the auction example. */
class UndoAuctionTest {
    private static final int DURATION_SECONDS = 5;

    @AutoClose
    private final ScriptedWorld world = new ScriptedWorld(SimulationSettings.DEFAULTS, new AuctionPlugin());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsMachineThatLaterAuctionNeeds(boolean isRestart) {
        if (isRestart) {
            startAndRemoveMachine();
        }
        openAuction(THIEF_ID);
        openAuction(OWNER_ID);

        world.revertThief();

        waitForSettlement();
        assertThat(world.countItems(OWNER_ID, STONE)).isOne();
        assertThat(world.countItems(THIEF_ID, STONE)).isOne();
    }

    @Test
    void revertsRestartWithoutLaterAuction() {
        startAndRemoveMachine();
        openAuction(THIEF_ID);

        assertThat(world.revertThief().conflicts()).isEmpty();

        assertThat(world.countItems(THIEF_ID, STONE)).isOne();
    }

    @Test
    void revertsOpeningAfterRestart() {
        startAndRemoveMachine();
        openAuction(HOLDER_ID);
        openAuction(THIEF_ID);
        openAuction(OWNER_ID);

        assertThat(world.revertThief().conflicts()).isEmpty();

        assertThat(world.countItems(THIEF_ID, STONE)).isOne();
        waitForSettlement();
        assertThat(world.countItems(OWNER_ID, STONE)).isOne();
    }

    private void startAndRemoveMachine() {
        openAuction(HOLDER_ID);
        waitForSettlement();
        world.saveEdit(ADMIN_ID, transaction -> transaction.removeMachine(new BlockPosition(0, 0, 0)));
    }

    private void openAuction(long sellerId) {
        world.grantItems(sellerId, STONE, 1);
        byte[] offer = ByteBuffer.allocate(3 * Integer.BYTES)
                .putInt(0)
                .putInt(1)
                .putInt(DURATION_SECONDS)
                .array();
        world.saveAction(sellerId, new Action(AuctionPlugin.OPEN_ACTION_ID, ByteString.copyFrom(offer), null));
    }

    private void waitForSettlement() {
        world.cluster.runMillis(2000L * DURATION_SECONDS);
    }
}
