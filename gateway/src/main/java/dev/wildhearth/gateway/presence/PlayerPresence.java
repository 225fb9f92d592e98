package dev.wildhearth.gateway.presence;

import dev.wildhearth.protocol.NearbyPlayers;
import dev.wildhearth.world.BlockPosition;
import org.jspecify.annotations.Nullable;

/** One connected player's location, and that player's view of others. */
public final class PlayerPresence {
    private final @Nullable NearbyPlayerView view;
    private final Runnable flushRequester;
    private PlayerLocation location;
    private boolean hasMoved = true;
    private boolean isUpdateDue;

    PlayerPresence(PlayerLocation location, @Nullable NearbyPlayerView view, Runnable flushRequester) {
        this.location = location;
        this.view = view;
        this.flushRequester = flushRequester;
    }

    public void setPosition(BlockPosition position) {
        location = new PlayerLocation(location.playerId(), location.epoch(), position);
        hasMoved = true;
    }

    /** Returns the changes of nearby players, if an update is due and there are any. */
    public @Nullable NearbyPlayers pollUpdate() {
        if (view == null || !isUpdateDue) {
            return null;
        }
        isUpdateDue = false;
        return view.computeUpdate(location);
    }

    long getPlayerId() {
        return location.playerId();
    }

    /** Returns the location if it has changed since the last call. */
    @Nullable
    PlayerLocation pollMove() {
        boolean isChanged = hasMoved;
        hasMoved = false;
        return isChanged ? location : null;
    }

    /**
     * Makes an update due in every second round. It then has one round in which to share the socket write of a reply or
     * delta, and only afterwards gets a flush of its own.
     */
    void startRound(long roundNumber) {
        if (((roundNumber + getPlayerId()) & 1) == 0) {
            isUpdateDue = view != null;
        } else if (isUpdateDue) {
            flushRequester.run();
        }
    }

    void close() {
        if (view != null) {
            view.close();
        }
    }
}
