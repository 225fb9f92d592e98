package dev.wildhearth.bench.bot;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.bench.Scenarios;
import dev.wildhearth.bench.layout.WorldLayout;
import dev.wildhearth.bench.model.Player;
import dev.wildhearth.bench.model.Population;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.client.Transport;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.ServerFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BotTransportTest {
    private static final ServerFrame FRAME = ServerFrame.newBuilder()
            .setCursor(ByteString.copyFrom(new byte[5997]))
            .build();

    private final List<Long> eventMillis = new ArrayList<>();
    private final FakeSocket socket = new FakeSocket();
    private final ManualClock clock = new ManualClock();
    private final BotScheduler scheduler = new BotScheduler(clock, new ShardId(0, 1), failure -> {
        throw failure;
    });

    @Test
    void downlinkSerializesFramesAndQueuesOneSecond() {
        Scenario scenario = Scenarios.createScenario(
                "groups: {first: {player_count: 1, placement: {region: town}, client: {downlink_bytes_per_s: 10000}}}");
        Player player = new Population(scenario, WorldLayout.computeForBots(scenario))
                .getPlayers()
                .getFirst();
        new BotTransport(socket, scheduler, new ReceivedFrame(), player, new SplittableRandom(1))
                .connect(0, new EventRecorder());

        socket.handler.onFrame(FRAME, FRAME.getSerializedSize());
        assertThat(socket.isReading).isTrue();
        socket.handler.onFrame(FRAME, FRAME.getSerializedSize());
        advanceTo(199);
        assertThat(socket.isReading).isFalse();
        advanceTo(200);
        assertThat(socket.isReading).isTrue();
        socket.handler.onClose("closed");
        advanceTo(2000);

        assertThat(eventMillis).containsExactly(600L, 1200L, 1200L);
    }

    private void advanceTo(long endMillis) {
        while (clock.millis < endMillis) {
            clock.millis++;
            scheduler.runDueTasks();
        }
    }

    private static final class FakeSocket implements Transport, Transport.Connection {
        Transport.Handler handler;
        boolean isReading = true;

        @Override
        public int getGatewayCount() {
            return 1;
        }

        @Override
        public Transport.Connection connect(int gatewayIndex, Transport.Handler newHandler) {
            handler = newHandler;
            return this;
        }

        @Override
        public void send(ClientFrame frame) {}

        @Override
        public void setReading(boolean newIsReading) {
            isReading = newIsReading;
        }

        @Override
        public void close() {}
    }

    private final class EventRecorder implements Transport.Handler {
        @Override
        public void onOpen() {}

        @Override
        public void onFrame(ServerFrame frame, int frameBytes) {
            eventMillis.add(clock.millis);
        }

        @Override
        public void onClose(String reason) {
            eventMillis.add(clock.millis);
        }
    }
}
