package dev.wildhearth.launcher;

import dev.wildhearth.runtime.Degradation;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.NodeConfig;
import dev.wildhearth.runtime.config.ReloadingValue;
import dev.wildhearth.runtime.disk.ProcessLock;
import dev.wildhearth.runtime.node.NodeRuntime;
import dev.wildhearth.runtime.tls.TlsContexts;
import java.io.Closeable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the statuses and metrics of a cluster's nodes, with any credential of the directory. Thread-safe and blocking. */
final class NodeObserver implements Closeable {
    private final ClusterDirectory directory;
    private final Supplier<ClusterConfig> configSource;
    private final NodeProcesses processes;
    private final NodeLocator locator;
    private @Nullable Supplier<OperationsClient> operationsClients;

    NodeObserver(
            ClusterDirectory directory,
            Supplier<ClusterConfig> configSource,
            NodeProcesses processes,
            NodeLocator locator) {
        this.directory = directory;
        this.configSource = configSource;
        this.processes = processes;
        this.locator = locator;
    }

    List<NodeStatus> fetchStatuses(Collection<NodeId> nodeIds) {
        var requests = nodeIds.stream()
                .map(configSource.get()::getNode)
                .map(this::requestStatus)
                .toList();
        return requests.stream().map(CompletableFuture::join).toList();
    }

    Optional<MetricSamples> scrapeMetrics(NodeId nodeId) {
        return configSource
                .get()
                .findNode(nodeId)
                .filter(node -> !isDown(node))
                .flatMap(node -> getOperationsClient().scrapeMetrics(node).join());
    }

    @Override
    public synchronized void close() {
        if (operationsClients != null) {
            operationsClients.get().close();
        }
    }

    private CompletableFuture<NodeStatus> requestStatus(NodeConfig node) {
        if (isDown(node)) {
            return CompletableFuture.completedFuture(describeSilentNode(node.id(), NodeStatus.State.DOWN));
        }
        return getOperationsClient()
                .fetchStatus(node)
                .thenApply(
                        status -> status.orElseGet(() -> describeSilentNode(node.id(), NodeStatus.State.UNREACHABLE)));
    }

    private NodeStatus describeSilentNode(NodeId nodeId, NodeStatus.State state) {
        return new NodeStatus(
                nodeId,
                processes.findPid(nodeId),
                state,
                false,
                List.of(),
                List.of(),
                Optional.empty(),
                Optional.empty(),
                ProcessLock.isHeld(directory.getRestartLockFile(nodeId)),
                0,
                List.of(),
                Degradation.NONE,
                Optional.empty(),
                Optional.empty());
    }

    private synchronized OperationsClient getOperationsClient() {
        if (operationsClients == null) {
            // An exported directory holds only the credentials of its own nodes.
            Path credentialFile = Stream.concat(
                            Stream.of(
                                    directory.getMonitorCredentialFile(),
                                    directory.getCredentialFile(NodeRuntime.ADMIN_ID)),
                            configSource.get().getAllNodes().stream().map(directory::getCredentialFile))
                    .filter(Files::exists)
                    .findFirst()
                    .orElse(directory.getMonitorCredentialFile());
            var tlsContexts = new TlsContexts(credentialFile, directory.getTrustedCertificatesFile());
            operationsClients = new ReloadingValue<>(
                    List.of(credentialFile, tlsContexts.trustedCertificatesFile()),
                    () -> new OperationsClient(tlsContexts));
        }
        return operationsClients.get();
    }

    private boolean isDown(NodeConfig node) {
        return !processes.isRunning(node.id()) && locator.isLocal(node);
    }
}
