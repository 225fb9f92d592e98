package dev.wildhearth.simulator.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.edit.MessageProtocol;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.worker.context.MessagePublisher;
import dev.wildhearth.world.Audience;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.TransientMessage;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MessagePacingTest {
    private static final Duration PUBLICATION_INTERVAL = Duration.ofMillis(5);
    private static final List<TransientMessage> MESSAGES =
            List.of(new TransientMessage(Audience.ofPlayer(1), "chat", new byte[1]));

    private int batchCount;
    private int publicationCount;

    @ParameterizedTest(name = "workerCount={0}")
    @CsvSource({"2, 200", "10, 1000", "60, 1000"})
    void gatewayReceivesAllMessagesInAtMostOneThousandBatchesPerSecond(int workerCount, int expectedBatchesPerSecond) {
        var simulation = new Simulation(1);
        simulation
                .addNode(new NodeId(Role.GATEWAY, 0))
                .start()
                .network()
                .listen(MessageProtocol.PROTOCOL, _ -> new BatchCounter());
        List<SimulatedNode> workers = IntStream.range(0, workerCount)
                .mapToObj(index -> simulation.addNode(new NodeId(Role.WORKER, index)))
                .toList();
        for (SimulatedNode worker : workers) {
            NodeContext context = worker.start();
            var publisher = new MessagePublisher(context);
            context.loop()
                    .scheduleRepeating(
                            PUBLICATION_INTERVAL, () -> publisher.publishMessages(ResourceId.ofPlayer(1), 1, MESSAGES));
        }

        simulation.runFor(Duration.ofSeconds(10));

        assertThat(batchCount / 10.0).isBetween(0.95 * expectedBatchesPerSecond, 1.01 * expectedBatchesPerSecond);
        assertThat(publicationCount / 10.0).isGreaterThan(0.98 * workerCount * 1000 / PUBLICATION_INTERVAL.toMillis());
    }

    private final class BatchCounter implements ConnectionHandler<MessageProtocol.Publications> {
        @Override
        public void onMessage(MessageProtocol.Publications batch) {
            batchCount++;
            publicationCount += batch.publications().size();
        }

        @Override
        public void onClose() {}
    }
}
