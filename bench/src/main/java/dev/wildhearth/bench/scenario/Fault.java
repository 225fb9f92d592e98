package dev.wildhearth.bench.scenario;

import dev.wildhearth.runtime.Role;
import java.util.List;

/**
 * A planned failure.
 *
 * @param startSeconds counted from the start of the first phase
 * @param durationSeconds the time until it is reverted; if infinite, it lasts until the last phase ends
 */
public record Fault(
        Type type,
        double startSeconds,
        double durationSeconds,
        Target target,
        double fsyncDelayMillis,
        double stepMillis,
        Direction direction,
        boolean isolateEach,
        int batchSize,
        double intervalSeconds) {
    public static final List<Role> SERVER_ROLES =
            List.of(Role.LOCK, Role.COMMITLOG, Role.CHUNKSTORE, Role.WORKER, Role.GATEWAY);

    public enum Type {
        KILL,
        PAUSE,
        POWER_LOSS,
        DISK_LOSS,
        DISK_ROLLBACK,
        SLOW_DISK,
        WALL_CLOCK_STEP,
        PARTITION,
        ROLLING_RESTART
    }

    /** The traffic that a partition drops, as seen from its targets. */
    public enum Direction {
        BOTH,
        INBOUND,
        OUTBOUND
    }

    public enum Selection {
        LEADER,
        HIGHEST_LOAD,
        RANDOM,
        ALL,
        PREVIOUS_TARGET,
        RANDOM_ZONE,
        ZONE_OF_LOCK_LEADER
    }

    /** Selects at most {@code count} nodes in each of {@code roles}. */
    public record Target(List<Role> roles, int count, Selection selection) {}
}
