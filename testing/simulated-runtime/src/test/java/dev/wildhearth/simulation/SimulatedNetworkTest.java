package dev.wildhearth.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Idempotent;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
    record Message(int value, byte[] padding) implements Idempotent {}

    private static final class Recorder implements ConnectionHandler<Message> {
        final List<Integer> values = new ArrayList<>();
        boolean isClosed;
        int writableCount;

        @Override
        public void onMessage(Message message) {
            values.add(message.value());
        }

        @Override
        public void onClose() {
            isClosed = true;
        }

        @Override
        public void onWritable() {
            writableCount++;
        }
    }

    private static final Protocol<Message, Message> PROTOCOL =
            Protocol.of("test", 1, Message.class, Message.class, Role.WORKER);
    private static final NodeId CLIENT_ID = new NodeId(Role.WORKER, 0);
    private static final NodeId SERVER_ID = new NodeId(Role.LOCK, 0);
    private static final Duration ONE_SECOND = Duration.ofSeconds(1);

    private static final class Fixture {
        final Simulation simulation;
        final Recorder server = new Recorder();
        final Recorder client = new Recorder();
        final Connection<Message> connection;

        Fixture(long seed) {
            simulation = new Simulation(seed);
            simulation.addNode(SERVER_ID).start().network().listen(PROTOCOL, _ -> server);
            connection = simulation.addNode(CLIENT_ID).start().network().connect(SERVER_ID, PROTOCOL, client);
            simulation.runFor(ONE_SECOND);
        }

        void sendMessages(int count, int paddingBytes) {
            IntStream.range(0, count).forEach(value -> connection.send(new Message(value, new byte[paddingBytes])));
        }
    }

    private final Fixture fixture = new Fixture(1);
    private final Simulation simulation = fixture.simulation;

    @Test
    void holdsMessagesDuringShortPartition() {
        simulation.getNetwork().blockLink(CLIENT_ID, SERVER_ID);
        fixture.sendMessages(3, 0);
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(fixture.server.values).isEmpty();

        simulation.getNetwork().heal();
        simulation.runFor(ONE_SECOND);
        assertThat(fixture.server.values).containsExactly(0, 1, 2);
    }

    @Test
    void reportsCrashImmediately() {
        simulation.getNode(SERVER_ID).crash();
        simulation.runFor(Duration.ofMillis(2));
        assertThat(fixture.client.isClosed).isTrue();
        assertThat(fixture.server.isClosed).isFalse();
    }

    @Test
    void reportsPowerLossAfterKeepaliveTimeout() {
        simulation.getNode(SERVER_ID).losePower();
        simulation.runFor(Duration.ofSeconds(4));
        assertThat(fixture.client.isClosed).isFalse();
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(fixture.client.isClosed).isTrue();
    }

    @Test
    void defersInputWhilePaused() {
        simulation.getNode(SERVER_ID).pause();
        fixture.sendMessages(3, 0);
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(fixture.server.values).isEmpty();

        simulation.getNode(SERVER_ID).resume();
        simulation.runFor(ONE_SECOND);
        assertThat(fixture.server.values).containsExactly(0, 1, 2);
    }

    @Test
    void deliversPrefixAfterReset() {
        fixture.sendMessages(1000, 0);
        simulation.getNetwork().resetConnections(CLIENT_ID);
        simulation.waitUntil(() -> fixture.server.isClosed && fixture.client.isClosed, ONE_SECOND);

        List<Integer> values = fixture.server.values;
        assertThat(values)
                .hasSizeLessThan(1000)
                .isEqualTo(IntStream.range(0, values.size()).boxed().toList());
    }

    @Test
    void duplicatesIdempotentMessages() {
        simulation.getNetwork().setDuplicationProbability(1);
        fixture.sendMessages(2, 0);
        simulation.runFor(ONE_SECOND);
        assertThat(fixture.server.values).containsExactly(0, 0, 1, 1);
    }

    @Test
    void reportsWritabilityAfterQueueDrains() {
        fixture.sendMessages(3, 1 << 20);
        assertThat(fixture.connection.isWritable()).isFalse();
        simulation.runFor(ONE_SECOND);
        assertThat(fixture.client.writableCount).isEqualTo(1);
    }

    @Test
    void refusesUnlistedRole() {
        var recorder = new Recorder();
        simulation.addNode(new NodeId(Role.GATEWAY, 0)).start().network().connect(SERVER_ID, PROTOCOL, recorder);
        simulation.runFor(ONE_SECOND);
        assertThat(recorder.isClosed).isTrue();
    }

    @Test
    void derivesTraceHashFromSeed() {
        assertThat(computeTraceHash(7)).isEqualTo(computeTraceHash(7)).isNotEqualTo(computeTraceHash(8));
    }

    private static long computeTraceHash(long seed) {
        var seededFixture = new Fixture(seed);
        seededFixture.sendMessages(100, 0);
        seededFixture.simulation.runFor(ONE_SECOND);
        return seededFixture.simulation.getTraceHash();
    }
}
