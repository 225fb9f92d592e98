package dev.wildhearth.gateway;

import dev.wildhearth.gateway.link.LinkPacer;
import dev.wildhearth.gateway.presence.PlayerPresence;
import dev.wildhearth.gateway.view.FlushRequester;
import dev.wildhearth.gateway.view.FrameBuilder;
import dev.wildhearth.gateway.view.Viewer;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.Features;
import dev.wildhearth.protocol.GameMessage;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.protocol.ServerFrame;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds and sends one connection's frames, and keeps its cursor. */
final class FrameSender implements FlushRequester {
    /** Nearby players are omitted while more than this is queued. */
    private static final int MAX_QUEUED_BYTES_FOR_PRESENCE = 16 << 10;

    /** Well below the unread replies that end a connection. */
    private static final int MAX_QUEUED_BYTES_FOR_MESSAGES = 512 << 10;

    /** The deadline of the delayed flush. Owned by {@link FlushScheduler}, like the next field. */
    long flushTick = FlushScheduler.NO_TICK;

    boolean isLoadFlushRequested;

    private final GatewayServices services;
    private final PlayerConnection connection;
    private final LinkPacer link;
    private ServerFrame.@Nullable Builder replies;
    private boolean hasUrgentReplies;
    private long replyPosition;
    private @Nullable Viewer viewer;
    private @Nullable PlayerPresence presence;
    private @Nullable StampWriter stamps;

    /** Null while no message waits. */
    private @Nullable MessageQueue messages;

    /** The position in the last cursor sent. It covers everything that the client has been told. */
    private long cursorPosition;

    /** Cursors name the current decisions only after the frame that unloads the chunks which those have invalidated. */
    private long seenDecisionHash;

    private boolean isCursorDue;

    private FrameSplitter splitter = FrameSplitter.DEFAULT;
    private Set<Feature> features = Set.of();

    /** An upper bound on the bytes of views in the connection's queue. Congestion control bounds those. */
    private long queuedViewBytes;

    /** How many of the sent bytes had left the queue at the last call of {@link #checkOutputProgress}. */
    private long drainedBytes;

    private boolean isClosed;

    FrameSender(GatewayServices services, PlayerConnection connection) {
        this.services = services;
        this.connection = connection;
        link = new LinkPacer(
                connection.trySubscribeToReceipts(this::handleReceipt) ? connection::requestReceipt : null);
    }

    /** Adopts the client's frame limit and features. */
    void applyHello(Hello hello) {
        splitter = FrameSplitter.forRequestedLimit(hello.getMaxFrameBytes());
        features = Features.selectSupported(hello.getFeaturesList());
        if (hello.getOmitViews()) {
            features.remove(Feature.PREDICTION);
        }
    }

    /** Returns the optional features that this connection uses. */
    Set<Feature> getFeatures() {
        return features;
    }

    /** Returns a log position that includes the login and every outcome that has been sent. */
    long getReplyPosition() {
        return replyPosition;
    }

    /** Returns a log position that includes everything that the client has been told. */
    long getSeenPosition() {
        return Math.max(replyPosition, cursorPosition);
    }

    /** Returns false if the message is dropped, because too much output waits. */
    boolean trySendMessage(GameMessage message) {
        if (connection.getQueuedBytes() > MAX_QUEUED_BYTES_FOR_MESSAGES) {
            return false;
        }
        if (messages == null) {
            messages = new MessageQueue();
        }
        requestDelayedFlush();
        return messages.tryAddMessage(message);
    }

    /** Returns a lower bound on the queued bytes that are not views. */
    long estimateUnreadReplyBytes() {
        return connection.getQueuedBytes() - queuedViewBytes;
    }

    /** Returns whether the queue is empty, or the network has taken some of it since the last call. */
    boolean checkOutputProgress() {
        long queuedBytes = connection.getQueuedBytes();
        long previousDrainedBytes = drainedBytes;
        drainedBytes = link.getSentBytes() - queuedBytes;
        return queuedBytes == 0 || drainedBytes > previousDrainedBytes;
    }

    void attachViews(
            @Nullable Viewer newViewer,
            PlayerPresence newPresence,
            @Nullable StampWriter newStamps,
            boolean isFromOtherHistory) {
        long decisionHash = services.views().getViewHistory().getDecisionHash();
        seenDecisionHash = isFromOtherHistory ? ~decisionHash : decisionHash;
        viewer = newViewer;
        presence = newPresence;
        stamps = newStamps;
    }

    /** Returns the fields of the next frame, which is sent at once and reveals state from {@code logPosition}. */
    ServerFrame.Builder startReply(long logPosition) {
        replyPosition = Math.max(replyPosition, logPosition);
        return startReply();
    }

    /** Returns the fields of the next frame, which is sent at once. */
    ServerFrame.Builder startReply() {
        if (!hasUrgentReplies) {
            hasUrgentReplies = true;
            services.flushScheduler().requestReplyFlush(this);
        }
        return getReplies();
    }

    /** Returns the fields of the next frame, which is sent within the flush delay. They precede its views. */
    ServerFrame.Builder startDelayedReply() {
        requestDelayedFlush();
        return getReplies();
    }

    private ServerFrame.Builder getReplies() {
        if (replies == null) {
            replies = ServerFrame.newBuilder();
        }
        return replies;
    }

    void requestImmediateFlush() {
        services.flushScheduler().requestLoadFlush(this);
    }

    @Override
    public void requestDelayedFlush() {
        services.flushScheduler().requestDelayedFlush(this);
    }

    @Override
    public void requestDistantFlush() {
        services.flushScheduler().requestDistantFlush(this);
    }

    /** While the I/O thread is behind, chunks wait for the delayed flush, so that they do not delay replies. */
    @Override
    public void requestLoadFlush() {
        if (!isWriterSaturated()) {
            requestImmediateFlush();
        }
    }

    @Override
    public int prefetchDeadline() {
        return (int) flushTick;
    }

    boolean isWriterSaturated() {
        return connection.isWriterSaturated();
    }

    /** See {@link SenderPrefetcher}. */
    long prefetchViews() {
        return link.getSentBytes()
                + connection.getQueuedBytes()
                + (viewer == null ? 0 : viewer.prefetchViews())
                + (presence == null ? 0 : presence.prefetchView());
    }

    /** Continues the chains of references that {@link #prefetchViews} has loaded. */
    long prefetchChanges() {
        return viewer == null ? 0 : viewer.prefetchChanges();
    }

    void flush(long nowNanos) {
        if (isClosed) {
            return;
        }
        FrameBuilder frame = services.frameBuilder();
        long queuedBytes = connection.getQueuedBytes();
        boolean hasReplies = hasUrgentReplies;
        sendPositionBeforeAdmission(frame);
        writeReplies(frame);
        if (viewer == null) {
            writeMessages(frame, Long.MAX_VALUE);
            writeStampIfDue(frame, nowNanos);
            sendFrame(frame, hasReplies);
            return;
        }
        link.startFlush(nowNanos);
        // A message never takes the turn of the views, whose capacity is read before it is counted.
        int messageBytes = messages == null ? 0 : writeMessages(frame, Math.ceilDiv(link.getSharedCapacity(), 2));
        int replyBytes = frame.getSizeBytes();
        viewer.writeChanges(frame, queuedBytes, link);
        link.recordSharedOutput(messageBytes);
        if (presence != null && queuedBytes <= MAX_QUEUED_BYTES_FOR_PRESENCE && link.getChangeCapacity() > 0) {
            presence.writeUpdate(frame);
        }
        queuedViewBytes = Math.min(queuedViewBytes, queuedBytes) + frame.getSizeBytes() - replyBytes;
        writeStampIfDue(frame, nowNanos);
        sendFrame(frame, hasReplies);
        long decisionHash = services.views().getViewHistory().getDecisionHash();
        isCursorDue = decisionHash != seenDecisionHash;
        seenDecisionHash = decisionHash;
        viewer.writeSnapshots(frame, queuedBytes, link, nowNanos);
        queuedViewBytes += frame.getSizeBytes();
        if (frame.getSizeBytes() > 0) {
            writeStampIfDue(frame, nowNanos);
        }
        sendFrame(frame, false);
        link.finishFlush();
    }

    /** Sends the waiting replies and {@code disconnect} as the last frame. */
    void sendDisconnect(Disconnect disconnect) {
        startReply().setDisconnect(disconnect);
        writeReplies(services.frameBuilder());
        writeMessages(services.frameBuilder(), Long.MAX_VALUE);
        sendFrame(services.frameBuilder(), true);
        services.metrics().countDisconnect(disconnect.getCode());
    }

    /** Discards everything that is unsent or added later. */
    void close() {
        isClosed = true;
    }

    private void handleReceipt(long offset, long waitNanos) {
        if (!isClosed && link.recordReceipt(offset, services.loop().getMonotonicNanos() - waitNanos)) {
            requestLoadFlush();
        }
    }

    private void writeStampIfDue(FrameBuilder frame, long nowNanos) {
        if (stamps != null) {
            stamps.writeStampIfDue(frame, nowNanos);
        }
    }

    /** Clients accept {@code is_ready} only after a position in an earlier frame. */
    private void sendPositionBeforeAdmission(FrameBuilder frame) {
        if (replies != null && replies.getIsReady() && replies.getQueuePosition() != 0) {
            frame.appendVarint(ServerFrame.QUEUE_POSITION_FIELD_NUMBER, replies.getQueuePosition());
            replies.clearQueuePosition();
            sendFrame(frame, true);
        }
    }

    /** Returns the size of what it has written. */
    private int writeMessages(FrameBuilder frame, long maxBytes) {
        if (messages == null) {
            return 0;
        }
        int byteCount = messages.writeMessages(frame, maxBytes);
        if (messages.isEmpty()) {
            messages = null;
        } else {
            link.markLimited();
            requestDelayedFlush();
        }
        return byteCount;
    }

    private void writeReplies(FrameBuilder frame) {
        if (replies != null) {
            frame.append(replies.build());
            frame.includePosition(replyPosition);
            replies = null;
            hasUrgentReplies = false;
        }
    }

    private void sendFrame(FrameBuilder frame, boolean hasReplies) {
        if (frame.getPosition() > cursorPosition || isCursorDue) {
            isCursorDue = false;
            cursorPosition = Math.max(cursorPosition, frame.getPosition());
            int historyHash = services.views().getViewHistory().computeHash(cursorPosition, seenDecisionHash);
            byte[] cursor = ViewCursor.encodePosition(cursorPosition, historyHash, services.world());
            int cursorOffset = frame.getSizeBytes();
            frame.appendField(ServerFrame.CURSOR_FIELD_NUMBER, cursor, 0, cursor.length);
            if (frame.getSizeBytes() > splitter.maxFrameBytes()) {
                // The connection can end after any part, and the client's cursor must cover that part.
                frame.moveSuffixToStart(cursorOffset);
            }
        }
        if (frame.getSizeBytes() > splitter.maxFrameBytes()) {
            splitter.splitFrame(frame, (part, length) -> sendMessage(part, length, hasReplies));
        } else if (frame.getSizeBytes() > 0) {
            sendMessage(frame.getBuffer(), frame.getSizeBytes(), hasReplies);
        }
        frame.clear();
    }

    private void sendMessage(byte[] message, int length, boolean hasReplies) {
        link.recordOutput(length);
        services.metrics().egressBytes.add(length);
        services.metrics().egressFrames.increment();
        services.load().recordFrame();
        if (hasReplies) {
            services.load().recordTransportDelay(connection.getTransportDelayNanos());
            connection.sendReply(message, length);
        } else {
            connection.send(message, length);
        }
    }
}
