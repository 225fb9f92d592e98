package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.LockAdminProtocol;
import dev.wildhearth.cluster.lock.LockAdminProtocol.Request;
import dev.wildhearth.cluster.lock.LockAdminProtocol.Response;
import dev.wildhearth.cluster.lock.LockAdminProtocol.SessionSummary;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.world.FencingToken;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Serves one connection of the {@link LockAdminProtocol}. Queries of replicated state are linearizable. */
record AdminHandler(
        ReplicaContext context, Supplier<Optional<LeadershipTerm>> currentTerm, Connection<Response> connection)
        implements ConnectionHandler<Request> {
    @Override
    public void onMessage(Request request) {
        switch (request) {
            case LockAdminProtocol.InspectLease inspect ->
                respondAsLeader(_ -> inspectLease(inspect.resourceId().value()));
            case LockAdminProtocol.InspectLeases inspect ->
                respondAsLeader(_ -> new LockAdminProtocol.LeaseList(inspect.resourceIds().stream()
                        .map(resourceId -> inspectLease(resourceId.value()))
                        .toList()));
            case LockAdminProtocol.ListSessions _ ->
                respondAsLeader(_ -> new LockAdminProtocol.SessionList(
                        summarizeSessions(context.state().sessions.getSessions())));
            case LockAdminProtocol.ListBusiestAreas list ->
                runAsLeader(term -> term.planning.requestBusiestAreas(list.limit(), connection::send));
            case LockAdminProtocol.ReadWorldTime _ ->
                respondAsLeader(term -> new LockAdminProtocol.WorldTime(term.worldClock.estimateMillis()));
            case LockAdminProtocol.ReadJournal read -> context.journal().readPage(read, connection::send);
        }
    }

    @Override
    public void onClose() {}

    private void respondAsLeader(Function<LeadershipTerm, Response> query) {
        runAsLeader(term -> connection.send(query.apply(term)));
    }

    private void runAsLeader(Consumer<LeadershipTerm> task) {
        currentTerm
                .get()
                .ifPresentOrElse(
                        term -> context.replica().confirmLeadership(() -> task.accept(term)),
                        () -> connection.send(new LockAdminProtocol.Refused("not the leader")));
    }

    private LockAdminProtocol.LeaseDetails inspectLease(long resourceId) {
        LeaseTable leases = context.state().leases;
        Optional<LockAdminProtocol.Holder> holder = Optional.ofNullable(leases.findHolder(resourceId))
                .map(session -> new LockAdminProtocol.Holder(
                        summarizeSession(session), new FencingToken(leases.getToken(resourceId))));
        return new LockAdminProtocol.LeaseDetails(holder, summarizeSessions(leases.getWaiters(resourceId)));
    }

    private static List<SessionSummary> summarizeSessions(Collection<Session> sessions) {
        return sessions.stream().map(AdminHandler::summarizeSession).toList();
    }

    private static SessionSummary summarizeSession(Session session) {
        return new SessionSummary(
                session.getId(),
                session.getWorker(),
                session.placement.isDraining(),
                session.leaseCount,
                session.waitCount);
    }
}
