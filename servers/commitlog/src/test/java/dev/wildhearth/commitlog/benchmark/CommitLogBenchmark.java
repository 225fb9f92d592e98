package dev.wildhearth.commitlog.benchmark;

import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.node.NodeRuntime;
import dev.wildhearth.world.WorldSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Measures the throughput of a commit log whose replicas run on other machines. This process replaces some of the
 * cluster's workers and chunk stores with synthetic ones. They write invalid deltas, so the cluster must be new and must
 * be deleted afterwards. See docs/performance-cluster.md.
 */
public final class CommitLogBenchmark {
    private static final int FENCED_RESOURCE_COUNT = 3_100_000;
    private static final Duration DRAIN_DURATION = Duration.ofSeconds(5);

    private CommitLogBenchmark() {}

    /** Takes {@code DIR START_UNIX_SECONDS RATE,RATE,... NODE_ID...}. Rates are edits per second of all workers. */
    public static void main(String[] arguments) throws InterruptedException {
        var directory = new ClusterDirectory(Path.of(arguments[0]));
        var config = directory.loadConfig();
        WorldSettings world = config.getSettings("world", WorldSettings.DEFAULTS);
        int workerCount = config.getNodes(Role.WORKER).size();
        List<Integer> rates =
                Stream.of(arguments[2].split(",", -1)).map(Integer::valueOf).toList();
        Instant startTime = Instant.ofEpochSecond(Long.parseLong(arguments[1]));
        var summaryPrinters = new ArrayList<Runnable>();
        for (String name : List.of(arguments).subList(3, arguments.length)) {
            var runtime = new NodeRuntime(directory, NodeId.parse(name), CommitLogBenchmark::haltAfterFailure);
            NodeContext context = runtime.getContext();
            LongSupplier byteCount = runtime.<LongSupplier>submitTask(() -> {
                        if (context.nodeId().role() == Role.CHUNKSTORE) {
                            return new SyntheticStore(context, world)::getReceivedBytes;
                        }
                        var worker = new SyntheticWorker(context, world, FENCED_RESOURCE_COUNT / workerCount);
                        context.loop()
                                .schedule(
                                        Duration.between(Instant.now(), startTime),
                                        () -> worker.runSteps(rates, workerCount));
                        return worker::getAcceptedBytes;
                    })
                    .join();
            summaryPrinters.add(() -> System.out.printf(
                    "node=%s delta_bytes=%d%n",
                    name, runtime.submitTask(byteCount::getAsLong).join()));
        }
        Thread.sleep(Duration.between(Instant.now(), startTime)
                .plus(SyntheticWorker.STEP_DURATION.multipliedBy(rates.size()))
                .plus(DRAIN_DURATION));
        summaryPrinters.forEach(Runnable::run);
        System.exit(0);
    }

    private static void haltAfterFailure(Throwable failure) {
        failure.printStackTrace(System.out);
        Runtime.getRuntime().halt(1);
    }
}
