package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.edit.PlayerRequest;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A client without the feature {@code CREDITS}, as of release 0.3.0, on a worker that reports a standing queue. */
class CreditTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final FakeWorker worker = fixture.workers.getFirst();
    private long lastSequenceNumber;

    @Test
    void holdsEditsBeyondCreditAndSavesThemWithoutRetry() {
        TestClient client = overloadWorker("1");

        assertThat(countEditsThatReachWorker(client)).isBetween(1, 8);

        assertThat(client.waitForReplies((int) lastSequenceNumber)).allMatch(reply -> reply.endsWith("SAVED"));
        assertThat(client.received.hasEditCredit()).isFalse();
        assertThat(worker.receivedEdits)
                .as("a worker may shed the held edits")
                .anyMatch(edit -> edit.pace() == PlayerRequest.Pace.OVERDUE);
    }

    @Test
    void endsLimitAfterOverload() {
        TestClient client = overloadWorker("1");
        worker.queueDelayMicros = 0;
        sendEditsSlowly(client, 20);

        assertThat(countEditsThatReachWorker(client)).isEqualTo(64);
    }

    @Test
    void exemptsAdministrator() {
        assertThat(countEditsThatReachWorker(overloadWorker("1 admin"))).isEqualTo(64);
    }

    private TestClient overloadWorker(String token) {
        TestClient client = fixture.logIn(token);
        worker.queueDelayMicros = 400_000;
        sendEditsSlowly(client, 70);
        return client;
    }

    private void sendEditsSlowly(TestClient client, int editCount) {
        for (int index = 0; index < editCount; index++) {
            client.sendEdit(++lastSequenceNumber, SPAWN);
            fixture.runMillis(100);
        }
    }

    /** Sends 64 edits while the worker answers none. */
    private int countEditsThatReachWorker(TestClient client) {
        worker.node.pause();
        worker.receivedEdits.clear();
        LongStream.range(0, 64).forEach(_ -> client.sendEdit(++lastSequenceNumber, SPAWN));
        fixture.runMillis(400);
        worker.node.resume();
        fixture.runMillis(1);
        return worker.receivedEdits.size();
    }
}
