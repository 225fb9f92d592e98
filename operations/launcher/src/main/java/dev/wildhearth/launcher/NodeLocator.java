package dev.wildhearth.launcher;

import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Decides which listed nodes run from one cluster directory on this machine. Thread-safe. */
final class NodeLocator {
    private final ClusterDirectory directory;
    private final Map<String, Boolean> isLocalByAddress = new ConcurrentHashMap<>();

    NodeLocator(ClusterDirectory directory) {
        this.directory = directory;
    }

    boolean isLocal(NodeConfig node) {
        boolean runsFromExport = Files.exists(directory.getExportMarkerFile(node.host()))
                && !Files.exists(directory.getLockFile(node.id()));
        return !runsFromExport
                && Files.exists(directory.getCredentialFile(node.id()))
                && isLocalByAddress.computeIfAbsent(node.host().address(), NodeLocator::isLocalAddress);
    }

    private static boolean isLocalAddress(String host) {
        try {
            InetAddress address = InetAddress.getAllByName(host)[0];
            return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
        } catch (IOException _) {
            return false;
        }
    }
}
