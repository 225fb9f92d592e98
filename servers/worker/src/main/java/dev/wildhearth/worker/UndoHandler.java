package dev.wildhearth.worker;

import dev.wildhearth.cluster.edit.UndoProtocol;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import java.util.Optional;
import java.util.function.Supplier;

/** Admits one administrator's undo requests to the current session. */
record UndoHandler(Connection<UndoProtocol.Reply> connection, Supplier<Optional<WorkerSession>> servingSession)
        implements ConnectionHandler<UndoProtocol.Request> {
    @Override
    public void onMessage(UndoProtocol.Request request) {
        servingSession
                .get()
                .ifPresentOrElse(
                        session -> session.admitUndoRequest(request, connection::send),
                        () -> connection.send(new UndoProtocol.Retry("worker has no session")));
    }

    @Override
    public void onClose() {
        // An admitted step still runs, and the next command reads its result from the journal.
    }
}
