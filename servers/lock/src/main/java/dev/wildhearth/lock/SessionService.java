package dev.wildhearth.lock;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.lock.SessionEndReason;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.lock.SessionProtocol;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the {@link SessionProtocol} and proposes expiries, for one leadership term. */
final class SessionService implements LockState.Observer {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionService.class);

    private final ReplicaContext context;
    private final SessionTable sessions;
    private final SessionDeadlines deadlines;
    private final PlanningService planning;
    private final WorldClockService worldClock;
    private final DeadlineClockService deadlineClock;
    private final Set<Client> clients = new LinkedHashSet<>();

    /** The renewals that wait for the reset of their session's silence, which follows the last record of the world time. */
    private final Map<SessionId, List<Runnable>> deferredRenewals = new HashMap<>();

    /** The sessions whose workers wait for the world clock before they are told. */
    private final Set<SessionId> unansweredIds = new LinkedHashSet<>();

    SessionService(ReplicaContext context, PlanningService planning, WorldClockService worldClock) {
        this.context = context;
        this.planning = planning;
        this.worldClock = worldClock;
        deadlineClock = new DeadlineClockService(context, worldClock);
        sessions = context.state().sessions;
        deadlines = new SessionDeadlines(
                context.state(), context.settings().revocationTimeout(), context.getMonotonicNanos());
    }

    ConnectionHandler<SessionProtocol.Request> acceptConnection(Connection<SessionProtocol.Response> connection) {
        var client = new Client(connection);
        clients.add(client);
        return client;
    }

    /** Confirms leadership first: an expiry in an isolated leader's log would commit if it won the next election. */
    void expireOverdueSessions() {
        context.replica().confirmLeadership(() -> {
            listUnansweredSessions().forEach(session -> deadlines.startTerm(session, context.getMonotonicNanos()));
            deadlines
                    .decideExpiries(context.getMonotonicNanos())
                    .forEach(sessionId -> context.proposeCommand(new LockCommand.ExpireSession(sessionId)));
            deadlines.decideSilenceRecords().forEach(context::proposeCommand);
            deadlines.decideRevocationRecords().forEach(context::proposeCommand);
        });
    }

    /** Handles a report of the {@link ExitDetector} on the replica {@code reporter}. */
    void recordExit(NodeId reporter, SessionId sessionId) {
        if (deadlines.recordExit(sessionId, reporter, context.replica().getMembers())) {
            expireOverdueSessions();
        }
    }

    @Override
    public void onSessionOpened(Session session) {
        deadlines.startTerm(session, context.getMonotonicNanos());
    }

    @Override
    public void onSessionEnded(SessionId sessionId, SessionEndReason reason) {
        deadlines.removeSession(sessionId);
        unansweredIds.remove(sessionId);
        clients.stream()
                .filter(client -> sessionId.equals(client.renewedSessionId))
                .forEach(client -> client.connection.send(new SessionProtocol.Ended(sessionId)));
    }

    @Override
    public void onCommandApplied(LockCommand command) {
        if (command instanceof LockCommand.OpenSession open) {
            answerOpen(open);
        } else if (command instanceof LockCommand.CloseSession close) {
            sendToProcess(close.worker(), close.processId(), new SessionProtocol.Closed());
        } else if (command instanceof LockCommand.RecordSilence silence && silence.silenceNanos() == 0) {
            resumeRenewals(silence.sessionId());
        } else if (command instanceof LockCommand.ActivatePlugins) {
            var response = new SessionProtocol.WitnessChanged(context.state().createWitness());
            clients.forEach(client -> client.connection.send(response));
        }
        sendOpenedSessions();
    }

    @Override
    public void onWitnessRestored(LockWitness witness) {
        deadlineClock.startClock();
        LOGGER.error(
                "most disks of the lock service were rolled back, or the commit log has accepted a rollback; ended all sessions, raised the counters and restored the plug-in version: lastSessionId={} lastToken={} version={}",
                witness.lastSessionId(),
                witness.lastToken(),
                context.state().getRollout().version());
    }

    private void deferRenewal(SessionId sessionId, Runnable renewal) {
        if (!deferredRenewals.containsKey(sessionId)) {
            context.proposeCommand(new LockCommand.RecordSilence(sessionId, 0));
        }
        deferredRenewals.computeIfAbsent(sessionId, _ -> new ArrayList<>()).add(renewal);
    }

    private void resumeRenewals(SessionId sessionId) {
        sessions.findSession(sessionId)
                .ifPresent(session -> deadlines.finishSilenceReset(session, context.getMonotonicNanos()));
        requireNonNull(deferredRenewals.remove(sessionId)).forEach(Runnable::run);
    }

    private void answerOpen(LockCommand.OpenSession open) {
        Session session = sessions.findWorkerSession(open.worker()).orElse(null);
        if (session == null) {
            LOGGER.error(
                    "this generation has no unused session id; restore a backup to start the next: worker={} maxSessionCount={}",
                    open.worker(),
                    SessionId.MAX_COUNTER);
            return;
        }
        if (session.processId == open.processId()) {
            unansweredIds.add(session.getId());
        } else {
            sendToProcess(open.worker(), open.processId(), new SessionProtocol.Superseded(session.getId()));
        }
    }

    /** The world clock skips ahead only once every inherited session has been replaced or has ended without a renewal. */
    private void sendOpenedSessions() {
        if (unansweredIds.isEmpty()) {
            return;
        }
        if (!worldClock.isSet()) {
            if (unansweredIds.size() < sessions.getSessions().size()) {
                return;
            }
            worldClock.startClock();
        }
        List<Session> openedSessions = listUnansweredSessions();
        unansweredIds.clear();
        for (Session session : openedSessions) {
            sendToProcess(
                    session.getWorker(),
                    session.processId,
                    new SessionProtocol.Opened(
                            session.getId(),
                            session.termMillis,
                            context.state().createWitness(),
                            worldClock.getNanos(),
                            deadlineClock.getMillis(session.getId())));
        }
    }

    private List<Session> listUnansweredSessions() {
        return unansweredIds.stream()
                .map(id -> sessions.findSession(id).orElseThrow())
                .toList();
    }

    private void sendToProcess(NodeId worker, long processId, SessionProtocol.Response response) {
        clients.stream()
                .filter(client -> client.processId == processId
                        && client.connection.getPeer().equals(worker))
                .forEach(client -> client.connection.send(response));
    }

    private final class Client implements ConnectionHandler<SessionProtocol.Request> {
        private final Connection<SessionProtocol.Response> connection;
        private long processId;
        private @Nullable SessionId renewedSessionId;

        Client(Connection<SessionProtocol.Response> connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(SessionProtocol.Request request) {
            switch (request) {
                case SessionProtocol.Open open -> {
                    processId = open.processId();
                    worldClock.recordSessionlessTime(open.worldNanos(), open.wallClockMillis());
                    open.formerProcessIds()
                            .forEach(formerId -> context.proposeCommand(
                                    new LockCommand.CloseSession(connection.getPeer(), formerId)));
                    if (deadlines.admitsSession(open.unreachablePartitionCount())) {
                        context.proposeCommand(new LockCommand.OpenSession(
                                connection.getPeer(),
                                processId,
                                open.isFirstSession(),
                                open.isDraining(),
                                Math.toIntExact(context.settings().sessionTerm().toMillis()),
                                planning.getInitialShare()));
                    }
                }
                case SessionProtocol.Renew renew -> renewSession(renew);
                case SessionProtocol.RestoreWitness restore ->
                    context.proposeCommand(new LockCommand.RestoreWitness(restore.witness()));
                case SessionProtocol.Close close -> {
                    processId = close.processId();
                    context.proposeCommand(new LockCommand.CloseSession(connection.getPeer(), processId));
                }
            }
        }

        @Override
        public void onClose() {
            clients.remove(this);
        }

        /** A confirmation after receipt proves that any later leader starts its own full term after that receipt. */
        private void renewSession(SessionProtocol.Renew renew) {
            SessionId sessionId = renew.sessionId();
            renewedSessionId = sessionId;
            Session session = sessions.findOwnSession(sessionId, connection.getPeer(), renew.processId())
                    .orElse(null);
            if (session == null) {
                // A deposed leader would not know a session that its successor opened.
                context.replica().confirmLeadership(() -> connection.send(new SessionProtocol.Ended(sessionId)));
                return;
            }
            worldClock.adoptWorkerTime(renew.worldNanos());
            deadlineClock.adoptWorkerTime(renew.deadlineClockMillis());
            sendOpenedSessions();
            if (renew.isDraining() && !session.placement.isDraining()) {
                context.proposeCommand(new LockCommand.DrainSession(sessionId));
            }
            deadlines.setUnreachablePartitionCount(session, renew.unreachablePartitionCount());
            if (!deadlines.isRenewable(session)) {
                connection.send(new SessionProtocol.RenewalRefused());
            } else if (deadlines.startSilenceReset(session, !worldClock.isRecorded())) {
                deferRenewal(sessionId, () -> renewSession(renew));
            } else {
                long receivedAtMillis = context.node().loop().getWallClockMillis();
                deadlines.startTerm(session, context.getMonotonicNanos());
                context.replica().confirmLeadership(() -> {
                    if (sessions.findSession(sessionId).isPresent()) {
                        context.journal().recordRenewal(sessionId, receivedAtMillis);
                        connection.send(new SessionProtocol.Renewed(
                                sessionId,
                                renew.sentAtNanos(),
                                context.state().createWitness(),
                                worldClock.getNanos(),
                                deadlineClock.getMillis(sessionId)));
                    }
                });
            }
        }
    }
}
