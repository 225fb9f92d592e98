package dev.wildhearth.world;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;

/**
 * A rule's move of a player. It stays in the player's custom data, and overrides the saved position, until the client has
 * moved on from the destination. So it survives a logout and the failure of any server.
 *
 * @param number higher than that of each earlier teleport of the player
 */
public record Teleport(long number, BlockPosition destination) {
    public static final String DATA_KEY = "wildhearth/teleport";

    /** The outcome of an edit that was made elsewhere than at the destination of a pending teleport. */
    public static final Outcome STALE_POSITION = new Outcome(Outcome.Status.REJECTED, "player was teleported");

    private static final Codec<Teleport> CODEC = Codecs.derive(Teleport.class);

    /** Returns the mutation with which the next edit of {@code player} teleports the player to {@code destination}. */
    public static Mutation.SetCustomData createMutation(Resource player, BlockPosition destination) {
        return new Mutation.SetCustomData(DATA_KEY, new Teleport(player.getVersion() + 1, destination).encodeValue());
    }

    public static Teleport decodeValue(byte[] value) {
        return CODEC.decode(value);
    }

    public byte[] encodeValue() {
        return CODEC.encode(this);
    }
}
