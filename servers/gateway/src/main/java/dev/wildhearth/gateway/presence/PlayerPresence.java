package dev.wildhearth.gateway.presence;

import com.google.protobuf.ByteString;
import dev.wildhearth.gateway.view.FrameBuilder;
import dev.wildhearth.protocol.Appearance;
import dev.wildhearth.protocol.Pose;
import dev.wildhearth.world.BlockPosition;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One connected player's location, and that player's view of others. */
public final class PlayerPresence {
    private final PresenceSchedule schedule;
    private final int slot;
    private final @Nullable NearbyPlayerView view;
    private final Runnable flushRequester;
    private final long playerId;
    private final long epoch;
    private long packedPosition;
    private Pose pose = Pose.getDefaultInstance();
    private byte[] publicState = {};
    private byte[] appearance = PlayerLocation.NO_APPEARANCE;
    private boolean isVisible = true;

    /** Afterwards {@code slot} may belong to another player. */
    private boolean isClosed;

    PlayerPresence(
            PresenceSchedule schedule,
            PlayerLocation location,
            @Nullable NearbyPlayerView view,
            Runnable flushRequester) {
        this.schedule = schedule;
        playerId = location.playerId();
        epoch = location.epoch();
        packedPosition = PackedPosition.packPosition(location.position());
        this.view = view;
        this.flushRequester = flushRequester;
        slot = schedule.addPlayer(this);
        markMoved();
    }

    public long getPlayerId() {
        return playerId;
    }

    public void setPosition(BlockPosition position) {
        packedPosition = PackedPosition.packPosition(position);
        markMoved();
    }

    /** Makes this client receive the appearance of nearby players. */
    public void showAppearances() {
        if (view != null) {
            view.showAppearances();
        }
    }

    public void setPose(Pose newPose) {
        pose = newPose;
        encodeAppearance();
    }

    public void setPublicState(byte[] newPublicState) {
        if (!Arrays.equals(newPublicState, publicState)) {
            publicState = newPublicState;
            encodeAppearance();
        }
    }

    public void setViewRadius(int radiusChunks) {
        if (view != null) {
            view.setRadius(radiusChunks);
        }
    }

    /** Appends the changes of nearby players, if an update is due. */
    public void writeUpdate(FrameBuilder frame) {
        if (view != null && isUpdateDue()) {
            schedule.finishUpdate(slot);
            view.writeUpdate(frame, playerId, packedPosition);
        }
    }

    /** Loads what {@link #writeUpdate} reads into the processor's cache. The result is meaningless. */
    public long prefetchView() {
        return view != null && isUpdateDue() ? view.prefetchRows() : 0;
    }

    /** Returns whether that changes the visibility. */
    boolean setVisible(boolean isVisible) {
        boolean isChanged = this.isVisible != isVisible;
        this.isVisible = isVisible;
        if (isChanged) {
            markMoved();
        }
        return isChanged;
    }

    /** Returns null if the player is hidden. */
    @Nullable
    PlayerLocation findLocation() {
        return isVisible
                ? new PlayerLocation(playerId, epoch, PackedPosition.unpackPosition(packedPosition), appearance)
                : null;
    }

    /** Gives an update that is due a flush of its own. */
    void requestUpdate() {
        if (view != null && isUpdateDue()) {
            flushRequester.run();
        }
    }

    void close() {
        if (!isClosed) {
            isClosed = true;
            schedule.removePlayer(slot);
        }
        if (view != null) {
            view.close();
        }
    }

    private boolean isUpdateDue() {
        return !isClosed && schedule.isUpdateDue(slot);
    }

    private void markMoved() {
        if (!isClosed) {
            schedule.markMoved(slot);
        }
    }

    private void encodeAppearance() {
        appearance = Appearance.newBuilder()
                .setPose(pose)
                .setPublicState(ByteString.copyFrom(publicState))
                .build()
                .toByteArray();
        markMoved();
    }
}
