package dev.wildhearth.runtime.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A value that is derived from files, and derived again when one changes. A failed reload is retried. Thread-safe. */
public final class ReloadingValue<T> implements Supplier<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReloadingValue.class);
    private static final long RETRY_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private final List<Path> files;
    private final Supplier<T> loader;
    private FileVersions fileVersions;
    private long lastLoadNanos;
    private volatile T value;
    private volatile @Nullable String failure;

    public ReloadingValue(List<Path> files, Supplier<T> loader) {
        this.files = files;
        this.loader = loader;
        fileVersions = FileVersions.readFrom(files);
        value = loader.get();
    }

    /** Checks the files' attributes, and returns the latest value that loaded successfully. */
    @Override
    public synchronized T get() {
        FileVersions currentVersions = FileVersions.readFrom(files);
        if (!currentVersions.equals(fileVersions)
                || (failure != null && System.nanoTime() - lastLoadNanos >= RETRY_INTERVAL_NANOS)) {
            fileVersions = currentVersions;
            reloadValue();
        }
        return value;
    }

    /** Returns the latest value that loaded successfully, without accessing the files. */
    public T getLoadedValue() {
        return value;
    }

    /** Returns why the files' current contents are not in use. It does not access the files. */
    public Optional<String> findFailure() {
        return Optional.ofNullable(failure);
    }

    private void reloadValue() {
        try {
            value = loader.get();
            failure = null;
            LOGGER.info("reloaded: files={}", files);
        } catch (RuntimeException | StackOverflowError e) {
            String newFailure = "keeping the previous version after a failed reload: "
                    + Objects.requireNonNullElse(e.getMessage(), e + " in " + files)
                            .strip()
                            .replaceAll("\\s+", " ");
            if (!newFailure.equals(failure)) {
                LOGGER.error("{}: files={}", newFailure, files);
            }
            failure = newFailure;
        }
        lastLoadNanos = System.nanoTime();
    }
}
