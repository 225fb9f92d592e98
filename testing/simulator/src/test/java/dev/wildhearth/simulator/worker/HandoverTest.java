package dev.wildhearth.simulator.worker;

import static dev.wildhearth.simulator.TestCluster.createStone;
import static dev.wildhearth.simulator.TestCluster.getWorkerId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.cluster.log.LogAdminClient;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Worker 0 holds the sender's record, and worker 1 the recipient's. Each started edit takes 50 ms of simulated time. */
class HandoverTest {
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(400);
    private static final long RECIPIENT_ID = 2;
    private static final Action GRANT = Actions.grantItems(List.of(createStone(1)), 0, 0);
    private static final Action OFFER = Actions.offerTrade(RECIPIENT_ID, List.of(createStone(1)), List.of());

    private final TestCluster cluster = new TestCluster(TestCluster.createSettings(BATCH_INTERVAL));
    private final PlayerClient sender = cluster.logIn(1);
    private final PlayerClient recipient = cluster.logIn(RECIPIENT_ID);
    private final PlayerClient neighbor = cluster.logIn(3);

    @BeforeEach
    void distributeRecords() {
        cluster.saveEdit(sender, cluster.routeToWorker(0, GRANT));
        cluster.saveEdit(neighbor, cluster.routeToWorker(0, GRANT));
        cluster.saveEdit(recipient, cluster.routeToWorker(1, GRANT));
        cluster.simulation.runFor(BATCH_INTERVAL.multipliedBy(2));
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void tradeNeedsNoStoreRead() {
        Fault outage = cluster.links.blockBothWays(
                cluster.servers.getNodeIds(Role.WORKER), cluster.servers.getNodeIds(Role.CHUNKSTORE));

        var offer = startEdit(sender, 0, OFFER);
        assertThat(offer).isCompletedWithValueMatching(EditResult::isSaved);
        var acceptance =
                startEdit(recipient, 1, Actions.acceptTrade(1, offer.join().sequenceNumber()));
        assertThat(acceptance).isCompletedWithValueMatching(EditResult::isSaved);

        outage.reversal().run();
        assertNoRefusalOrViolation();
    }

    @Test
    void delayedEditClosesOpenBatchEarly() {
        cluster.getWorker(1).pauseProcess();
        var offer = startEdit(sender, 0, OFFER);
        var batchedEdit = startEdit(neighbor, 0, GRANT);

        cluster.getWorker(1).ensureRunning();
        cluster.runMillis(50);

        assertThat(offer).isCompletedWithValueMatching(EditResult::isSaved);
        assertThat(batchedEdit).isCompletedWithValueMatching(EditResult::isSaved);
        assertNoRefusalOrViolation();
    }

    @Test
    void holderClosesBatchThatDelaysRelease() {
        cluster.waitUntilSaved(startEdit(recipient, 1, GRANT));
        var batchedEdit = startEdit(recipient, 1, GRANT);
        assertThat(batchedEdit).isNotDone();

        var offer = startEdit(sender, 0, OFFER);

        assertThat(batchedEdit).isCompletedWithValueMatching(EditResult::isSaved);
        assertThat(offer).isCompletedWithValueMatching(EditResult::isSaved);
        assertNoRefusalOrViolation();
    }

    @Test
    void editStaysBehindUnsubmittedBatchOnSameResource() {
        cluster.getWorker(1).pauseProcess();
        var offer = startEdit(sender, 0, OFFER);
        // This edit starts a batch interval, for which the next one waits.
        cluster.waitUntilSaved(startEdit(neighbor, 0, GRANT));
        var batchedEdit =
                startEdit(neighbor, 0, Actions.offerTrade(sender.getPlayerId(), List.of(createStone(1)), List.of()));
        assertThat(batchedEdit).isNotDone();

        cluster.getWorker(1).ensureRunning();

        List.of(offer, batchedEdit).forEach(cluster::waitUntilSaved);
        assertNoRefusalOrViolation();
    }

    @Test
    void imageOfRefusedBatchIsNotCarried() {
        Fault delay = blockCommits(1);
        var refusedEdit = startEdit(recipient, 1, GRANT);
        var offer = startEdit(sender, 0, OFFER);
        Fault historyDelay = blockHistoryUpdates();
        // A worker that sees the partition stopped may expire the waiting offer.
        Fault stopDelay =
                cluster.links.blockOneWay(cluster.servers.getNodeIds(Role.COMMITLOG), List.of(getWorkerId(0)));
        chooseRecipientBranch();
        cluster.servers.waitUntilReplicated();

        stopDelay.reversal().run();
        delay.reversal().run();

        List.of(refusedEdit, offer).forEach(cluster::waitUntilSaved);
        assertThat(cluster.servers.sumMetric("worker_refused_batches_total"))
                .as("only the holder's")
                .isEqualTo(1);
        historyDelay.reversal().run();
        cluster.assertInvariantsHold();
    }

    @Test
    void imageIsNotUsedWhilePartitionIsStopped() {
        getRecipientStore().pauseProcess();
        chooseRecipientBranch();
        cluster.runMillis(200);

        EditResult offer = cluster.runEdit(sender, cluster.routeToWorker(0, OFFER));

        assertThat(offer.status()).isEqualTo(EditResult.Status.EXPIRED);
        assertThat(offer.reason()).contains("partition is stopped");
        getRecipientStore().ensureRunning();
        cluster.assertInvariantsHold();
    }

    @Test
    void choiceOfBranchInvalidatesImage() {
        Fault historyDelay = blockHistoryUpdates();
        chooseRecipientBranch();
        cluster.servers.waitUntilReplicated();
        // The workers must have learned that the partition continues.
        cluster.runMillis(200);
        long imageCount = countCarriedImages(0);

        cluster.saveEdit(sender, cluster.routeToWorker(0, OFFER));

        assertThat(countCarriedImages(0)).isGreaterThan(imageCount);
        assertThat(cluster.servers.sumMetric("worker_refused_batches_total")).isEqualTo(1);
        historyDelay.reversal().run();
        cluster.assertInvariantsHold();
    }

    @Test
    void transferPrecedesItsBatchAfterLogFailover() {
        ClusterNode leader = getLeader(Role.COMMITLOG);
        leader.pauseProcess();
        long imageCount = countCarriedImages(0);
        var offer = startEdit(sender, 0, OFFER);
        assertThat(countCarriedImages(0)).isGreaterThan(imageCount);

        leader.crashProcess();

        cluster.waitUntilSaved(offer);
        leader.ensureRunning();
        assertNoRefusalOrViolation();
    }

    @Test
    void editsThatRunAfterIsolationWaitForProbe() {
        cluster.getWorker(1).pauseProcess();
        var offer = startEdit(sender, 0, OFFER);
        Fault isolation = cluster.links.blockOneWay(List.of(getWorkerId(0)), cluster.servers.getNodeIds(Role.LOCK));
        var laterEdit = startEdit(sender, 0, GRANT);

        cluster.getWorker(1).ensureRunning();
        cluster.simulation.runFor(BATCH_INTERVAL.multipliedBy(2));

        assertThat(offer).isNotDone();
        assertThat(laterEdit).isNotDone();
        isolation.reversal().run();
        List.of(offer, laterEdit).forEach(cluster::waitUntilSaved);
        cluster.assertInvariantsHold();
    }

    @Test
    void delayedTransferIsRefusedAfterLaterHolderHasWritten() {
        Fault delay = blockCommits(0);
        long imageCount = countCarriedImages(0);
        var offer = startEdit(sender, 0, OFFER);
        assertThat(countCarriedImages(0)).isGreaterThan(imageCount);
        cluster.getWorker(0).pauseProcess();
        cluster.saveEdit(recipient, cluster.routeToWorker(1, GRANT));

        delay.reversal().run();
        cluster.getWorker(0).ensureRunning();

        cluster.waitUntilSaved(offer);
        cluster.waitUntil(() -> cluster.servers.sumMetric("stale_writes_rejected_total") > 0);
        cluster.assertInvariantsHold();
    }

    @Test
    void rejectionOnImageIsAnsweredOnlyAfterCommit() {
        Fault delay = blockCommits(0);
        long imageCount = countCarriedImages(0);
        var acceptance = startEdit(sender, 0, Actions.acceptTrade(RECIPIENT_ID, 1));
        assertThat(countCarriedImages(0)).isGreaterThan(imageCount);
        Fault historyDelay = blockHistoryUpdates();
        chooseRecipientBranch();
        assertThat(acceptance).isNotDone();

        delay.reversal().run();

        assertThat(cluster.waitForResult(acceptance).isSaved()).isFalse();
        assertThat(cluster.servers.sumMetric("worker_refused_batches_total")).isEqualTo(1);
        historyDelay.reversal().run();
        cluster.assertInvariantsHold();
    }

    @Test
    void releaseThatIsResentToNewLockLeaderCarriesNoImage() {
        ClusterNode leader = getLeader(Role.LOCK);
        cluster.getWorker(1).pauseProcess();
        long imageCount = countCarriedImages(0);
        var offer = startEdit(sender, 0, OFFER);
        leader.pauseProcess();
        cluster.getWorker(1).ensureRunning();
        cluster.runMillis(50);

        leader.crashProcess();

        cluster.waitUntilSaved(offer);
        assertThat(countCarriedImages(0)).isEqualTo(imageCount);
        leader.ensureRunning();
        assertNoRefusalOrViolation();
    }

    @Test
    void largeRecordAndChunkAreReadFromStore() {
        cluster.saveEdit(recipient, cluster.routeToWorker(1, Actions.grantItems(List.of(), 1024, 64)));
        cluster.saveEdit(recipient, cluster.routeToWorker(1, Town.changeAllChunks()));
        long imageCount = countCarriedImages(0);

        cluster.saveEdit(sender, cluster.routeToWorker(0, OFFER));
        cluster.saveEdit(sender, cluster.routeToWorker(0, Town.changeAllChunks()));

        assertThat(countCarriedImages(0)).isEqualTo(imageCount);
        assertNoRefusalOrViolation();
    }

    private ClusterNode getLeader(Role role) {
        return cluster.servers.getNodes(role).stream()
                .filter(ClusterNode::isLeader)
                .findFirst()
                .orElseThrow();
    }

    private Fault blockCommits(int workerIndex) {
        return cluster.links.blockOneWay(List.of(getWorkerId(workerIndex)), cluster.servers.getNodeIds(Role.COMMITLOG));
    }

    /** A gateway that learns of a chosen branch makes the recipient log in again, which would add batches. */
    private Fault blockHistoryUpdates() {
        return cluster.links.blockOneWay(
                cluster.servers.getNodeIds(Role.COMMITLOG), cluster.servers.getNodeIds(Role.GATEWAY));
    }

    private ClusterNode getRecipientStore() {
        return cluster.servers.getNode(
                cluster.listInitialStores(ResourceId.ofPlayer(RECIPIENT_ID)).getFirst());
    }

    /** Evicts the fences of the recipient's partition, and stops it until {@link #getRecipientStore} confirms. */
    private void chooseRecipientBranch() {
        int partition = cluster.servers.getSettings().world().getPartition(ResourceId.ofPlayer(RECIPIENT_ID));
        var choice = new CompletableFuture<Long>();
        new LogAdminClient(cluster.servers.getAdminContext())
                .chooseBranch(partition, getRecipientStore().getId(), choice::complete);
        cluster.waitUntil(choice::isDone);
    }

    private CompletableFuture<EditResult> startEdit(PlayerClient player, int workerIndex, Action action) {
        return cluster.startEdit(player, cluster.routeToWorker(workerIndex, action));
    }

    private long countCarriedImages(int workerIndex) {
        return cluster.getWorker(workerIndex).getMachine().getMetrics().getValue("worker_carried_images_total");
    }

    private void assertNoRefusalOrViolation() {
        assertThat(cluster.servers.sumMetric("worker_refused_batches_total")).isZero();
        cluster.assertInvariantsHold();
    }
}
