package dev.wildhearth.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.Outcome;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class CallbackIsolationTest {
    private final FakeNetwork network = new FakeNetwork();
    private final List<ServerFrame> frames = new ArrayList<>();
    private final List<EditResult> results = new ArrayList<>();

    @Test
    void deliversEveryFrameAndResultAlthoughAllCallbacksThrow() {
        ClientListener failingListener = (ClientListener) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ClientListener.class}, (_, method, _) -> {
                    throw new NoClassDefFoundError(method.getName());
                });
        WildhearthClient client = startClient(() -> "token", failingListener);
        FakeNetwork.FakeConnection connection = network.waitForConnection();
        connection.handler.onOpen();
        for (int count = 0; count < 4; count++) {
            client.submit(Actions.craftItems("planks", 1), result -> {
                results.add(result);
                throw new IllegalStateException("callback failed");
            });
        }

        connection.deliverFrame(
                ServerFrame.newBuilder().setWelcome(Welcome.newBuilder().setMaxOutstandingEdits(1)));
        connection.deliverFrame(ServerFrame.newBuilder()
                .addEditReplies(EditReply.newBuilder().setSequenceNumber(1).setOutcome(Outcome.SAVED)));
        assertThat(connection.isClosed).isFalse();
        client.close();

        assertThat(frames).hasSize(2);
        assertThat(results)
                .map(result -> result.status().name())
                .containsExactly("SAVED", "UNKNOWN", "NOT_SENT", "NOT_SENT");
        assertThat(network.callbackFailures).anyMatch(failure -> failure instanceof IllegalStateException);
    }

    @Test
    void connectsAgainAfterTokenSupplierThrows() {
        Iterator<String> tokens = Arrays.asList(null, "token").iterator();
        startClient(() -> Optional.ofNullable(tokens.next()).orElseThrow(), new ClientListener() {});

        network.waitForConnection().handler.onOpen();
        network.waitForConnection().handler.onOpen();

        assertThat(network.connections.getLast().frames.getFirst().getHello().getToken())
                .isEqualTo("token");
        assertThat(network.callbackFailures).hasSize(1);
    }

    private WildhearthClient startClient(Supplier<String> tokenSupplier, ClientListener firstListener) {
        var client = new WildhearthClient(
                network,
                network,
                new SplittableRandom(1),
                tokenSupplier,
                ClientSettings.DEFAULTS,
                firstListener,
                new ClientListener() {
                    @Override
                    public void onFrame(ServerFrame frame, int frameBytes) {
                        frames.add(frame);
                    }
                });
        client.start();
        return client;
    }
}
