package dev.wildhearth.bench.audit;

import dev.wildhearth.evidence.ClusterCollector;
import dev.wildhearth.launcher.Cluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects evidence from a cluster of real processes, for {@link dev.wildhearth.evidence.Verifier}. Each method blocks,
 * and throws {@link UncheckedIOException} if the cluster does not deliver.
 */
public final class ClusterAudit {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterAudit.class);
    /** Each store reads all of its data. A store that stops answering fails the collection much earlier. */
    private static final Duration COLLECTION_TIMEOUT = Duration.ofHours(1);
    /** A restarted store refuses requests until it has caught up. */
    private static final int MAX_ATTEMPTS = 10;

    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private ClusterAudit() {}

    /** Call it before the first recorded edit. Returns the number of chunks that were written or loaded. */
    public static long recordInitialState(Cluster cluster, Path directory) {
        return runCollection(cluster, directory, ClusterCollector::collectInitialState);
    }

    /** Call it after the last edit and the final restart. */
    public static void collectStorage(Cluster cluster, Path directory) {
        runCollection(cluster, directory, ClusterCollector::collectFinalState);
    }

    private static <T> T runCollection(
            Cluster cluster, Path directory, Function<ClusterCollector, CompletableFuture<T>> collection) {
        try (ExecutorService executor =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            var collector =
                    new ClusterCollector(cluster.getAdminContext(), cluster.getWorldSettings(), executor, directory);
            return retryCollection(() -> collection.apply(collector));
        } catch (ExecutionException | TimeoutException | InterruptedException e) {
            if (e instanceof InterruptedException) {
                Thread.currentThread().interrupt();
            }
            throw new UncheckedIOException(
                    "cannot collect evidence: directory=" + directory + " cause=" + e, new IOException(e));
        }
    }

    private static <T> T retryCollection(Supplier<CompletableFuture<T>> collection)
            throws ExecutionException, TimeoutException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try {
                return collection.get().get(COLLECTION_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            } catch (ExecutionException e) {
                if (attempt == MAX_ATTEMPTS || !(e.getCause() instanceof IOException)) {
                    throw e;
                }
                LOGGER.info("evidence is not available yet: attempt={} cause={}", attempt, e.getMessage());
                Thread.sleep(RETRY_DELAY);
            }
        }
    }
}
