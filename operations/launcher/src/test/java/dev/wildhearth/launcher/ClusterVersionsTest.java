package dev.wildhearth.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.runtime.Degradation;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.operations.VersionStatus;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ClusterVersionsTest {
    private static final int VERSION = Release.CURRENT.maxClusterVersion();
    private static final Release OLD = new Release("old", VERSION, VERSION);
    private static final Release NEW = new Release("new", VERSION, VERSION + 1);
    private static final Release NEXT = new Release("next", VERSION + 1, VERSION + 2);

    @Test
    void acceptsBothReleasesOfMixedCluster() {
        var versions = new ClusterVersions(List.of(createStatus(0, OLD, VERSION), createStatus(1, NEW, VERSION)));

        assertThatNoException().isThrownBy(() -> List.of(OLD, NEW).forEach(versions::requireCompatibleRelease));
        assertThatThrownBy(() -> versions.requireCompatibleRelease(NEXT)).hasMessageContaining("finalize first");
        assertThat(versions.describePendingStep()).isEmpty();
    }

    @Test
    void refusesOldReleaseOnceOneNodeHasPrepared() {
        var versions = new ClusterVersions(List.of(createStatus(0, NEW, VERSION), createStatus(1, NEW, VERSION + 1)));

        assertThatThrownBy(() -> versions.requireCompatibleRelease(OLD)).hasMessageContaining("cannot go back");
        assertThat(versions.describePendingStep().orElseThrow()).contains("was interrupted", "[lock-1]");
    }

    @Test
    void refusesNodesWithoutClusterVersion() {
        var versions = new ClusterVersions(
                List.of(NodeStatuses.createStatus(NodeId.parse("lock-0"), NodeStatus.State.SERVING, "0.3.0", false)));

        assertThatThrownBy(() -> versions.requireCompatibleRelease(OLD)).hasMessageContaining("stop all nodes");
    }

    @Test
    void listsOldNodesAsRefusedOnlyAfterActivation() {
        NodeStatus oldNode = createStatus(0, OLD, VERSION);

        assertThat(new ClusterVersions(List.of(oldNode, createStatus(1, NEW, VERSION + 1))).listRefusedNodes())
                .isEmpty();
        assertThat(new ClusterVersions(List.of(oldNode, createStatus(1, NEW, VERSION + 1, VERSION + 1)))
                        .listRefusedNodes())
                .containsExactly(oldNode.id());
    }

    private static NodeStatus createStatus(int index, Release release, int preparedVersion) {
        return createStatus(index, release, preparedVersion, VERSION);
    }

    private static NodeStatus createStatus(int index, Release release, int preparedVersion, int activeVersion) {
        return new NodeStatus(
                new NodeId(Role.LOCK, index),
                OptionalLong.empty(),
                NodeStatus.State.SERVING,
                false,
                List.of(),
                List.of(),
                Optional.of(release.name()),
                Optional.empty(),
                false,
                0,
                List.of(),
                Degradation.NONE,
                Optional.of(new VersionStatus(release, "lib", preparedVersion, activeVersion)),
                Optional.empty());
    }
}
