package dev.wildhearth.runtime.config;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.ProcessLock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The layout of a cluster directory: the cluster file, keys, data and logs. */
public record ClusterDirectory(Path root) {
    public static final String TERRAIN_FILE_NAME = "terrain.jar";

    public ClusterDirectory {
        root = root.toAbsolutePath().normalize();
    }

    public Path getConfigFile() {
        return root.resolve("cluster.yaml");
    }

    public ClusterConfig loadConfig() {
        return ClusterConfig.load(getConfigFile());
    }

    public void saveConfig(ClusterConfig config) {
        String oldText;
        try {
            oldText = Files.exists(getConfigFile()) ? TextFiles.readText(getConfigFile()) : "";
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read %s: %s".formatted(getConfigFile(), e), e);
        }
        DurableFiles.replaceFile(getConfigFile(), YamlComments.copyComments(oldText, config.toYaml()));
    }

    /** Returns the file that exists from the start of `cluster init` to its end. */
    public Path getInitializationMarkerFile() {
        return root.resolve("initializing");
    }

    /** Returns whether the directory has a cluster file that is not from an interrupted `cluster init`. */
    public boolean hasCompleteConfig() {
        return Files.exists(getConfigFile()) && !Files.exists(getInitializationMarkerFile());
    }

    /** Returns the record of the {@code world} section with which the cluster was created. */
    public Path getWorldIdentityFile() {
        return root.resolve("world-identity");
    }

    /** Returns the certificates of the trusted authorities, which players need too. */
    public Path getTrustedCertificatesFile() {
        return root.resolve("keys/ca.crt");
    }

    /** Returns the key and certificate of the issuing authority, which no node needs. */
    public Path getAuthorityFile() {
        return root.resolve("keys/authority.pem");
    }

    /** Returns the key and certificate of a node or of the administrator. */
    public Path getCredentialFile(NodeId nodeId) {
        return root.resolve("keys/" + nodeId + ".pem");
    }

    /** Returns the key and certificate that a gateway presents to players. */
    public Path getPlayerCredentialFile(NodeId gatewayId) {
        return root.resolve("keys/" + gatewayId + "-players.pem");
    }

    /** Returns an export's copy of the players' credential. Its own name keeps it from replacing one of the host. */
    public Path getExportedPlayerCredentialFile(NodeId gatewayId) {
        return root.resolve("keys/" + gatewayId + "-players.exported.pem");
    }

    /** Returns a key and certificate that can only read metrics and status. */
    public Path getMonitorCredentialFile() {
        return root.resolve("keys/monitor.pem");
    }

    public Path getTokenSigningKeysFile() {
        return root.resolve("keys/token-signing-keys.json");
    }

    public Path getTokenPublicKeysFile() {
        return root.resolve("keys/token-public-keys.json");
    }

    public Path getPluginDirectory() {
        return root.resolve("plugins");
    }

    /** Returns the plug-ins that an export brings along. They are installed only if there is no plug-in directory. */
    public Path getInitialPluginDirectory() {
        return getBootstrapRoot().resolve("plugins");
    }

    /** Returns the jars of game plug-ins, in the order in which workers load them. */
    public List<Path> listPluginJars() {
        return listJars(getPluginDirectory());
    }

    /** Omits hidden files, such as the temporary files of a copy. */
    public static List<Path> listJars(Path directory) {
        return DurableFiles.listDirectory(directory).stream()
                .filter(file -> file.getFileName().toString().matches("(?is)[^.].*\\.jar"))
                .toList();
    }

    public Path getDataDirectory(NodeId nodeId) {
        return root.resolve("data/" + nodeId);
    }

    /** Returns the parent of every node's initial state. */
    public Path getBootstrapRoot() {
        return root.resolve("bootstrap");
    }

    /** Returns the initial state of a founding replica. It exists only until the node's first start. */
    public Path getBootstrapDirectory(NodeId nodeId) {
        return getBootstrapRoot().resolve(nodeId.toString());
    }

    /** Exists until a restore has loaded the store {@code nodeId}. */
    public Path getPendingRestoreDirectory(NodeId nodeId) {
        return getBootstrapDirectory(nodeId).resolve("pending-restore");
    }

    /** Returns the file whose presence means that a host runs its nodes from an export of this directory. */
    public Path getExportMarkerFile(HostConfig host) {
        return root.resolve("exported/" + host.name());
    }

    public Path getLockFile(NodeId nodeId) {
        return root.resolve("data/" + nodeId + ".lock");
    }

    /** Returns the file that `cluster restart` and `cluster down` lock to claim the turn of {@code nodeId}. */
    public Path getRestartLockFile(NodeId nodeId) {
        return root.resolve("data/" + nodeId + ".restart");
    }

    /** Returns the file that names the systemd unit which last ran {@code nodeId}. */
    public Path getUnitFile(NodeId nodeId) {
        return root.resolve("data/" + nodeId + ".unit");
    }

    /** Returns the nodes whose data directories have ever been locked. */
    public List<NodeId> findStartedNodes() {
        return DurableFiles.listDirectory(root.resolve("data")).stream()
                .map(entry -> entry.getFileName().toString())
                .filter(name -> name.matches("[a-z]+-\\d+\\.lock"))
                .map(name -> NodeId.parse(name.replace(".lock", "")))
                .toList();
    }

    /** Returns where a node unpacks native libraries and copies plug-ins. Each start empties it. */
    public Path getTemporaryDirectory(NodeId nodeId) {
        return root.resolve("tmp/" + nodeId);
    }

    public Path getLogFile(NodeId nodeId) {
        return root.resolve("logs/" + nodeId + ".log");
    }

    /** Returns the standard output and error of a node's latest background process. */
    public Path getOutputFile(NodeId nodeId) {
        return root.resolve("logs/" + nodeId + ".out");
    }

    /**
     * Returns the copied files without which {@code nodeId} cannot start again after a power loss. Some may not exist.
     *
     * @param issuerFiles the key sets of token issuers, relative to {@code root}
     */
    public List<Path> listCopiedFiles(NodeId nodeId, Collection<String> issuerFiles) {
        var files = new ArrayList<>(List.of(
                getConfigFile(),
                getWorldIdentityFile(),
                root.resolve(TERRAIN_FILE_NAME),
                getTrustedCertificatesFile(),
                getTokenPublicKeysFile(),
                getCredentialFile(nodeId),
                getPlayerCredentialFile(nodeId),
                getExportedPlayerCredentialFile(nodeId)));
        issuerFiles.forEach(file -> files.add(root.resolve(file)));
        if (nodeId.role() == Role.WORKER) {
            try {
                files.addAll(listPluginJars());
            } catch (UncheckedIOException _) {
                // A running worker does not read the directory, and a starting one reports the failure when it loads.
            }
        }
        return files;
    }

    /**
     * Takes exclusive ownership of a data directory and creates it. The first call moves the bootstrap directory
     * into place, so a replica that later loses its data cannot bootstrap a second time. Beside a data directory
     * that has files, the bootstrap directory stays until the node has checked whose they are.
     */
    public ProcessLock lockDataDirectory(NodeId nodeId) {
        Path dataDirectory = getDataDirectory(nodeId);
        ProcessLock lock = ProcessLock.tryAcquire(getLockFile(nodeId))
                .orElseThrow(() -> new ConfigurationException("node is already running: id=%s pid=%d data_directory=%s"
                        .formatted(
                                nodeId,
                                ProcessLock.findRecordedPid(getLockFile(nodeId)).orElse(0),
                                dataDirectory)));
        try {
            Path bootstrapDirectory = getBootstrapDirectory(nodeId);
            Path movingDirectory = DurableFiles.getHiddenSibling(bootstrapDirectory, ".moving");
            if (Files.exists(bootstrapDirectory) && DurableFiles.isAbsentOrEmpty(dataDirectory)) {
                if (Files.exists(getPendingRestoreDirectory(nodeId))) {
                    throw new ConfigurationException(
                            "the restored store has no data yet; run `backup load`: id=" + nodeId);
                }
                // The operator's copy to this host may still be only in the page cache.
                DurableFiles.syncRecursively(bootstrapDirectory);
                DurableFiles.renameDirectory(bootstrapDirectory, movingDirectory);
            }
            // A move to another volume takes many steps. This name tells the next start to complete it.
            if (Files.exists(movingDirectory)) {
                DurableFiles.moveDirectory(movingDirectory, dataDirectory);
            }
            DurableFiles.createDirectories(dataDirectory);
            return lock;
        } catch (RuntimeException e) {
            lock.close();
            throw e;
        }
    }
}
