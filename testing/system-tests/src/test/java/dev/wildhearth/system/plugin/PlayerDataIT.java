package dev.wildhearth.system.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.wildhearth.backup.ClusterSource;
import dev.wildhearth.backup.ContinuousBackup;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.console.ClusterBackend;
import dev.wildhearth.console.http.QueryParameters;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.ClusterInitializer;
import dev.wildhearth.launcher.ErasureList;
import dev.wildhearth.launcher.PlayerEraser;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import dev.wildhearth.testing.PluginJars;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceDelta;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exports and erases a player on real processes, and restores backups from before that. */
class PlayerDataIT {
    private static final int STORE_ACTION_ID = 4000;
    private static final int COPY_ACTION_ID = 4001;
    private static final int SPAWN_ACTION_ID = 4003;
    private static final int MOVE_ACTION_ID = 4004;
    private static final String EMAIL = "player42@example.com";
    private static final String ENCODED_EMAIL =
            Base64.getEncoder().encodeToString(EMAIL.getBytes(StandardCharsets.UTF_8));

    /**
     * The actions store their payload in the actor's record, a shared record and a block; copy player 42's entry; spawn an
     * entity with the payload; and copy that entity's value to another key and move it to the next chunk.
     */
    private static final String PLUGIN_SOURCE = """
            import dev.wildhearth.api.*;
            import dev.wildhearth.world.*;
            import java.util.function.BiConsumer;

            public class Profiles implements GamePlugin {
                static final BlockPosition SIGN = new BlockPosition(20, 240, 20);

                public void registerRules(GameRegistry registry) {
                    registry.addAction(4000, createRule((email, transaction) -> {
                        long playerId = transaction.getActor().playerId();
                        transaction.getPlayerData(playerId).setValue("email", email);
                        transaction.getOrCreateRecord("directory").getData().setValue("email/" + playerId, email);
                        transaction.getBlockData(SIGN).setValue("text", email);
                    }));
                    registry.addAction(4001, createRule((_, transaction) -> {
                        CustomData directory = transaction.getRecord("directory").getData();
                        directory.setValue("copy/42", directory.getValue("email/42"));
                    }));
                    registry.addAction(4003, createRule((email, transaction) -> transaction
                            .spawnEntity(1, EntityPosition.ofBlock(SIGN), Entity.NO_OWNER).getData().setValue("name", email)));
                    registry.addAction(4004, createRule((_, transaction) -> listEntities(transaction).forEach(entity -> {
                        entity.getData().setValue("copy/42", entity.getData().getValue("name"));
                        entity.teleportTo(entity.getPosition().addBlocks(16, 0, 0));
                    })));
                    registry.addEraseRule(4005, transaction -> listEntities(transaction)
                            .forEach(entity -> entity.getData().removeValue("copy/" + transaction.getActor().playerId())));
                    registry.addEraseRule(4002, transaction -> transaction.findRecord("directory").ifPresent(directory -> {
                        directory.getData().removeValue("email/" + transaction.getActor().playerId());
                        directory.getData().removeValue("copy/" + transaction.getActor().playerId());
                    }));
                }

                static java.util.List<Entity> listEntities(Transaction transaction) {
                    return transaction.listEntities(SIGN, new BlockPosition(60, 241, 21));
                }

                static Rule<byte[], ActionTransaction> createRule(BiConsumer<byte[], ActionTransaction> body) {
                    return new Rule<>() {
                        public byte[] decodePayload(byte[] payload) { return payload; }
                        public void apply(byte[] payload, ActionTransaction transaction) { body.accept(payload, transaction); }
                    };
                }
            }
            """;

    @TempDir
    private Path directory;

    @Test
    void erasesPlayerFromEveryReaderAndFromRestoredBackups() throws Exception {
        Path root = directory.resolve("world");
        Path backup = directory.resolve("backup");
        Path series = directory.resolve("series");
        CommandResult.runCommand(
                        root,
                        "cluster init --set world.side_chunks=64 --set world.partition_count=8 "
                                + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        DurableFiles.copyFile(
                PluginJars.buildJar(Files.createDirectory(directory.resolve("build")), "Profiles", PLUGIN_SOURCE),
                root.resolve("plugins/profiles.jar"));
        long earlierPosition;
        try (var cluster = new RunningCluster(root);
                var continuous = new ContinuousBackup(
                        new ClusterSource(cluster.getCluster(), OptionalLong.empty(), (_, _, _) -> {}),
                        series,
                        new ContinuousBackup.Schedule(
                                Duration.ofSeconds(10), Duration.ofDays(1), Duration.ofDays(1)))) {
            var closure = new CompletableFuture<Disconnect>();
            WildhearthClient player = cluster.connectPlayer(cluster.issueToken(42), new ClientListener() {
                @Override
                public void onClosed(Disconnect cause) {
                    closure.complete(cause);
                }
            });
            WildhearthClient other = cluster.connectPlayer(cluster.issueToken(7));
            RunningCluster.saveEdit(player, createAction(STORE_ACTION_ID, EMAIL));
            RunningCluster.saveEdit(other, createAction(COPY_ACTION_ID, ""));
            RunningCluster.saveEdit(other, createAction(STORE_ACTION_ID, "other@example.com"));
            RunningCluster.saveEdit(player, createAction(SPAWN_ACTION_ID, EMAIL));
            RunningCluster.saveEdit(other, createAction(MOVE_ACTION_ID, ""));
            RunningCluster.saveEdit(other, createAction(MOVE_ACTION_ID, ""));
            RunningCluster.saveEdit(
                    player, Actions.grantItems(List.of(Actions.createItems(NaturalBlocks.STONE, 5)), 0, 0));
            RunningCluster.saveEdit(
                    other, Actions.grantItems(List.of(Actions.createItems(NaturalBlocks.STONE, 2)), 0, 0));
            cluster.runCommand("backup create", "--output", backup).assertSuccess();
            earlierPosition = continuous.updateSeries().head().position();
            assertExport(cluster);
            assertThat(cluster.runCommand("player erase --player 42").assertSuccess())
                    .contains("item_count=5", "Nothing has changed");
            assertThat(cluster.runCommand("audit --player 7").assertSuccess()).contains(ENCODED_EMAIL);
            assertThat(readConsoleHistory(root)).contains("\"42\"");
            cluster.runCommand("player erase --player 43 --apply").assertFailure("no record");
            cluster.runCommand("player erase --player 0 --apply").assertFailure("playerId must be from 1");

            cluster.runCommand("player erase --player 42 --apply").assertSuccess();

            assertThat(RunningCluster.awaitResult(closure).getMessage()).isEqualTo(Ban.ERASED.reason());
            assertErased(cluster);
            assertErasureStoresNoValue(cluster);
            assertThat(cluster.queryJson("audit --player 42").findValuesAsText("kind"))
                    .containsExactly("erasure");
            assertThat(cluster.runCommand("audit --player 7").assertSuccess()).contains("withheld", "email/7");
            // Neither the player nor the erasure has changed this chunk, which the entity has passed through.
            assertThat(cluster.runCommand("audit --area 2,1,1,1").assertSuccess())
                    .contains("entity_removed", "withheld")
                    .doesNotContain(ENCODED_EMAIL);
            assertThat(readConsoleHistory(root)).contains("\"7\"").doesNotContain("\"42\"");
            cluster.runCommand("undo --player 42 --since 1h").assertFailure("erased player");
            assertThat(cluster.runCommand("unban --player 42").assertSuccess()).contains("still cannot log in");
            cluster.runCommand("player erase --player 42 --apply").assertSuccess();
            cluster.runCommand("world compare").assertSuccess();
            continuous.updateSeries();
            Files.delete(root.resolve(ErasureList.FILE_NAME));
            cluster.runCommand("player sync-erasures").assertSuccess();
        }

        String restoreCommand = TestClusters.formatRestoreCommand(root);
        Path restored = directory.resolve("restored");
        assertThat(CommandResult.runCommand(restored, restoreCommand, backup).assertSuccess())
                .contains("player_count=1");
        try (var cluster = new RunningCluster(restored)) {
            assertThat(cluster.runCommand("cluster status").assertSuccess()).contains("erasures are pending");
            assertThat(cluster.sendHello(cluster.issueToken(42), ByteString.EMPTY)
                            .getDisconnect()
                            .getCode())
                    .isEqualTo(Disconnect.Code.BANNED);
            assertThat(cluster.runCommand("cluster up --no-console").assertSuccess())
                    .contains("newly_erased_player_ids=[42]");
            assertErased(cluster);
            assertThat(cluster.runCommand("cluster status").assertSuccess()).doesNotContain("erasures are pending");
        }
        Path movedRoot = Files.move(root, directory.resolve("moved"));
        assertRestoreSources(TestClusters.formatRestoreCommand(movedRoot) + " --load-on-hosts", earlierPosition);
    }

    @Test
    void erasesOnlyAfterFinalizationAndAlsoInAnEarlierBackup() throws IOException {
        Path root = directory.resolve("world");
        Path backup = directory.resolve("backup");
        Path template = directory.resolve("template");
        CommandResult.runCommand(
                        template,
                        "cluster init --set world.side_chunks=64 --set world.partition_count=8 "
                                + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        ClusterInitializer.initializeCluster(
                root, new ClusterDirectory(template).loadConfig(), ErasedPlayers.CLUSTER_VERSION - 1);
        try (var cluster = new RunningCluster(root)) {
            RunningCluster.saveEdit(
                    cluster.connectPlayer(cluster.issueToken(42)),
                    Actions.grantItems(List.of(Actions.createItems(NaturalBlocks.STONE, 5)), 0, 0));
            RunningCluster.saveEdit(
                    cluster.connectPlayer(cluster.issueToken(7)),
                    Actions.grantItems(List.of(Actions.createItems(NaturalBlocks.STONE, 2)), 0, 0));
            cluster.runCommand("backup create", "--output", backup).assertSuccess();
            assertThat(cluster.runCommand("player export --player 42").assertSuccess())
                    .contains("audit_trimmed_until");
            cluster.runCommand("player erase --player 42 --apply").assertFailure("required_version=2");
            assertThat(ErasureList.findList(root).orElseThrow().listAllIds()).isEmpty();
            cluster.runCommand("cluster finalize").assertSuccess();

            // This store receives the erasure from the log or a peer, and is then one of only two copies.
            List<NodeId> stores = cluster.getCluster().getConfig().getNodes(Role.CHUNKSTORE);
            cluster.getCluster().killNodes(stores.subList(0, 1));
            cluster.runCommand("player erase --player 42 --apply").assertSuccess();
            cluster.getCluster().startNodes(stores.subList(0, 1));
            cluster.waitForJson(
                    "cluster status",
                    status -> status.at("/world/fully_replicated").asBoolean());
            cluster.runCommand("world compare").assertSuccess();
            cluster.getCluster().killNodes(stores.subList(1, 2));
            assertErased(cluster);
        }

        Path restored = directory.resolve("restored");
        CommandResult.runCommand(restored, TestClusters.formatRestoreCommand(root), backup)
                .assertSuccess();
        try (var cluster = new RunningCluster(restored)) {
            assertThat(cluster.runCommand("player sync-erasures").assertSuccess())
                    .contains("[42]");
            assertErased(cluster);
        }
    }

    /** The original cluster directory is gone. */
    private void assertRestoreSources(String restoreCommand, long earlierPosition) throws IOException {
        Path backup = directory.resolve("backup");
        Path target = directory.resolve("target");
        Path foreignList = Files.createDirectory(directory.resolve("foreign"));
        ErasureList.createEmpty(1).writeTo(foreignList);
        CommandResult.runCommand(target, restoreCommand, backup).assertFailure("--erasures", "--no-later-erasures");
        CommandResult.runCommand(target, restoreCommand, backup, "--erasures", foreignList)
                .assertFailure("no list of erasures");
        for (String text : List.of(
                "", "null", "{}", "[42]", "{\"instance_ids\":[1],\"player_ids\":[0],\"pending_player_ids\":[]}")) {
            Path file = Files.writeString(directory.resolve("damaged.json"), text);
            CommandResult.runCommand(target, restoreCommand, backup, "--erasures", file)
                    .assertFailure("not a list of erasures");
        }
        assertThat(target).doesNotExist();

        assertThat(restorePendingIds(restoreCommand, backup, "--erasures", directory.resolve("restored")))
                .containsExactly(42L);
        assertThat(restorePendingIds(restoreCommand, directory.resolve("series"), "--position", earlierPosition))
                .containsExactly(42L);
        assertThat(restorePendingIds(restoreCommand, backup, "--no-later-erasures"))
                .isEmpty();
    }

    private Set<Long> restorePendingIds(String restoreCommand, Object... arguments) throws IOException {
        Path target = Files.createTempDirectory(directory, "restore").resolve("world");
        CommandResult.runCommand(target, restoreCommand, arguments).assertSuccess();
        return PlayerEraser.listPendingIds(new ClusterDirectory(target));
    }

    private static void assertExport(RunningCluster cluster) throws IOException {
        JsonNode export = new ObjectMapper()
                .readTree(cluster.runCommand("player export --player 42").assertSuccess());
        assertThat(export.at("/record/custom_data/email").asText()).isEqualTo(ENCODED_EMAIL);
        assertThat(export.at("/record/containers/0/slots/0/count").asInt()).isEqualTo(5);
        assertThat(export.at("/travel_origin/location").asText()).isNotEmpty();
        assertThat(export.at("/plugin_data/1/name").asText()).isEqualTo("directory");
        assertThat(export.required("plugin_data").findValuesAsText("value"))
                .containsExactly(ENCODED_EMAIL, ENCODED_EMAIL, ENCODED_EMAIL);
        assertThat(export.required("audit_entries").findValuesAsText("resource"))
                .contains("player(42)", "chunk(1,1)");
        cluster.runCommand("ban --player 8 --duration 1h --reason Spam").assertSuccess();
        assertThat(new ObjectMapper()
                        .readTree(cluster.runCommand("player export --player 8").assertSuccess())
                        .at("/ban/reason")
                        .asText())
                .isEqualTo("Spam");
    }

    private static void assertErased(RunningCluster cluster) {
        for (String command :
                List.of("audit", "inspect player 42", "inspect record directory", "player export --player 42")) {
            assertThat(cluster.runCommand(command).assertSuccess())
                    .as(command)
                    .doesNotContain(ENCODED_EMAIL, "email/42", "player 42 changed");
        }
        JsonNode tombstone = cluster.queryJson("inspect player 42");
        assertThat(tombstone.required("is_erased").asBoolean()).isTrue();
        assertThat(tombstone.required("location").isNull()).isTrue();
        assertThat(cluster.queryJson("world census")
                        .at("/totals_by_type/" + NaturalBlocks.STONE)
                        .asLong())
                .isEqualTo(2);
        assertThat(cluster.sendHello(cluster.issueToken(42), ByteString.EMPTY)
                        .getDisconnect()
                        .getCode())
                .isEqualTo(Disconnect.Code.BANNED);
    }

    /** Reads the stored deltas, which no command shows. */
    private static void assertErasureStoresNoValue(RunningCluster cluster) {
        var storedText = new StringBuilder();
        AuditQuery query =
                AuditQuery.ALL.withFilter(DeltaFilter.ALL.withRules(List.of(ResourceDelta.Cause.ERASURE_RULE_ID)));
        AdminSession.open(cluster.getCluster())
                .getStoreClient()
                .scanAuditTrail(
                        query,
                        (_, record) -> storedText.append(new String(record.deltas(), StandardCharsets.ISO_8859_1)))
                .join();
        assertThat(storedText).contains("email/42").doesNotContain(EMAIL);
    }

    private static String readConsoleHistory(Path root) throws Exception {
        try (var backend = new ClusterBackend(new ClusterDirectory(root))) {
            return new String(
                    backend.handleRequest(
                                    "GET /api/history",
                                    new QueryParameters(Map.of("x", List.of("1"), "z", List.of("1"))))
                            .bytes(),
                    StandardCharsets.UTF_8);
        }
    }

    private static Action createAction(int actionId, String payload) {
        return new Action(actionId, ByteString.copyFromUtf8(payload), null);
    }
}
