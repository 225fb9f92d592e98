package dev.wildhearth.bench.coordination;

import static java.net.HttpURLConnection.HTTP_ACCEPTED;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.wildhearth.bench.bot.ShardCredentials;
import dev.wildhearth.bench.bot.ShardId;
import dev.wildhearth.bench.result.Json;
import dev.wildhearth.bench.result.ReferenceClock;
import dev.wildhearth.bench.result.RunStart;
import dev.wildhearth.bench.scenario.Names;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.tls.CertificateAuthority;
import dev.wildhearth.runtime.tls.TlsContexts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.security.cert.CertificateEncodingException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Gives shards their tokens, a reference clock and a start time over HTTPS, and stores the result files that they
 * upload. It exchanges only data. Its certificate and secret are created for one run, and open nothing in the cluster.
 */
public final class CoordinatorServer implements AutoCloseable {
    private static final Pattern SHARD_REQUEST =
            Pattern.compile("(GET|PUT) /v1/shards/(\\d{1,6})/(\\w+)(?:/(\\w[\\w.-]{0,99}))?");
    private static final int BACKLOG = 2048;

    private final RunDefinition definition;
    private final List<CompletableFuture<ShardCredentials>> credentialsByShard;
    private final IntFunction<Path> shardDirectories;
    private final ShardProgress progress;
    private final HttpsServer server;
    private final CoordinatorAccess access;

    private volatile boolean isWorldReady;
    private volatile boolean isRepaired;

    /** Starts listening on {@code address}, and writes {@code accessFile}, which only its owner can read. */
    public CoordinatorServer(
            InetSocketAddress address,
            Path accessFile,
            RunDefinition definition,
            Function<ShardId, ShardCredentials> credentialIssuer,
            IntFunction<Path> shardDirectories)
            throws IOException {
        this.definition = definition;
        // Signing takes about 1 ms per player, so it overlaps the set-up.
        credentialsByShard = IntStream.range(0, definition.shardCount())
                .mapToObj(index -> CompletableFuture.supplyAsync(
                        () -> credentialIssuer.apply(new ShardId(index, definition.shardCount()))))
                .toList();
        this.shardDirectories = shardDirectories;
        progress = new ShardProgress(definition.shardCount(), System::nanoTime);
        // Nagle's algorithm would delay replies by 40 ms, and so bias the measured clock offsets.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        // Above the default of 200, each poll of a shard would need a new TLS handshake.
        System.setProperty("sun.net.httpserver.maxIdleConnections", String.valueOf(BACKLOG));
        server = HttpsServer.create(address, BACKLOG);
        byte[] certificate = configureTls(address.getHostString(), accessFile.resolveSibling("coordinator.pem"));
        access = new CoordinatorAccess(
                URI.create("https://%s:%d/v1/"
                        .formatted(address.getHostString(), server.getAddress().getPort())),
                UUID.randomUUID().toString(),
                certificate);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", this::handleRequest);
        server.start();
        DurableFiles.replaceFile(accessFile, Json.MAPPER.writeValueAsString(access));
    }

    /** Lets shards fetch their tokens, and so log in. */
    public void admitShards() {
        isWorldReady = true;
    }

    /** Reports that all faults are repaired, which starts the shards' timeout for their pending edits. */
    public void reportRepair() {
        isRepaired = true;
    }

    public ShardProgress getProgress() {
        return progress;
    }

    @Override
    public void close() {
        server.stop(1);
    }

    private byte[] configureTls(String host, Path credentialFile) throws IOException {
        CertificateAuthority authority = CertificateAuthority.generate();
        try {
            authority.issueCredential("coordinator", List.of(host)).save(credentialFile);
            server.setHttpsConfigurator(
                    new HttpsConfigurator(new TlsContexts(credentialFile, credentialFile).createJdkContext()));
            return authority.credential().getCertificate().getEncoded();
        } catch (CertificateEncodingException exception) {
            throw new IOException("cannot encode the coordinator's certificate", exception);
        } finally {
            Files.deleteIfExists(credentialFile);
        }
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            String authorization = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
            String request =
                    exchange.getRequestMethod() + " " + exchange.getRequestURI().getRawPath();
            Matcher shardRequest = SHARD_REQUEST.matcher(request);
            if (!MessageDigest.isEqual(
                    authorization.getBytes(UTF_8), access.formatAuthorization().getBytes(UTF_8))) {
                sendReply(exchange, HTTP_UNAUTHORIZED, "the secret belongs to another run");
            } else if (request.equals("GET /v1/time")) {
                sendReply(exchange, HTTP_OK, ReferenceClock.getUnixNanos());
            } else if (request.equals("GET /v1/repair")) {
                sendReply(exchange, isRepaired ? HTTP_OK : HTTP_ACCEPTED, "");
            } else if (request.equals("GET /v1/definition")) {
                sendReply(exchange, HTTP_OK, definition);
            } else if (shardRequest.matches() && Integer.parseInt(shardRequest.group(2)) < definition.shardCount()) {
                handleShardRequest(exchange, shardRequest);
            } else {
                sendReply(exchange, HTTP_NOT_FOUND, "unknown request");
            }
        }
    }

    /** The status 202 tells a shard to ask again. */
    private void handleShardRequest(HttpExchange exchange, Matcher request) throws IOException {
        var shard = new ShardId(Integer.parseInt(request.group(2)), definition.shardCount());
        boolean isPut = request.group(1).equals("PUT");
        Optional<ShardProgress.Stage> stage = Names.findConstant(ShardProgress.Stage.class, request.group(3));
        progress.recordContact(shard.index());
        if (request.group(3).equals("heartbeat")) {
            sendReply(exchange, HTTP_OK, "");
        } else if (request.group(3).equals("credentials")) {
            boolean isReady = isWorldReady;
            sendReply(
                    exchange,
                    isReady ? HTTP_OK : HTTP_ACCEPTED,
                    isReady ? credentialsByShard.get(shard.index()).join() : "");
        } else if (isPut && request.group(3).equals("files") && request.group(4) != null) {
            Path file = Files.createDirectories(shardDirectories.apply(shard.index()))
                    .resolve(request.group(4));
            sendReply(
                    exchange,
                    HTTP_OK,
                    Files.copy(exchange.getRequestBody(), file, StandardCopyOption.REPLACE_EXISTING));
        } else if (isPut && stage.isPresent()) {
            progress.reportStage(shard.index(), stage.get());
            Optional<RunStart> start = progress.findStart()
                    .filter(_ -> stage.get() == ShardProgress.Stage.UPLOADED || progress.isReachedByAll(stage.get()));
            sendReply(exchange, start.isPresent() ? HTTP_OK : HTTP_ACCEPTED, start.isPresent() ? start.get() : "");
        } else {
            sendReply(exchange, HTTP_NOT_FOUND, "unknown request");
        }
    }

    private static void sendReply(HttpExchange exchange, int status, Object body) throws IOException {
        byte[] json = Json.MAPPER.writeValueAsBytes(body);
        exchange.sendResponseHeaders(status, json.length);
        exchange.getResponseBody().write(json);
    }
}
