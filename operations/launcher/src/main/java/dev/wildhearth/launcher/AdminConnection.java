package dev.wildhearth.launcher;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.log.LogAdminClient;
import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.node.NodeRuntime;
import java.io.Closeable;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A tool's connections to the nodes, with the administrator's credential. They open on first use. Thread-safe. */
final class AdminConnection implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(AdminConnection.class);

    private final ClusterDirectory directory;
    private @Nullable NodeRuntime runtime;
    private @Nullable FaultController faults;

    /** Used only on the runtime's event loop. */
    private @Nullable LogAdminClient logClient;

    AdminConnection(ClusterDirectory directory) {
        this.directory = directory;
    }

    boolean hasCredential() {
        return Files.exists(directory.getCredentialFile(NodeRuntime.ADMIN_ID));
    }

    synchronized NodeRuntime getRuntime() {
        if (runtime == null) {
            runtime = new NodeRuntime(directory, NodeRuntime.ADMIN_ID, failure -> {
                LOGGER.error("the administration client failed", failure);
                Thread.ofPlatform().start(() -> Runtime.getRuntime().exit(1));
            });
        }
        return runtime;
    }

    synchronized FaultController getFaults() {
        if (faults == null) {
            faults = new FaultController(getRuntime().getContext());
        }
        return faults;
    }

    /** Returns empty if no commit log leader answers within {@code timeout}. */
    Optional<LogStatus> fetchLogStatus(Duration timeout) {
        return queryLog(LogAdminClient::fetchStatus, timeout);
    }

    /** Returns empty if no commit log leader answers within {@code timeout}. */
    Optional<LockWitness> fetchLockWitness(Duration timeout) {
        return queryLog(LogAdminClient::fetchLockWitness, timeout);
    }

    private <T> Optional<T> queryLog(BiConsumer<LogAdminClient, Consumer<T>> request, Duration timeout) {
        var response = new CompletableFuture<Optional<T>>();
        NodeContext context = getRuntime().getContext();
        context.loop().execute(() -> {
            if (logClient == null) {
                logClient = new LogAdminClient(context);
            }
            request.accept(logClient, result -> response.complete(Optional.of(result)));
        });
        return response.completeOnTimeout(Optional.empty(), timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    @Override
    public synchronized void close() {
        if (runtime != null) {
            runtime.close();
        }
    }
}
