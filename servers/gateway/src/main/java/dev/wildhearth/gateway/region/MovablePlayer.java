package dev.wildhearth.gateway.region;

import dev.wildhearth.world.BlockPosition;

/** A connection that has logged in, as the {@link PlayerMover} sees it. */
public interface MovablePlayer {
    long getPlayerId();

    BlockPosition getPosition();

    /** Returns whether the client follows {@link #sendRedirect}. */
    boolean isRedirectable();

    /** Asks the client to continue at {@code address}. This connection serves it until then. */
    void sendRedirect(String address);

    /** Ends the connection, so that the client selects another gateway by itself. */
    void disconnectForShedding();
}
