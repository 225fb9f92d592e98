package dev.wildhearth.worker;

import dev.wildhearth.cluster.edit.UndoProtocol;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.world.undo.UndoStep;
import java.util.Optional;
import java.util.function.Supplier;

/** Admits one administrator's undo steps to the current session. */
record UndoHandler(Connection<UndoProtocol.Reply> connection, Supplier<Optional<WorkerSession>> servingSession)
        implements ConnectionHandler<UndoStep> {
    @Override
    public void onMessage(UndoStep step) {
        servingSession
                .get()
                .ifPresentOrElse(
                        session -> session.admitUndoStep(step, connection::send),
                        () -> connection.send(new UndoProtocol.Retry("worker has no session")));
    }

    @Override
    public void onClose() {
        // An admitted step still runs, and the next command reads its result from the journal.
    }
}
