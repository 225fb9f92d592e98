package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.placement.WorkerSession;
import dev.wildhearth.runtime.NodeId;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The open sessions, at most one per worker, in ascending order of id. */
final class SessionTable {
    record Image(long openedCount, List<Session.Image> sessions) {}

    private final int generation;
    private final Long2ObjectMap<Session> sessionsById = new Long2ObjectLinkedOpenHashMap<>();
    private long openedCount;

    SessionTable(int generation) {
        this.generation = generation;
    }

    boolean hasUnusedId() {
        return openedCount < SessionId.MAX_COUNTER;
    }

    Session openSession(LockCommand.OpenSession command) {
        SessionId sessionId = SessionId.of(generation, ++openedCount);
        var placement = new WorkerSession(sessionId, command.worker(), command.share(), command.isDraining());
        var session = new Session(placement, command.processId(), command.termMillis());
        sessionsById.put(sessionId.value(), session);
        return session;
    }

    void skipIds(long idCount) {
        openedCount = Math.min(openedCount + idCount, SessionId.MAX_COUNTER);
    }

    void removeSession(Session session) {
        sessionsById.remove(session.getId().value());
    }

    @Nullable
    Session findSession(long sessionId) {
        return sessionsById.get(sessionId);
    }

    Optional<Session> findSession(SessionId sessionId) {
        return Optional.ofNullable(findSession(sessionId.value()));
    }

    /** Returns the session {@code sessionId} only if it belongs to the given process. */
    Optional<Session> findOwnSession(SessionId sessionId, NodeId worker, long processId) {
        return findSession(sessionId)
                .filter(session ->
                        session.processId == processId && session.getWorker().equals(worker));
    }

    Optional<Session> findWorkerSession(NodeId worker) {
        return getSessions().stream()
                .filter(session -> session.getWorker().equals(worker))
                .findFirst();
    }

    Collection<Session> getSessions() {
        return sessionsById.values();
    }

    List<WorkerSession> getPlacements() {
        return getSessions().stream().map(session -> session.placement).toList();
    }

    /** Returns a value that is at least every id issued, also in earlier generations, and below every future id. */
    long getLastSessionId() {
        return SessionId.of(generation, 1).value() - 1 + openedCount;
    }

    long countLeases() {
        return getSessions().stream().mapToLong(session -> session.leaseCount).sum();
    }

    Image toImage() {
        return new Image(
                openedCount, getSessions().stream().map(Session::toImage).toList());
    }

    void restoreImage(Image image) {
        openedCount = image.openedCount();
        sessionsById.clear();
        image.sessions().stream()
                .map(Session::new)
                .forEach(session -> sessionsById.put(session.getId().value(), session));
    }
}
