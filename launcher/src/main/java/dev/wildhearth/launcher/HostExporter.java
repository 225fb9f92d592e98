package dev.wildhearth.launcher;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.HostConfig;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.WorldSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Writes the part of a cluster directory that one host needs. */
public final class HostExporter {
    private HostExporter() {}

    /**
     * Copies the cluster file, public keys, plug-ins, {@code sharedFiles} and the host's own credentials. The initial
     * state of its replicas is moved, so only the first export contains it.
     */
    public static void exportHost(
            ClusterDirectory source, HostConfig host, List<Path> sharedFiles, ClusterDirectory target) {
        WorldSettings world = WorldSection.readSettings(source, source.loadConfig());
        requireSameCluster(source, target);
        var files = new ArrayList<>(List.of(source.getTrustedCertificatesFile(), source.getTokenPublicKeysFile()));
        for (NodeId nodeId : host.getNodeIds()) {
            files.add(source.getCredentialFile(nodeId));
            if (nodeId.role() == Role.GATEWAY) {
                files.add(source.getPlayerCredentialFile(nodeId));
            }
        }
        files.addAll(sharedFiles);
        files.addAll(source.listPluginJars());
        files.add(source.getConfigFile());
        DurableFiles.replaceFile(source.getExportMarkerFile(host), target.root() + "\n");
        WorldSection.recordIdentity(target, world);
        files.forEach(file ->
                DurableFiles.copyFile(file, target.root().resolve(source.root().relativize(file))));
        for (NodeId nodeId : host.getNodeIds()) {
            if (Files.exists(source.getBootstrapDirectory(nodeId))) {
                DurableFiles.moveDirectory(source.getBootstrapDirectory(nodeId), target.getBootstrapDirectory(nodeId));
            }
        }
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
