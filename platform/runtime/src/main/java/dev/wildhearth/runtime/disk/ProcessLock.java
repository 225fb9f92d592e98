package dev.wildhearth.runtime.disk;

import dev.wildhearth.runtime.os.FileLockQuery;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** An exclusive lock on a file that holds its owner's pid. The kernel releases it when the owner exits. */
public final class ProcessLock implements Closeable {
    private static final boolean HAS_PID_NAMESPACES =
            System.getProperty("os.name").equals("Linux");
    private static final long OWNERSHIP_OFFSET = 0;
    /** Locked once the pid is written. Observers probe only this byte, so they never make an acquisition fail. */
    private static final long PID_VALID_OFFSET = 1;

    /** Closing any descriptor of a file releases this process's POSIX locks on it, so these are never reopened. */
    private static final Map<Path, FileChannel> OWNED_FILES = new HashMap<>();

    private final Path file;
    private final FileChannel channel;

    private ProcessLock(Path file, FileChannel channel) {
        this.file = file;
        this.channel = channel;
    }

    public static synchronized Optional<ProcessLock> tryAcquire(Path file) {
        if (OWNED_FILES.containsKey(file)) {
            return Optional.empty();
        }
        DurableFiles.createDirectories(DurableFiles.getParent(file));
        try {
            boolean isNew = Files.notExists(file);
            var channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (isNew) {
                FileOwnership.inheritOwner(file);
            }
            if (channel.tryLock(OWNERSHIP_OFFSET, 1, false) == null) {
                channel.close();
                return Optional.empty();
            }
            channel.truncate(channel.write(
                    StandardCharsets.UTF_8.encode(ProcessHandle.current().pid() + "\n")));
            channel.lock(PID_VALID_OFFSET, 1, false);
            OWNED_FILES.put(file, channel);
            return Optional.of(new ProcessLock(file, channel));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot lock %s: %s".formatted(file, e), e);
        }
    }

    /** Returns whether any process owns the lock, also one that {@link #findOwnerPid} cannot name. */
    public static boolean isHeld(Path file) {
        return findRecordedPid(file).isPresent();
    }

    /**
     * Returns the pid at which this process can signal the owner. The result is empty without an owner, and for one on
     * another machine or in a PID namespace that this process cannot see.
     */
    public static synchronized OptionalLong findOwnerPid(Path file) {
        OptionalLong recordedPid = findRecordedPid(file);
        return recordedPid.isPresent() && HAS_PID_NAMESPACES && !OWNED_FILES.containsKey(file)
                ? FileLockQuery.findHolderPid(file, PID_VALID_OFFSET)
                : recordedPid;
    }

    /** Returns the owner's pid in its own PID namespace. In this process's namespace, it may name an unrelated process. */
    public static synchronized OptionalLong findRecordedPid(Path file) {
        if (OWNED_FILES.containsKey(file)) {
            return OptionalLong.of(ProcessHandle.current().pid());
        }
        try (var channel = FileChannel.open(file)) {
            return channel.tryLock(PID_VALID_OFFSET, 1, true) == null
                    ? OptionalLong.of(parsePid(Files.readString(file)))
                    : OptionalLong.empty();
        } catch (NoSuchFileException _) {
            return OptionalLong.empty();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read %s: %s".formatted(file, e), e);
        }
    }

    @Override
    public void close() {
        synchronized (ProcessLock.class) {
            OWNED_FILES.remove(file);
            try {
                channel.close();
            } catch (IOException e) {
                throw new UncheckedIOException("cannot unlock %s: %s".formatted(file, e), e);
            }
        }
    }

    /** Returns 0 for a file that was overwritten, or that a new owner is writing. */
    private static long parsePid(String contents) {
        return contents.matches("\\d{1,18}\n") ? Long.parseLong(contents.strip()) : 0;
    }
}
