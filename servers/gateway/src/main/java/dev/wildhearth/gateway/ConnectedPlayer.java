package dev.wildhearth.gateway;

import dev.wildhearth.gateway.region.MovablePlayer;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.world.BlockPosition;
import java.util.function.Consumer;

/** Exposes a connection that has logged in to the mover of players. */
final class ConnectedPlayer implements MovablePlayer {
    private static final Disconnect SHEDDING =
            RefusalException.createUnavailable("the gateway is slow or congested").toDisconnect().toBuilder()
                    .setIsPaced(true)
                    .build();

    private final Movement movement;
    private final boolean isRedirectable;
    private final FrameSender sender;
    private final Consumer<Disconnect> disconnector;

    ConnectedPlayer(Movement movement, boolean isRedirectable, FrameSender sender, Consumer<Disconnect> disconnector) {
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
        sender.startReply().setRedirectAddress(address);
    }

    @Override
    public void disconnectForShedding() {
        disconnector.accept(SHEDDING);
    }
}
