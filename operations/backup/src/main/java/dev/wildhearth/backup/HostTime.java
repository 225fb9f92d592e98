package dev.wildhearth.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;

/**
 * One reading of the backup host's wall clock and monotonic clock. Change files store this record.
 *
 * @param bootId identifies the origin of {@code uptimeMillis}; empty if the reading has no monotonic time
 */
public record HostTime(long wallClockMillis, String bootId, long uptimeMillis) {
    /** Wall clocks that differ by no more than this agree. It also covers the usual time from a batch's end to its commit. */
    static final long TOLERANCE_MILLIS = 2000;

    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
    private static final Path UPTIME_FILE = Path.of("/proc/uptime");
    private static final String PROCESS_ID = UUID.randomUUID().toString();

    /** On Linux, the readings of all processes since the last boot are comparable. Elsewhere, only those of one process are. */
    static HostTime readClocks() {
        long wallClockMillis = System.currentTimeMillis();
        try {
            String uptime = Files.readString(UPTIME_FILE);
            double uptimeSeconds = Double.parseDouble(uptime.substring(0, uptime.indexOf(' ')));
            return new HostTime(wallClockMillis, Files.readString(BOOT_ID_FILE).strip(), (long) (uptimeSeconds * 1000));
        } catch (IOException _) {
            return new HostTime(
                    wallClockMillis,
                    PROCESS_ID,
                    Duration.ofNanos(System.nanoTime()).toMillis());
        }
    }

    /** Returns the monotonic time since {@code earlier}, unless the two readings have different origins. */
    Optional<Long> measureMillisSince(HostTime earlier) {
        return bootId.isEmpty() || !bootId.equals(earlier.bootId) || uptimeMillis < earlier.uptimeMillis
                ? Optional.empty()
                : Optional.of(uptimeMillis - earlier.uptimeMillis);
    }

    /** Returns whether the wall clock is known to have stepped since {@code earlier}. */
    boolean hasSteppedSince(HostTime earlier) {
        return measureMillisSince(earlier)
                .filter(elapsedMillis -> !earlier.agreesWith(wallClockMillis - elapsedMillis))
                .isPresent();
    }

    public boolean agreesWith(long otherWallClockMillis) {
        return Math.abs(wallClockMillis - otherWallClockMillis) <= TOLERANCE_MILLIS;
    }
}
