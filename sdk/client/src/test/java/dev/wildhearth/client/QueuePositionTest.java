package dev.wildhearth.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.FakeNetwork.FakeConnection;
import dev.wildhearth.protocol.ServerFrame;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A waiting client ends at the best position that it holds, after few attempts. */
class QueuePositionTest {
    private static final int UNREACHABLE = 0;
    private static final int MAX_ATTEMPT_COUNT = 4;

    private final FakeNetwork network = new FakeNetwork();
    private FakeConnection connection;

    @BeforeEach
    void joinQueue() {
        ClientSettings settings = ClientSettings.DEFAULTS.withInitialGatewayIndex(0);
        new WildhearthClient(network, network, new SplittableRandom(1), () -> "token", settings).start();
        connection = network.waitForConnection();
        answerAttempts(_ -> 30);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
    void returnsToItsGatewayAfterOutage(int failureCount) {
        failAttempts(failureCount);

        assertThat(answerAttempts(gatewayIndex -> gatewayIndex == 0 ? 30 : 200)).isZero();
    }

    @Test
    void returnsToItsGatewayIfLoginTimesOutAfterAdmission() {
        connection.deliverFrame(ServerFrame.newBuilder().setIsReady(true));
        connection = network.waitForConnection();

        assertThat(answerAttempts(gatewayIndex -> gatewayIndex == 0 ? 1 : 200)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {UNREACHABLE, 500})
    void settlesAtOtherGatewayIfItsOwnHasLostThePosition(int ownPosition) {
        failAttempts(2);
        int otherIndex = connection.gatewayIndex;

        assertThat(answerAttempts(gatewayIndex -> gatewayIndex == 0 ? ownPosition : 200))
                .isEqualTo(otherIndex);
    }

    @Test
    void staysAtGatewayWithBetterPosition() {
        failAttempts(2);
        int otherIndex = connection.gatewayIndex;

        assertThat(answerAttempts(_ -> 20)).isEqualTo(otherIndex);
    }

    @Test
    void settlesAlthoughEveryReportIsWorse() {
        failAttempts(2);

        answerAttempts(_ -> 100 * network.connections.size());

        assertThat(connection.isClosed).isFalse();
    }

    private void failAttempts(int failureCount) {
        for (int index = 0; index < failureCount; index++) {
            connection.handler.onClose("refused");
            connection = network.waitForConnection();
        }
    }

    /** Returns the index of the gateway at which the client stays. */
    private int answerAttempts(IntUnaryOperator positionByGateway) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            int position = positionByGateway.applyAsInt(connection.gatewayIndex);
            if (position == UNREACHABLE) {
                connection.handler.onClose("refused");
            } else {
                connection.handler.onOpen();
                connection.deliverFrame(ServerFrame.newBuilder().setQueuePosition(position));
                if (!connection.isClosed) {
                    return connection.gatewayIndex;
                }
            }
            connection = network.waitForConnection();
        }
        throw new AssertionError("the client keeps changing gateways: attemptCount=" + MAX_ATTEMPT_COUNT);
    }
}
