package dev.wildhearth.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.Transport;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.client.netty.ClientLoop;
import dev.wildhearth.client.netty.ClientRuntime;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** A serving cluster of real processes, with its commands and players. Closing it kills the nodes. */
public final class RunningCluster implements AutoCloseable {
    public static final Duration TIMEOUT = Duration.ofMinutes(3);

    private final Cluster cluster;
    private final ClientRuntime clients;

    public RunningCluster(Path root) throws IOException {
        cluster = Cluster.openTemporary(new ClusterDirectory(root));
        ClusterConfig config = cluster.getConfig();
        cluster.startNodes(config.getAllNodes());
        cluster.waitUntilServing(config.getAllNodes(), TIMEOUT);
        clients = new ClientRuntime(
                config.getNodes(Role.GATEWAY).stream()
                        .map(id -> config.getNode(id).resolvePlayerBindAddress())
                        .toList(),
                cluster.getDirectory().getTrustedCertificatesFile(),
                1);
    }

    public Cluster getCluster() {
        return cluster;
    }

    public ClientLoop getClientLoop() {
        return clients.selectLoop();
    }

    public CommandResult runCommand(String command, Object... extraArguments) {
        return CommandResult.runCommand(cluster.getDirectory().root(), command, extraArguments);
    }

    public JsonNode queryJson(String command) {
        try {
            return new ObjectMapper().readTree(runCommand(command, "--json").assertSuccess());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void waitForJson(String command, Predicate<JsonNode> condition) {
        Polling.waitUntil(
                () -> condition.test(queryJson(command)),
                TIMEOUT,
                () -> "unexpected output: command=%s output=%s".formatted(command, queryJson(command)));
    }

    public String issueToken(long playerId) {
        return runCommand("token issue --permission admin --permission remote --player " + playerId)
                .assertSuccess()
                .strip();
    }

    public WildhearthClient connectPlayer(String token, ClientListener... listeners) {
        return clients.selectLoop()
                .startClient(
                        () -> token,
                        ClientSettings.DEFAULTS.withViewRadiusChunks(0).withEditTimeout(TIMEOUT),
                        listeners);
    }

    /** Sends one {@code Hello} without the SDK's retries, and returns the first frame of the response. */
    public ServerFrame sendHello(String token, ByteString cursor) {
        var response = new CompletableFuture<ServerFrame>();
        var connection = new CompletableFuture<Transport.Connection>();
        var hello = Hello.newBuilder()
                .setProtocolVersion(1)
                .setClientId(1)
                .setToken(token)
                .setCursor(cursor);
        ClientLoop loop = clients.selectLoop();
        loop.execute(() -> connection.complete(loop.connect(0, new Transport.Handler() {
            @Override
            public void onOpen() {
                connection.join().send(ClientFrame.newBuilder().setHello(hello).build());
            }

            @Override
            public void onFrame(ServerFrame frame, int frameBytes) {
                response.complete(frame);
                connection.join().close();
            }

            @Override
            public void onClose(String reason) {
                response.completeExceptionally(new IOException(reason));
            }
        })));
        return awaitResult(response);
    }

    public static void saveEdit(WildhearthClient client, Action action) {
        assertThat(awaitResult(client.submitAsync(action))).matches(EditResult::isSaved);
    }

    public static <T> T awaitResult(CompletableFuture<T> future) {
        return future.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    }

    @Override
    public void close() {
        clients.close();
        cluster.close();
    }
}
