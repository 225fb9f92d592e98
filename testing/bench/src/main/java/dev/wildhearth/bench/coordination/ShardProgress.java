package dev.wildhearth.bench.coordination;

import dev.wildhearth.bench.result.ReferenceClock;
import dev.wildhearth.bench.result.RunStart;
import java.time.Duration;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The stage that each shard has reached, and the start time that follows from it. Thread-safe. */
public final class ShardProgress {
    /** Lets every shard poll for the start time and schedule its bots before it passes. */
    private static final Duration START_DELAY = Duration.ofSeconds(2);

    private static final Duration START_DELAY_PER_SHARD = Duration.ofMillis(10);

    /** A shard that sends no request for this long is lost, and the others stop waiting for it. */
    static final Duration LOSS_TIMEOUT = Duration.ofSeconds(30);

    public enum Stage {
        READY,
        DRAINED,
        UPLOADED
    }

    private final int shardCount;
    private final LongSupplier clockNanos;
    private final long[] lastContactNanos;
    private final Map<Stage, BitSet> shardsByStage = new EnumMap<>(Stage.class);
    private @Nullable RunStart start;

    ShardProgress(int shardCount, LongSupplier clockNanos) {
        this.shardCount = shardCount;
        this.clockNanos = clockNanos;
        lastContactNanos = new long[shardCount];
    }

    synchronized void recordContact(int shardIndex) {
        lastContactNanos[shardIndex] = clockNanos.getAsLong();
    }

    synchronized void reportStage(int shardIndex, Stage stage) {
        recordContact(shardIndex);
        getShards(stage).set(shardIndex);
        if (start == null && isReachedByAll(Stage.READY)) {
            start = new RunStart(ReferenceClock.getUnixMillis()
                    + START_DELAY
                            .plus(START_DELAY_PER_SHARD.multipliedBy(shardCount))
                            .toMillis());
        }
    }

    /** Once the run has started, this disregards lost shards. */
    public synchronized boolean isReachedByAll(Stage stage) {
        long nowNanos = clockNanos.getAsLong();
        return listMissingShards(stage).stream()
                .allMatch(index -> start != null && nowNanos - lastContactNanos[index] > LOSS_TIMEOUT.toNanos());
    }

    public synchronized List<Integer> listMissingShards(Stage stage) {
        return IntStream.range(0, shardCount)
                .filter(shardIndex -> !getShards(stage).get(shardIndex))
                .boxed()
                .toList();
    }

    /** Returns the start of the first phase, which is set once all shards are ready. */
    public synchronized Optional<RunStart> findStart() {
        return Optional.ofNullable(start);
    }

    private BitSet getShards(Stage stage) {
        return shardsByStage.computeIfAbsent(stage, _ -> new BitSet());
    }
}
