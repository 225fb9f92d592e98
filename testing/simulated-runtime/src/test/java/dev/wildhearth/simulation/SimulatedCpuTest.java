package dev.wildhearth.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SimulatedCpuTest {
    private static final long MILLISECOND_NANOS = 1_000_000;
    private static final Protocol<String, String> PROTOCOL =
            Protocol.of("test", 1, String.class, String.class, Role.WORKER);

    private record Receiver(Consumer<String> consumer) implements ConnectionHandler<String> {
        @Override
        public void onMessage(String message) {
            consumer.accept(message);
        }

        @Override
        public void onClose() {}
    }

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode node = simulation.addNode(new NodeId(Role.WORKER, 0));
    private final NodeContext context = node.start();
    private final EventLoop loop = context.loop();
    private final List<String> events = new ArrayList<>();

    @Test
    void queuesCallbacksInTheOrderOfTheirDueTimes() {
        node.setCpuCosts(new CpuCosts(10 * MILLISECOND_NANOS, 0, 0, 0));
        loop.execute(() -> loop.execute(() -> recordEvent("task")));
        loop.schedule(Duration.ofMillis(12), () -> recordEvent("second"));
        loop.schedule(Duration.ofMillis(2), () -> recordEvent("first"));

        simulation.runFor(Duration.ofSeconds(1));

        assertThat(events).containsExactly("first@10", "task@20", "second@30");
        assertThat(node.getBusyNanos()).isEqualTo(40 * MILLISECOND_NANOS);
    }

    @Test
    void advancesTheClockWithinACallback() {
        node.setCpuCosts(new CpuCosts(0, 0, 0, MILLISECOND_NANOS));
        long startNanos = loop.getMonotonicNanos();
        loop.execute(() -> {
            for (int readCount = 1; readCount <= 3; readCount++) {
                assertThat(loop.getMonotonicNanos() - startNanos).isEqualTo(readCount * MILLISECOND_NANOS);
            }
            loop.schedule(Duration.ofMillis(30), () -> recordEvent("timer"));
        });

        simulation.runFor(Duration.ofSeconds(1));

        assertThat(events).containsExactly("timer@33");
    }

    @Test
    void chargesMessagesAtBothEndsAndQueuesATimerBehindThem() {
        simulation.getNetwork().setDelay(Duration.ZERO, Duration.ZERO);
        SimulatedNode server = simulation.addNode(new NodeId(Role.LOCK, 0));
        NodeContext serverContext = server.start();
        serverContext.network().listen(PROTOCOL, _ -> new Receiver(this::recordEvent));
        Connection<String> connection = context.network().connect(server.getId(), PROTOCOL, new Receiver(_ -> {}));
        simulation.runFor(Duration.ofMillis(100));
        node.setCpuCosts(new CpuCosts(0, MILLISECOND_NANOS, 0, 0));
        // Each message has 2 bytes.
        server.setCpuCosts(new CpuCosts(0, 0, 5 * MILLISECOND_NANOS, 0));

        loop.execute(() -> List.of("a", "b", "c").forEach(connection::send));
        serverContext.loop().schedule(Duration.ofMillis(5), () -> recordEvent("timer"));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(events).containsExactly("a@101", "b@111", "c@121", "timer@131");
    }

    @Test
    void holdsWaitingCallbacksInAPauseAndDropsThemInACrash() {
        node.setCpuCosts(new CpuCosts(10 * MILLISECOND_NANOS, 0, 0, 0));
        List.of("a", "b", "c").forEach(name -> loop.execute(() -> recordEvent(name)));
        simulation.runFor(Duration.ofMillis(5));
        node.pause();
        simulation.runFor(Duration.ofMillis(95));
        node.resume();
        simulation.runFor(Duration.ofMillis(5));
        node.crash();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(events).containsExactly("a@0", "b@100");
    }

    private void recordEvent(String name) {
        events.add(name + "@" + simulation.getNowNanos() / MILLISECOND_NANOS);
    }
}
