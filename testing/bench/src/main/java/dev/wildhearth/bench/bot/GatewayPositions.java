package dev.wildhearth.bench.bot;

import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import java.util.ArrayDeque;
import java.util.function.Predicate;

/**
 * The positions at which the gateway can have a bot when it writes a frame. It accepts a bot's moves unchanged and handles
 * frames in order, so these are the move that preceded the last answered edit, and all later ones.
 */
final class GatewayPositions {
    /** The connection had sent no edit above {@code sequenceNumber} before the move to {@code position}. */
    private record Move(Position position, long sequenceNumber) {}

    private final ArrayDeque<Move> moves = new ArrayDeque<>(4);
    private long maxSentSequenceNumber;

    /** Call it before the connection's first frame after the hello. */
    void startConnection(Position position) {
        maxSentSequenceNumber = 0;
        moves.clear();
        moves.add(new Move(position, 0));
    }

    /** The gateway handles a frame's move before its edits. */
    void recordSentFrame(ClientFrame frame) {
        if (frame.hasMove()) {
            moves.add(new Move(frame.getMove(), maxSentSequenceNumber));
        }
        for (Edit edit : frame.getEditsList()) {
            maxSentSequenceNumber = Math.max(maxSentSequenceNumber, edit.getSequenceNumber());
        }
    }

    /** The gateway writes a frame's views after its correction and its replies. */
    void recordReceivedFrame(ServerFrame frame) {
        if (frame.hasCorrectedPosition()) {
            // The SDK acknowledges a welcome's correction before listeners get the frame. Moves before that are
            // ignored.
            if (frame.hasWelcome()) {
                moves.pollFirst();
            } else {
                moves.clear();
            }
            moves.addFirst(new Move(frame.getCorrectedPosition(), 0));
        }
        for (EditReply reply : frame.getEditRepliesList()) {
            discardMovesBefore(reply.getSequenceNumber());
        }
    }

    boolean matchAll(Predicate<Position> predicate) {
        return moves.stream().allMatch(move -> predicate.test(move.position()));
    }

    /** Keeps the last move before the edit with {@code sequenceNumber}. */
    private void discardMovesBefore(long sequenceNumber) {
        Move lastHandled = null;
        while (!moves.isEmpty() && moves.getFirst().sequenceNumber() < sequenceNumber) {
            lastHandled = moves.removeFirst();
        }
        if (lastHandled != null) {
            moves.addFirst(lastHandled);
        }
    }
}
