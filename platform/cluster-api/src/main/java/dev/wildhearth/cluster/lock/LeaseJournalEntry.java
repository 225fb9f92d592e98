package dev.wildhearth.cluster.lock;

import dev.wildhearth.codec.Tag;

/** An entry in one lock replica's lease journal. All times are Unix times. */
public sealed interface LeaseJournalEntry {
    /**
     * An event that the replica applied. A journal repeats events after a restart, and omits those that the replica
     * received in a snapshot or had not written when it crashed, so readers merge all journals by {@code eventNumber}.
     *
     * @param eventNumber consecutive from the world's initial counter plus 1, and equal on all replicas
     * @param proposedAtMillis by the clock of the leader that proposed the command; equal on all replicas
     * @param appliedAtMillis by this replica's clock
     */
    @Tag(1)
    record Applied(long eventNumber, long proposedAtMillis, long appliedAtMillis, LeaseEvent event)
            implements LeaseJournalEntry {}

    /** A renewal that the replica answered as leader. A majority confirmed its leadership between the two times. */
    @Tag(2)
    record Renewal(SessionId sessionId, long receivedAtMillis, long answeredAtMillis) implements LeaseJournalEntry {}
}
