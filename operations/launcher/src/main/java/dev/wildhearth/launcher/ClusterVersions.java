package dev.wildhearth.launcher;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.operations.VersionStatus;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** What the nodes' statuses say about the cluster version. See docs/upgrades.md. */
public record ClusterVersions(List<NodeStatus> statuses) {
    /** Returns the highest version that any node has activated, which the others adopt. */
    public OptionalInt findActiveVersion() {
        return findMaximum(VersionStatus::activeVersion);
    }

    /** Returns the highest version that the release of any node supports. */
    public OptionalInt findHighestSupportedVersion() {
        return findMaximum(status -> status.release().maxClusterVersion());
    }

    /** Returns whether this process cannot connect to the nodes, although it can read their statuses. */
    public boolean isOwnReleaseRefused() {
        return findActiveVersion().stream().anyMatch(version -> !Release.CURRENT.supportsVersion(version));
    }

    /** Returns the nodes whose release is too old for the cluster version. They cannot serve until they are upgraded. */
    public List<NodeId> listRefusedNodes() {
        int activeVersion = findActiveVersion().orElse(0);
        return listNodes(status -> status.release().maxClusterVersion() < activeVersion);
    }

    /** Names the next step of an unfinished upgrade, unless that is to upgrade further nodes. */
    public Optional<String> describePendingStep() {
        int activeVersion = findActiveVersion().orElse(Integer.MAX_VALUE);
        if (isOwnReleaseRefused()) {
            return Optional.of(
                    "this command's release does not support the cluster version; use the nodes' archive: release=%s supported_versions=%s cluster_version=%d"
                            .formatted(Release.CURRENT.name(), Release.CURRENT.formatRange(), activeVersion));
        }
        List<NodeId> preparedIds = listNodes(status -> status.preparedVersion() > activeVersion);
        if (!preparedIds.isEmpty()) {
            return Optional.of("`cluster finalize` was interrupted; repeat it: prepared_ids=" + preparedIds);
        }
        List<NodeId> upgradedIds = listNodes(status -> status.release().maxClusterVersion() > activeVersion);
        return !upgradedIds.isEmpty() && upgradedIds.size() == statuses.size()
                ? Optional.of(
                        "every node supports a higher cluster version; run `cluster finalize`, or go back: cluster_version="
                                + activeVersion)
                : Optional.empty();
    }

    /** Fails unless nodes of {@code release} can run beside the nodes that have answered. */
    public void requireCompatibleRelease(Release release) {
        List<NodeId> earlyIds = statuses.stream()
                .filter(status -> status.hasAnswered() && status.versionStatus().isEmpty())
                .map(NodeStatus::id)
                .toList();
        if (!earlyIds.isEmpty()) {
            throw new ClusterException(
                    "nodes run release 0.3.0 or earlier, beside which no later release runs; stop all nodes, and use `cluster up`: ids="
                            + earlyIds);
        }
        int activeVersion = findActiveVersion().orElse(release.minClusterVersion());
        int preparedVersion = findMaximum(VersionStatus::preparedVersion).orElse(activeVersion);
        if (!release.supportsVersion(activeVersion) || !release.supportsVersion(preparedVersion)) {
            throw new ClusterException(("this release does not support the cluster version; %s: "
                            + "release=%s supported_versions=%s prepared_version=%d cluster_version=%d")
                    .formatted(
                            activeVersion < release.minClusterVersion()
                                    ? "upgrade to the previous release and finalize first"
                                    : "a cluster cannot go back once `cluster finalize` has begun",
                            release.name(),
                            release.formatRange(),
                            preparedVersion,
                            activeVersion));
        }
    }

    private OptionalInt findMaximum(ToIntFunction<VersionStatus> getter) {
        return statuses.stream()
                .flatMap(status -> status.versionStatus().stream())
                .mapToInt(getter)
                .max();
    }

    private List<NodeId> listNodes(Predicate<VersionStatus> condition) {
        return statuses.stream()
                .filter(status -> status.versionStatus().filter(condition).isPresent())
                .map(NodeStatus::id)
                .toList();
    }
}
