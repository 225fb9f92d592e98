package dev.wildhearth.launcher.plugin;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The version of the plug-ins with which a new lock service starts. It is part of each replica's initial state. Blocking. */
public record InitialDeployment(ClusterDirectory directory) {
    /** Holds one empty file, whose name is the version. */
    private static final String MARKER_DIRECTORY_NAME = "plugin-initial-version";

    /** Adds the jars of the plug-in directory to the initial state of the lock replicas, which must never have started. */
    public void writeInstalledJars() {
        List<Path> jars = directory.listPluginJars();
        String version = PluginProtocol.computeVersion(
                jars.stream().map(PluginSnapshot::describeJar).toList());
        for (NodeId replicaId : directory.loadConfig().getNodes(Role.LOCK)) {
            Path root = directory.getBootstrapDirectory(replicaId);
            Path versionDirectory = root.resolve(PluginStore.VERSION_ROOT_NAME).resolve(version);
            DurableFiles.createDirectories(versionDirectory);
            jars.forEach(jar -> DurableFiles.copyFile(jar, versionDirectory.resolve(jar.getFileName())));
            DurableFiles.replaceFile(root.resolve(MARKER_DIRECTORY_NAME).resolve(version), "");
        }
    }

    /** Returns the version in the data directory of {@code replicaId}, if its initial state had one. */
    public Optional<String> findVersion(NodeId replicaId) {
        return DurableFiles.listDirectory(directory.getDataDirectory(replicaId).resolve(MARKER_DIRECTORY_NAME)).stream()
                .map(file -> file.getFileName().toString())
                .findFirst();
    }
}
