package dev.wildhearth.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Clients without {@code LOGIN_QUEUE} or views, which each make two edits a second once they have logged in. */
final class EditingCrowd {
    private static final Duration STEP = Duration.ofMillis(50);
    private static final int STEPS_PER_EDIT = 10;

    final List<TestClient> clients = new ArrayList<>();

    /** Returns the workers' time to reply, for a number of players who are online. */
    IntFunction<Duration> latencyModel = _ -> Duration.ofMillis(5);

    private final GatewayFixture fixture;
    private int stepCount;

    EditingCrowd(GatewayFixture fixture) {
        this.fixture = fixture;
        fixture.addClientLoop(0).scheduleRepeating(STEP, this::sendEdits);
    }

    /** Starts the logins of {@code count} further players, whose ids start at 1,000. */
    void addPlayers(int count, int gatewayIndex) {
        IntStream.range(0, count).forEach(_ -> {
            TestClient client = fixture.createClient(String.valueOf(1000 + clients.size()));
            client.hello.setOmitViews(true);
            clients.add(client.startLogin(gatewayIndex));
        });
    }

    int countOnlinePlayers() {
        return (int) clients.stream().filter(EditingCrowd::isOnline).count();
    }

    private static boolean isOnline(TestClient client) {
        return client.received.hasWelcome() && !client.isClosed;
    }

    private void sendEdits() {
        Duration latency = latencyModel.apply(countOnlinePlayers());
        fixture.workers.forEach(worker -> worker.replyDelay = latency);
        for (int index = stepCount++ % STEPS_PER_EDIT; index < clients.size(); index += STEPS_PER_EDIT) {
            TestClient client = clients.get(index);
            if (isOnline(client)) {
                long lastNumber = client.received.getWelcome().getLastSequenceNumber();
                client.sendEdit(lastNumber + client.received.getEditRepliesCount() + 1, GatewayFixture.SPAWN);
            }
        }
    }
}
