package dev.wildhearth.runtime.config;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the files that an operator replaces while a node runs: it syncs them, reloads the values that are derived from
 * them, and collects what the operator must know about them. Thread-safe.
 */
public final class FileMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileMonitor.class);
    private static final Duration EXPIRATION_WARNING_PERIOD = Duration.ofDays(30);

    private final List<ReloadingValue<?>> values = new CopyOnWriteArrayList<>();
    private final List<Supplier<List<String>>> warningSources = new CopyOnWriteArrayList<>();
    private final Map<Path, Instant> expirationsByFile = new ConcurrentSkipListMap<>();
    private final Set<String> loggedWarnings = new HashSet<>();
    private Supplier<List<Path>> syncedFileSource = List::of;
    private FileVersions syncedVersions = new FileVersions(List.of());

    /** Loads a value now, and again after each change of {@code files}. */
    public <T> ReloadingValue<T> watchFiles(List<Path> files, Supplier<T> loader) {
        var value = new ReloadingValue<>(files, loader);
        values.add(value);
        return value;
    }

    /** Adds warnings about files that are in use. {@code source} must not block. */
    public void addWarningSource(Supplier<List<String>> source) {
        warningSources.add(source);
    }

    /** Records when the certificate that was last loaded for {@code file} expires. */
    public void recordExpiration(Path file, Instant expiration) {
        expirationsByFile.put(file, expiration);
    }

    /** Syncs the files of {@code fileSource} now, and in each poll that follows a change. */
    public synchronized void startSyncing(Supplier<List<Path>> fileSource) {
        syncedFileSource = fileSource;
        syncChangedFiles();
    }

    /** Blocks on the disk. */
    public synchronized void pollFiles() {
        syncChangedFiles();
        values.forEach(ReloadingValue::get);
        List<String> warnings = listContentWarnings();
        loggedWarnings.retainAll(warnings);
        warnings.stream().filter(loggedWarnings::add).forEach(warning -> LOGGER.warn("{}", warning));
    }

    /** Returns the failed reloads, the certificates near their expiration and the added warnings. It does not block. */
    public List<String> getWarnings() {
        return Stream.concat(
                        values.stream().flatMap(value -> value.findFailure().stream()), listContentWarnings().stream())
                .distinct()
                .toList();
    }

    public Map<Path, Instant> getExpirations() {
        return Collections.unmodifiableMap(expirationsByFile);
    }

    private List<String> listContentWarnings() {
        var warnings = new ArrayList<String>();
        warningSources.forEach(source -> warnings.addAll(source.get()));
        Instant now = Instant.now();
        expirationsByFile.forEach((file, expiration) -> {
            if (expiration.isBefore(now.plus(EXPIRATION_WARNING_PERIOD))) {
                warnings.add("a certificate %s; renew it: file=%s expiration=%s"
                        .formatted(expiration.isBefore(now) ? "has expired" : "expires soon", file, expiration));
            }
        });
        return warnings;
    }

    /** A failed sync is only logged, because a read-only file system may not support syncing. */
    private void syncChangedFiles() {
        List<Path> files = syncedFileSource.get();
        FileVersions currentVersions = FileVersions.readFrom(files);
        if (!currentVersions.equals(syncedVersions)) {
            syncedVersions = currentVersions;
            for (Path file : files) {
                try {
                    DurableFiles.syncRecursively(file);
                } catch (UncheckedIOException e) {
                    LOGGER.warn("{}", e.getMessage());
                }
            }
        }
    }
}
