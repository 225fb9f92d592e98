package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.TransferProtocol;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves one connection of the {@link TransferProtocol}. */
record TransferHandler(Supplier<@Nullable Leader> currentLeader, Connection<TransferProtocol.Response> connection)
        implements ConnectionHandler<TransferProtocol.Request> {
    @Override
    public void onMessage(TransferProtocol.Request request) {
        Leader leader = currentLeader.get();
        connection.send(new TransferProtocol.Response(
                leader == null ? Optional.empty() : leader.getTransfer().startAttemptTo(request.target())));
    }

    @Override
    public void onClose() {}
}
