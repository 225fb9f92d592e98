package dev.wildhearth.gateway;

import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.gateway.routing.RequestQueue;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Mutation.SetTravelOrigin;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Saves the position of a player who moves without editing, so that a gateway crash sets the player back by little. */
final class PositionSaver {
    private static final int MAX_UNSAVED_BLOCKS = 32;

    /** With the movement check, a resuming client repeats the unsaved moves, which blocks that were set since can stop. */
    private static final Duration MAX_UNSAVED_DURATION = Duration.ofSeconds(1);

    /** The time of the last save proves to any gateway that the player is online. See {@link LoginAdmission}. */
    private static final long MAX_SAVE_INTERVAL_SECONDS = LoginAdmission.RESUME_WINDOW.toSeconds() / 2;

    private final EventLoop loop;
    private final Movement movement;
    private final RequestQueue requests;
    private final long epoch;

    /** The last position that was sent to a worker. */
    private BlockPosition savedPosition;

    /** A save is due at any distance. For example, a resent edit saves the position of its first arrival. */
    private boolean isSavedPositionOld;

    /** {@link Movement#getCheckedPathBlocks} at the last save. */
    private double savedPathBlocks;

    private long lastSaveNanos;
    private boolean isSavePending;
    private boolean isSaveScheduled;
    private boolean isClosed;

    /** The login has not saved the position to which its hello moved the player. */
    PositionSaver(EventLoop loop, Movement movement, RequestQueue requests, long epoch) {
        this.loop = loop;
        this.movement = movement;
        this.requests = requests;
        this.epoch = epoch;
        savedPosition = movement.getStartPosition();
        lastSaveNanos = loop.getMonotonicNanos();
    }

    /** The interval depends on the player, so that those who logged in together do not save together. */
    void saveIfOld() {
        long intervalSeconds =
                MAX_SAVE_INTERVAL_SECONDS - movement.getActor().playerId() % (MAX_SAVE_INTERVAL_SECONDS / 4);
        if (loop.getMonotonicNanos() - lastSaveNanos >= TimeUnit.SECONDS.toNanos(intervalSeconds)) {
            isSavedPositionOld = true;
            saveIfDistant();
        }
    }

    /** Loads the saved position into the processor's cache. The result is meaningless. */
    int prefetchPosition() {
        return savedPosition.x();
    }

    /** Notes that an edit will save {@code position}. */
    void recordEdit(BlockPosition position) {
        savedPosition = position;
        savedPathBlocks = movement.getCheckedPathBlocks();
        isSavedPositionOld = !position.equals(movement.getActor().position());
        saveIfDistant();
    }

    void saveIfDistant() {
        if (isClosed) {
            return;
        }
        long squaredDistance =
                savedPosition.computeSquaredDistance(movement.getActor().position());
        // With the movement check, a resuming client replays its path from the saved position. It keeps only the recent
        // part of that path, and none from before a correction.
        double unsavedPathBlocks = movement.getCheckedPathBlocks() - savedPathBlocks;
        isSavedPositionOld |=
                unsavedPathBlocks >= MAX_UNSAVED_BLOCKS || (unsavedPathBlocks > 0 && movement.awaitsAcknowledgement());
        if (!isSavePending && (isSavedPositionOld || squaredDistance >= MAX_UNSAVED_BLOCKS * MAX_UNSAVED_BLOCKS)) {
            isSavePending = true;
            savePosition(() -> {
                isSavePending = false;
                saveIfDistant();
            });
        }
        scheduleSaveIfMoved();
    }

    void scheduleSaveIfMoved() {
        if (!isSaveScheduled && hasUnsavedCheckedMove()) {
            isSaveScheduled = true;
            loop.schedule(MAX_UNSAVED_DURATION, () -> {
                isSaveScheduled = false;
                if (hasUnsavedCheckedMove()) {
                    isSavedPositionOld = true;
                    saveIfDistant();
                }
            });
        }
    }

    private boolean hasUnsavedCheckedMove() {
        return movement.isCheckedAgainstBlocks()
                && !savedPosition.equals(movement.getActor().position());
    }

    /** Saves the position after the admitted edits. */
    void savePosition(Runnable onAnswered) {
        PlayerUpdate save = prepareSave(false, false);
        savedPosition = movement.getActor().position();
        lastSaveNanos = loop.getMonotonicNanos();
        savedPathBlocks = movement.getCheckedPathBlocks();
        isSavedPositionOld = false;
        requests.addRequest(save.createPendingRequest(_ -> onAnswered.run()));
    }

    /** See {@link PlayerRequest.SavePosition}, also for the cluster versions that the parameters need. */
    PlayerUpdate prepareSave(boolean isLogout, boolean isMove) {
        long playerId = movement.getActor().playerId();
        SetTravelOrigin origin = movement.createTravelOrigin();
        long teleportNumber = movement.getCompletedTeleportNumber();
        long saveEpoch = epoch;
        return new PlayerUpdate(
                playerId,
                origin.position().getChunkId(),
                requestId -> new PlayerRequest.SavePosition(
                        requestId, playerId, saveEpoch, origin, teleportNumber, isLogout, isMove));
    }

    /** Ends the periodic saves, because the connection's last one follows. */
    void close() {
        isClosed = true;
    }
}
