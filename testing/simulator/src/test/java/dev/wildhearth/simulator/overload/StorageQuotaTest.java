package dev.wildhearth.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.Rule;
import dev.wildhearth.engine.TestWorld;
import dev.wildhearth.testing.KnownBug;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Outcome;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class StorageQuotaTest {
    private static final int ACTION_ID = 1000;
    private static final int NOTE_BYTES = 1 << 20;
    private static final int MAX_NOTE_COUNT = 64;

    /** Stores a note in the record that the payload names, so no limit of one resource applies. */
    private final GamePlugin plugin = registry -> registry.addAction(ACTION_ID, new Rule<String, ActionTransaction>() {
        @Override
        public String decodePayload(byte[] payload) {
            return new String(payload, StandardCharsets.UTF_8);
        }

        @Override
        public void apply(String name, ActionTransaction transaction) {
            transaction.createRecord(name).getData().setValue("text", new byte[NOTE_BYTES]);
        }
    });

    @Test
    @KnownBug(id = "access-7", failure = "outcome of the last note")
    void boundsTheDataThatOnePlayerStores() {
        var world = new TestWorld(plugin);
        var actor = new Actor(1, new BlockPosition(20, 220, 20), List.of());
        world.createPlayer(actor.playerId());
        Outcome outcome = Outcome.SAVED;

        for (int index = 0; index <= MAX_NOTE_COUNT && outcome.equals(Outcome.SAVED); index++) {
            outcome = world.runAction(actor, ACTION_ID, ("note/" + index).getBytes(StandardCharsets.UTF_8));
        }

        assertThat(outcome).as("outcome of the last note").isNotEqualTo(Outcome.SAVED);
        assertThat(outcome.reason()).startsWith("quota exceeded");
    }
}
