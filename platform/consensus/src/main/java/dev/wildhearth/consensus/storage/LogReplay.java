package dev.wildhearth.consensus.storage;

import dev.wildhearth.consensus.storage.LogRecord.Checkpoint;
import dev.wildhearth.consensus.storage.LogRecord.TermVote;
import dev.wildhearth.runtime.Disk;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Folds the records of a write-ahead log into the state that they describe. */
final class LogReplay {
    private final TreeMap<Long, LogRecord.Entry> entries = new TreeMap<>();
    private TermVote termVote = new TermVote(0, Optional.empty());
    private Snapshot.@Nullable Metadata metadata;
    private long commitIndex;

    void applyRecord(LogRecord record) {
        switch (record) {
            case LogRecord.Entry entry -> {
                entries.tailMap(entry.index()).clear();
                entries.put(entry.index(), entry);
            }
            case LogRecord.Commit(long index) -> commitIndex = index;
            case TermVote newTermVote -> termVote = newTermVote;
            case Checkpoint checkpoint -> {
                metadata = checkpoint.metadata();
                commitIndex = checkpoint.replacesLog() ? metadata.index() : Math.max(commitIndex, metadata.index());
                termVote = checkpoint.termVote();
                entries.headMap(checkpoint.replacesLog() ? Long.MAX_VALUE : metadata.index(), true)
                        .clear();
            }
        }
    }

    long getSnapshotIndex() {
        return metadata == null ? 0 : metadata.index();
    }

    /** Checks that no record is missing, and reads the snapshot from {@code disk}. */
    StoredState loadState(Disk disk, boolean isRejoinOverridden) throws IOException {
        if (!entries.isEmpty()) {
            LogRecord.Entry lastEntry = entries.lastEntry().getValue();
            if (lastEntry.index() != getSnapshotIndex() + entries.size() || lastEntry.term() > termVote.term()) {
                throw new CorruptStorageException(
                        "records are missing: snapshotIndex=%d entryCount=%d lastIndex=%d lastTerm=%d term=%d"
                                .formatted(
                                        getSnapshotIndex(),
                                        entries.size(),
                                        lastEntry.index(),
                                        lastEntry.term(),
                                        termVote.term()));
            }
        }
        Optional<Snapshot> snapshot =
                metadata == null ? Optional.empty() : Optional.of(SnapshotFiles.readSnapshot(disk, metadata));
        return new StoredState(termVote, snapshot, List.copyOf(entries.values()), commitIndex, isRejoinOverridden);
    }
}
