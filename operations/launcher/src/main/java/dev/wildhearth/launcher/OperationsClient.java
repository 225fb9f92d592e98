package dev.wildhearth.launcher;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.wildhearth.runtime.Degradation;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Reachability;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.NodeConfig;
import dev.wildhearth.runtime.operations.VersionStatus;
import dev.wildhearth.runtime.tls.TlsContexts;
import java.io.Closeable;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Reads nodes' operations ports. A node that does not answer gives an empty result. */
final class OperationsClient implements Closeable {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** Bounds a request even if this process is never idle. */
    private static final Duration MAX_DURATION = Duration.ofSeconds(60);

    /** Stands for a release whose nodes report no version. */
    private static final String UNREPORTED_VERSION = "0.1.0-or-older";

    private final ObjectMapper mapper = new ObjectMapper();
    private final IdleTimeout idleTimeout = new IdleTimeout();
    private final HttpClient httpClient;

    OperationsClient(TlsContexts tlsContexts) {
        httpClient = HttpClient.newBuilder()
                .sslContext(tlsContexts.createJdkContext())
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .executor(idleTimeout)
                .connectTimeout(MAX_DURATION)
                .build();
    }

    CompletableFuture<Optional<NodeStatus>> fetchStatus(NodeConfig node) {
        return fetchText(node, "/status")
                .thenApply(body ->
                        body.map(this::parseStatus).filter(status -> status.id().equals(node.id())));
    }

    CompletableFuture<Optional<MetricSamples>> scrapeMetrics(NodeConfig node) {
        return fetchText(node, "/metrics").thenApply(body -> body.map(MetricSamples::parse));
    }

    @Override
    public void close() {
        httpClient.shutdown();
    }

    private CompletableFuture<Optional<String>> fetchText(NodeConfig node, String path) {
        var request = HttpRequest.newBuilder(node.getOperationsUri().resolve(path))
                .timeout(MAX_DURATION)
                .build();
        var exchange = httpClient.sendAsync(request, HttpResponse.BodyHandlers.ofString());
        idleTimeout.cancelAfterTimeout(exchange, TIMEOUT);
        return exchange.handle((response, failure) ->
                failure == null && response.statusCode() == 200 ? Optional.of(response.body()) : Optional.empty());
    }

    private NodeStatus parseStatus(String json) {
        try {
            JsonNode status = mapper.readTree(json);
            return new NodeStatus(
                    NodeId.parse(status.required("id").asText()),
                    OptionalLong.of(status.required("pid").asLong()),
                    parseConstant(status.required("state"), NodeStatus.State.RECOVERING),
                    status.required("leader").asBoolean(),
                    status.path("problems").valueStream().map(JsonNode::asText).toList(),
                    status.path("warnings").valueStream().map(JsonNode::asText).toList(),
                    Optional.of(status.path("version").asText(UNREPORTED_VERSION)),
                    Optional.ofNullable(status.path("certificate_expiration").textValue())
                            .map(Instant::parse),
                    status.path("restarting").asBoolean(),
                    status.path("unverified_copy_count").asLong(),
                    parseNodeIds(status.path("voters")),
                    new Degradation(
                            parseConstant(status.path("degradation"), Degradation.Step.NONE),
                            parseConstant(status.path("bottleneck"), Degradation.Bottleneck.UNKNOWN)),
                    Optional.of(status)
                            .filter(_ -> status.has("cluster_version"))
                            .map(OperationsClient::parseVersions),
                    Optional.of(status)
                            .filter(_ -> status.has("connected_ids"))
                            .map(OperationsClient::parseReachability));
        } catch (IOException e) {
            throw new ClusterException("malformed status: body=" + json, e);
        }
    }

    private static List<NodeId> parseNodeIds(JsonNode array) {
        return array.valueStream().map(id -> NodeId.parse(id.asText())).toList();
    }

    private static Reachability parseReachability(JsonNode status) {
        return new Reachability(
                parseNodeIds(status.path("connected_ids")),
                status.path("unreachable_partition_count").asInt(),
                status.path("store_indexes_by_partition")
                        .valueStream()
                        .map(indexes -> indexes.valueStream()
                                .map(index -> new NodeId(Role.CHUNKSTORE, index.asInt()))
                                .toList())
                        .toList(),
                status.path("readable_partitions")
                        .valueStream()
                        .map(JsonNode::asInt)
                        .toList());
    }

    private static VersionStatus parseVersions(JsonNode status) {
        return new VersionStatus(
                new Release(
                        status.path("version").asText(),
                        status.path("min_cluster_version").asInt(),
                        status.path("max_cluster_version").asInt()),
                status.path("library_directory").asText(),
                status.path("prepared_cluster_version").asInt(),
                status.path("cluster_version").asInt());
    }

    /** Returns {@code fallback} for a field that an earlier release omits, and for a value that a later one has added. */
    private static <E extends Enum<E>> E parseConstant(JsonNode field, E fallback) {
        return Arrays.stream(fallback.getDeclaringClass().getEnumConstants())
                .filter(constant -> constant.name().equalsIgnoreCase(field.asText()))
                .findFirst()
                .orElse(fallback);
    }
}
