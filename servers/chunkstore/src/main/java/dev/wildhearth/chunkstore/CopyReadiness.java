package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.runtime.Reachability;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells which of a store's copies a reader can use, and whether the store still follows the commit log. */
final class CopyReadiness {
    /** Timeouts are counted in checks, so that a local pause counts once. */
    static final Duration CHECK_PERIOD = Duration.ofSeconds(1);

    private static final int MAX_LEADERLESS_CHECKS = 3;

    /** A copy begins to serve within this lag. */
    private static final int MAX_LAG_CHECKS = 8;

    private final StoreContext context;
    private final LongSupplier logPositionSource;
    private final Deque<Long> recentLogPositions = new ArrayDeque<>();

    /** The log's position {@link #MAX_LAG_CHECKS} checks ago. */
    private long expectedPosition;

    private long leaderlessCheckCount;

    CopyReadiness(StoreContext context, LongSupplier logPositionSource) {
        this.context = context;
        this.logPositionSource = logPositionSource;
    }

    void checkLog() {
        leaderlessCheckCount = context.partitionView().hasLeader() ? 0 : leaderlessCheckCount + 1;
        recentLogPositions.add(logPositionSource.getAsLong());
        if (recentLogPositions.size() > MAX_LAG_CHECKS) {
            expectedPosition = recentLogPositions.remove();
        }
    }

    /** A copy from a peer is served, but has no vote until it has been compared. */
    boolean hasCopyWithoutVote() {
        return streamServedCopies().anyMatch(partition -> !partition.isCounted());
    }

    List<String> listProblems() {
        var problems = new ArrayList<String>();
        if (leaderlessCheckCount > MAX_LEADERLESS_CHECKS
                && !context.partitionView().hasLeader()) {
            problems.add("reaches no leader of the commit log: seconds="
                    + CHECK_PERIOD.multipliedBy(leaderlessCheckCount).toSeconds());
        }
        long laggingCount = streamServedCopies().filter(this::isLagging).count();
        if (laggingCount > 0) {
            problems.add("copies are over %d s behind the commit log: partition_count=%d"
                    .formatted(CHECK_PERIOD.multipliedBy(MAX_LAG_CHECKS).toSeconds(), laggingCount));
        }
        return problems;
    }

    Reachability getReachability() {
        return new Reachability(
                List.of(),
                0,
                IntStream.range(0, context.isAssignmentKnown() ? context.world().partitionCount() : 0)
                        .mapToObj(context.partitionView()::getServingStores)
                        .toList(),
                streamServedCopies()
                        .filter(partition -> partition.isCounted() && !isLagging(partition))
                        .map(partition -> partition.index)
                        .toList());
    }

    private boolean isLagging(Partition partition) {
        return partition.getPosition() < expectedPosition;
    }

    private Stream<Partition> streamServedCopies() {
        return context.partitions().getAll().stream().filter(Partition::isServed);
    }
}
