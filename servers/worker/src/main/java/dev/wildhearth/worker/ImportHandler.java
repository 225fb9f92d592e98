package dev.wildhearth.worker;

import dev.wildhearth.cluster.edit.ImportProtocol;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.world.imports.ChunkImport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Admits one administrator's chunks to the current session, and answers each request once all its chunks have ended. */
record ImportHandler(Connection<ImportProtocol.Reply> connection, Supplier<Optional<WorkerSession>> servingSession)
        implements ConnectionHandler<ImportProtocol.Request> {
    @Override
    public void onMessage(ImportProtocol.Request request) {
        WorkerSession session = servingSession.get().orElse(null);
        if (session == null) {
            connection.send(new ImportProtocol.Retry("worker has no session"));
            return;
        }
        var replies = new ArrayList<ImportProtocol.Reply>();
        for (ChunkImport chunk : request.chunks()) {
            session.admitImport(chunk, request.runId(), reply -> {
                replies.add(reply);
                if (replies.size() == request.chunks().size()) {
                    connection.send(mergeReplies(replies));
                }
            });
        }
    }

    @Override
    public void onClose() {
        // An admitted chunk is still imported, and the next request finds its receipt.
    }

    private static ImportProtocol.Reply mergeReplies(List<ImportProtocol.Reply> replies) {
        var receipts = new ArrayList<ChunkImport.Receipt>();
        for (ImportProtocol.Reply reply : replies) {
            if (!(reply instanceof ImportProtocol.Committed committed)) {
                return reply;
            }
            receipts.addAll(committed.receipts());
        }
        return new ImportProtocol.Committed(receipts);
    }
}
