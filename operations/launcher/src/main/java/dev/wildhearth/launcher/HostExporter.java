package dev.wildhearth.launcher;

import dev.wildhearth.launcher.plugin.ExportedJars;
import dev.wildhearth.launcher.plugin.RestoredPlugins;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.HostConfig;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.tls.CertificateAuthority;
import dev.wildhearth.world.WorldSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes the part of a cluster directory that one host needs. Copying an export over a host's directory replaces only files
 * whose source is the administrator's directory: the host keeps its plug-ins and its own certificates for players.
 */
public final class HostExporter {
    private HostExporter() {}

    /** Exports one host, with the plug-ins of {@code source}. */
    public static void exportHost(
            ClusterDirectory source, HostConfig host, List<Path> sharedFiles, ClusterDirectory target) {
        writeExport(source, host, sharedFiles, source.listPluginJars(), target);
        completeExport(source, host, target);
    }

    /**
     * Writes the public keys, {@code sharedFiles}, and the host's credentials and initial state. The cluster file comes
     * last, so no node starts from a partial export. {@code source} does not change, so the call can be repeated.
     */
    public static void writeExport(
            ClusterDirectory source,
            HostConfig host,
            List<Path> sharedFiles,
            List<Path> pluginJars,
            ClusterDirectory target) {
        WorldSettings world = WorldSection.readSettings(source, source.loadConfig());
        requireSameCluster(source, target);
        var files = new ArrayList<>(List.of(source.getTrustedCertificatesFile(), source.getTokenPublicKeysFile()));
        files.addAll(sharedFiles);
        if (world.hasTerrainPlugin()) {
            files.add(TerrainJar.getFile(source));
        }
        WorldSection.recordIdentity(target, world);
        boolean hasRunNodes = !target.findStartedNodes().isEmpty();
        for (NodeId nodeId : host.getNodeIds()) {
            files.add(source.getCredentialFile(nodeId));
            if (nodeId.role() == Role.GATEWAY) {
                DurableFiles.copyFile(
                        source.getPlayerCredentialFile(nodeId), target.getExportedPlayerCredentialFile(nodeId));
                if (!hasRunNodes && !CertificateAuthority.isExternal(target.getPlayerCredentialFile(nodeId))) {
                    // Release 0.1.0 exported under this name.
                    DurableFiles.deleteRecursively(target.getPlayerCredentialFile(nodeId));
                }
            }
            if (Files.exists(source.getBootstrapDirectory(nodeId))
                    && !Files.exists(target.getBootstrapDirectory(nodeId))) {
                DurableFiles.linkDirectory(source.getBootstrapDirectory(nodeId), target.getBootstrapDirectory(nodeId));
            }
        }
        if (!hasRunNodes && new ExportedJars(target.getPluginDirectory()).isUnchanged(source.listPluginJars())) {
            DurableFiles.deleteAtomically(target.getPluginDirectory());
        }
        DurableFiles.deleteRecursively(target.getInitialPluginDirectory());
        if (host.getNodeIds().stream().anyMatch(nodeId -> nodeId.role() == Role.WORKER)) {
            Path pluginDirectory = hasRunNodes
                            || Files.exists(target.getPluginDirectory())
                            || Files.exists(source.getExportMarkerFile(host))
                    ? target.getInitialPluginDirectory()
                    : target.getPluginDirectory();
            new ExportedJars(pluginDirectory).writeJars(pluginJars);
            new RestoredPlugins(source).exportExpectedVersion(pluginJars, target);
        }
        files.add(source.getConfigFile());
        files.forEach(file ->
                DurableFiles.copyFile(file, target.root().resolve(source.root().relativize(file))));
    }

    /** Removes the host's initial state from {@code source}, so that no later export can bootstrap a replica again. */
    public static void completeExport(ClusterDirectory source, HostConfig host, ClusterDirectory target) {
        DurableFiles.replaceFile(source.getExportMarkerFile(host), target.root() + "\n");
        host.getNodeIds().forEach(nodeId -> DurableFiles.deleteAtomically(source.getBootstrapDirectory(nodeId)));
    }

    private static void requireSameCluster(ClusterDirectory source, ClusterDirectory target) {
        if (source.equals(target)
                || (Files.exists(target.getConfigFile()) && loadInstanceId(source) != loadInstanceId(target))) {
            throw new ConfigurationException(
                    "output must be new or an earlier export of this cluster: output=" + target.root());
        }
    }

    private static long loadInstanceId(ClusterDirectory directory) {
        return directory
                .loadConfig()
                .getSettings(WorldSection.NAME, WorldSettings.DEFAULTS)
                .instanceId();
    }
}
