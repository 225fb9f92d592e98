package dev.wildhearth.lock;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.lock.LeaseProtocol;
import dev.wildhearth.cluster.lock.LeaseProtocol.EventBatch;
import dev.wildhearth.cluster.lock.LeaseProtocol.RequestBatch;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.lock.planner.PlanInput;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Pacer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the {@link LeaseProtocol} for one leadership term. Sessions take turns to propose, and the requests awaiting
 * commit are limited, so a bulk acquisition delays neither another worker's request nor the event loop for long.
 */
final class LeaseService implements LockState.Observer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaseService.class);
    private static final int MAX_UNCOMMITTED_REQUESTS = 32_768;

    /** A larger batch may be bulk work, for which a second lookup per request costs more than it saves. */
    private static final int MAX_UNSAMPLED_REQUESTS = 512;

    private static final int SAMPLE_STRIDE = 61;
    private static final int MAX_UNACKNOWLEDGED_BATCHES = LeaseProtocol.MAX_UNAPPLIED_BATCHES / 4;

    private final ReplicaContext context;
    private final PlanningService planning;
    private final Pacer proposalPacer;
    private final ImageRelay images = new ImageRelay();

    /** Each session's connections. There are several until the leader learns that an abandoned one has closed. */
    private final Map<SessionId, List<Client>> clientsBySession = new HashMap<>();

    /** The clients that have queued batches, in the order of their turns. */
    private final SequencedSet<Client> readyClients = new LinkedHashSet<>();

    private int uncommittedRequestCount;

    LeaseService(ReplicaContext context, PlanningService planning) {
        this.context = context;
        this.planning = planning;
        proposalPacer = new Pacer(context.node().loop(), Duration.ZERO, this::proposeBatches);
    }

    ConnectionHandler<LeaseProtocol.Request> acceptConnection(Connection<LeaseProtocol.Response> connection) {
        return new Client(connection);
    }

    /** Sends the messages that no edit waits for, unless a grant has carried them since. Each costs a worker a wake-up. */
    void sendDeferredProgress() {
        for (Session session : context.state().sessions.getSessions()) {
            for (Client client : getClients(session.getId())) {
                client.revokedTokens.clear();
                client.sendProgress();
            }
        }
    }

    void discardQueuedBatches() {
        readyClients.clear();
    }

    @Override
    public void onLeaseTransferred(long releasedToken, long grantedToken) {
        images.onLeaseTransferred(releasedToken, grantedToken);
    }

    @Override
    public void onOutboxExtended(Session session) {
        getClients(session.getId()).forEach(Client::sendUrgentProgress);
    }

    @Override
    public void onCommandApplied(LockCommand command) {
        if (command instanceof LockCommand.ApplyRequests requests) {
            uncommittedRequestCount -= requests.batch().tokens().length;
            images.onRequestsApplied(requests.batch());
            getClients(requests.sessionId()).forEach(Client::sendUrgentProgress);
            if (!readyClients.isEmpty()) {
                proposalPacer.requestRun();
            }
        }
    }

    private List<Client> getClients(SessionId sessionId) {
        return clientsBySession.getOrDefault(sessionId, List.of());
    }

    private void proposeBatches() {
        while (!readyClients.isEmpty() && uncommittedRequestCount < MAX_UNCOMMITTED_REQUESTS) {
            Client client = readyClients.removeFirst();
            RequestBatch batch = client.queuedBatches.removeFirst();
            if (!client.queuedBatches.isEmpty()) {
                readyClients.add(client);
            }
            Session session = requireNonNull(client.session);
            if (context.state().sessions.findSession(session.getId()).isPresent()) {
                uncommittedRequestCount += batch.tokens().length;
                context.proposeCommand(new LockCommand.ApplyRequests(session.getId(), batch));
                if (batch.tokens().length <= MAX_UNSAMPLED_REQUESTS || isSampleContended(session, batch)) {
                    sendEarlyRevocations(session, batch);
                }
            }
        }
    }

    /** Safe before the commit, because a holder may release at any time. The release follows {@code batch} in the log. */
    private void sendEarlyRevocations(Session requester, RequestBatch batch) {
        context.state().leases.prefetchLeases(batch.resourceIds());
        var resourceIdsByHolder = new LinkedHashMap<Session, LongArrayList>();
        for (int index = 0; index < batch.tokens().length; index++) {
            Session holder = findHolderToRevoke(requester, batch, index);
            if (holder != null) {
                resourceIdsByHolder
                        .computeIfAbsent(holder, _ -> new LongArrayList())
                        .add(batch.resourceIds()[index]);
            }
        }
        resourceIdsByHolder.forEach((holder, resourceIds) -> {
            long[] tokens = resourceIds
                    .longStream()
                    .map(context.state().leases::getToken)
                    .toArray();
            var revocations = new LeaseProtocol.EarlyRevocations(holder.getId(), resourceIds.toLongArray(), tokens);
            getClients(holder.getId()).forEach(client -> client.sendEarlyRevocations(holder, revocations));
        });
    }

    private boolean isSampleContended(Session requester, RequestBatch batch) {
        for (int index = 0; index < batch.tokens().length; index += SAMPLE_STRIDE) {
            if (findHolderToRevoke(requester, batch, index) != null) {
                return true;
            }
        }
        return false;
    }

    private @Nullable Session findHolderToRevoke(Session requester, RequestBatch batch, int index) {
        long resourceId = batch.resourceIds()[index];
        Session holder = batch.tokens()[index] == LeaseProtocol.ACQUIRE_TOKEN
                ? context.state().leases.findHolder(resourceId)
                : null;
        return holder == null || holder.equals(requester) || holder.contendedResources.contains(resourceId)
                ? null
                : holder;
    }

    private final class Client implements ConnectionHandler<LeaseProtocol.Request> {
        private final Connection<LeaseProtocol.Response> connection;
        private final Deque<RequestBatch> queuedBatches = new ArrayDeque<>();
        /** The tokens of recent early revocations, whose committed events tell the holder nothing new. */
        private final LongSet revokedTokens = new LongOpenHashSet();

        private @Nullable Session session;
        private long sentEventBatch;
        private long receivedRequestBatch;
        private long acknowledgedRequestBatch;

        Client(Connection<LeaseProtocol.Response> connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(LeaseProtocol.Request request) {
            switch (request) {
                case LeaseProtocol.Resume resume -> resumeSession(resume);
                case RequestBatch batch -> queueBatch(batch);
                case LeaseProtocol.RequestsWithImages requests -> {
                    requests.images().forEach(images::addImage);
                    queueBatch(requests.batch());
                }
                case LeaseProtocol.ReportLoad load ->
                    planning.recordInput(
                            new PlanInput.WorkerLoad(connection.getPeer(), load.report(), context.getMonotonicNanos()));
            }
        }

        @Override
        public void onWritable() {
            sendProgress();
        }

        @Override
        public void onClose() {
            detachSession();
        }

        private void resumeSession(LeaseProtocol.Resume resume) {
            detachSession();
            session = context.state()
                    .sessions
                    .findOwnSession(resume.sessionId(), connection.getPeer(), resume.processId())
                    .orElse(null);
            if (session != null
                    && (resume.receivedEventBatch() > session.outbox.getLastNumber()
                            || resume.appliedRequestBatch() > session.appliedRequestBatch)) {
                session = null;
                context.reportLostState(0);
            }
            if (session != null) {
                sentEventBatch = resume.receivedEventBatch();
                receivedRequestBatch = session.appliedRequestBatch;
                acknowledgedRequestBatch = 0;
                clientsBySession
                        .computeIfAbsent(resume.sessionId(), _ -> new ArrayList<>())
                        .add(this);
                sendProgress();
            }
        }

        private void detachSession() {
            queuedBatches.clear();
            readyClients.remove(this);
            if (session != null) {
                getClients(session.getId()).remove(this);
                clientsBySession.remove(session.getId(), List.of());
                session = null;
            }
        }

        private void queueBatch(RequestBatch batch) {
            if (session == null || batch.number() <= receivedRequestBatch) {
                return;
            }
            if (batch.number() != receivedRequestBatch + 1
                    || batch.number() > session.appliedRequestBatch + LeaseProtocol.MAX_UNAPPLIED_BATCHES) {
                LOGGER.warn(
                        "closing a connection whose request batch is outside the window: worker={} number={} receivedRequestBatch={} appliedRequestBatch={}",
                        connection.getPeer(),
                        batch.number(),
                        receivedRequestBatch,
                        session.appliedRequestBatch);
                connection.close();
                detachSession();
                return;
            }
            receivedRequestBatch++;
            queuedBatches.add(batch);
            readyClients.add(this);
            proposeBatches();
        }

        private void sendUrgentProgress() {
            if (session != null && isProgressUrgent(session)) {
                sendProgress();
            }
        }

        private boolean isProgressUrgent(Session current) {
            for (EventBatch events = current.outbox.findBatchAfter(sentEventBatch);
                    events != null;
                    events = current.outbox.findBatchAfter(events.number())) {
                for (long token : events.tokens()) {
                    if (!revokedTokens.contains(token)) {
                        return true;
                    }
                }
            }
            return current.appliedRequestBatch - acknowledgedRequestBatch >= MAX_UNACKNOWLEDGED_BATCHES;
        }

        /** Sends the unsent events, and after the last of them the number of the last applied request batch. */
        private void sendProgress() {
            if (session == null) {
                return;
            }
            for (EventBatch events = session.outbox.findBatchAfter(sentEventBatch);
                    events != null;
                    events = session.outbox.findBatchAfter(sentEventBatch)) {
                if (!connection.isWritable()) {
                    return;
                }
                sentEventBatch = events.number();
                connection.send(images.attachImages(events));
            }
            if (acknowledgedRequestBatch < session.appliedRequestBatch) {
                acknowledgedRequestBatch = session.appliedRequestBatch;
                connection.send(new LeaseProtocol.BatchApplied(session.getId(), acknowledgedRequestBatch));
            }
        }

        /** Sends nothing while events remain unsent, because the revocation must not precede its grant. */
        private void sendEarlyRevocations(Session holder, LeaseProtocol.EarlyRevocations revocations) {
            sendProgress();
            if (holder.outbox.findBatchAfter(sentEventBatch) == null) {
                revokedTokens.addAll(LongArrayList.wrap(revocations.tokens()));
                connection.send(revocations);
            }
        }
    }
}
