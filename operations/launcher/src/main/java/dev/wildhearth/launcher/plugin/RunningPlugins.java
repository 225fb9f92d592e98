package dev.wildhearth.launcher.plugin;

import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** The plug-ins that a cluster's workers run, which may differ from those in any directory. Blocking. */
public final class RunningPlugins {
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

    private final NodeContext context;
    private final List<NodeId> workers;
    private final List<PluginProtocol.Jar> jars;

    private RunningPlugins(NodeContext context, List<NodeId> workers, List<PluginProtocol.Jar> jars) {
        this.context = context;
        this.workers = workers;
        this.jars = jars;
    }

    /** Returns the workers that answer, by the jars that they run. */
    public static Map<List<PluginProtocol.Jar>, List<NodeId>> groupWorkers(Cluster cluster, Duration timeout) {
        NodeContext context = cluster.getAdminContext();
        var responses = new TreeMap<NodeId, CompletableFuture<Optional<PluginProtocol.Response>>>();
        cluster.getConfig()
                .getNodes(Role.WORKER)
                .forEach(worker ->
                        responses.put(worker, sendRequest(context, worker, new PluginProtocol.ListJars(""), timeout)));
        return groupResponses(responses);
    }

    private static Map<List<PluginProtocol.Jar>, List<NodeId>> groupResponses(
            Map<NodeId, CompletableFuture<Optional<PluginProtocol.Response>>> responses) {
        var workersByJars = new LinkedHashMap<List<PluginProtocol.Jar>, List<NodeId>>();
        responses.forEach((worker, response) -> {
            if (response.join().orElse(null) instanceof PluginProtocol.JarList(List<PluginProtocol.Jar> jars)) {
                workersByJars.computeIfAbsent(jars, _ -> new ArrayList<>()).add(worker);
            }
        });
        return workersByJars;
    }

    /** Asks all workers. The result is empty if none answers, and it throws if two run different jars. */
    public static Optional<RunningPlugins> findPlugins(Cluster cluster) {
        NodeContext context = cluster.getAdminContext();
        Map<List<PluginProtocol.Jar>, List<NodeId>> workersByJars = groupWorkers(cluster, REQUEST_TIMEOUT);
        if (workersByJars.size() > 1) {
            throw new ClusterException(
                    "workers run different plug-ins; install the same jars on every host, and restart the workers: "
                            + workersByJars.entrySet().stream()
                                    .map(entry -> "ids=%s jars=%s".formatted(entry.getValue(), entry.getKey()))
                                    .collect(Collectors.joining("; ")));
        }
        return workersByJars.entrySet().stream()
                .findFirst()
                .map(entry -> new RunningPlugins(context, entry.getValue(), entry.getKey()));
    }

    /** Finds those of {@code nodeIds} that have {@code version}, whether or not they run it. */
    public static Optional<RunningPlugins> findVersion(NodeContext context, List<NodeId> nodeIds, String version) {
        var responses = new LinkedHashMap<NodeId, CompletableFuture<Optional<PluginProtocol.Response>>>();
        nodeIds.forEach(nodeId -> responses.put(
                nodeId, sendRequest(context, nodeId, new PluginProtocol.ListJars(version), PEER_TIMEOUT)));
        return groupResponses(responses).entrySet().stream()
                .findFirst()
                .map(entry -> new RunningPlugins(context, entry.getValue(), entry.getKey()));
    }

    /** Writes each jar into {@code outputDirectory}, from the first node that sends it whole. */
    public void downloadJars(Path outputDirectory) {
        for (PluginProtocol.Jar jar : jars) {
            if (!PluginProtocol.isJarName(jar.name())
                    || workers.stream()
                            .noneMatch(worker -> tryDownload(worker, jar, outputDirectory.resolve(jar.name())))) {
                throw new ClusterException(
                        "no node sent an intact copy of a jar: name=%s ids=%s".formatted(jar.name(), workers));
            }
        }
    }

    private boolean tryDownload(NodeId worker, PluginProtocol.Jar jar, Path file) {
        // A lock replica's heap may be smaller than a jar.
        DurableFiles.replaceFile(file, "");
        try (var output = new FileOutputStream(file.toFile())) {
            long offset = 0;
            while (offset < jar.sizeBytes()) {
                var request = new PluginProtocol.ReadPage(PluginProtocol.computeVersion(jars), jar.name(), offset);
                if (!(sendRequest(context, worker, request, REQUEST_TIMEOUT)
                                        .join()
                                        .orElse(null)
                                instanceof PluginProtocol.Page(byte[] bytes))
                        || bytes.length == 0) {
                    return false;
                }
                output.write(bytes);
                offset += bytes.length;
            }
            output.getFD().sync();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write %s: %s".formatted(file, e), e);
        }
        return PluginSnapshot.describeJar(file).equals(jar);
    }

    /** The result is empty if the connection closes, or after {@code timeout}. */
    static CompletableFuture<Optional<PluginProtocol.Response>> sendRequest(
            NodeContext context, NodeId worker, PluginProtocol.Request request, Duration timeout) {
        var result = new CompletableFuture<Optional<PluginProtocol.Response>>();
        context.loop().execute(() -> {
            Connection<PluginProtocol.Request> connection = context.network()
                    .connect(worker, PluginProtocol.PROTOCOL, new ConnectionHandler<>() {
                        @Override
                        public void onMessage(PluginProtocol.Response response) {
                            result.complete(Optional.of(response));
                        }

                        @Override
                        public void onClose() {
                            result.complete(Optional.empty());
                        }
                    });
            connection.send(request);
            var _ = result.thenRunAsync(connection::close, context.loop()::execute);
        });
        return result.completeOnTimeout(Optional.empty(), timeout.toSeconds(), TimeUnit.SECONDS);
    }
}
