package dev.wildhearth.bench.bot;

import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.world.BlockPosition;

/** Converts positions to the player protocol. */
public final class Positions {
    private Positions() {}

    public static Position toMessage(BlockPosition position) {
        return Actions.createPosition(position.x(), position.y(), position.z());
    }
}
