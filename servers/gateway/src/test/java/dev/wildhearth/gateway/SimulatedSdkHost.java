package dev.wildhearth.gateway;

import dev.wildhearth.client.Scheduler;
import dev.wildhearth.client.Transport;
import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;

/** The simulated machine on which one player's SDK runs. A subclass supplies its link to the fixture's gateways. */
abstract class SimulatedSdkHost implements Scheduler, Transport {
    final GatewayFixture fixture;
    final EventLoop loop;

    SimulatedSdkHost(GatewayFixture fixture, String token) {
        this.fixture = fixture;
        loop = fixture.addClientLoop(Integer.parseInt(token.split(" ", -1)[0]));
    }

    @Override
    public long getMonotonicNanos() {
        return loop.getMonotonicNanos();
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        loop.schedule(delay, task);
    }

    /** The listeners are checks, so their failure fails the test. */
    @Override
    public void reportCallbackFailure(Throwable failure) {
        execute(() -> {
            throw new AssertionError(failure.getMessage(), failure);
        });
    }

    @Override
    public int getGatewayCount() {
        return fixture.gateways.size();
    }
}
