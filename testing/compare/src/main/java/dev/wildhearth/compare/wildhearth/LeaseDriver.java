package dev.wildhearth.compare.wildhearth;

import dev.wildhearth.cluster.lock.LockAdminClient;
import dev.wildhearth.compare.load.Answers;
import dev.wildhearth.compare.load.ChunkRange;
import dev.wildhearth.compare.load.LoadDriver;
import dev.wildhearth.compare.load.LoadLevel;
import dev.wildhearth.compare.load.MeasurementWindow;
import dev.wildhearth.compare.load.Workload;
import dev.wildhearth.compare.process.ResourceStack;
import dev.wildhearth.compare.trial.TrialContext;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.node.NodeRuntime;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Runs only the lock service, and connects to it with the workers' client and credentials. */
public final class LeaseDriver implements LoadDriver {
    private final Cluster cluster;
    private final List<LeaseCycler> cyclers = new ArrayList<>();
    private final CompletableFuture<Long> failure = new CompletableFuture<>();
    private long grantCount;

    public LeaseDriver(TrialContext context, ResourceStack resources) throws IOException {
        cluster = TrialClusters.startCluster(context, EnumSet.of(Role.LOCK), resources);
        List<NodeId> workers = cluster.getConfig().getNodes(Role.WORKER);
        for (NodeId worker : workers) {
            var runtime = resources.addResource(
                    new NodeRuntime(cluster.getDirectory(), worker, failure::completeExceptionally));
            ChunkRange chunks = Workload.LEASE_GRANTS.getShare(cyclers.size(), workers.size());
            cyclers.add(runtime.submitTask(() -> new LeaseCycler(runtime.getContext(), chunks))
                    .join());
        }
        cyclers.forEach(LeaseCycler::awaitSession);
    }

    @Override
    public String describeDeployment() {
        return "Wildhearth: 3 lock replicas, sessions=" + cyclers.size();
    }

    @Override
    public List<LoadLevel> listLevels() {
        return IntStream.of(16_384, 4096, 32_768, 65_536)
                .mapToObj(outstandingCount ->
                        new LoadLevel(LoadLevel.DEFAULT_VARIANT, cyclers.size(), outstandingCount / cyclers.size()))
                .toList();
    }

    @Override
    public void applyLoad(LoadLevel level, MeasurementWindow window) {
        List<CompletableFuture<Long>> counts = cyclers.stream()
                .map(cycler -> cycler.applyLoad(level.batchSize(), window).applyToEither(failure, count -> count))
                .toList();
        grantCount = counts.stream().mapToLong(CompletableFuture::join).sum();
    }

    @Override
    public void verifyState() {
        var admin = new LockAdminClient(cluster.getAdminContext());
        Polling.waitUntil(
                () -> admin.listSessions().join().stream().allMatch(session -> session.leaseCount() == 0),
                TrialContext.START_TIMEOUT,
                () -> "released leases are still held: sessions="
                        + admin.listSessions().join());
        Answers.requireEqual(
                "session count", cyclers.size(), admin.listSessions().join().size());
        long expectedCount = failure.getNow(grantCount);
        Polling.waitUntil(
                () -> scrapeLastToken() >= expectedCount,
                TrialContext.START_TIMEOUT,
                () -> "too few grants: expected=%d actual=%d".formatted(expectedCount, scrapeLastToken()));
        Answers.requireEqual("grant count", expectedCount, scrapeLastToken());
    }

    /** Each grant takes the next token. Unlike the leaders' counters, this omits no grant during a change of leader. */
    private long scrapeLastToken() {
        return cluster.getConfig().getNodes(Role.LOCK).stream()
                .mapToLong(replica ->
                        Math.round(cluster.scrapeMetrics(replica).orElseThrow().getSum("wildhearth_lock_last_token")))
                .max()
                .orElseThrow();
    }
}
