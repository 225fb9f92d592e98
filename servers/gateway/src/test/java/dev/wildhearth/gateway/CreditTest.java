package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.edit.PlayerRequest;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A client without the feature {@code CREDITS}, as of release 0.3.0. */
class CreditTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final FakeWorker worker = fixture.workers.getFirst();
    private long lastSequenceNumber;

    @Test
    void holdsEditsBeyondCreditAndSavesThemWithoutRetry() {
        TestClient client = overloadWorker("1");

        assertThat(countEditsThatReachWorker(client)).isBetween(1, 8);

        worker.replyDelay = Duration.ZERO;
        assertThat(client.waitForReplies((int) lastSequenceNumber)).allMatch(reply -> reply.endsWith("SAVED"));
        assertThat(client.received.hasEditCredit()).isFalse();
    }

    @Test
    void letsWorkerShedHeldEditsOnlyIfTheirWaitGrows() {
        TestClient client = fixture.logIn("1");
        worker.replyDelay = Duration.ofMillis(600);
        sendEdits(client, 30, 100);
        assertThat(worker.receivedEdits).noneMatch(edit -> edit.pace() == PlayerRequest.Pace.OVERDUE);

        sendEdits(client, 120, 20);
        fixture.runMillis(3000);

        assertThat(worker.receivedEdits).anyMatch(edit -> edit.pace() == PlayerRequest.Pace.OVERDUE);
    }

    @Test
    void letsWorkerShedNothingOfOneBurst() {
        TestClient client = fixture.logIn("1");
        worker.replyDelay = Duration.ofMillis(600);

        sendEdits(client, 100, 0);
        client.waitForReplies(100);

        assertThat(worker.receivedEdits).noneMatch(edit -> edit.pace() == PlayerRequest.Pace.OVERDUE);
    }

    @Test
    void raisesLimitAfterOverload() {
        TestClient client = overloadWorker("1");
        worker.replyDelay = Duration.ZERO;
        sendEdits(client, 128, 0);
        client.waitForReplies((int) lastSequenceNumber);

        assertThat(countEditsThatReachWorker(client)).isEqualTo(64);
    }

    @Test
    void exemptsAdministrator() {
        assertThat(countEditsThatReachWorker(overloadWorker("1 admin"))).isEqualTo(64);
    }

    private TestClient overloadWorker(String token) {
        TestClient client = fixture.logIn(token);
        worker.replyDelay = Duration.ofMillis(700);
        sendEdits(client, 70, 100);
        client.waitForReplies((int) lastSequenceNumber);
        return client;
    }

    private void sendEdits(TestClient client, int editCount, long intervalMillis) {
        for (int index = 0; index < editCount; index++) {
            client.sendEdit(++lastSequenceNumber, SPAWN);
            fixture.runMillis(intervalMillis);
        }
    }

    /** Sends 64 edits while the worker answers none. */
    private int countEditsThatReachWorker(TestClient client) {
        worker.node.pause();
        worker.receivedEdits.clear();
        LongStream.range(0, 64).forEach(_ -> client.sendEdit(++lastSequenceNumber, SPAWN));
        fixture.runMillis(1000);
        worker.node.resume();
        fixture.runMillis(1);
        return worker.receivedEdits.size();
    }
}
