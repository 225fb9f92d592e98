package dev.wildhearth.bench.scenario;

import dev.wildhearth.runtime.Role;
import java.util.List;

/**
 * A planned failure.
 *
 * @param startSeconds counted from the start of the first phase
 * @param durationSeconds the time until it is reverted; if infinite, it lasts until the last phase ends
 * @param awaitsRepair whether it, and each later fault by the same time, is delayed until all earlier ones are repaired
 * @param delayMillis of each sync of a slow disk, or each message on a slow network
 * @param peerRoles the roles from which a partition separates its targets
 */
public record Fault(
        Type type,
        double startSeconds,
        double durationSeconds,
        boolean awaitsRepair,
        Target target,
        Damage damage,
        double delayMillis,
        double stepMillis,
        Direction direction,
        List<Role> peerRoles,
        boolean isolateEach,
        int batchSize,
        double intervalSeconds,
        DutyCycle dutyCycle) {
    public static final List<Role> SERVER_ROLES =
            List.of(Role.LOCK, Role.COMMITLOG, Role.CHUNKSTORE, Role.WORKER, Role.GATEWAY);

    public enum Type {
        KILL,
        PAUSE,
        POWER_LOSS,
        DISK_LOSS,
        DISK_ROLLBACK,
        DISK_CORRUPTION,
        DISK_FULL,
        SLOW_DISK,
        WALL_CLOCK_STEP,
        PARTITION,
        ROLLING_RESTART,
        SLOW_NETWORK,
        CPU_THROTTLE,
        UPGRADE;

        public boolean losesData() {
            return this == DISK_LOSS || this == DISK_ROLLBACK || this == DISK_CORRUPTION;
        }
    }

    /** What a disk corruption does to one file. */
    public enum Damage {
        FLIP_BYTES,
        TRUNCATE,
        DELETE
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
        ZONE_OF_LOCK_LEADER,
        STORES_OF_PARTITION
    }

    /** The periods for which a throttled process runs and is stopped. */
    public record DutyCycle(double runningMillis, double stoppedMillis) {
        public static final DutyCycle NONE = new DutyCycle(0, 0);
    }

    /** Selects at most {@code count} nodes in each of {@code roles}. */
    public record Target(List<Role> roles, int count, Selection selection) {}
}
