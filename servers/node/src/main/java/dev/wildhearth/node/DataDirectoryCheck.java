package dev.wildhearth.node;

import dev.wildhearth.chunkstore.storage.ClosedDatabase;
import dev.wildhearth.chunkstore.storage.StoreIdentity;
import dev.wildhearth.consensus.storage.GroupIdentity;
import dev.wildhearth.consensus.storage.ReplicaDirectory;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.VersionFiles;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDisk;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Refuses the data directory of another role, and a store's of another world, before anything in it changes. A store
 * names its world in the name of an empty file, which no damage to contents can alter. So do workers and gateways, which
 * take over a directory of another world. Replicas check their own files.
 */
record DataDirectoryCheck(ClusterDirectory directory, NodeId nodeId, WorldSettings world) {
    private static final String MARKER_PREFIX = "chunkstore-of-world-";
    private static final String VERSION_MARKER_PREFIX = "versions-of-world-";

    void requireOwnDirectory() {
        Path dataDirectory = directory.getDataDirectory(nodeId);
        List<String> names = listFileNames();
        names.stream().filter(this::isForeignFile).findFirst().ifPresent(name -> {
            throw new ConfigurationException(
                    "the data directory belongs to another world or role: id=%s instance_id=%d file=%s"
                            .formatted(nodeId, world.instanceId(), dataDirectory.resolve(name)));
        });
        if (nodeId.role() == Role.CHUNKSTORE && !names.contains(getMarkerName())) {
            StoreIdentity.verifyClosedDatabase(dataDirectory, directory.getTemporaryDirectory(nodeId), world);
        }
    }

    /**
     * Deletes the cluster versions of a worker or gateway, unless they are known to be this world's. The node then takes the
     * version from its peers, as on an empty disk. Must precede the loading of the version.
     */
    void discardForeignVersions() throws IOException {
        String markerName = VERSION_MARKER_PREFIX + world.instanceId();
        List<String> names = listFileNames();
        if ((nodeId.role() != Role.WORKER && nodeId.role() != Role.GATEWAY) || names.contains(markerName)) {
            return;
        }
        requireOwnDirectory();
        var disk = new FileDisk(directory.getDataDirectory(nodeId));
        for (String name : names) {
            if (name.startsWith(VERSION_MARKER_PREFIX)) {
                disk.deleteFile(name);
            }
        }
        new VersionFiles(disk).deleteVersions();
        writeMarker(markerName);
    }

    /**
     * Deletes initial state that a repeated copy of an export has put beside the node's own data, so that the node cannot
     * bootstrap again after it has lost its disk. Must follow {@link #requireOwnDirectory}.
     */
    void discardInitialState() throws IOException {
        Path bootstrapDirectory = directory.getBootstrapDirectory(nodeId);
        if (Files.notExists(bootstrapDirectory) || hasOwnData()) {
            DurableFiles.deleteAtomically(bootstrapDirectory);
        }
    }

    /** Returns false if only the other replicas can tell, and throws if the files are not this node's. */
    private boolean hasOwnData() throws IOException {
        Path dataDirectory = directory.getDataDirectory(nodeId);
        List<String> names = listFileNames();
        if (names.stream()
                .noneMatch(name -> name.startsWith("raft-")
                        || name.startsWith(ClosedDatabase.DIRECTORY_NAME)
                        || name.equals(getMarkerName()))) {
            throw new ConfigurationException("a first start needs an empty data directory: data_directory=%s files=%s"
                    .formatted(dataDirectory, names));
        }
        return nodeId.role() == Role.CHUNKSTORE
                || !ReplicaDirectory.inspectFiles(
                                new FileDisk(dataDirectory), new GroupIdentity(world.instanceId(), nodeId.role()))
                        .needsAdoption();
    }

    private List<String> listFileNames() {
        return DurableFiles.listDirectory(directory.getDataDirectory(nodeId)).stream()
                .map(file -> file.getFileName().toString())
                .toList();
    }

    /** Is called once the store has verified its database. */
    void markStoreDirectory() {
        writeMarker(getMarkerName());
    }

    /** A full disk only postpones the marker to the next start. */
    private void writeMarker(String name) {
        Path marker = directory.getDataDirectory(nodeId).resolve(name);
        try {
            if (Files.notExists(marker)) {
                DurableFiles.replaceFile(marker, "");
            }
        } catch (UncheckedIOException e) {
            LoggerFactory.getLogger(DataDirectoryCheck.class).warn("{}", e.getMessage());
        }
    }

    private boolean isForeignFile(String name) {
        boolean isMarker = name.matches(MARKER_PREFIX + "-?\\d+");
        boolean isStoreFile = isMarker || name.equals(ClosedDatabase.DIRECTORY_NAME);
        boolean isReplicaFile = name.startsWith("raft-");
        boolean isPluginFile = name.startsWith("plugin-");
        boolean isVersionMarker = name.startsWith(VERSION_MARKER_PREFIX);
        return switch (nodeId.role()) {
            case CHUNKSTORE ->
                isReplicaFile || isPluginFile || isVersionMarker || (isMarker && !name.equals(getMarkerName()));
            case LOCK -> isStoreFile || isVersionMarker;
            case COMMITLOG -> isStoreFile || isPluginFile || isVersionMarker;
            case WORKER -> isReplicaFile || isStoreFile;
            case GATEWAY, ADMIN -> isReplicaFile || isStoreFile || isPluginFile;
        };
    }

    private String getMarkerName() {
        return MARKER_PREFIX + world.instanceId();
    }
}
