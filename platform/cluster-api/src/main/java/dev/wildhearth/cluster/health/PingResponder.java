package dev.wildhearth.cluster.health;

import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Server;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Answers the lock replicas' pings with what only this node can measure, and receives the leader's verdicts. */
final class PingResponder {
    /** The lag that a timer shows is up to this much shorter than the stall. */
    private static final Duration TIMER_PERIOD = Duration.ofMillis(25);

    private final NodeContext context;
    private final Server server;
    private final List<Observer> observers = new ArrayList<>();
    private long lastTimerNanos;

    PingResponder(NodeContext context, Server server) {
        this.context = context;
        this.server = server;
        lastTimerNanos = context.loop().getMonotonicNanos();
        context.loop().scheduleRepeating(TIMER_PERIOD, this::measureLag);
    }

    ConnectionHandler<HealthProtocols.Request> acceptConnection(Connection<HealthProtocols.Pong> connection) {
        observers.add(new Observer(connection));
        return observers.getLast();
    }

    private void measureLag() {
        long nowNanos = context.loop().getMonotonicNanos();
        long lagNanos = nowNanos - lastTimerNanos - TIMER_PERIOD.toNanos();
        lastTimerNanos = nowNanos;
        observers.forEach(observer -> observer.maxLagNanos = Math.max(observer.maxLagNanos, lagNanos));
    }

    private final class Observer implements ConnectionHandler<HealthProtocols.Request> {
        private final Connection<HealthProtocols.Pong> connection;

        /** Since the last answer. */
        private long maxLagNanos;

        Observer(Connection<HealthProtocols.Pong> connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(HealthProtocols.Request request) {
            switch (request) {
                case HealthProtocols.Ping _ -> {
                    connection.send(new HealthProtocols.Pong(
                            TimeUnit.NANOSECONDS.toMicros(maxLagNanos),
                            TimeUnit.MICROSECONDS.convert(server.getOldestWriteAge()),
                            server.getPlayerCount()));
                    maxLagNanos = 0;
                }
                case HealthProtocols.Verdicts(var verdicts) ->
                    context.slowNodes().replaceVerdicts(verdicts);
            }
        }

        @Override
        public void onClose() {
            observers.remove(this);
        }
    }
}
