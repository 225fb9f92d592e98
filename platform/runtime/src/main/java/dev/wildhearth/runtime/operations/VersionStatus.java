package dev.wildhearth.runtime.operations;

import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.Release;
import java.io.File;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Which build a node runs, and its copy of the cluster version.
 *
 * @param libraryDirectory where its jars are, on its own machine
 */
public record VersionStatus(Release release, String libraryDirectory, int preparedVersion, int activeVersion) {
    /** That of this process. */
    public static final String LIBRARY_DIRECTORY = findLibraryDirectory();

    static VersionStatus of(ClusterVersion version) {
        return new VersionStatus(
                version.getAnnouncement().release(),
                LIBRARY_DIRECTORY,
                version.getPreparedVersion(),
                version.getActiveVersion());
    }

    /** Returns whether a node of this machine runs the same build as the calling process. */
    public boolean isOwnBuild() {
        return release.equals(Release.CURRENT) && libraryDirectory.equals(LIBRARY_DIRECTORY);
    }

    private static String findLibraryDirectory() {
        String firstEntry = Pattern.compile(File.pathSeparator)
                .splitAsStream(System.getProperty("java.class.path"))
                .findFirst()
                .orElse("");
        return Objects.toString(Path.of(firstEntry).toAbsolutePath().getParent(), "");
    }
}
