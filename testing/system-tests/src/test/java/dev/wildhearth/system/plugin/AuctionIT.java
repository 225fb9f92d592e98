package dev.wildhearth.system.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.protocol.QueryReply;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import dev.wildhearth.testing.PluginJars;
import dev.wildhearth.world.NaturalBlocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deploys the auction example on real processes, and runs it through a worker kill, rollbacks and a restore. */
class AuctionIT {
    private static final int OPEN_ACTION_ID = 1700;
    private static final int BID_ACTION_ID = 1701;
    private static final int LIST_QUERY_ID = 1704;
    private static final int AUCTION_BYTES = 52;
    private static final int GOLD_PER_BIDDER = 1000;
    private static final int BID_COUNT = 60;

    @TempDir
    Path directory;

    @Test
    void paysOfflineSellerAndKeepsEscrowThroughFailures() throws IOException {
        Path root = directory.resolve("cluster");
        Path jars = directory.resolve("jars");
        Path backup = directory.resolve("backup");
        DurableFiles.copyFile(Path.of(System.getProperty("auction.jar")), jars.resolve("auction.jar"));
        initializeCluster(root);
        JsonNode expectedCensus;
        long longAuctionId;
        try (var cluster = new RunningCluster(root)) {
            WildhearthClient seller = cluster.connectPlayer(cluster.issueToken(1));
            RunningCluster.saveEdit(
                    seller,
                    Actions.grantItems(
                            List.of(
                                    Actions.createItems(NaturalBlocks.GOLD_ORE, 4),
                                    Actions.createItems(NaturalBlocks.DIAMOND_ORE, 2)),
                            0,
                            0));
            RunningCluster.saveEdit(seller, Actions.craftItems("amulet", 2));
            List<WildhearthClient> bidders = List.of(connectBidder(cluster, 2), connectBidder(cluster, 3));
            expectedCensus = takeCensus(cluster);
            assertThat(listAuctions(seller).getReason()).startsWith("unknown query");
            cluster.runCommand("plugins rollback").assertFailure("no previous version");

            killWorker(cluster, "worker-1");
            cluster.runCommand("plugins deploy", "--from", jars).assertSuccess();
            restartWorkers(cluster);
            longAuctionId = openAuction(seller, 0, 3600);
            var bids = new ArrayList<CompletableFuture<EditResult>>();
            for (int price = 1; price <= BID_COUNT; price++) {
                bids.add(bidders.get(price % 2).submitAsync(createBid(longAuctionId, price)));
            }
            RunningCluster.awaitResult(bids.getFirst());
            killWorker(cluster, "worker-0");
            assertThat(bids.stream().map(RunningCluster::awaitResult))
                    .allMatch(result -> result.isSaved() || result.reason().startsWith("bid is too low"));
            assertThat(bids.getLast().join().isSaved()).isTrue();

            RunningCluster.saveEdit(bidders.getFirst(), createBid(openAuction(seller, 1, 8), 37));
            // This login ends the seller's client, and disconnects at once.
            assertThat(cluster.sendHello(cluster.issueToken(1), ByteString.EMPTY)
                            .hasWelcome())
                    .isTrue();
            cluster.waitForJson(
                    "inspect player 1",
                    player -> player.at("/containers/0/slots/0/count").asInt() == 37);
            assertThat(takeCensus(cluster)).isEqualTo(expectedCensus);

            restartWorkers(cluster);
            refuseFaultyVersion(cluster);
            cluster.runCommand("plugins rollback").assertSuccess();
            assertThat(RunningCluster.awaitResult(bidders.getFirst().submitAsync(createBid(longAuctionId, 100)))
                            .reason())
                    .startsWith("unknown action");
            cluster.runCommand("plugins rollback").assertSuccess();
            RunningCluster.saveEdit(bidders.getFirst(), createBid(longAuctionId, 100));
            assertThat(cluster.runCommand("cluster status").assertSuccess())
                    .contains("jars=[auction.jar] ids=[worker-0, worker-1]")
                    .doesNotContain("mismatch");
            cluster.runCommand("backup create", "--output", backup).assertSuccess();
        }

        Path restoredRoot = directory.resolve("restored");

        CommandResult.runCommand(restoredRoot, TestClusters.formatRestoreCommand(root), backup)
                .assertSuccess();
        try (var cluster = new RunningCluster(restoredRoot)) {
            assertThat(takeCensus(cluster)).isEqualTo(expectedCensus);
            assertThat(cluster.queryJson("inspect record auction/" + longAuctionId)
                            .at("/containers/0/slots/1/count")
                            .asInt())
                    .isEqualTo(100);
            assertThat(listAuctions(cluster.connectPlayer(cluster.issueToken(2)))
                            .getPayload()
                            .size())
                    .isEqualTo(AUCTION_BYTES);
        }
    }

    private void refuseFaultyVersion(RunningCluster cluster) throws IOException {
        Path faulty = Files.createDirectories(directory.resolve("faulty"));
        PluginJars.buildJar(faulty, "Faulty", """
                public class Faulty implements dev.wildhearth.api.GamePlugin {
                    public void registerRules(dev.wildhearth.api.GameRegistry registry) {
                        throw new IllegalStateException("invalid table");
                    }
                }
                """);
        cluster.runCommand("plugins deploy", "--from", faulty).assertFailure("unchanged", "invalid table");
    }

    private static void initializeCluster(Path root) {
        CommandResult.runCommand(
                        root, "cluster init --workers 2 --gateways 1 " + String.join(" ", TestClusters.OPTIONS))
                .assertSuccess();
    }

    private static void killWorker(RunningCluster cluster, String workerId) {
        JsonNode node = cluster.queryJson("cluster status")
                .get("nodes")
                .valueStream()
                .filter(entry -> entry.get("id").asText().equals(workerId))
                .findFirst()
                .orElseThrow();
        ProcessHandle process = ProcessHandle.of(node.get("pid").asLong()).orElseThrow();
        process.destroyForcibly();
        RunningCluster.awaitResult(process.onExit());
    }

    private static void restartWorkers(RunningCluster cluster) {
        cluster.runCommand("cluster up").assertSuccess();
        cluster.waitForJson(
                "cluster status",
                status -> !status.at("/plugins/mismatch").asBoolean()
                        && status.at("/plugins/running/0/ids").size() == 2);
    }

    private static JsonNode takeCensus(RunningCluster cluster) {
        return ((ObjectNode) cluster.queryJson("world census")).without(List.of("position", "resource_count"));
    }

    private static WildhearthClient connectBidder(RunningCluster cluster, long playerId) {
        WildhearthClient client = cluster.connectPlayer(cluster.issueToken(playerId));
        RunningCluster.saveEdit(
                client,
                Actions.grantItems(List.of(Actions.createItems(NaturalBlocks.GOLD_ORE, GOLD_PER_BIDDER)), 0, 0));
        return client;
    }

    private static long openAuction(WildhearthClient seller, int slotIndex, int durationSeconds) {
        byte[] offer = ByteBuffer.allocate(12)
                .putInt(slotIndex)
                .putInt(1)
                .putInt(durationSeconds)
                .array();
        EditResult result = RunningCluster.awaitResult(
                seller.submitAsync(new Action(OPEN_ACTION_ID, ByteString.copyFrom(offer), null)));
        assertThat(result.reason()).isEmpty();
        return result.payload().asReadOnlyByteBuffer().getLong();
    }

    /** The anchors spread the bids over both workers. */
    private static Action createBid(long auctionId, int price) {
        return new Action(
                BID_ACTION_ID,
                ByteString.copyFrom(
                        ByteBuffer.allocate(12).putLong(auctionId).putInt(price).array()),
                Actions.createPosition(price % 3 * 50_000, 0, price % 5 * 25_000));
    }

    private static QueryReply listAuctions(WildhearthClient client) {
        return RunningCluster.awaitResult(client.queryAsync(LIST_QUERY_ID, ByteString.copyFrom(new byte[4])));
    }
}
