package dev.wildhearth.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.fault.DiskDamage;
import dev.wildhearth.simulator.recovery.LogRollbackTest;
import dev.wildhearth.simulator.undo.UndoOperator;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.undo.UndoSelection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A step of the wall clocks deletes no audit record, and changes no trade offer's lifetime. */
class WallClockStepTest {
    private static final long GRIEFER_ID = 2;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    private final UndoOperator operator = new UndoOperator(cluster.servers);
    private final List<ClusterNode> stores = cluster.servers.getNodes(Role.CHUNKSTORE);
    private final PlayerClient griefer = cluster.logIn(GRIEFER_ID);
    private final Map<String, Object> initialContents = operator.readContents(LongStream.empty());

    @ParameterizedTest
    @CsvSource({"31, false", "31, true", "-90, false", "-90, true"})
    void undoRevertsEditsFromBeforeAndDuringClockError(int errorDays, boolean restartsStores) {
        installChest(Town.CHESTS.getFirst());
        stepStoreClocks(errorDays, restartsStores);
        installChest(Town.CHESTS.getLast());
        stepStoreClocks(-errorDays, restartsStores);

        assertUndoRestoresTown();
    }

    @Test
    void emptyStoreWithClockAheadKeepsTrailThatItCopies() {
        var emptyDisks = new DiskDamage(cluster.servers);
        installChest(Town.CHESTS.getFirst());
        stepStoreClocks(90, false);
        for (ClusterNode store : stores) {
            LogRollbackTest.rollBackWithWitness(emptyDisks, store);
            store.ensureRunning();
            cluster.runMillis(15_000);
            cluster.servers.waitUntilReplicated();
        }

        assertUndoRestoresTown();
    }

    @ParameterizedTest
    @CsvSource({"90, 1, true", "-90, 301, false"})
    void tradeOfferLastsFiveMinutes(int stepDays, int delaySeconds, boolean isAccepted) {
        PlayerClient recipient = cluster.logIn(1);
        List<Items> stone = List.of(TestCluster.createStone(1));
        cluster.saveEdit(griefer, Actions.grantItemsToPlayer(GRIEFER_ID, stone, 0, 0));
        long offerId = cluster.runEdit(griefer, Actions.offerTrade(1, stone, List.of()))
                .sequenceNumber();

        cluster.stepWallClocks(Duration.ofDays(stepDays));
        cluster.runMillis(1000L * delaySeconds);

        assertThat(cluster.runEdit(recipient, Actions.acceptTrade(GRIEFER_ID, offerId))
                        .isSaved())
                .isEqualTo(isAccepted);
    }

    private void installChest(Position position) {
        cluster.saveEdit(griefer, Town.installChest(position, 5, 0));
        cluster.runMillis(15_000);
    }

    private void stepStoreClocks(int days, boolean restartsStores) {
        stores.forEach(store -> store.getMachine().getClock().stepWallClock(Duration.ofDays(days)));
        if (restartsStores) {
            stores.forEach(ClusterNode::losePower);
            stores.forEach(ClusterNode::ensureRunning);
        }
        cluster.runMillis(15_000);
    }

    private void assertUndoRestoresTown() {
        assertThat(operator.readContents(LongStream.empty())).isNotEqualTo(initialContents);

        operator.revertEdits(UndoSelection.ofPlayers(List.of(GRIEFER_ID)));

        assertThat(operator.readContents(LongStream.empty())).isEqualTo(initialContents);
        cluster.assertInvariantsHold();
    }
}
