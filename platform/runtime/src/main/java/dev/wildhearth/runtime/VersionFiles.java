package dev.wildhearth.runtime;

import dev.wildhearth.codec.VersionGate;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Stores a node's cluster versions in the names of empty files, which no torn write and no damage to contents can alter.
 * Within a world, files are only added, and the highest version counts. A directory without any has {@link VersionGate#BASE_VERSION}.
 */
public record VersionFiles(Disk disk) {
    private static final Pattern NAME_PATTERN = Pattern.compile("cluster-version-(prepared|active)-(\\d{1,9})");

    public static boolean isVersionFile(String name) {
        return NAME_PATTERN.matcher(name).matches();
    }

    /** An active version is prepared too. */
    public static int findPreparedVersion(List<String> fileNames) {
        return Math.max(findVersion(fileNames, "prepared"), findActiveVersion(fileNames));
    }

    public static int findActiveVersion(List<String> fileNames) {
        return findVersion(fileNames, "active");
    }

    public void writePreparedVersion(int version) throws IOException {
        writeVersion("prepared", version);
    }

    public void writeActiveVersion(int version) throws IOException {
        writeVersion("active", version);
    }

    /** Durably returns the directory to the base version. */
    public void deleteVersions() throws IOException {
        for (String name : disk.listFiles()) {
            if (isVersionFile(name)) {
                disk.deleteFile(name);
            }
        }
        disk.syncDirectory();
    }

    private static int findVersion(List<String> fileNames, String kind) {
        return fileNames.stream()
                .map(NAME_PATTERN::matcher)
                .filter(Matcher::matches)
                .filter(matcher -> matcher.group(1).equals(kind))
                .mapToInt(matcher -> Integer.parseInt(matcher.group(2)))
                .reduce(VersionGate.BASE_VERSION, Math::max);
    }

    private void writeVersion(String kind, int version) throws IOException {
        if (version > VersionGate.BASE_VERSION) {
            disk.openFile("cluster-version-%s-%d".formatted(kind, version)).close();
            disk.syncDirectory();
        }
    }
}
