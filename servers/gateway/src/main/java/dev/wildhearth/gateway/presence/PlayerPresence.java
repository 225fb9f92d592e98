package dev.wildhearth.gateway.presence;

import com.google.protobuf.ByteString;
import dev.wildhearth.gateway.view.FrameBuilder;
import dev.wildhearth.protocol.Appearance;
import dev.wildhearth.protocol.Pose;
import dev.wildhearth.world.BlockPosition;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One connected player's location, and that player's view of others. */
public final class PlayerPresence {
    private final @Nullable NearbyPlayerView view;
    private final Runnable flushRequester;
    private final long playerId;
    private final long epoch;
    private long packedPosition;
    private Pose pose = Pose.getDefaultInstance();
    private Supplier<byte[]> publicStateSource = () -> PlayerLocation.NO_APPEARANCE;
    private byte[] publicState = {};
    private byte[] appearance = PlayerLocation.NO_APPEARANCE;
    private boolean hasMoved = true;
    private boolean isVisible = true;
    private boolean isUpdateDue;

    PlayerPresence(PlayerLocation location, @Nullable NearbyPlayerView view, Runnable flushRequester) {
        playerId = location.playerId();
        epoch = location.epoch();
        packedPosition = PackedPosition.packPosition(location.position());
        this.view = view;
        this.flushRequester = flushRequester;
    }

    public void setPosition(BlockPosition position) {
        packedPosition = PackedPosition.packPosition(position);
        hasMoved = true;
    }

    /** {@code showsOthers} is whether this client receives the appearance of nearby players. */
    public void startAppearance(Supplier<byte[]> newPublicStateSource, boolean showsOthers) {
        publicStateSource = newPublicStateSource;
        if (view != null && showsOthers) {
            view.showAppearances();
        }
    }

    public void setPose(Pose newPose) {
        pose = newPose;
        encodeAppearance();
    }

    public void setViewRadius(int radiusChunks) {
        if (view != null) {
            view.setRadius(radiusChunks);
        }
    }

    /** Appends the changes of nearby players, if an update is due. */
    public void writeUpdate(FrameBuilder frame) {
        if (isUpdateDue && view != null) {
            isUpdateDue = false;
            view.writeUpdate(frame, playerId, packedPosition);
        }
    }

    /** Loads what {@link #writeUpdate} reads into the processor's cache. The result is meaningless. */
    public long prefetchView() {
        return isUpdateDue && view != null ? view.prefetchRows() : 0;
    }

    long getPlayerId() {
        return playerId;
    }

    /** Returns whether that changes the visibility. */
    boolean setVisible(boolean isVisible) {
        boolean isChanged = this.isVisible != isVisible;
        this.isVisible = isVisible;
        hasMoved |= isChanged;
        return isChanged;
    }

    /** Returns the location of a visible player if it has changed since the last call. */
    @Nullable
    PlayerLocation pollMove() {
        byte[] currentState = publicStateSource.get();
        boolean hasNewState = !Arrays.equals(currentState, publicState);
        // Even an equal array is kept, because the next comparison of identical arrays reads neither.
        publicState = currentState;
        if (hasNewState) {
            encodeAppearance();
        }
        boolean isChanged = hasMoved && isVisible;
        hasMoved = false;
        return isChanged
                ? new PlayerLocation(playerId, epoch, PackedPosition.unpackPosition(packedPosition), appearance)
                : null;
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

    private void encodeAppearance() {
        appearance = Appearance.newBuilder()
                .setPose(pose)
                .setPublicState(ByteString.copyFrom(publicState))
                .build()
                .toByteArray();
        hasMoved = true;
    }
}
