package dev.wildhearth.simulator.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WorldView;
import dev.wildhearth.protocol.Appearance;
import dev.wildhearth.protocol.GameMessage;
import dev.wildhearth.protocol.Pose;
import dev.wildhearth.protocol.QueryReply;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.testing.KnownBug;
import dev.wildhearth.world.Audience;
import dev.wildhearth.world.Machine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Replies, queries, messages and appearances, from a rule to the SDK. */
class PlayerCommunicationTest {
    private static final long PLAYER_ID = PlayerTransport.FIRST_ORDINARY_PLAYER_ID;
    private static final int INCREMENT = 2000;
    private static final int SEND_TO_PLAYER = 2001;
    private static final int SEND_TO_AREA = 2002;
    private static final int BROADCAST = 2003;
    private static final int SET_STATE = 2004;
    private static final int START_MACHINE = 2005;
    private static final int MACHINE = 2006;
    private static final int READ_QUERY = 1;
    private static final int WRITE_QUERY = 2;
    private static final int SCAN_QUERY = 3;
    private static final int SCANNED_RECORD_COUNT = 16;

    private final TestCluster cluster =
            PluginAssembly.startCluster(SimulationSettings.DEFAULTS, PlayerCommunicationTest::registerRules);

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void repeatsReplyAfterReconnection() {
        PlayerClient client = cluster.logIn(PLAYER_ID);
        for (int count = 1; count <= 150; count++) {
            cluster.waitUntil(client.getSdk()::isConnected);
            CompletableFuture<EditResult> result =
                    client.getSdk().submitAsync(PluginAssembly.createAction(INCREMENT, 1));
            if (count % 10 == 0) {
                cluster.runMillis(count / 10);
                client.getSdk().reconnect();
            }
            assertThat(cluster.waitForResult(result).payload().toByteArray())
                    .isEqualTo(PluginAssembly.encodePayload(count));
        }
        cluster.assertInvariantsHold();
    }

    @Test
    void readsTwoRecordsAtOnePositionWhileWorkersChangeThem() {
        PlayerClient reader = cluster.logIn(PLAYER_ID);
        PlayerClient writer = cluster.logIn(3);
        for (int round = 0; round < 30; round++) {
            int ownCount = cluster.runEdit(reader, PluginAssembly.createAction(INCREMENT, 1))
                    .payload()
                    .asReadOnlyByteBuffer()
                    .getInt();
            for (int index = 0; index < 4; index++) {
                writer.getSdk()
                        .submit(cluster.routeToWorker(index % 2, PluginAssembly.createAction(INCREMENT, 1)), _ -> {});
            }
            cluster.runMillis(round);

            QueryReply reply = runQuery(reader, READ_QUERY);

            assertThat(reply.getStatus()).as(reply.getReason()).isEqualTo(QueryReply.Status.ANSWERED);
            ByteBuffer counts = reply.getPayload().asReadOnlyByteBuffer();
            assertThat(counts.getInt()).isGreaterThanOrEqualTo(ownCount).isEqualTo(counts.getInt());
            cluster.runMillis(300);
        }
        cluster.assertInvariantsHold();
    }

    @Test
    void readsEachUndeclaredRecordOnceWhileLogIsIdle() {
        assertReadCountIsLinear(cluster.logIn(PLAYER_ID), () -> {});
    }

    @Test
    @KnownBug(id = "rule-35", failure = "reads of stores")
    void readsEachUndeclaredRecordFewTimesDuringUnrelatedEdits() {
        PlayerClient writer = cluster.logIn(3);

        assertReadCountIsLinear(
                cluster.logIn(PLAYER_ID),
                () -> writer.getSdk().submit(PluginAssembly.createAction(INCREMENT, 1), _ -> {}));
    }

    @Test
    void rejectsInvalidQueriesAndLimitsRate() {
        PlayerClient client = cluster.logIn(PLAYER_ID);

        assertThat(runQuery(client, WRITE_QUERY).getReason()).startsWith("a query can neither change");
        assertThat(runQuery(client, 99).getReason()).startsWith("unknown query");
        assertThat(Stream.generate(() -> runQuery(client, 99).getReason()).limit(100))
                .anyMatch(reason -> reason.startsWith("too many queries"));
    }

    @Test
    void answersQueryAfterLossOfEachWorker() {
        PlayerClient client = cluster.logIn(PLAYER_ID);
        for (NodeId workerId : cluster.servers.getNodeIds(Role.WORKER)) {
            cluster.servers.getNode(workerId).losePower();
            assertThat(runQuery(client, READ_QUERY).getStatus()).isEqualTo(QueryReply.Status.ANSWERED);
            cluster.servers.getNode(workerId).ensureRunning();
            cluster.runMillis(3000);
        }
    }

    @Test
    void deliversMessagesToTheirAudiencesWithinLimits() {
        PlayerClient sender = cluster.logIn(PLAYER_ID);
        var nearTopics = new ArrayList<String>();
        var distantTopics = new ArrayList<String>();
        logInRecipient(3, nearTopics);
        logInRecipient(PlayerTransport.FIRST_TELEPORTING_PLAYER_ID, distantTopics)
                .getSdk()
                .moveTo(Actions.createPosition(0, 250, 0));
        cluster.runMillis(500);

        cluster.saveEdit(sender, PluginAssembly.createAction(SEND_TO_PLAYER, 3));
        cluster.saveEdit(sender, PluginAssembly.createAction(SEND_TO_AREA, 32));
        assertThat(cluster.runEdit(sender, PluginAssembly.createAction(BROADCAST, 65))
                        .reason())
                .startsWith("too many messages");
        cluster.saveEdit(sender, PluginAssembly.createAction(BROADCAST, 20));
        cluster.runMillis(500);

        assertThat(distantTopics).containsOnly("everyone").hasSizeBetween(4, 5);
        assertThat(nearTopics).startsWith("player", "area").hasSize(distantTopics.size() + 2);
        cluster.saveEdit(sender, PluginAssembly.createAction(START_MACHINE, 3));
        cluster.waitUntil(() -> nearTopics.contains("machine"));
    }

    @Test
    void showsPoseAndPublicStateAcrossGateways() {
        PlayerClient player = cluster.logIn(PLAYER_ID);
        WorldView view = logInRecipient(3, new ArrayList<>()).getView();
        Pose pose = Pose.newBuilder()
                .setYaw(65_535)
                .setPitch(7)
                .setState(ByteString.copyFromUtf8("crouch"))
                .build();
        Appearance expected = Appearance.newBuilder()
                .setPose(pose)
                .setPublicState(ByteString.copyFrom(new byte[128]))
                .build();

        player.getSdk().setPose(pose);
        cluster.saveEdit(player, PluginAssembly.createAction(SET_STATE, 128));
        assertThat(cluster.runEdit(player, PluginAssembly.createAction(SET_STATE, 129))
                        .reason())
                .startsWith("public state is too large");
        cluster.waitUntil(() -> view.getAppearance(PLAYER_ID).equals(expected));
        player.getSdk().reconnect();
        cluster.runMillis(5000);
        assertThat(view.getAppearance(PLAYER_ID)).isEqualTo(expected);

        cluster.saveEdit(player, PluginAssembly.createAction(SET_STATE, 0));
        cluster.waitUntil(() -> view.getAppearance(PLAYER_ID)
                .equals(expected.toBuilder().clearPublicState().build()));
    }

    private PlayerClient logInRecipient(long playerId, List<String> topics) {
        PlayerClient client = cluster.startClient(
                playerId,
                ClientSettings.DEFAULTS.withViewRadiusChunks(1).withInitialGatewayIndex(1),
                new ClientListener() {
                    @Override
                    public void onGameMessage(GameMessage message) {
                        topics.add(message.getTopic());
                    }
                });
        cluster.waitUntil(client.getSdk()::isConnected);
        return client;
    }

    /** Each read goes to two stores, and each record may be read twice. */
    private void assertReadCountIsLinear(PlayerClient reader, Runnable unrelatedEdit) {
        for (int index = 0; index < 100; index++) {
            unrelatedEdit.run();
            cluster.runMillis(2);
        }
        long previousCount = countStoreReads();
        CompletableFuture<QueryReply> reply = reader.getSdk().queryAsync(SCAN_QUERY, ByteString.copyFrom(new byte[4]));
        while (!reply.isDone()) {
            unrelatedEdit.run();
            cluster.runMillis(2);
        }

        assertThat(reply.join().getStatus()).isEqualTo(QueryReply.Status.ANSWERED);
        assertThat(countStoreReads() - previousCount)
                .as("reads of stores")
                .isBetween(2L * SCANNED_RECORD_COUNT, 4L * SCANNED_RECORD_COUNT);
    }

    private long countStoreReads() {
        return cluster.servers.getNodes(Role.CHUNKSTORE).stream()
                .mapToLong(store -> store.getMachine().getMetrics().getValue("store_reads_total"))
                .sum();
    }

    private QueryReply runQuery(PlayerClient client, int queryId) {
        CompletableFuture<QueryReply> reply = client.getSdk().queryAsync(queryId, ByteString.copyFrom(new byte[4]));
        cluster.waitUntil(reply::isDone);
        return reply.join();
    }

    private static void registerRules(GameRegistry registry) {
        registry.addAction(INCREMENT, createRule((amount, transaction) -> {
            byte[] count = PluginAssembly.encodePayload(readCount(transaction, "first") + amount);
            transaction.getOrCreateRecord("first").getData().setValue("count", count);
            transaction.getOrCreateRecord("second").getData().setValue("count", count);
            transaction.setReply(count);
        }));
        registry.addAction(
                SEND_TO_PLAYER,
                createRule((playerId, transaction) ->
                        transaction.sendMessage(Audience.ofPlayer(playerId), "player", new byte[0])));
        registry.addAction(
                SEND_TO_AREA,
                createRule((radius, transaction) -> transaction.sendMessage(
                        Audience.ofArea(transaction.getActor().position(), radius), "area", new byte[0])));
        registry.addAction(BROADCAST, createRule((count, transaction) -> {
            for (int index = 0; index < count; index++) {
                transaction.sendMessage(Audience.ofEveryone(), "everyone", new byte[1024]);
            }
        }));
        registry.addAction(
                SET_STATE,
                createRule((size, transaction) ->
                        transaction.setPublicState(transaction.getActor().playerId(), new byte[size])));
        registry.addAction(
                START_MACHINE,
                createRule((playerId, transaction) -> transaction.setMachine(
                        transaction.getActor().position(),
                        new Machine(
                                MACHINE,
                                "bell",
                                new Machine.Schedule(20, 0),
                                PluginAssembly.encodePayload(playerId)))));
        registry.addMachine(
                MACHINE,
                createRule((playerId, transaction) ->
                        transaction.sendMessage(Audience.ofPlayer(playerId), "machine", new byte[0])));
        registry.addQuery(
                READ_QUERY,
                createRule((payload, transaction) -> transaction.setReply(ByteBuffer.allocate(8)
                        .putInt(readCount(transaction, "first"))
                        .putInt(readCount(transaction, "second"))
                        .array())));
        registry.addQuery(SCAN_QUERY, createRule((payload, transaction) -> {
            for (int index = 0; index < SCANNED_RECORD_COUNT; index++) {
                readCount(transaction, "scanned-" + index);
            }
        }));
        registry.addQuery(WRITE_QUERY, createRule((payload, transaction) -> transaction.createRecord("third")));
    }

    private static int readCount(Transaction transaction, String name) {
        return transaction
                .findRecord(name)
                .map(counter ->
                        ByteBuffer.wrap(counter.getData().getValue("count")).getInt())
                .orElse(0);
    }

    private static <T extends Transaction> Rule<Integer, T> createRule(BiConsumer<Integer, T> body) {
        return PluginAssembly.createRule((payload, resources) -> {}, body);
    }
}
