package dev.wildhearth.cluster.health;

import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Server;
import java.util.concurrent.TimeUnit;

/** Answers a lock replica's pings, and passes the leader's verdicts to this node. */
final class PingResponder implements ConnectionHandler<HealthProtocols.Request> {
    private final NodeContext context;
    private final Server server;
    private final Connection<HealthProtocols.Pong> connection;

    PingResponder(NodeContext context, Server server, Connection<HealthProtocols.Pong> connection) {
        this.context = context;
        this.server = server;
        this.connection = connection;
    }

    @Override
    public void onMessage(HealthProtocols.Request request) {
        switch (request) {
            case HealthProtocols.Ping _ ->
                connection.send(new HealthProtocols.Pong(TimeUnit.MICROSECONDS.convert(server.getOldestWriteAge())));
            case HealthProtocols.Verdicts(var verdicts) -> context.slowNodes().replaceVerdicts(verdicts);
        }
    }

    @Override
    public void onClose() {}
}
