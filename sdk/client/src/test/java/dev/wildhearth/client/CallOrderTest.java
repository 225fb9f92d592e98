package dev.wildhearth.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.FakeNetwork.FakeConnection;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.protocol.limit.RequestLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The calls of one thread take effect in their order, whether or not they are thread-safe. */
class CallOrderTest {
    /** An edit or query, and the player's x coordinate at that time. */
    private record Request(int id, int x) {}

    private final List<Request> submittedEdits = new ArrayList<>();
    private final List<Request> submittedQueries = new ArrayList<>();
    private final List<Request> receivedEdits = new ArrayList<>();
    private final List<Request> receivedQueries = new ArrayList<>();
    private FakeNetwork network;
    private FakeConnection connection;
    private WildhearthClient client;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsEachRequestInOrderAndFromItsOwnPosition(boolean reportsCurrentThread) {
        for (long seed = 0; seed < 100; seed++) {
            logIn();
            network.reportsCurrentThread = reportsCurrentThread;
            makeRandomCalls(new SplittableRandom(seed));
            receiveRequests();

            assertThat(receivedEdits).as("edits: seed=%d", seed).isEqualTo(submittedEdits);
            assertThat(receivedQueries).as("queries: seed=%d", seed).isEqualTo(submittedQueries);
        }
    }

    @Test
    void keepsCallOfOtherThreadBehindItsEarlierTask() {
        logIn();

        CompletableFuture.runAsync(() -> {
                    network.execute(() -> client.moveTo(Actions.createPosition(5, 0, 0)));
                    var _ = client.submitAsync(createAction(1));
                })
                .join();
        receiveRequests();

        assertThat(receivedEdits).containsExactly(new Request(1, 5));
    }

    @Test
    void reportsRefusalAfterTheCallSoThatRetriesDoNotRecurse() {
        logIn();
        network.reportsCurrentThread = true;
        client.close();

        List<CompletableFuture<?>> results =
                List.of(client.submitAsync(createAction(1)), client.queryAsync(1, ByteString.EMPTY));

        assertThat(results).noneMatch(CompletableFuture::isDone);
        network.advanceTime(Duration.ZERO);
        assertThat(results).allMatch(CompletableFuture::isDone);
    }

    private void makeRandomCalls(SplittableRandom random) {
        submittedEdits.clear();
        submittedQueries.clear();
        int x = 0;
        for (int id = 1; id <= 20; id++) {
            switch (random.nextInt(6)) {
                case 0 -> {
                    client.submit(createAction(id), _ -> {});
                    submittedEdits.add(new Request(id, x));
                }
                case 1 -> {
                    var _ = client.submitAsync(createAction(id));
                    submittedEdits.add(new Request(id, x));
                }
                case 2 -> {
                    if (submittedQueries.size() < RequestLimits.MAX_OUTSTANDING_QUERIES) {
                        var _ = client.queryAsync(id, ByteString.EMPTY);
                        submittedQueries.add(new Request(id, x));
                    }
                }
                case 3 -> network.advanceTime(Duration.ZERO);
                default -> client.moveTo(Actions.createPosition(++x, 0, 0));
            }
        }
    }

    private void receiveRequests() {
        network.advanceTime(Duration.ofMillis(100));
        receivedEdits.clear();
        receivedQueries.clear();
        int x = 0;
        for (ClientFrame frame : connection.frames) {
            x = frame.hasMove() ? frame.getMove().getX() : x;
            for (int index = 0; index < frame.getEditsCount(); index++) {
                receivedEdits.add(new Request(frame.getEdits(index).getActionId(), x));
            }
            for (int index = 0; index < frame.getQueriesCount(); index++) {
                receivedQueries.add(new Request(frame.getQueries(index).getQueryId(), x));
            }
        }
    }

    private static Action createAction(int actionId) {
        return new Action(actionId, ByteString.EMPTY, null);
    }

    private void logIn() {
        network = new FakeNetwork();
        client =
                new WildhearthClient(network, network, new SplittableRandom(1), () -> "token", ClientSettings.DEFAULTS);
        client.start();
        connection = network.waitForConnection();
        connection.handler.onOpen();
        connection.deliverFrame(ServerFrame.newBuilder()
                .setWelcome(Welcome.newBuilder()
                        .setPlayerId(1)
                        .setWorldSideChunks(16)
                        .addFeatures(Feature.QUERIES)
                        .setMaxOutstandingEdits(128)));
    }
}
