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
    /**
     * What the files of a replica show about their origin.
     *
     * @param anonymousLog the log, if it has intact segments of format version 1
     * @param needsAdoption whether only a comparison with other replicas can show the world of {@code anonymousLog}
     */
    public record Origin(Optional<AnonymousLog> anonymousLog, boolean needsAdoption) {}

    /** The stored state, and the log that continues it. */
    record Recovery(StoredState state, WriteAheadLog log) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaDirectory.class);
    private static final String OVERRIDE_FILE_NAME = "raft-rejoin-override";
    private static final String CORRUPT_PREFIX = "raft-corrupt-";
    private static final String UNVERIFIED_PREFIX = "raft-unverified-";

    private ReplicaDirectory() {}

    /** Writes the entry that begins a group's log, which is identical on all {@code members}. */
    public static void bootstrapGroup(Disk disk, long worldInstanceId, List<NodeId> members) throws IOException {
        List<NodeId> voters = List.copyOf(new TreeSet<>(members));
        if (voters.isEmpty() || voters.size() != members.size()) {
            throw new IllegalArgumentException("members must be distinct and not empty: members=" + members);
        }
        if (disk.listFiles().stream().anyMatch(name -> name.startsWith("raft-"))) {
            throw new IOException("the directory already holds a replica: files=" + disk.listFiles());
        }
        var identity = new GroupIdentity(worldInstanceId, voters.getFirst().role());
        try (var log = new WriteAheadLog(disk, identity, Integer.MAX_VALUE)) {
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

    /**
     * Checks the files without changing any.
     *
     * @throws IOException if one belongs to another world or group than {@code identity}
     */
    public static Origin inspectFiles(Disk disk, GroupIdentity identity) throws IOException {
        for (long index : FileKind.SNAPSHOT.listNumbers(disk)) {
            var _ = checkHeader(disk, FileKind.SNAPSHOT, index, identity);
        }
        boolean hasAnonymousSegment = false;
        boolean isLastSegmentAnonymous = false;
        for (long number : FileKind.SEGMENT.listNumbers(disk)) {
            isLastSegmentAnonymous = checkHeader(disk, FileKind.SEGMENT, number, identity);
            hasAnonymousSegment |= isLastSegmentAnonymous;
        }
        Optional<AnonymousLog> log = hasAnonymousSegment ? readAnonymousLog(disk, identity) : Optional.empty();
        // The first entry alone is the same in every world.
        boolean needsAdoption = isLastSegmentAnonymous
                && log.filter(anonymousLog -> anonymousLog.getLastIndex() > 1).isPresent()
                && !disk.listFiles().contains(OVERRIDE_FILE_NAME);
        return new Origin(log, needsAdoption);
    }

    /** Renames the log and snapshots, after which the state is that of an empty disk. Returns the new prefix. */
    public static String setAsideUnverifiedFiles(Disk disk) throws IOException {
        renameFiles(disk, UNVERIFIED_PREFIX);
        return UNVERIFIED_PREFIX;
    }

    /** Reads the stored state. Corrupt files are set aside, after which the state is that of an empty disk. */
    static Recovery recoverState(Disk disk, GroupIdentity identity, int segmentBytes, Runnable onCorruption)
            throws IOException {
        boolean isRejoinOverridden = disk.listFiles().contains(OVERRIDE_FILE_NAME);
        disk.deleteFile(OVERRIDE_FILE_NAME);
        try {
            return readState(disk, identity, segmentBytes, isRejoinOverridden);
        } catch (CorruptStorageException exception) {
            LOGGER.error(
                    "Renaming corrupt replica files to {}* and copying the state from the leader: {}",
                    CORRUPT_PREFIX,
                    exception.getMessage());
            onCorruption.run();
            quarantineFiles(disk);
            return readState(disk, identity, segmentBytes, false);
        }
    }

    /** Returns whether the file has format version 1. Corruption is left to {@link #recoverState}. */
    private static boolean checkHeader(Disk disk, FileKind kind, long number, GroupIdentity identity)
            throws IOException {
        try {
            Optional<GroupIdentity> storedIdentity = FileHeaders.readIdentity(disk, kind, number);
            if (!storedIdentity.orElse(identity).equals(identity)) {
                throw new IOException(
                        "the data directory belongs to another world or group: file=%s stored=%s expected=%s"
                                .formatted(kind.getFileName(number), storedIdentity.get(), identity));
            }
            return storedIdentity.isEmpty();
        } catch (CorruptStorageException _) {
            return false;
        }
    }

    private static Optional<AnonymousLog> readAnonymousLog(Disk disk, GroupIdentity identity) throws IOException {
        try {
            AnonymousLog log = AnonymousLog.readLog(disk, identity);
            if (log.getVoters().stream().anyMatch(voter -> voter.role() != identity.group())) {
                throw new IOException("the data directory belongs to another group: voters=%s expected=%s"
                        .formatted(log.getVoters(), identity));
            }
            return Optional.of(log);
        } catch (CorruptStorageException _) {
            return Optional.empty();
        }
    }

    private static Recovery readState(Disk disk, GroupIdentity identity, int segmentBytes, boolean isRejoinOverridden)
            throws IOException {
        var log = new WriteAheadLog(disk, identity, segmentBytes);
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
        renameFiles(disk, CORRUPT_PREFIX);
    }

    private static void renameFiles(Disk disk, String prefix) throws IOException {
        for (FileKind kind : List.of(FileKind.SEGMENT, FileKind.SNAPSHOT)) {
            for (long number : kind.listNumbers(disk)) {
                disk.renameFile(kind.getFileName(number), prefix + kind.getFileName(number));
            }
        }
    }
}
