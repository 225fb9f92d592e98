package dev.wildhearth.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.consensus.storage.AnonymousFormat;
import dev.wildhearth.consensus.storage.EntryDigest;
import dev.wildhearth.consensus.storage.GroupIdentity;
import dev.wildhearth.consensus.storage.LogRecord;
import dev.wildhearth.consensus.storage.Operation;
import dev.wildhearth.consensus.storage.ReplicaDirectory;
import dev.wildhearth.consensus.storage.ReplicaStore;
import dev.wildhearth.consensus.storage.Snapshot;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedDisk;
import dev.wildhearth.simulation.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Foreign directories, and the adoption of directories that name no world. */
class IdentityTest {
    @ParameterizedTest
    @ValueSource(strings = {"raft-", "raft-segment-", "raft-snapshot-"})
    void refusesFilesOfAnotherWorld(String prefix) throws IOException {
        var group = SimulatedGroup.startServing(3);
        SimulatedNode node = group.getFollowers().getFirst();
        node.crash();
        SimulatedDisk.Image image = node.getDisk().copyImage();
        createForeignImage(300, false).files().forEach((name, contents) -> {
            if (name.startsWith(prefix)) {
                image.files().put(name, contents);
            }
        });

        assertRefused(group, List.of(node), image);
        group.commitCommands(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesDirectoryOfAnotherGroup(boolean isAnonymous) throws IOException {
        var group = SimulatedGroup.startServing(3);
        if (isAnonymous) {
            stopAndRewriteFiles(group);
        }
        var logIdentity = new GroupIdentity(group.identity.worldInstanceId(), Role.COMMITLOG);

        assertThatThrownBy(() -> ReplicaDirectory.inspectFiles(
                        group.getNodes().getFirst().getDisk(), logIdentity))
                .hasMessageContainingAll("belongs to another", "lock", "commitlog");
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "3, 300", "5, 300"})
    void adoptsOwnDirectoriesDespitePowerLossAtAnyMoment(int replicaCount, int commandCount) throws IOException {
        for (int millis = 0; millis < 800; millis += 20) {
            var group = SimulatedGroup.startServing(replicaCount);
            group.commitCommands(commandCount);
            stopAndRewriteFiles(group);
            group.getNodes().forEach(group::startNode);
            group.simulation.runFor(Duration.ofMillis(millis));
            group.getNodes().forEach(SimulatedNode::losePower);

            group.getNodes().forEach(group::startNode);
            group.waitUntilConverged();

            for (SimulatedNode node : group.getNodes()) {
                assertThat(ReplicaDirectory.inspectFiles(node.getDisk(), group.identity)
                                .needsAdoption())
                        .isFalse();
                assertThat(node.getDisk().listFiles()).noneMatch(name -> name.matches("raft-(corrupt|unverified)-.*"));
            }
        }
    }

    /** The foreign log is shorter, overlaps or is longer by several snapshots. In a group of five, two are foreign. */
    @ParameterizedTest
    @CsvSource({"3, 20, 5", "3, 20, 40", "3, 20, 600", "3, 300, 300", "5, 20, 40", "5, 20, 600"})
    void refusesForeignDirectoryAtFirstStartAfterUpgrade(int replicaCount, int commandCount, int foreignCommandCount)
            throws IOException {
        var group = SimulatedGroup.startServing(replicaCount);
        group.commitCommands(commandCount);
        group.waitUntilConverged();
        stopAndRewriteFiles(group);
        List<SimulatedNode> foreignNodes = group.getNodes().subList(0, replicaCount / 2);
        group.getNodes().subList(replicaCount / 2, replicaCount).forEach(group::startNode);

        assertRefused(group, foreignNodes, createForeignImage(foreignCommandCount, true));

        foreignNodes.forEach(node -> node.getDisk().wipe());
        foreignNodes.forEach(group::startNode);
        group.commitCommands(1);
        group.waitUntilConverged();
    }

    @Test
    void refusesAnonymousForeignDirectoryInRunningGroup() throws IOException {
        var group = SimulatedGroup.startServing(3);

        assertRefused(group, List.of(group.waitForLeader()), createForeignImage(40, true));
        group.commitCommands(1);
    }

    /** The logs share no index, and the group has fewer peers than a majority of the foreign one. */
    @Test
    void refusesAnonymousDirectoryOfLargerForeignGroup() throws IOException {
        var foreignGroup = SimulatedGroup.startServing(2, 5);
        foreignGroup.commitCommands(600);
        stopAndRewriteFiles(foreignGroup);
        var group = SimulatedGroup.startServing(3);

        assertRefused(
                group,
                List.of(group.waitForLeader()),
                foreignGroup.getNodes().getFirst().getDisk().copyImage());
    }

    @Test
    void setsAsideDirectoryThatIsTooOldToCompare() throws IOException {
        var group = SimulatedGroup.startServing(3);
        SimulatedNode laggingNode = group.getFollowers().getFirst();
        laggingNode.crash();
        group.commitCommands(600);
        stopAndRewriteFiles(group);

        group.getNodes().forEach(group::startNode);
        group.waitUntilConverged();

        assertThat(laggingNode.getDisk().listFiles()).anyMatch(name -> name.startsWith("raft-unverified-"));
    }

    /** The peers' first entry is before, within or after the deposed leader's uncommitted ones. */
    @ParameterizedTest
    @ValueSource(ints = {110, 140, 180, 300})
    void startsDeposedLeaderWithUncommittedEntries(int laterCommandCount) throws IOException {
        var group = SimulatedGroup.startServing(3);
        SimulatedNode deposedLeader = group.waitForLeader();
        group.simulation.getNetwork().isolateNode(deposedLeader.getId());
        for (int count = 0; count < 100; count++) {
            group.getService(deposedLeader).proposeCommand(50);
            group.simulation.runFor(Duration.ofMillis(2));
        }
        deposedLeader.crash();
        group.commitCommands(laterCommandCount);
        group.simulation.getNetwork().heal();
        stopAndRewriteFiles(group);

        group.getNodes().forEach(group::startNode);

        group.waitUntilConverged();
        assertThat(group.history.getSize()).isEqualTo(5 + laterCommandCount);
    }

    @Test
    void waitsForOverrideWhenOneDirectoryIsEmptyAndAnotherTooOldToCompare() throws IOException {
        var group = SimulatedGroup.startServing(3);
        List<SimulatedNode> nodes = group.getNodes();
        nodes.get(1).crash();
        group.commitCommands(600);
        stopAndRewriteFiles(group);
        nodes.get(2).getDisk().wipe();
        nodes.forEach(group::startNode);
        assertThat(group.simulation.runUntil(() -> !group.getLeaders().isEmpty(), SimulatedGroup.TIMEOUT))
                .isFalse();

        nodes.subList(0, 2).forEach(SimulatedNode::crash);
        nodes.subList(0, 2).forEach(group::startNodeWithOverride);

        group.waitUntilConverged();
    }

    @Test
    void samplesOldEntriesOfLongLog() throws IOException {
        var group = SimulatedGroup.startServing(3);
        SimulatedNode node = group.getNodes().getFirst();
        node.crash();
        node.getDisk().wipe();
        ReplicaStore store = ReplicaStore.open(node.start(), group.identity, Integer.MAX_VALUE)
                .store();
        store.saveTermVote(new LogRecord.TermVote(1, Optional.empty()));
        store.appendEntries(LongStream.rangeClosed(1, 200_000)
                .mapToObj(index -> new LogRecord.Entry(index, 1, new Operation.Commands(List.of())))
                .toList());
        group.simulation.waitUntil(() -> !store.hasPendingWrites(), SimulatedGroup.TIMEOUT);
        node.crash();
        AnonymousFormat.rewriteFiles(node.getDisk(), group.identity);

        List<EntryDigest> digests = ReplicaDirectory.inspectFiles(node.getDisk(), group.identity)
                .anonymousLog()
                .orElseThrow()
                .getDigests();

        assertThat(digests)
                .hasSizeLessThan(10_000)
                .extracting(EntryDigest::index)
                .contains(64L, 100_032L, 199_999L, 200_000L);
    }

    @Test
    void setsAsideDirectoryThatHasOnlyItsLeadersSnapshot() throws IOException {
        var group = SimulatedGroup.startServing(3);
        group.commitCommands(300);
        stopAndRewriteFiles(group);
        SimulatedNode node = group.getNodes().getFirst();
        Snapshot snapshot = ReplicaStore.open(node.start(), group.identity, 2048)
                .state()
                .snapshot()
                .orElseThrow();
        node.crash();
        node.getDisk().wipe();
        ReplicaStore.open(node.start(), group.identity, 2048).store().installSnapshot(snapshot);
        group.simulation.runFor(Duration.ofSeconds(1));
        node.crash();
        AnonymousFormat.rewriteFiles(node.getDisk(), group.identity);

        group.getNodes().forEach(group::startNode);

        group.waitUntilConverged();
    }

    /** Starts {@code nodes} on {@code image}, and checks that each of them fails without changing a file. */
    private static void assertRefused(SimulatedGroup group, List<SimulatedNode> nodes, SimulatedDisk.Image image) {
        for (SimulatedNode node : nodes) {
            node.crash();
            node.getDisk().restoreImage(image);
        }
        for (int count = 0; count < nodes.size(); count++) {
            boolean isFirstFailure = count == 0;
            assertThatThrownBy(() -> {
                        if (isFirstFailure) {
                            nodes.forEach(group::startNode);
                        }
                        group.simulation.runFor(SimulatedGroup.TIMEOUT);
                    })
                    .hasMessageContaining("belongs to another world");
        }
        for (SimulatedNode node : nodes) {
            node.crash();
            assertThat(node.getDisk().copyImage().files()).containsExactlyEntriesOf(image.files());
        }
    }

    private static SimulatedDisk.Image createForeignImage(int commandCount, boolean isAnonymous) throws IOException {
        var foreignGroup = SimulatedGroup.startServing(2, 3);
        SimulatedNode leader = foreignGroup.waitForLeader();
        // The padding differs from that of commitCommands, since two worlds do not receive the same edits.
        for (int count = 0; count < commandCount; count++) {
            foreignGroup.getService(leader).proposeCommand(51);
            foreignGroup.simulation.runFor(Duration.ofMillis(20));
        }
        if (isAnonymous) {
            stopAndRewriteFiles(foreignGroup);
        }
        return leader.getDisk().copyImage();
    }

    private static void stopAndRewriteFiles(SimulatedGroup group) throws IOException {
        for (SimulatedNode node : group.getNodes()) {
            node.crash();
            AnonymousFormat.rewriteFiles(node.getDisk(), group.identity);
        }
    }
}
