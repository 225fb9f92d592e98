package dev.wildhearth.gateway.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnauthenticatedConnectionsTest {
    private static final int CAPACITY = 8;

    private final List<String> closedNames = new ArrayList<>();
    private long nowNanos;
    private final UnauthenticatedConnections connections = new UnauthenticatedConnections(
            (long) CAPACITY * UnauthenticatedConnections.BASE_COST_BYTES, () -> nowNanos);

    @Test
    void closesConnectionsOfLargestSourceOnly() {
        addConnection("player", 0);
        IntStream.range(0, 100).forEach(index -> addConnection("flood", index));
        addConnection("player", 1);

        assertThat(closedNames).hasSize(102 - CAPACITY).allMatch(name -> name.startsWith("flood"));
    }

    @Test
    void closesLargeThenSlowThenNewestConnectionOfOneSource() {
        addConnection("proxy", 0);
        nowNanos = UnauthenticatedConnections.SLOW_AGE_NANOS;
        addConnection("proxy", 1).addInput(48 << 10);

        IntStream.rangeClosed(2, CAPACITY + 2).forEach(index -> addConnection("proxy", index));

        assertThat(closedNames).containsExactly("proxy-1", "proxy-0", "proxy-10");
    }

    @Test
    void keepsStartedHandshakesOfMassReconnectFromManyAddresses() {
        IntStream.range(1, CAPACITY)
                .forEach(index -> addConnection("early" + index, 0).addInput(2000));

        IntStream.range(0, 100).forEach(index -> addConnection("late" + index, 0));

        assertThat(closedNames).hasSize(100).allMatch(name -> name.startsWith("late"));
        nowNanos = UnauthenticatedConnections.SLOW_AGE_NANOS;
        addConnection("last", 0);
        assertThat(closedNames).hasSize(101).endsWith("early1-0");
    }

    @Test
    void countsNothingOfAuthenticatedConnections() {
        for (int index = 0; index < 100; index++) {
            UnauthenticatedConnections.Reservation reservation = addConnection("proxy", index);
            reservation.addInput(10_000);
            reservation.release();
            reservation.addInput(1 << 20);
            reservation.release();
        }
        IntStream.rangeClosed(0, CAPACITY).forEach(index -> addConnection("flood", index));

        assertThat(closedNames).containsExactly("flood-" + CAPACITY);
    }

    private UnauthenticatedConnections.Reservation addConnection(String source, int index) {
        return connections.addConnection(source, () -> closedNames.add(source + "-" + index));
    }
}
