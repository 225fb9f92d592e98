package dev.wildhearth.lock;

import dev.wildhearth.lock.planner.PlacementSettings;
import dev.wildhearth.runtime.config.Ranges;
import java.time.Duration;

/**
 * Settings of a lock replica.
 *
 * @param sessionTerm how long a session lasts after a renewal; a session keeps the term that it opened with
 * @param revocationTimeout how long a holder may leave a revocation unanswered before its renewals are refused; keep it
 *     at or above the workers' edit deadline, which is how long a pin can delay a release
 * @param journalBytes size limit of the lease journal, which lets a checker verify every grant. The default 0 turns it
 *     off, because it writes to disk for each grant and release; turn it on for benchmarks and audits. See
 *     journal/design/lease-safety.md.
 * @param initialWorldTimeMillis the world time from which a lock service without one continues; a restore sets it. With the
 *     default 0, it starts from the Unix time.
 */
public record LockSettings(
        Duration sessionTerm,
        Duration revocationTimeout,
        long journalBytes,
        PlacementSettings placement,
        long initialWorldTimeMillis) {
    public static final LockSettings DEFAULTS =
            new LockSettings(Duration.ofMillis(1500), Duration.ofSeconds(8), 0, PlacementSettings.DEFAULTS, 0);

    private static final long MIN_JOURNAL_BYTES = 64 << 10;

    /** Leaves 70 years until the time in nanoseconds overflows. */
    private static final long MAX_INITIAL_WORLD_TIME_MILLIS = 7_000_000_000_000L;

    public LockSettings {
        Ranges.requireRange("session_term", sessionTerm, Duration.ofMillis(500), Duration.ofMinutes(10));
        Ranges.requireAtLeast("revocation_timeout", revocationTimeout, sessionTerm.multipliedBy(2));
        Ranges.requireRange("initial_world_time_millis", initialWorldTimeMillis, 0, MAX_INITIAL_WORLD_TIME_MILLIS);
        if (journalBytes != 0) {
            Ranges.requireAtLeast("journal_bytes", journalBytes, MIN_JOURNAL_BYTES);
        }
    }

    public LockSettings withJournalBytes(long newJournalBytes) {
        return new LockSettings(sessionTerm, revocationTimeout, newJournalBytes, placement, initialWorldTimeMillis);
    }
}
