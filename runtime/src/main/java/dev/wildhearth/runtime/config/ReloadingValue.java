package dev.wildhearth.runtime.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A value that is derived from files, and derived again when one changes. Thread-safe. */
public final class ReloadingValue<T> implements Supplier<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReloadingValue.class);

    private final List<Path> files;
    private final Supplier<T> loader;
    private List<String> fileVersions;
    private T value;

    public ReloadingValue(List<Path> files, Supplier<T> loader) {
        this.files = files;
        this.loader = loader;
        fileVersions = readVersions(files);
        value = loader.get();
    }

    /** Checks the files' attributes, and returns the latest value that loaded successfully. */
    @Override
    public synchronized T get() {
        List<String> currentVersions = readVersions(files);
        if (!currentVersions.equals(fileVersions)) {
            fileVersions = currentVersions;
            try {
                value = loader.get();
                LOGGER.info("reloaded: files={}", files);
            } catch (RuntimeException e) {
                LOGGER.error("keeping the previous version: files={} cause={}", files, e.getMessage());
            }
        }
        return value;
    }

    private static List<String> readVersions(List<Path> files) {
        var versions = new ArrayList<String>();
        for (Path file : files) {
            try {
                var attributes = Files.readAttributes(file, BasicFileAttributes.class);
                versions.add(attributes.lastModifiedTime() + " " + attributes.size() + " " + attributes.fileKey());
            } catch (IOException e) {
                versions.add(e.toString());
            }
        }
        return versions;
    }
}
