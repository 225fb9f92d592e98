package dev.wildhearth.checker.format;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The names of the files in an evidence directory. */
public final class EvidenceFiles {
    public static final String HISTORY_SUFFIX = ".history";
    public static final String LEASE_JOURNAL_SUFFIX = ".leases";
    public static final String FAULT_TIMELINE = "faults.timeline";
    /** Directory with the export of one replica of each partition, taken before the run. */
    public static final String INITIAL_STATE = "initial-state";
    /** Directory with the audit trail, and the export of every replica taken after the run. */
    public static final String FINAL_STATE = "final-state";
    /** The {@link StorageManifest} of a state directory. It is written last. */
    public static final String MANIFEST = "manifest";

    private EvidenceFiles() {}

    /** Returns the entry called {@code name}, which exactly one of {@code directories} must have. */
    public static Path findOnlyFile(List<Path> directories, String name) {
        List<Path> files = findFiles(directories, name);
        if (files.size() != 1) {
            throw new EvidenceException(
                    Path.of(name),
                    new IOException("expected one match: matches=" + files + " directories=" + directories));
        }
        return files.getFirst();
    }

    /** Returns the entries of {@code directories} whose names end with {@code suffix}, in a stable order. */
    public static List<Path> findFiles(List<Path> directories, String suffix) {
        var files = new TreeSet<Path>();
        for (Path directory : directories) {
            try (Stream<Path> entries = Files.list(directory.toRealPath())) {
                entries.filter(entry -> entry.toString().endsWith(suffix)).forEach(files::add);
            } catch (IOException e) {
                throw new EvidenceException(directory, e);
            }
        }
        return List.copyOf(files);
    }
}
