package dev.wildhearth.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Outcome;
import dev.wildhearth.protocol.ServerFrame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the cases that the TypeScript SDK runs too. */
class ProtocolCasesTest {
    private final FakeNetwork network = new FakeNetwork();
    private final WildhearthClient client =
            new WildhearthClient(network, network, new SplittableRandom(1), () -> "token", ClientSettings.DEFAULTS);
    private final List<String> results = new ArrayList<>();

    static Stream<String> readCases() throws IOException {
        return Stream.of(Files.readString(Path.of("../protocol/src/test/client-cases.txt"))
                        .strip()
                        .split("\n\n", -1))
                .skip(1);
    }

    @ParameterizedTest
    @MethodSource("readCases")
    void passesCase(String text) {
        client.start();
        Stream.of(text.split("\n|; ", -1)).skip(1).forEach(step -> {
            List<String> words = List.of(step.split(" ", -1));
            runStep(words.getFirst(), words.subList(1, words.size()));
        });
    }

    private void runStep(String command, List<String> values) {
        IntUnaryOperator numbers = index -> Integer.parseInt(values.get(index));
        ServerFrame.Builder frame = ServerFrame.newBuilder();
        switch (command) {
            case "login" -> {
                network.waitForConnection().handler.onOpen();
                frame.getWelcomeBuilder()
                        .setPlayerId(7)
                        .setLastSequenceNumber(numbers.applyAsInt(0))
                        .setMaxOutstandingEdits(numbers.applyAsInt(1));
                if (values.size() > 2) {
                    frame.getWelcomeBuilder()
                            .getEditLimitBuilder()
                            .setPerSecond(1)
                            .setBurst(numbers.applyAsInt(2))
                            .setAvailable(numbers.applyAsInt(2));
                }
            }
            case "submit" -> {
                for (int index = 0; index < numbers.applyAsInt(0); index++) {
                    client.submit(
                            Actions.craftItems("planks", 1),
                            result -> results.add(result.status().name()));
                }
            }
            case "reply" ->
                frame.addEditRepliesBuilder()
                        .setSequenceNumber(numbers.applyAsInt(0))
                        .setOutcome(Outcome.valueOf(values.get(1)));
            case "disconnect" -> frame.getDisconnectBuilder().setCode(Disconnect.Code.valueOf(values.getFirst()));
            case "drop" -> network.connections.getLast().handler.onClose("dropped");
            case "wait" -> network.advanceTime(Duration.ofSeconds(numbers.applyAsInt(0)));
            case "request-token" -> frame.setNeedsToken(true);
            case "expect-token" ->
                assertThat(network.connections.getLast().frames.getLast().getToken())
                        .isEqualTo("token");
            case "expect-edits" ->
                assertThat(network.connections.getLast().takeSequenceNumbers())
                        .map(Object::toString)
                        .isEqualTo(values);
            case "expect-results" -> {
                network.advanceTime(Duration.ZERO);
                assertThat(results).isEqualTo(values);
            }
            default -> throw new IllegalArgumentException("unknown step: command=" + command);
        }
        if (frame.build().getSerializedSize() > 0) {
            network.connections.getLast().deliverFrame(frame);
        }
    }
}
