package dev.wildhearth.cli.node;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.ProcessLock;
import dev.wildhearth.runtime.node.NodeRuntime;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** A node of a disposable cluster. It runs the production classes, shares its process, and stops without a handover. */
public final class ScratchNode implements AutoCloseable {
    private final ProcessLock dataLock;
    private final NodeRuntime runtime;
    private final Server server;

    public ScratchNode(ClusterDirectory directory, NodeId nodeId, Consumer<Throwable> failureHandler)
            throws IOException {
        dataLock = directory.lockDataDirectory(nodeId);
        DurableFiles.createDirectories(directory.getTemporaryDirectory(nodeId));
        var settings = ClusterSettings.bindSections(directory.loadConfig(), directory.getDataDirectory(nodeId));
        runtime = new NodeRuntime(directory, nodeId, failureHandler);
        var factory = new ServerFactory(
                directory, settings, runtime.getContext(), runtime.getFileMonitor(), new ProcessReplacement(List.of()));
        try {
            server = runtime.submitTask(factory::createServer).join();
            runtime.bindPorts(server);
        } catch (RuntimeException e) {
            runtime.close();
            dataLock.close();
            throw e;
        }
    }

    @Override
    public void close() {
        runtime.close();
        if (server instanceof ListeningGateway gateway) {
            gateway.closeSockets();
        }
        dataLock.close();
    }
}
