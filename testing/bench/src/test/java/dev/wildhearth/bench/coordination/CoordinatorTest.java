package dev.wildhearth.bench.coordination;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.bench.Scenarios;
import dev.wildhearth.bench.bot.ShardCredentials;
import dev.wildhearth.bench.result.ShardSummary;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorTest {
    private static final RunDefinition DEFINITION = new RunDefinition(Scenarios.createSource(), 2);

    @TempDir
    private Path directory;

    private CoordinatorServer server;
    private CoordinatorAccess access;

    @BeforeEach
    void startServer() throws IOException {
        Path accessFile = directory.resolve("coordinator.json");
        server = new CoordinatorServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                accessFile,
                DEFINITION,
                shard -> new ShardCredentials(
                        List.of(), "", WorldSettings.DEFAULTS, Map.of(1L, "token-" + shard.index())),
                index -> directory.resolve("shard-" + index));
        access = CoordinatorAccess.readFile(accessFile);
        server.admitShards();
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @Test
    void startsShardsTogetherAndStoresTheirResults() throws IOException {
        try (var first = new CoordinatorClient(access, 0);
                var second = new CoordinatorClient(access, 1)) {
            assertThat(second.fetchCredentials().tokensByPlayerId()).containsValue("token-1");
            CompletableFuture<Long> firstStart =
                    CompletableFuture.supplyAsync(first::awaitStartUnixMillis, Thread::startVirtualThread);
            Polling.waitUntil(
                    () -> server.getProgress()
                            .listMissingShards(ShardProgress.Stage.READY)
                            .equals(List.of(1)),
                    Duration.ofSeconds(30),
                    () -> "shard 0 is not ready");
            assertThat(server.getProgress().findStart()).isEmpty();
            assertThat(second.awaitStartUnixMillis()).isEqualTo(firstStart.join());

            Files.writeString(directory.resolve(ShardSummary.FILE_NAME), "summary");
            second.uploadResults(directory);

            assertThat(DurableFiles.listDirectory(directory.resolve("shard-1")))
                    .map(DurableFiles::readText)
                    .containsExactly("summary");
        }
    }

    @Test
    void stopsWaitingForSilentShardOnceTheRunHasStarted() {
        var clockNanos = new AtomicLong();
        var progress = new ShardProgress(2, clockNanos::get);
        progress.reportStage(0, ShardProgress.Stage.READY);
        clockNanos.addAndGet(2 * ShardProgress.LOSS_TIMEOUT.toNanos());
        assertThat(progress.isReachedByAll(ShardProgress.Stage.READY)).isFalse();

        progress.reportStage(1, ShardProgress.Stage.READY);
        progress.reportStage(0, ShardProgress.Stage.DRAINED);
        assertThat(progress.isReachedByAll(ShardProgress.Stage.DRAINED)).isFalse();

        clockNanos.addAndGet(2 * ShardProgress.LOSS_TIMEOUT.toNanos());
        assertThat(progress.isReachedByAll(ShardProgress.Stage.DRAINED)).isTrue();
        progress.recordContact(1);
        assertThat(progress.isReachedByAll(ShardProgress.Stage.DRAINED)).isFalse();
    }

    @Test
    void refusesAnotherRunsSecretAndAnUnknownShard() throws IOException {
        try (var stale =
                        new CoordinatorClient(new CoordinatorAccess(access.uri(), "earlier", access.certificate()), 0);
                var extra = new CoordinatorClient(access, 2)) {
            assertThatThrownBy(stale::fetchCredentials).hasMessageContaining("status=401");
            assertThatThrownBy(extra::fetchCredentials).hasMessageContaining("status=404");
            assertThatThrownBy(() -> extra.requireDefinition(new RunDefinition(DEFINITION.scenario(), 3)))
                    .hasMessageContaining("shard_count=2");
        }
    }
}
