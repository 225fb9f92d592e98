package dev.wildhearth.bench.coordination;

import dev.wildhearth.bench.bot.ShardControl;
import dev.wildhearth.bench.bot.ShardCredentials;
import dev.wildhearth.bench.result.Json;
import dev.wildhearth.bench.result.ReferenceClock;
import dev.wildhearth.bench.result.RunStart;
import dev.wildhearth.bench.result.SampleLog;
import dev.wildhearth.bench.result.ShardSummary;
import dev.wildhearth.bench.scenario.Names;
import dev.wildhearth.checker.format.EvidenceFiles;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A shard's side of {@link CoordinatorServer}. Every request is idempotent, so a failed one is repeated. */
public final class CoordinatorClient implements ShardControl, AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final int MAX_CONSECUTIVE_FAILURES = 20;
    private static final int CLOCK_PROBE_COUNT = 40;
    private static final Duration HEARTBEAT_INTERVAL = ShardProgress.LOSS_TIMEOUT.dividedBy(10);

    private final CoordinatorAccess access;
    private final String shardPath;
    private final HttpClient client;
    private final ScheduledExecutorService heartbeatThread =
            Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());

    public CoordinatorClient(CoordinatorAccess access, int shardIndex) throws IOException {
        this.access = access;
        shardPath = "shards/" + shardIndex + "/";
        client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(createTlsContext(access.certificate()))
                .build();
        var _ = heartbeatThread.scheduleWithFixedDelay(
                this::sendHeartbeat, 0, HEARTBEAT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    public void requireDefinition(RunDefinition expected) {
        RunDefinition actual = sendRequest(createRequest("definition"), RunDefinition.class);
        if (!actual.equals(expected)) {
            throw new ConfigurationException(
                    "the coordinator runs another scenario file, size or shard count: name=%s size=%s shard_count=%d"
                            .formatted(
                                    actual.scenario().parseScenario().name(),
                                    Names.formatName(actual.scenario().size()),
                                    actual.shardCount()));
        }
    }

    @Override
    public ShardCredentials fetchCredentials() {
        return sendRequest(createRequest(shardPath + "credentials"), ShardCredentials.class);
    }

    /** Uses the probe with the shortest round trip, half of which bounds the error. */
    @Override
    public long measureClockOffsetNanos() {
        long minRoundTripNanos = Long.MAX_VALUE;
        long offsetNanos = 0;
        for (int probe = 0; probe < CLOCK_PROBE_COUNT; probe++) {
            long sendNanos = System.nanoTime();
            long referenceNanos = sendRequest(createRequest("time"), Long.class);
            long roundTripNanos = System.nanoTime() - sendNanos;
            if (roundTripNanos < minRoundTripNanos) {
                minRoundTripNanos = roundTripNanos;
                offsetNanos = referenceNanos - (sendNanos + roundTripNanos / 2);
            }
        }
        return offsetNanos;
    }

    @Override
    public boolean hasReferenceClock() {
        return true;
    }

    @Override
    public long awaitStartUnixMillis() {
        return reportStage(ShardProgress.Stage.READY).unixMillis();
    }

    @Override
    public void awaitRepair() {
        sendRequest(createRequest("repair"), String.class);
    }

    @Override
    public void awaitDrain() {
        reportStage(ShardProgress.Stage.DRAINED);
    }

    public void uploadResults(Path directory) throws IOException {
        for (Path file : DurableFiles.listDirectory(directory)) {
            String name = file.getFileName().toString();
            if (name.endsWith(EvidenceFiles.HISTORY_SUFFIX)
                    || name.equals(SampleLog.FILE_NAME)
                    || name.equals(ShardSummary.FILE_NAME)) {
                sendRequest(
                        createRequest(shardPath + "files/" + name).PUT(HttpRequest.BodyPublishers.ofFile(file)),
                        Long.class);
            }
        }
        reportStage(ShardProgress.Stage.UPLOADED);
    }

    @Override
    public void close() {
        heartbeatThread.shutdownNow();
        client.shutdownNow();
    }

    /** A failed heartbeat needs no handling: another follows, and the shard's own requests report a lasting failure. */
    private void sendHeartbeat() {
        var _ = client.sendAsync(
                createRequest(shardPath + "heartbeat")
                        .timeout(ShardProgress.LOSS_TIMEOUT)
                        .build(),
                HttpResponse.BodyHandlers.discarding());
    }

    private RunStart reportStage(ShardProgress.Stage stage) {
        return sendRequest(
                createRequest(shardPath + Names.formatName(stage)).PUT(HttpRequest.BodyPublishers.noBody()),
                RunStart.class);
    }

    private HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(access.uri().resolve(path))
                .header("Authorization", access.formatAuthorization())
                .timeout(REQUEST_TIMEOUT);
    }

    private <T> T sendRequest(HttpRequest.Builder request, Class<T> replyType) {
        for (int failureCount = 0; ; ReferenceClock.sleepFor(POLL_INTERVAL)) {
            try {
                HttpResponse<String> response = client.send(request.build(), HttpResponse.BodyHandlers.ofString());
                if (response.statusCode() == HttpURLConnection.HTTP_OK) {
                    return Json.MAPPER.readValue(response.body(), replyType);
                }
                if (response.statusCode() != HttpURLConnection.HTTP_ACCEPTED) {
                    throw new ConfigurationException("the coordinator refused a request: uri=%s status=%d message=%s"
                            .formatted(response.uri(), response.statusCode(), response.body()));
                }
                failureCount = 0;
            } catch (IOException exception) {
                if (++failureCount == MAX_CONSECUTIVE_FAILURES) {
                    throw new UncheckedIOException(
                            "the coordinator is unreachable: uri=%s error=%s".formatted(access.uri(), exception),
                            exception);
                }
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
                throw new IllegalStateException("interrupted while waiting for the coordinator", exception);
            }
        }
    }

    private static SSLContext createTlsContext(byte[] certificate) throws IOException {
        try {
            KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
            trustStore.load(null, null);
            trustStore.setCertificateEntry(
                    "coordinator",
                    CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(certificate)));
            TrustManagerFactory trustManagers =
                    TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trustManagers.init(trustStore);
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(null, trustManagers.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException exception) {
            throw new IOException("the access file has an invalid certificate", exception);
        }
    }
}
