package dev.wildhearth.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.ProcessLock;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StopTurnTest {
    private final Set<NodeId> stoppedNodes = new HashSet<>();
    private final ClusterDirectory directory;
    private ClusterConfig config = createConfig(3);
    private double underReplicatedCount;

    StopTurnTest(@TempDir Path root) {
        directory = new ClusterDirectory(root);
    }

    @Test
    void waitsForClaimOfAnotherHostAndRefusesOnceThatHasStopped() {
        try (StopTurn secondTurn = createTurn("local-1", () -> {})) {
            try (StopTurn firstTurn = createTurn("local-0", () -> {})) {
                assertThat(firstTurn.tryAcquire()).isTrue();
                assertThat(secondTurn.tryAcquire()).isFalse();
                stoppedNodes.addAll(config.getHost("local-0").getNodeIds());
            }

            assertThatThrownBy(secondTurn::tryAcquire).hasMessageContainingAll("--force", "ids=[lock-1]");
            assertThat(isClaimed(NodeId.parse("lock-1"))).isFalse();
        }
    }

    @Test
    void refusesWhileOtherHostsDoNotAnswerAndOwnReplicasServe() {
        stoppedNodes.addAll(config.getHost("local-0").getNodeIds());
        stoppedNodes.addAll(config.getHost("local-2").getNodeIds());

        try (StopTurn turn = createTurn("local-1", () -> {})) {
            assertThatThrownBy(turn::tryAcquire).hasMessageContainingAll("--force", "lock-0 is unreachable");
        }
    }

    @Test
    void refusesStoreWhileLogCountsMissingCopiesAndPeersReportNone() {
        stoppedNodes.add(NodeId.parse("chunkstore-2"));
        underReplicatedCount = 256;

        try (StopTurn turn = createTurn("local-1", () -> {})) {
            assertThatThrownBy(turn::tryAcquire).hasMessageContainingAll("--force", "does not confirm");
        }
    }

    @Test
    void claimsBeforeReadingStatuses() {
        try (StopTurn secondTurn = createTurn("local-1", () -> {});
                StopTurn firstTurn = createTurn(
                        "local-0", () -> assertThat(secondTurn.tryAcquire()).isFalse())) {
            assertThat(firstTurn.tryAcquire()).isTrue();
        }
    }

    @Test
    void stopsTwoOfFiveHostsAtOnce() {
        config = createConfig(5);

        try (StopTurn firstTurn = createTurn("local-0", () -> {});
                StopTurn secondTurn = createTurn("local-1", () -> {});
                StopTurn thirdTurn = createTurn("local-2", () -> {})) {
            assertThat(firstTurn.tryAcquire()).isTrue();
            assertThat(secondTurn.tryAcquire()).isTrue();
            assertThat(thirdTurn.tryAcquire()).isFalse();
        }
    }

    private StopTurn createTurn(String hostName, Runnable afterRead) {
        return new StopTurn(
                directory,
                Set.copyOf(config.getHost(hostName).getNodeIds()),
                () -> {
                    var health = new ClusterHealth(
                            config,
                            config.getAllNodes().stream()
                                    .map(nodeId -> NodeStatuses.createStatus(
                                            nodeId,
                                            stoppedNodes.contains(nodeId)
                                                    ? NodeStatus.State.UNREACHABLE
                                                    : NodeStatus.State.SERVING,
                                            "0.1.0",
                                            isClaimed(nodeId)))
                                    .toList(),
                            Optional.empty());
                    afterRead.run();
                    return health;
                },
                _ -> Optional.of(underReplicatedCount));
    }

    private boolean isClaimed(NodeId nodeId) {
        return ProcessLock.isHeld(directory.getRestartLockFile(nodeId));
    }

    private static ClusterConfig createConfig(int hostCount) {
        return new ClusterSpec(hostCount, 3, 2, 2, hostCount, 7000, false, Map.of())
                .createConfig(Path.of("cluster.yaml"));
    }
}
