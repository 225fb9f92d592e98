package dev.wildhearth.examples.claims;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WorldView;
import dev.wildhearth.client.bot.BotDriver;
import dev.wildhearth.client.bot.BotState;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** A load test's player, who claims free chunks nearby and releases them again. Only {@code bench} loads this class. */
public final class ClaimsBot implements BotDriver {
    private static final int MAX_HELD_CLAIM_COUNT = 2;
    private static final int MAX_ATTEMPT_COUNT = 16;
    private static final int MAX_DISTANCE_BLOCKS = 32;

    private final WorldView view = new WorldView();

    /** The first block of each chunk that this bot has claimed, and is not yet releasing. */
    private final Deque<Position> claims = new ArrayDeque<>();

    @Override
    public List<ClientListener> listListeners() {
        return List.of(view);
    }

    @Override
    public Optional<Action> chooseAction(String name, BotState bot) {
        if (!name.equals("claim_or_release")) {
            throw new IllegalArgumentException("unknown action: name=" + name);
        }
        Optional<Position> freeChunk = claims.size() < MAX_HELD_CLAIM_COUNT ? findFreeChunk(bot) : Optional.empty();
        return freeChunk
                .map(ClaimsBot::createClaim)
                .or(() -> Optional.ofNullable(claims.poll())
                        .map(position ->
                                new Action(ClaimsPlugin.RELEASE_CHUNK_ACTION_ID, encodePosition(position), position)));
    }

    @Override
    public void handleResult(Action action, EditResult result) {
        Position anchor = action.anchor();
        if (action.actionId() == ClaimsPlugin.CLAIM_CHUNK_ACTION_ID
                && anchor != null
                && result.isSaved()
                && !claims.contains(anchor)) {
            claims.add(anchor);
        }
    }

    @Override
    public Action createSetupAction(String name, Position position) {
        return name.equals("claim") ? createClaim(position) : BotDriver.super.createSetupAction(name, position);
    }

    private Optional<Position> findFreeChunk(BotState bot) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            Position firstBlock = Actions.createPosition(
                    drawChunkStart(bot.position().getX(), bot),
                    0,
                    drawChunkStart(bot.position().getZ(), bot));
            if (view.getBlock(firstBlock).isPresent()
                    && !view.getBlockData(firstBlock).containsKey(Claim.DATA_KEY)) {
                return Optional.of(firstBlock);
            }
        }
        return Optional.empty();
    }

    private static int drawChunkStart(int coordinate, BotState bot) {
        return (coordinate + bot.random().nextInt(-MAX_DISTANCE_BLOCKS, MAX_DISTANCE_BLOCKS + 1))
                & -BlockPosition.CHUNK_SIDE;
    }

    /** Every bot has the permission that the claim admits, so the claim rejects none of their other edits. */
    private static Action createClaim(Position position) {
        ByteString payload = encodePosition(position).concat(ByteString.copyFromUtf8(Actor.REMOTE_PERMISSION));
        return new Action(ClaimsPlugin.CLAIM_CHUNK_ACTION_ID, payload, position);
    }

    private static ByteString encodePosition(Position position) {
        return ByteString.copyFrom(ByteBuffer.allocate(3 * Integer.BYTES)
                .putInt(position.getX())
                .putInt(position.getY())
                .putInt(position.getZ())
                .array());
    }
}
