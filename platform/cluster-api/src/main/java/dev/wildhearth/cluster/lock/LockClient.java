package dev.wildhearth.cluster.lock;

import dev.wildhearth.cluster.leader.LeaderConnection;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link LockSession} of a worker process.
 *
 * <p>Clock assumption: every monotonic clock runs within 5% of real time. The client counts 90% of a term from when it
 * sent a renewal, and the leader counts a whole term from receipt, so the client's deadline passes first.
 */
public final class LockClient implements LockSession {
    private static final Logger LOGGER = LoggerFactory.getLogger(LockClient.class);
    private static final int VALID_TERM_PERCENT = 90;
    private static final int RENEWALS_PER_TERM = 8;
    private static final Duration OPEN_RETRY_INTERVAL = Duration.ofSeconds(1);

    /** After this, {@link #close} leaves an unreachable lock service to expire the session. */
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);

    private final NodeContext context;
    private final Listener listener;
    private final LeaderConnection<SessionProtocol.Request, LeaderMessage<SessionProtocol.Response>> sessionConnection;
    private final LeaderConnection<LeaseProtocol.Request, LeaderMessage<LeaseProtocol.Response>> leaseConnection;
    private final MajorityProber prober;
    private final Pacer requestPacer;
    private final WorldClock worldClock;
    private final DeadlineClock deadlineClock;

    /** Present while a session is open. */
    private Optional<LeaseStream> stream = Optional.empty();

    private final List<Runnable> closeCallbacks = new ArrayList<>();
    /** The values of {@link #processId} that may still have a session. */
    private final List<Long> formerProcessIds = new ArrayList<>();

    private LockWitness latestWitness = LockWitness.NONE;
    private long processId;

    /** Whether this process has had no session. The first one ends the node's previous one. */
    private boolean isFirstSession = true;

    private long termNanos;
    private long validUntilNanos;
    private long nextRequestNanos;
    private long lastSessionId;

    /** A renewal waits for the answer to the previous one, so a worker that can send but not receive loses its session. */
    private boolean isRenewalUnanswered;

    private boolean isSuperseded;
    private boolean isDraining;
    private int unreachablePartitionCount;
    private boolean isClosing;

    /** Starts opening a session. */
    public LockClient(NodeContext context, Listener listener) {
        this.context = context;
        this.listener = listener;
        processId = context.random().nextLong();
        worldClock = new WorldClock(context.loop());
        deadlineClock = new DeadlineClock(context.loop());
        prober = new MajorityProber(context, listener::onProbeConfirmed);
        requestPacer = new Pacer(
                        context.loop(),
                        LeaderConnection.REQUEST_INTERVAL,
                        () -> stream.ifPresent(LeaseStream::sendQueuedRequests))
                .withName("lease_request");
        leaseConnection = LeaderMessage.openConnection(
                context,
                LeaseProtocol.PROTOCOL,
                () -> stream.ifPresent(LeaseStream::resumeSession),
                this::handleLeaseResponse);
        sessionConnection = LeaderMessage.openConnection(
                context, SessionProtocol.PROTOCOL, this::handleNewLeader, this::handleSessionResponse);
    }

    @Override
    public void acquireLease(ResourceId resourceId) {
        if (stream.isEmpty() && !isClosing) {
            throw new IllegalStateException("acquireLease requires an open session: resourceId=" + resourceId);
        }
        queueRequest(resourceId, LeaseProtocol.ACQUIRE_TOKEN);
    }

    @Override
    public void releaseLease(ResourceId resourceId, FencingToken token) {
        if (token.value() <= 0) {
            throw new IllegalArgumentException(
                    "token must be positive: resourceId=%s token=%d".formatted(resourceId, token.value()));
        }
        queueRequest(resourceId, token.value());
    }

    @Override
    public void handOverLease(CarriedImage image) {
        releaseLease(image.image().resourceId(), image.token());
        stream.ifPresent(current -> current.queueImage(image));
    }

    @Override
    public void renewIfDue() {
        if (!isClosing && !isRenewalUnanswered && context.loop().getMonotonicNanos() >= nextRequestNanos) {
            sendSessionRequest();
            stream.ifPresent(LeaseStream::acknowledgeEvents);
        }
    }

    @Override
    public void setUnreachablePartitionCount(int partitionCount) {
        unreachablePartitionCount = partitionCount;
    }

    @Override
    public boolean reachesLeaderAndMajority() {
        return sessionConnection.reachesLeaderAndMajority();
    }

    @Override
    public boolean isValid() {
        return context.loop().getMonotonicNanos() < validUntilNanos;
    }

    @Override
    public DeadlineClock getDeadlineClock() {
        return deadlineClock;
    }

    @Override
    public WorldClock getWorldClock() {
        return worldClock;
    }

    @Override
    public long getLastProbeNumber() {
        return prober.getLastNumber();
    }

    @Override
    public long sendProbe() {
        return prober.sendProbe();
    }

    @Override
    public void reportLoad(LoadReport report) {
        leaseConnection.send(new LeaseProtocol.ReportLoad(report));
    }

    @Override
    public void startDraining() {
        isDraining = true;
        sendSessionRequest();
    }

    @Override
    public void stopDraining() {
        isDraining = false;
    }

    @Override
    public void restoreWitness(LockWitness witness) {
        sessionConnection.send(new SessionProtocol.RestoreWitness(witness));
    }

    /** Ends only this process's own session, because another process may have superseded it unnoticed. */
    @Override
    public void replaceSession() {
        if (isSuperseded) {
            return;
        }
        formerProcessIds.add(processId);
        processId = context.random().nextLong();
        discardSession();
        sendSessionRequest();
    }

    @Override
    public void close(Runnable onClosed) {
        boolean isClosed = isClosing && closeCallbacks.isEmpty();
        isClosing = true;
        closeCallbacks.add(onClosed);
        discardSession();
        prober.close();
        leaseConnection.close();
        sendSessionRequest();
        context.loop().schedule(isClosed ? Duration.ZERO : CLOSE_TIMEOUT, this::finishClosing);
    }

    private void queueRequest(ResourceId resourceId, long token) {
        if (stream.isPresent()) {
            stream.get().queueRequest(resourceId, token);
            requestPacer.requestUrgentRun();
        }
    }

    private void sendSessionRequest() {
        long nowNanos = context.loop().getMonotonicNanos();
        if (isClosing) {
            sessionConnection.send(new SessionProtocol.Close(processId));
        } else if (prober.isStalled()) {
            // This worker can commit nothing. Without renewals, its areas and leases go to workers that can.
            nextRequestNanos = nowNanos;
        } else if (stream.isPresent()) {
            nextRequestNanos = nowNanos + termNanos / RENEWALS_PER_TERM;
            isRenewalUnanswered = true;
            sessionConnection.send(new SessionProtocol.Renew(
                    processId,
                    stream.get().getSessionId(),
                    nowNanos,
                    isDraining,
                    unreachablePartitionCount,
                    worldClock.getNanos(),
                    deadlineClock.getMillis()));
        } else if (unreachablePartitionCount < ALL_PARTITIONS) {
            nextRequestNanos = nowNanos + OPEN_RETRY_INTERVAL.toNanos();
            sessionConnection.send(new SessionProtocol.Open(
                    processId,
                    List.copyOf(formerProcessIds),
                    isFirstSession,
                    isDraining,
                    unreachablePartitionCount,
                    worldClock.isSet() ? worldClock.getNanos() : 0,
                    context.loop().getWallClockMillis()));
        }
    }

    private void handleNewLeader() {
        if (stream.isPresent()) {
            nextRequestNanos = 0;
            isRenewalUnanswered = false;
        } else {
            sendSessionRequest();
        }
    }

    private void handleLeaseResponse(LeaseProtocol.Response response) {
        if (isCurrent(response.sessionId())) {
            stream.orElseThrow().handleResponse(response);
        }
    }

    private void handleSessionResponse(SessionProtocol.Response response) {
        switch (response) {
            case SessionProtocol.Opened opened -> startSession(opened);
            case SessionProtocol.Renewed renewed -> extendSession(renewed);
            case SessionProtocol.WitnessChanged changed -> checkWitness(changed.witness());
            case SessionProtocol.RenewalRefused _ -> isRenewalUnanswered = false;
            case SessionProtocol.Ended ended -> endSession(ended.sessionId());
            case SessionProtocol.Superseded superseded -> logSuperseded(superseded.successorId());
            case SessionProtocol.Closed _ -> {
                if (isClosing) {
                    finishClosing();
                }
            }
        }
    }

    /** Returns whether {@code witness} belongs to the history that this process knows, and restores that one if not. */
    private boolean checkWitness(LockWitness witness) {
        if (witness.conflictsWith(latestWitness)) {
            restoreWitness(latestWitness);
            return false;
        }
        if (witness.includesWitness(latestWitness)) {
            latestWitness = witness;
        }
        listener.onWitnessReceived(latestWitness);
        return true;
    }

    private void startSession(SessionProtocol.Opened opened) {
        if (isClosing
                || !checkWitness(opened.witness())
                || stream.isPresent()
                || opened.sessionId().value() <= lastSessionId) {
            return;
        }
        lastSessionId = opened.sessionId().value();
        worldClock.advanceTo(opened.worldNanos());
        // The clock may have been started anew while this worker had no session.
        deadlineClock.resetTo(opened.deadlineClockMillis());
        isFirstSession = false;
        formerProcessIds.clear();
        isSuperseded = false;
        termNanos = TimeUnit.MILLISECONDS.toNanos(opened.termMillis());
        stream = Optional.of(new LeaseStream(processId, opened.sessionId(), leaseConnection::send, listener));
        stream.get().resumeSession();
        sendSessionRequest();
        prober.maintainConnections();
        listener.onSessionOpened(opened.sessionId());
    }

    private void extendSession(SessionProtocol.Renewed renewed) {
        if (isCurrent(renewed.sessionId())) {
            isRenewalUnanswered = false;
            if (!checkWitness(renewed.witness())) {
                return;
            }
            worldClock.advanceTo(renewed.worldNanos());
            deadlineClock.advanceTo(renewed.deadlineClockMillis());
            prober.recordRenewal(isValid());
            validUntilNanos = Math.max(validUntilNanos, renewed.sentAtNanos() + termNanos * VALID_TERM_PERCENT / 100);
            listener.onSessionRenewed();
        }
    }

    private void endSession(SessionId sessionId) {
        if (isCurrent(sessionId)) {
            discardSession();
            sendSessionRequest();
            listener.onSessionExpired();
        }
    }

    private void logSuperseded(SessionId successorId) {
        if (!isSuperseded) {
            isSuperseded = true;
            LOGGER.error(
                    "another process runs with this node id, so this process is fenced and gets no leases; stop one of them: nodeId={} otherSessionId={}",
                    context.nodeId(),
                    successorId.value());
        }
    }

    private boolean isCurrent(SessionId sessionId) {
        return stream.isPresent() && stream.get().getSessionId().equals(sessionId);
    }

    private void discardSession() {
        stream = Optional.empty();
        validUntilNanos = 0;
        isRenewalUnanswered = false;
    }

    private void finishClosing() {
        sessionConnection.close();
        List<Runnable> callbacks = List.copyOf(closeCallbacks);
        closeCallbacks.clear();
        callbacks.forEach(Runnable::run);
    }
}
