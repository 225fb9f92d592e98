package dev.wildhearth.chunkstore.storage;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Tells damage from errors of the environment, such as permissions, descriptor limits and full disks, which must never
 * cost data. The Java binding has no error numbers, and the C library translates their texts, so this relies on the
 * names of the failed calls in RocksDB's {@code env/io_posix.cc} and {@code env/fs_posix.cc}.
 */
final class RocksErrors {
    private static final Pattern FAILED_READ = Pattern.compile("While (pread|reading file)");
    private static final Pattern FAILED_ACCESS = Pattern.compile("[Ww]hile (open|stat)");
    private static final Pattern FAILED_INPUT_ACCESS =
            Pattern.compile("(?:for random read|while stat a file for size).*/(\\d+\\.(?:sst|blob))");
    private static final Pattern TABLE_FILE_NUMBER =
            Pattern.compile("(?:/(?=\\d+\\.sst(?!/))|on table file )(\\d{1,18})");

    private RocksErrors() {}

    /** Returns whether a file in {@code directory} has wrong contents, is unreadable although open, or is missing. */
    static boolean isCorruption(RocksDBException exception, Path directory) {
        String message = String.valueOf(exception.getMessage()).replace(directory.toString(), "");
        if (FAILED_READ.matcher(message).find()) {
            return true;
        }
        // RocksDB wraps some failed calls in a corruption status.
        if (FAILED_ACCESS.matcher(message).find()) {
            Matcher input = FAILED_INPUT_ACCESS.matcher(message);
            return input.find() && Files.isDirectory(directory) && Files.notExists(directory.resolve(input.group(1)));
        }
        Status status = exception.getStatus();
        return status != null && status.getCode() == Status.Code.Corruption;
    }

    /** Returns the table files that the message of {@code exception} names. */
    static Set<Long> findTableFileNumbers(Exception exception) {
        return TABLE_FILE_NUMBER
                .matcher(String.valueOf(exception.getMessage()))
                .results()
                .map(match -> Long.parseLong(match.group(1)))
                .collect(Collectors.toSet());
    }
}
