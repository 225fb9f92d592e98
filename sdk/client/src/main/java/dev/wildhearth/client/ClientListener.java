package dev.wildhearth.client;

import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.GameMessage;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import java.util.Set;

/** The events of one client, delivered on its {@link Scheduler}. A callback may call the client. */
public interface ClientListener {
    /** Returns whether the client is to request {@code Feature.PREDICTION}, whose data other listeners do not need. */
    default boolean needsPrediction() {
        return false;
    }

    /** Returns whether the client is to request {@code Feature.ENTITIES}, as an {@link EntityView} does. */
    default boolean needsEntities() {
        return false;
    }

    /**
     * Reports that the login waits in a gateway's queue, whose first {@code position} is 1, and repeats that at least
     * every 5 s. Position 0 reports the admission, which {@link #onConnected} follows. A failed attempt ends the wait too.
     */
    default void onQueuePosition(int position) {}

    /** Reports the login, and each reconnection. */
    default void onConnected(Welcome welcome, int gatewayIndex) {}

    /**
     * Delivers each frame, before the results of the edits that it answers. Packed deltas appear as ordinary ones, and
     * chunks from the cache as snapshots.
     */
    default void onFrame(ServerFrame frame, int frameBytes) {}

    /** Parses the frame for {@link #onFrame}. A process with thousands of clients overrides this to save that cost. */
    default void onFrameReceived(ReceivedFrame frame) {
        onFrame(frame.toMessage(), frame.getSizeBytes());
    }

    /** Delivers a transient message of a game rule. */
    default void onGameMessage(GameMessage message) {}

    /** Reports that {@code action} is queued. Edits leave the queue in order, each as sent or as dropped. */
    default void onEditSubmitted(Action action) {}

    /** Reports that the oldest queued edit will never be sent. */
    default void onEditDropped(Action action) {}

    /** Reports that {@code edit} has its sequence number and is about to be sent for the first time. */
    default void onEditSent(Edit edit) {}

    /** Reports the final outcome of a sent edit once, even if it was already reported as unknown. */
    default void onEditResolved(EditResult result) {}

    /**
     * Reports a call of {@link WildhearthClient#openContainer}, and reports it again if an older refusal arrived before
     * its answer. The contents follow in a frame.
     */
    default void onContainerOpened(Position position) {}

    /** Reports a call of {@link WildhearthClient#closeContainer}. */
    default void onContainerClosed(Position position) {}

    /** Reports the entities whose containers the application has open, after each change. */
    default void onEntityContainersRequested(Set<Long> entityIds) {}

    /** Reports the loss of an established connection. The client reconnects by itself. */
    default void onConnectionLost(String reason) {}

    /** Reports that the client has left its connection to log in at another gateway, which is ready for it. */
    default void onRedirected() {
        onConnectionLost("moving to another gateway");
    }

    /** Reports an attempt that ended before its login. The client tries the next gateway. */
    default void onConnectionFailed(int gatewayIndex, String reason) {}

    /** Reports that a reconnection waits until the token supplier returns another token. Pending edits are kept. */
    default void onTokenExpired() {}

    /** Reports the end of the client. The code is {@code CODE_UNSPECIFIED} if the client itself closed. */
    default void onClosed(Disconnect cause) {}
}
