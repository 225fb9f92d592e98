package dev.wildhearth.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.client.WorldView;
import dev.wildhearth.client.netty.ClientRuntime;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.system.CommandResult;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** A player who grants itself one item after another, so that its inventory counts its saved edits. */
final class ContinuousPlayer implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final ClientSettings SETTINGS =
            ClientSettings.DEFAULTS.withViewRadiusChunks(0).withEditTimeout(TIMEOUT);
    private static final int ITEM_TYPE = 1;

    private final ClientRuntime runtime;
    private final String token;
    private final WildhearthClient client;
    private final AtomicLong savedCount = new AtomicLong();
    private final CompletableFuture<EditResult> lastResult = new CompletableFuture<>();

    /** Held while an edit has no result, and during a pause. */
    private final Semaphore editPermit = new Semaphore(1);

    private volatile boolean isStopping;

    ContinuousPlayer(ClusterDirectory directory) throws IOException {
        ClusterConfig config = directory.loadConfig();
        List<InetSocketAddress> gateways = config.getNodes(Role.GATEWAY).stream()
                .map(gatewayId -> config.getNode(gatewayId).resolvePlayerBindAddress())
                .toList();
        token = CommandResult.runCommand(directory.root(), "token issue --player 1 --permission admin")
                .assertSuccess()
                .strip();
        runtime = new ClientRuntime(gateways, directory.getTrustedCertificatesFile(), 1);
        client = runtime.selectLoop().startClient(() -> token, SETTINGS);
        runtime.selectLoop().execute(this::submitEdit);
    }

    void waitForProgress() {
        long initialCount = savedCount.get();
        Polling.waitUntil(
                () -> savedCount.get() > initialCount + 1 || lastResult.isDone(), TIMEOUT, () -> "no edit was saved");
        assertThat(lastResult).isNotDone();
    }

    /** Runs {@code action} while every submitted edit has its result. */
    void runWhilePaused(Runnable action) {
        Polling.waitUntil(editPermit::tryAcquire, TIMEOUT, () -> "an edit has no result");
        action.run();
        editPermit.release();
    }

    /** Stops editing, and asserts that a new login sees exactly the acknowledged edits. */
    void assertEditsSavedOnce() {
        waitForProgress();
        isStopping = true;
        assertThat(lastResult).succeedsWithin(TIMEOUT).matches(EditResult::isSaved);
        var view = new WorldView();
        var itemCount = new AtomicLong();
        runtime.selectLoop().execute(client::close);
        runtime.selectLoop().startClient(() -> token, SETTINGS, view);
        Polling.waitUntil(
                () -> {
                    runtime.selectLoop().execute(() -> itemCount.set(view.countInventoryItems(ITEM_TYPE)));
                    return itemCount.get() > 0;
                },
                TIMEOUT,
                () -> "no inventory arrived");
        assertThat(itemCount).hasValue(savedCount.get());
    }

    @Override
    public void close() {
        runtime.close();
    }

    private void scheduleEdit() {
        runtime.selectLoop().schedule(Duration.ofMillis(50), this::submitEdit);
    }

    private void submitEdit() {
        if (!editPermit.tryAcquire()) {
            scheduleEdit();
            return;
        }
        client.submit(Actions.grantItems(List.of(Actions.createItems(ITEM_TYPE, 1)), 36, 10_000), result -> {
            editPermit.release();
            if (result.isSaved()) {
                savedCount.incrementAndGet();
            }
            if (isStopping || !result.isSaved()) {
                lastResult.complete(result);
            } else {
                scheduleEdit();
            }
        });
    }
}
