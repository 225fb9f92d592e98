package dev.wildhearth.gateway;

import dev.wildhearth.gateway.region.MovablePlayer;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.BlockPosition;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Exposes a connection that has logged in to the mover of players. */
final class ConnectedPlayer implements MovablePlayer {
    private static final Disconnect SHEDDING =
            RefusalException.createUnavailable("the gateway is slow or congested").toDisconnect().toBuilder()
                    .setIsPaced(true)
                    .build();

    /** A client gives up a move after a few seconds, so a later close is no part of it. */
    private static final long MAX_MOVE_NANOS = Duration.ofSeconds(15).toNanos();

    private final EventLoop loop;
    private final Movement movement;
    private final boolean isRedirectable;
    private final FrameSender sender;
    private final Consumer<Disconnect> disconnector;
    private OptionalLong redirectNanos = OptionalLong.empty();

    ConnectedPlayer(
            EventLoop loop,
            Movement movement,
            boolean isRedirectable,
            FrameSender sender,
            Consumer<Disconnect> disconnector) {
        this.loop = loop;
        this.movement = movement;
        this.isRedirectable = isRedirectable;
        this.sender = sender;
        this.disconnector = disconnector;
    }

    @Override
    public long getPlayerId() {
        return movement.getActor().playerId();
    }

    @Override
    public BlockPosition getPosition() {
        return movement.getActor().position();
    }

    @Override
    public boolean isRedirectable() {
        return isRedirectable;
    }

    @Override
    public void sendRedirect(String address) {
        redirectNanos = OptionalLong.of(loop.getMonotonicNanos());
        sender.startReply().setRedirectAddress(address);
    }

    /** Returns whether the client may be following a redirect. */
    boolean isRedirected() {
        return redirectNanos.isPresent() && loop.getMonotonicNanos() - redirectNanos.getAsLong() < MAX_MOVE_NANOS;
    }

    @Override
    public void disconnectForShedding() {
        disconnector.accept(SHEDDING);
    }
}
