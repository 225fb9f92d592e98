package dev.wildhearth.commitlog;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.lock.OpenSessions;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.log.CommitRequest;
import dev.wildhearth.cluster.log.LeaderMessage;
import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.cluster.log.Submission;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Proposes workers' requests, routes the answers, and tells workers which partitions are blocked. */
final class CommitService extends LeaderService<CommitRequest> {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommitService.class);

    /** Answers go to all of a session's connections, since a request can arrive late on one that was abandoned. */
    private final Map<SessionId, List<Connection<LeaderMessage>>> connectionsBySession = new HashMap<>();

    private final Map<Connection<LeaderMessage>, SessionId> sessionsByConnection = new HashMap<>();
    private LeaderMessage.BlockedPartitions blockedPartitions =
            new LeaderMessage.BlockedPartitions(List.of(), List.of());

    private final Set<Connection<LeaderMessage>> usableConnections = new HashSet<>();
    private final StorePositionGuard positionGuard;
    private final BatchPermits permits;
    private final EventLoop loop;
    private final ArrivalClock arrivalClock;

    CommitService(
            Leadership leadership,
            LogStateMachine state,
            StorePositionGuard positionGuard,
            BatchPermits permits,
            EventLoop loop,
            ArrivalClock arrivalClock) {
        super(leadership, state);
        this.loop = loop;
        this.arrivalClock = arrivalClock;
        this.permits = permits;
        this.positionGuard = positionGuard;
    }

    @Override
    boolean isAnnouncing() {
        return super.isAnnouncing() && leadership.isHistoryConfirmed();
    }

    @Override
    void handleRequest(Connection<LeaderMessage> connection, CommitRequest request) {
        switch (request) {
            case CommitRequest.SubmitBatch batch -> {
                handleSubmission(connection, batch.submission());
                if (batch.needsPermit()) {
                    permits.releasePermit(connection);
                }
            }
            case CommitRequest.RequestPermit(int byteCount) -> permits.requestPermit(connection, byteCount);
            case CommitRequest.ReportUsability(boolean isUsable) -> {
                if (isUsable) {
                    usableConnections.add(connection);
                } else {
                    usableConnections.remove(connection);
                }
            }
            case CommitRequest.ReleasePermit() -> permits.releasePermit(connection);
            case CommitRequest.ExpectHistory(QualifiedPosition witness) ->
                positionGuard.checkClient(connection.getPeer(), witness);
            case CommitRequest.RecordLockWitness(LockWitness witness) -> handleLockWitness(connection, witness);
            case CommitRequest.EndOtherSessions(OpenSessions sessions) -> endOtherSessions(sessions);
            case CommitRequest.ReportRollout report -> recordRollout(report);
            case CommitRequest.ClaimSession claim -> {
                bindSession(connection, claim.sessionId());
                leadership.proposeRequest(LogCommand.CODEC.encode(new LogCommand.ClaimSession(claim)));
            }
            case CommitRequest.UpdateFences update -> {
                bindSession(connection, update.sessionId());
                leadership.proposeRequest(LogCommand.CODEC.encode(new LogCommand.UpdateFences(update)));
            }
            case CommitRequest.TransferFences transfers -> {
                bindSession(connection, transfers.sessionId());
                leadership.proposeRequest(LogCommand.CODEC.encode(new LogCommand.TransferFences(transfers)));
            }
        }
    }

    @Override
    List<LeaderMessage> listInitialMessages() {
        return List.of(blockedPartitions);
    }

    @Override
    void onDisconnect(Connection<LeaderMessage> connection) {
        permits.releasePermit(connection);
        unbindSession(connection);
        usableConnections.remove(connection);
    }

    boolean hasUsableWorker() {
        return !usableConnections.isEmpty();
    }

    void sendAnswer(SessionId sessionId, LeaderMessage answer) {
        LeaderMessage message = answer instanceof LeaderMessage.StreamStatus status
                ? new LeaderMessage.StreamAnswer(status, state.getIncarnations().getIncarnation(status.position()))
                : answer;
        connectionsBySession.getOrDefault(sessionId, List.of()).forEach(connection -> connection.send(message));
    }

    void publishBlockedPartitions() {
        List<Integer> partitions = state.getPartitions().listBlockedPartitions();
        var message = new LeaderMessage.BlockedPartitions(
                partitions, state.getHistories().listStoppedPartitions());
        if (!message.equals(blockedPartitions)) {
            if (blockedPartitions.partitions().isEmpty() && !partitions.isEmpty()) {
                LOGGER.warn("blocking edits until chunk stores flush: partitions={}", partitions);
            }
            blockedPartitions = message;
            broadcastMessage(message);
        }
    }

    private void endOtherSessions(OpenSessions sessions) {
        List<SessionId> endedIds = state.getSessions()
                .streamOpenSessions()
                .filter(sessions::hasSessionEnded)
                .toList();
        if (!endedIds.isEmpty()) {
            leadership.proposeRequest(LogCommand.CODEC.encode(new LogCommand.EndSessions(endedIds)));
        }
    }

    private void recordRollout(CommitRequest.ReportRollout report) {
        if (state.getRollouts().isLatestReport(report)) {
            leadership.proposeRequest(
                    LogCommand.CODEC.encode(new LogCommand.RecordRollout(report, loop.getWallClockMillis())));
        }
    }

    private void handleLockWitness(Connection<LeaderMessage> connection, LockWitness witness) {
        LockWitness storedWitness = state.getLockWitness();
        if (witness.conflictsWith(storedWitness)) {
            connection.send(new LeaderMessage.LockWitnessConflict(storedWitness));
        } else if (!storedWitness.includesWitness(witness)) {
            leadership.proposeRequest(LogCommand.CODEC.encode(new LogCommand.RecordLockWitness(witness)));
        }
    }

    /** Validates only what identifies the batch. A fault in the rest becomes a decision when the command applies. */
    private void handleSubmission(Connection<LeaderMessage> connection, byte[] submission) {
        try {
            bindSession(
                    connection,
                    Submission.readHeader(new ByteReader(submission)).sessionId());
        } catch (DecodingException e) {
            LOGGER.warn("invalid submission header: peer={} reason={}", connection.getPeer(), e.getMessage());
            closeConnection(connection);
            return;
        }
        arrivalClock
                .createCommand(state.getEpoch())
                .map(LogCommand.CODEC::encode)
                .ifPresent(leadership::proposeRequest);
        leadership.proposeRequest(submission);
    }

    private void bindSession(Connection<LeaderMessage> connection, SessionId sessionId) {
        if (!sessionId.equals(sessionsByConnection.get(connection))) {
            unbindSession(connection);
            sessionsByConnection.put(connection, sessionId);
            connectionsBySession
                    .computeIfAbsent(sessionId, _ -> new ArrayList<>())
                    .add(connection);
        }
    }

    private void unbindSession(Connection<LeaderMessage> connection) {
        SessionId sessionId = sessionsByConnection.remove(connection);
        if (sessionId != null) {
            requireNonNull(connectionsBySession.get(sessionId)).remove(connection);
            connectionsBySession.remove(sessionId, List.of());
        }
    }
}
