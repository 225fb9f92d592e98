package dev.wildhearth.consensus.storage;

import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Blocking operations on the files of a replica that is not running. */
public final class ReplicaDirectory {
    /** The stored state, and the log that continues it. */
    record Recovery(StoredState state, WriteAheadLog log) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaDirectory.class);
    private static final String OVERRIDE_FILE_NAME = "raft-rejoin-override";
    private static final String CORRUPT_PREFIX = "raft-corrupt-";

    private ReplicaDirectory() {}

    /** Writes the entry that begins a group's log, which is identical on all {@code members}. */
    public static void bootstrapGroup(Disk disk, List<NodeId> members) throws IOException {
        List<NodeId> voters = List.copyOf(new TreeSet<>(members));
        if (voters.isEmpty() || voters.size() != members.size()) {
            throw new IllegalArgumentException("members must be distinct and not empty: members=" + members);
        }
        if (disk.listFiles().stream().anyMatch(name -> name.startsWith("raft-"))) {
            throw new IOException("the directory already holds a replica: files=" + disk.listFiles());
        }
        try (var log = new WriteAheadLog(disk, Integer.MAX_VALUE)) {
            log.appendRecords(List.of(
                    new LogRecord.TermVote(1, Optional.empty()),
                    new LogRecord.Entry(1, 1, new Membership(voters, voters, List.of()))));
        }
    }

    /** Leaves a marker that the next start consumes. */
    public static void overrideRejoin(Disk disk) throws IOException {
        disk.openFile(OVERRIDE_FILE_NAME).close();
        disk.syncDirectory();
    }

    /** Reads the stored state. Corrupt files are set aside, after which the state is that of an empty disk. */
    static Recovery recoverState(Disk disk, int segmentBytes, Runnable onCorruption) throws IOException {
        boolean isRejoinOverridden = disk.listFiles().contains(OVERRIDE_FILE_NAME);
        disk.deleteFile(OVERRIDE_FILE_NAME);
        try {
            return readState(disk, segmentBytes, isRejoinOverridden);
        } catch (CorruptStorageException exception) {
            LOGGER.error(
                    "Renaming corrupt replica files to {}* and copying the state from the leader: {}",
                    CORRUPT_PREFIX,
                    exception.getMessage());
            onCorruption.run();
            quarantineFiles(disk);
            return readState(disk, segmentBytes, false);
        }
    }

    private static Recovery readState(Disk disk, int segmentBytes, boolean isRejoinOverridden) throws IOException {
        var log = new WriteAheadLog(disk, segmentBytes);
        var replay = new LogReplay();
        log.replayRecords(replay::applyRecord);
        StoredState state = replay.loadState(disk, isRejoinOverridden);
        SnapshotFiles.deleteSnapshots(disk, index -> index != replay.getSnapshotIndex());
        return new Recovery(state, log);
    }

    /** Keeps only the latest corrupt generation, which bounds disk use. */
    private static void quarantineFiles(Disk disk) throws IOException {
        for (String name : disk.listFiles()) {
            if (name.startsWith(CORRUPT_PREFIX)) {
                disk.deleteFile(name);
            }
        }
        for (FileKind kind : List.of(FileKind.SEGMENT, FileKind.SNAPSHOT)) {
            for (long number : kind.listNumbers(disk)) {
                disk.renameFile(kind.getFileName(number), CORRUPT_PREFIX + kind.getFileName(number));
            }
        }
    }
}
