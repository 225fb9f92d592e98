package dev.wildhearth.bench.result;

import dev.wildhearth.bench.scenario.ScenarioSource;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a shard knows about its run besides its samples and history. It is the last file that a shard writes.
 *
 * @param clockDriftRatio reference time gained per unit of this shard's time; {@code null} if it had no reference clock
 * @param unsupported scenario fields that the shard could not honour
 * @param errors events that invalidate the run
 * @param milestones {@code null} in the files of earlier versions
 */
public record ShardSummary(
        ScenarioSource scenario,
        int shardIndex,
        int shardCount,
        String hostName,
        long startUnixMillis,
        @Nullable Double clockDriftRatio,
        double cpuCores,
        double stealCores,
        List<String> unsupported,
        List<String> errors,
        Map<String, Long> rejectionCounts,
        @Nullable Milestones milestones) {
    public static final String FILE_NAME = "shard.json";

    /**
     * Seconds since the start of the first phase. The logins precede it, and end when every view is complete.
     *
     * @param convergenceSeconds from the end of all shards' drain to the last block change in one of this shard's views;
     *     {@code null} in the files of earlier versions
     */
    public record Milestones(
            double loginStartSeconds,
            double loginEndSeconds,
            double drainEndSeconds,
            @Nullable Double convergenceSeconds) {}
}
