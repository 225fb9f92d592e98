package dev.wildhearth.backup;

import dev.wildhearth.launcher.plugin.PluginStore;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** The versions of the plug-ins that the change files of a series name, each a directory of jars. */
record PluginArchive(Path directory) {
    /** Calls {@code writer} with an empty directory, unless an intact copy of {@code version} is stored. */
    void saveVersion(String version, Consumer<Path> writer) {
        Path versionDirectory = directory.resolve(version);
        // The threads that save new changes and fill a gap may need the same version.
        synchronized (PluginArchive.class) {
            if (!PluginStore.hasVersion(versionDirectory, version)) {
                Path partialDirectory = directory.resolve(".partial");
                DurableFiles.deleteRecursively(partialDirectory);
                DurableFiles.createDirectories(partialDirectory);
                writer.accept(partialDirectory);
                // Object stores keep no empty directory, which a version without jars would be.
                DurableFiles.replaceFile(partialDirectory.resolve("version"), version + "\n");
                DurableFiles.deleteRecursively(versionDirectory);
                DurableFiles.renameDirectory(partialDirectory, versionDirectory);
            }
        }
    }

    List<Path> verifyJars(String version) throws BackupException {
        Path versionDirectory = directory.resolve(version);
        if (!PluginStore.hasVersion(versionDirectory, version)) {
            throw new BackupException(
                    "plug-ins are missing or damaged; put the version's jars there: version=%s directory=%s"
                            .formatted(version, versionDirectory));
        }
        return ClusterDirectory.listJars(versionDirectory);
    }
}
