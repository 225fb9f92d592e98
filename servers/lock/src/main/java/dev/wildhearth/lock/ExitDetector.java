package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Idempotent;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs on every replica, and reports to the leader each session whose worker has no connection to this replica and refuses
 * new ones. A closed connection alone proves nothing, because a firewall can reset it. A paused process still accepts
 * connections, and a machine without power does not answer, so both keep their sessions for a whole term.
 */
final class ExitDetector {
    /** The worker's port refused a connection attempt that began after {@code sessionId} was opened. */
    record ExitReport(SessionId sessionId) implements Idempotent {}

    private static final Protocol<ExitReport, ExitReport> PROTOCOL =
            Protocol.of("lock-exit", 1, ExitReport.class, ExitReport.class, Role.LOCK);

    /** Each check repeats its reports, so a lost report or a new leader delays an expiry by only this much. */
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    private final ReplicaContext context;
    private final Supplier<Set<NodeId>> connectedWorkers;
    private final BiConsumer<NodeId, SessionId> reportListener;
    private final Set<SessionId> probedSessions = new HashSet<>();
    private @Nullable Connection<ExitReport> leaderConnection;

    /** {@code reportListener} receives the reporting replica and the session of each report that is sent to this replica. */
    ExitDetector(
            ReplicaContext context,
            Supplier<Set<NodeId>> connectedWorkers,
            BiConsumer<NodeId, SessionId> reportListener) {
        this.context = context;
        this.connectedWorkers = connectedWorkers;
        this.reportListener = reportListener;
        context.node().network().listen(PROTOCOL, connection -> new ReportHandler(connection.getPeer(), () -> {}));
        context.node().loop().scheduleRepeating(CHECK_INTERVAL, this::probeDisconnectedWorkers);
    }

    private void probeDisconnectedWorkers() {
        Set<NodeId> workers = connectedWorkers.get();
        for (Session session : context.state().sessions.getSessions()) {
            SessionId sessionId = session.getId();
            if (!workers.contains(session.getWorker()) && probedSessions.add(sessionId)) {
                context.node().network().probePort(session.getWorker(), isRefused -> {
                    probedSessions.remove(sessionId);
                    if (isRefused) {
                        context.replica().getLeaderHint().ifPresent(leader -> sendReport(leader, sessionId));
                    }
                });
            }
        }
    }

    private void sendReport(NodeId leader, SessionId sessionId) {
        if (leader.equals(context.node().nodeId())) {
            reportListener.accept(leader, sessionId);
            return;
        }
        if (leaderConnection == null || !leaderConnection.getPeer().equals(leader)) {
            if (leaderConnection != null) {
                leaderConnection.close();
            }
            leaderConnection = context.node()
                    .network()
                    .connect(leader, PROTOCOL, new ReportHandler(leader, () -> leaderConnection = null));
        }
        leaderConnection.send(new ExitReport(sessionId));
    }

    private final class ReportHandler implements ConnectionHandler<ExitReport> {
        private final NodeId peer;
        private final Runnable onClosed;

        ReportHandler(NodeId peer, Runnable onClosed) {
            this.peer = peer;
            this.onClosed = onClosed;
        }

        @Override
        public void onMessage(ExitReport report) {
            reportListener.accept(peer, report.sessionId());
        }

        @Override
        public void onClose() {
            onClosed.run();
        }
    }
}
