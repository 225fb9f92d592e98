package dev.wildhearth.lock;

import dev.wildhearth.lock.planner.PlacementSettings;

/**
 * Settings of a lock replica.
 *
 * @param sessionTermMillis how long a session lasts after a renewal; a session keeps the term that it opened with
 * @param revocationTimeoutMillis how long a holder may leave a revocation unanswered before its renewals are refused; keep it
 *     above the workers' edit deadline, which is how long a pin can delay a release
 * @param journalBytes size limit of the lease journal, which lets a checker verify every grant. The default 0 turns it
 *     off, because it writes to disk for each grant and release; turn it on for benchmarks and audits. See
 *     journal/lease-safety.md.
 */
public record LockSettings(
        int sessionTermMillis, int revocationTimeoutMillis, long journalBytes, PlacementSettings placement) {
    public static final LockSettings DEFAULTS = new LockSettings(1500, 8000, 0, PlacementSettings.DEFAULTS);

    private static final long MIN_JOURNAL_BYTES = 64 << 10;

    public LockSettings {
        if (sessionTermMillis < 500 || sessionTermMillis > 600_000) {
            throw new IllegalArgumentException(
                    "sessionTermMillis must be from 500 to 600000: sessionTermMillis=" + sessionTermMillis);
        }
        if (revocationTimeoutMillis < 2 * sessionTermMillis) {
            throw new IllegalArgumentException(
                    "revocationTimeoutMillis must be at least twice sessionTermMillis: revocationTimeoutMillis=%s sessionTermMillis=%s"
                            .formatted(revocationTimeoutMillis, sessionTermMillis));
        }
        if (journalBytes != 0 && journalBytes < MIN_JOURNAL_BYTES) {
            throw new IllegalArgumentException("journalBytes must be 0 or at least %d: journalBytes=%d"
                    .formatted(MIN_JOURNAL_BYTES, journalBytes));
        }
    }

    public LockSettings withJournalBytes(long newJournalBytes) {
        return new LockSettings(sessionTermMillis, revocationTimeoutMillis, newJournalBytes, placement);
    }
}
