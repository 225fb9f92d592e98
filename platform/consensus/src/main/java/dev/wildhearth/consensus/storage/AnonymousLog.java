package dev.wildhearth.consensus.storage;

import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What a log with segments of format version 1, which name no world, shows about its origin. */
public final class AnonymousLog {
    /** A segment can hold a million entries. Before the last ones, only every {@link #SAMPLE_PERIOD}th is kept. */
    private static final int DENSE_ENTRY_COUNT = 4096;

    private static final int SAMPLE_PERIOD = 64;

    private final NavigableMap<Long, EntryDigest> digests = new TreeMap<>();
    private List<NodeId> voters = List.of();
    private long lastIndex;

    private AnonymousLog() {}

    /** Reads the entries that are still in a segment, even if a snapshot covers them. Changes no file. */
    static AnonymousLog readLog(Disk disk, GroupIdentity identity) throws IOException {
        var result = new AnonymousLog();
        try (var log = new WriteAheadLog(disk, identity, Integer.MAX_VALUE)) {
            log.replayRecords(result::applyRecord);
        }
        return result;
    }

    public List<EntryDigest> getDigests() {
        return List.copyOf(digests.values());
    }

    /** Returns the voters of the last membership in the segments. */
    public List<NodeId> getVoters() {
        return voters;
    }

    public long getLastIndex() {
        return lastIndex;
    }

    private void applyRecord(LogRecord record) {
        if (record instanceof LogRecord.Entry entry) {
            digests.tailMap(entry.index()).clear();
            digests.put(entry.index(), EntryDigest.of(entry));
            lastIndex = entry.index();
            if ((lastIndex - DENSE_ENTRY_COUNT) % SAMPLE_PERIOD != 0) {
                digests.remove(lastIndex - DENSE_ENTRY_COUNT);
            }
            if (entry.operation() instanceof Membership membership) {
                voters = membership.voters();
            }
        } else if (record instanceof LogRecord.Checkpoint checkpoint) {
            voters = checkpoint.metadata().membership().voters();
            lastIndex = Math.max(lastIndex, checkpoint.metadata().index());
        }
    }
}
