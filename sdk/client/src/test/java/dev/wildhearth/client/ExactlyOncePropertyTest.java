package dev.wildhearth.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.FakeNetwork.FakeConnection;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.Outcome;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Runs a client against a gateway that loses edits and replies, answers RETRY and resets connections. */
class ExactlyOncePropertyTest {
    private static final int EDIT_COUNT = 200;
    private static final int WINDOW_SIZE = 8;
    private static final int MAX_STEP_COUNT = 100_000;

    private static final class FaultyGateway {
        /** Each edit's action id is its submission index. */
        final List<Integer> appliedEdits = new ArrayList<>();

        FakeConnection connection;

        void serveConnection(FakeConnection newestConnection, RandomGenerator random) {
            if (newestConnection.isClosed) {
                return;
            }
            if (!newestConnection.equals(connection)) {
                connection = newestConnection;
                connection.handler.onOpen();
                connection.deliverFrame(ServerFrame.newBuilder()
                        .setWelcome(Welcome.newBuilder()
                                .setLastSequenceNumber(appliedEdits.size())
                                .setMaxOutstandingEdits(WINDOW_SIZE)));
            }
            var frame = ServerFrame.newBuilder();
            for (Edit edit : connection.takeEdits()) {
                assertThat(edit.getSequenceNumber()).isGreaterThan(appliedEdits.size() - WINDOW_SIZE);
                if (edit.getSequenceNumber() == appliedEdits.size() + 1 && random.nextInt(10) > 0) {
                    appliedEdits.add(edit.getActionId());
                }
                if (random.nextInt(20) > 0) {
                    Outcome outcome = edit.getSequenceNumber() <= appliedEdits.size() ? Outcome.SAVED : Outcome.RETRY;
                    frame.addEditReplies(EditReply.newBuilder()
                            .setSequenceNumber(edit.getSequenceNumber())
                            .setOutcome(outcome));
                }
            }
            if (random.nextInt(50) == 0) {
                connection.handler.onClose("reset");
            }
            connection.deliverFrame(frame);
        }
    }

    @Property(tries = 200, seed = "1")
    void appliesEverySentEditOnceAndInOrder(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var network = new FakeNetwork();
        var gateway = new FaultyGateway();
        var client = new WildhearthClient(
                network,
                network,
                random,
                () -> "token",
                ClientSettings.DEFAULTS.withEditTimeout(Duration.ofSeconds(2)));
        var results = new TreeMap<Integer, EditResult>();
        client.start();

        for (int step = 0; step < EDIT_COUNT || (client.getPendingEditCount() > 0 && step < MAX_STEP_COUNT); step++) {
            int editIndex = step;
            if (editIndex < EDIT_COUNT) {
                client.submit(
                        new Action(editIndex, ByteString.EMPTY, null),
                        result -> assertThat(results.put(editIndex, result)).isNull());
            }
            network.advanceTime(Duration.ofMillis(50));
            gateway.serveConnection(network.connections.getLast(), random);
        }

        assertThat(client.getPendingEditCount()).isZero();
        assertThat(network.callbackFailures).isEmpty();
        assertThat(results).hasSize(EDIT_COUNT);
        results.values().removeIf(result -> result.status() == EditResult.Status.NOT_SENT);
        assertThat(gateway.appliedEdits).isNotEmpty().containsExactlyElementsOf(results.keySet());
    }
}
