package dev.wildhearth.gateway;

import dev.wildhearth.gateway.presence.PlayerPresence;
import dev.wildhearth.gateway.view.FrameBuilder;
import dev.wildhearth.gateway.view.Viewer;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.ServerFrame;
import org.jspecify.annotations.Nullable;

/** Builds and sends one connection's frames, and keeps its cursor. */
final class FrameSender {
    /** Nearby players are omitted while more than this is queued. */
    private static final int MAX_QUEUED_BYTES_FOR_PRESENCE = 16 << 10;

    /** When the delayed flush was requested, or 0. Owned by {@link FlushScheduler}, like the next field. */
    long delayStartNanos;

    boolean isImmediateFlushRequested;

    private final GatewayServices services;
    private final PlayerConnection connection;
    private ServerFrame.@Nullable Builder replies;
    private long replyPosition;
    private @Nullable Viewer viewer;
    private @Nullable PlayerPresence presence;

    /** The position in the last cursor sent. It covers everything that the client has been told. */
    private long cursorPosition;

    private boolean isClosed;

    FrameSender(GatewayServices services, PlayerConnection connection) {
        this.services = services;
        this.connection = connection;
    }

    void attachViews(@Nullable Viewer newViewer, PlayerPresence newPresence) {
        viewer = newViewer;
        presence = newPresence;
    }

    /** Returns the fields of the next frame, which is sent at once and reveals state from {@code logPosition}. */
    ServerFrame.Builder startReply(long logPosition) {
        replyPosition = Math.max(replyPosition, logPosition);
        return startReply();
    }

    /** Returns the fields of the next frame, which is sent at once. */
    ServerFrame.Builder startReply() {
        if (replies == null) {
            replies = ServerFrame.newBuilder();
            requestImmediateFlush();
        }
        return replies;
    }

    void requestImmediateFlush() {
        services.flushScheduler().requestImmediateFlush(this);
    }

    void requestDelayedFlush() {
        services.flushScheduler().requestDelayedFlush(this);
    }

    /** While the I/O thread is behind, chunks wait for the delayed flush, so that they do not delay replies. */
    void requestLoadFlush() {
        if (!isWriterSaturated()) {
            requestImmediateFlush();
        }
    }

    boolean isWriterSaturated() {
        return connection.isWriterSaturated();
    }

    void flush(long nowNanos) {
        if (isClosed) {
            return;
        }
        FrameBuilder frame = services.frameBuilder();
        long queuedBytes = connection.getQueuedBytes();
        boolean hasReplies = replies != null;
        writeReplies(frame);
        if (viewer == null) {
            sendFrame(frame, hasReplies);
            return;
        }
        viewer.writeChanges(frame, queuedBytes);
        if (presence != null && queuedBytes <= MAX_QUEUED_BYTES_FOR_PRESENCE) {
            presence.writeUpdate(frame);
        }
        sendFrame(frame, hasReplies);
        viewer.writeSnapshots(frame, queuedBytes, nowNanos);
        sendFrame(frame, false);
    }

    /** Sends the waiting replies and {@code disconnect} as the last frame. */
    void sendDisconnect(Disconnect disconnect) {
        startReply().setDisconnect(disconnect);
        writeReplies(services.frameBuilder());
        sendFrame(services.frameBuilder(), true);
        services.metrics().countDisconnect(disconnect.getCode());
    }

    /** Discards everything that is unsent or added later. */
    void close() {
        isClosed = true;
    }

    private void writeReplies(FrameBuilder frame) {
        if (replies != null) {
            frame.append(replies.build());
            frame.includePosition(replyPosition);
            replies = null;
        }
    }

    private void sendFrame(FrameBuilder frame, boolean hasReplies) {
        if (frame.getPosition() > cursorPosition) {
            cursorPosition = frame.getPosition();
            byte[] cursor = ViewCursor.encodePosition(cursorPosition, services.world());
            frame.appendField(ServerFrame.CURSOR_FIELD_NUMBER, cursor, 0, cursor.length);
        }
        if (frame.getSizeBytes() > 0) {
            services.metrics().egressBytes.add(frame.getSizeBytes());
            services.metrics().egressFrames.increment();
            if (hasReplies) {
                connection.sendReply(frame.getBuffer(), frame.getSizeBytes());
            } else {
                connection.send(frame.getBuffer(), frame.getSizeBytes());
            }
            frame.clear();
        }
    }
}
