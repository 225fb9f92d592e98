package dev.wildhearth.consensus.storage;

import java.util.List;
import java.util.Optional;

/**
 * What a replica finds on its disk when it starts.
 *
 * @param entries consecutive entries, which begin after the snapshot or else at index 1
 * @param commitIndex the last index that is known to be committed
 * @param isRejoinOverridden whether an operator has declared this disk to be current
 */
public record StoredState(
        LogRecord.TermVote termVote,
        Optional<Snapshot> snapshot,
        List<LogRecord.Entry> entries,
        long commitIndex,
        boolean isRejoinOverridden) {}
