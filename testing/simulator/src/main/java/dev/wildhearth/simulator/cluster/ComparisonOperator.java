package dev.wildhearth.simulator.cluster;

import dev.wildhearth.cluster.log.LogAdminClient;
import dev.wildhearth.cluster.log.PartitionViewClient;
import dev.wildhearth.cluster.store.ComparisonProgress;
import dev.wildhearth.cluster.store.StoreAdminClient;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Does what {@code wildhearth world compare} does, without blocking the simulation. */
public final class ComparisonOperator {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final EventLoop loop;
    private final LogAdminClient log;
    private final StoreAdminClient stores;
    private final List<Integer> partitions;

    public ComparisonOperator(SimulatedCluster cluster) {
        NodeContext admin = cluster.getAdminContext();
        WorldSettings world = cluster.getSettings().world();
        loop = admin.loop();
        log = new LogAdminClient(admin);
        stores = new StoreAdminClient(admin, world, new PartitionViewClient(admin));
        partitions = IntStream.range(0, world.partitionCount()).boxed().toList();
    }

    public LogAdminClient getLog() {
        return log;
    }

    /** Compares all copies. The future completes once no partition is pending. */
    public CompletableFuture<ComparisonProgress> compareCopies() {
        var result = new CompletableFuture<ComparisonProgress>();
        log.fetchStatus(status -> pollStores(status.position(), result));
        return result;
    }

    private void pollStores(long afterPosition, CompletableFuture<ComparisonProgress> result) {
        log.fetchStatus(status -> {
            var _ = ComparisonProgress.pollStores(stores, status.partitionMap(), partitions, afterPosition)
                    .thenAccept(progress -> {
                        if (progress.isFinished()) {
                            result.complete(progress);
                        } else {
                            loop.schedule(POLL_INTERVAL, () -> pollStores(afterPosition, result));
                        }
                    });
        });
    }
}
