package dev.wildhearth.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.placement.GatewayPlan;
import dev.wildhearth.cluster.placement.Shares;
import dev.wildhearth.gateway.admission.HandshakeLimit;
import dev.wildhearth.protocol.Feature;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Handshakes and online players share the simulated processors, so edits slow down with the rate of handshakes. */
class LoginWaveTest {
    private static final int CROWD_SIZE = 220;
    private static final Duration STEP = Duration.ofMillis(10);

    /** 1,500 a second use all the time that the crowd leaves. */
    private static final int MAX_HANDSHAKES_PER_STEP = 15;

    private static final Duration IDLE_LATENCY = Duration.ofMillis(5);

    private final GatewayFixture fixture = new GatewayFixture();
    private final EditingCrowd crowd = new EditingCrowd(fixture);
    private final HandshakeLimit limit = fixture.gateways.getFirst().getHandshakeLimit();
    private final ArrayDeque<TestClient> queuedClients = new ArrayDeque<>();
    private double handshakeUtilization;
    private Duration baseLatency = IDLE_LATENCY;

    @Test
    void keepsEditsFastDuringWaveAndAnswersEveryPlayer() {
        startCrowd();
        baseLatency = Duration.ofMillis(15);
        List<TestClient> wave = createClients(2000, 3000);

        enqueueClients(wave);
        for (int step = 0; step < 1000; step++) {
            fixture.runMillis(STEP.toMillis());
            assertThat(computeLatency()).isLessThan(Duration.ofMillis(200));
        }

        assertThat(wave).allMatch(client -> client.received.hasWelcome() || client.received.getQueuePosition() > 0);
    }

    @Test
    void raisesRateOfHandshakesThatDelayNoEdit() {
        startCrowd();
        crowd.latencyModel = _ -> IDLE_LATENCY;

        enqueueClients(createClients(2000, 3000));
        fixture.runMillis(4500);

        assertThat(queuedClients).isEmpty();
    }

    @Test
    void doesNotLimitBacklogWithManyPlayersWhoResume() {
        List<TestClient> resumingClients = createClients(2000, 750);
        resumingClients.forEach(client -> client.logIn(1).closeConnection());
        startCrowd();
        baseLatency = Duration.ofMillis(100);
        fixture.runMillis(1000);
        TestClient waitingClient = createClients(1, 1).getFirst().startLogin(0);
        fixture.waitUntil(() -> waitingClient.received.getQueuePosition() > 0);

        List<TestClient> newClients = createClients(3000, resumingClients.size());
        for (int index = 0; index < newClients.size(); index++) {
            enqueueClients(List.of(resumingClients.get(index), newClients.get(index)));
        }
        fixture.runMillis(1100);

        assertThat(queuedClients).isEmpty();
    }

    @Test
    void reservesFillingGatewayForPlayersOfOverloadedOne() {
        startCrowd();
        setOwnShare(Shares.FULL / 2);
        fixture.runMillis(200);

        TestClient client = createClients(1, 1).getFirst().startLogin(0);
        fixture.runMillis(2000);
        assertThat(client.received.getQueuePosition()).isEqualTo(1);

        setOwnShare(Shares.FULL);
        fixture.waitUntil(() -> client.received.getIsReady());
    }

    private void setOwnShare(int share) {
        var shares = List.of(
                new GatewayPlan.Share(GatewayFixture.getGatewayId(0), share, false, GatewayPlan.Capacity.AVAILABLE),
                new GatewayPlan.Share(
                        GatewayFixture.getGatewayId(1), Shares.FULL, false, GatewayPlan.Capacity.OVERLOADED));
        fixture.placement.setPlan(new GatewayPlan(List.of(), List.of(), shares));
    }

    private void startCrowd() {
        crowd.latencyModel = _ -> computeLatency();
        crowd.addPlayers(CROWD_SIZE, 0);
        fixture.runMillis(2000);
        fixture.addClientLoop(1).scheduleRepeating(STEP, this::runHandshakes);
    }

    private List<TestClient> createClients(int firstPlayerId, int count) {
        return IntStream.range(firstPlayerId, firstPlayerId + count)
                .mapToObj(playerId -> {
                    TestClient client = fixture.createClient(String.valueOf(playerId));
                    client.hello.setOmitViews(true).addFeatures(Feature.LOGIN_QUEUE);
                    return client;
                })
                .toList();
    }

    private void enqueueClients(List<TestClient> clients) {
        queuedClients.addAll(clients);
        limit.adjustQueuedCount(clients.size());
    }

    private void runHandshakes() {
        int count = 0;
        while (count < MAX_HANDSHAKES_PER_STEP
                && !queuedClients.isEmpty()
                && limit.tryStartHandshake(fixture.simulation.getNowNanos())) {
            limit.adjustQueuedCount(-1);
            queuedClients.removeFirst().startLogin(0);
            count++;
        }
        handshakeUtilization += ((double) count / MAX_HANDSHAKES_PER_STEP - handshakeUtilization) / 10;
    }

    /** That of an M/M/1 queue, up to a factor of 50. */
    private Duration computeLatency() {
        return Duration.ofNanos((long) (baseLatency.toNanos() / Math.max(0.02, 1 - handshakeUtilization)));
    }
}
