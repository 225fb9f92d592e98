package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.result.ShardSummary;
import dev.wildhearth.evidence.DigestCache;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;

/** The shards of one JVM. They share its compiled code, its collector and a cache of terrain digests. */
public record BotProcess(List<ShardId> shards, DigestCache terrainDigests, DriverFactory drivers) {
    /** Runs one shard to its end. */
    public interface ShardRunner {
        ShardSummary runShard(ShardId shard) throws IOException;
    }

    /** Runs all shards at once. The first failure is thrown without waiting, since the others would wait for that shard. */
    public List<ShardSummary> runShards(ShardRunner runner) throws IOException, InterruptedException {
        var tasks = new ExecutorCompletionService<ShardSummary>(
                task -> Thread.ofPlatform().daemon().start(task));
        for (ShardId shard : shards) {
            var _ = tasks.submit(() -> runner.runShard(shard));
        }
        var summaries = new ArrayList<ShardSummary>();
        try {
            while (summaries.size() < shards.size()) {
                summaries.add(tasks.take().get());
            }
        } catch (ExecutionException exception) {
            if (exception.getCause() instanceof RuntimeException cause) {
                throw cause;
            }
            throw new IOException("a shard failed: " + exception.getCause(), exception);
        }
        return summaries;
    }

    Duration getCpuTimePerShard() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .dividedBy(shards.size());
    }
}
