package dev.wildhearth.checker;

import dev.wildhearth.checker.format.Digests;
import dev.wildhearth.checker.format.HistoryRecord.ContainerViews;
import dev.wildhearth.checker.format.HistoryRecord.DeltaView;
import dev.wildhearth.checker.format.HistoryRecord.FinalChunkView;
import dev.wildhearth.checker.format.HistoryRecord.FinalContainerView;
import dev.wildhearth.checker.format.HistoryRecord.Observation;
import dev.wildhearth.checker.format.HistoryRecord.SnapshotView;
import dev.wildhearth.checker.format.Location;
import dev.wildhearth.checker.format.ResourceIds;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalInt;

/** Checks what viewers saw of a resource against its complete stored history. */
final class ViewChecker {
    private final Findings findings;

    ViewChecker(Findings findings) {
        this.findings = findings;
    }

    void checkObservation(Observation observation, ResourceModel resource) {
        switch (observation) {
            case SnapshotView snapshot -> {
                OptionalInt storedDigest = resource.getBlocks().findDigest(snapshot.version());
                if (!storedDigest.equals(OptionalInt.of(snapshot.blockDigest()))) {
                    addViolation(
                            Invariant.NO_UNSAVED_VIEWS,
                            "snapshot was never saved: storedDigest=" + storedDigest,
                            snapshot);
                }
            }
            case DeltaView delta -> {
                if (!resource.getBlocks().containsDelta(delta)) {
                    addViolation(
                            Invariant.NO_UNSAVED_VIEWS,
                            "delta differs from the saved writes: storedVersion="
                                    + resource.getBlocks().getVersion(),
                            delta);
                }
            }
            case ContainerViews views -> checkContainerViews(views, resource);
            case FinalChunkView view -> {
                if (!view.version().equals(Optional.of(resource.getBlocks().getVersion()))) {
                    addViolation(
                            Invariant.CONVERGENCE,
                            "viewer lacks the stored blocks: storedVersion="
                                    + resource.getBlocks().getVersion(),
                            view);
                }
            }
            case FinalContainerView view -> checkFinalContainerView(view, resource.getContainerHistory(view.index()));
        }
    }

    private void checkContainerViews(ContainerViews views, ResourceModel resource) {
        ContainerHistory history = resource.getContainerHistory(views.index());
        long[] versions = views.versionIncreases().clone();
        int digestSum = 0;
        boolean areVersionsSaved = true;
        for (int index = 0; index < versions.length; index++) {
            versions[index] += index == 0 ? 0 : versions[index - 1];
            areVersionsSaved &= versions[index] <= resource.getVersion();
            digestSum += (int) Digests.combineHash(versions[index], history.getDigest(versions[index]));
        }
        if (!areVersionsSaved || digestSum != views.digestSum()) {
            findings.addViolation(
                    Invariant.NO_UNSAVED_VIEWS,
                    "contents shown at one of these versions were never saved: container=%s versions=%s storedVersion=%d"
                            .formatted(
                                    new Location(views.resourceId(), views.index()),
                                    Arrays.toString(versions),
                                    resource.getVersion()));
        }
    }

    /** Machines never stop, so a container has converged once it reflects the last edit of a player. */
    private void checkFinalContainerView(FinalContainerView view, ContainerHistory history) {
        long requiredVersion = history.getLastPlayerEditVersion();
        boolean hasConverged = view.version()
                .filter(version ->
                        version >= requiredVersion || history.getDigest(version) == history.getDigest(requiredVersion))
                .isPresent();
        if (!hasConverged) {
            addViolation(
                    Invariant.CONVERGENCE, "viewer lacks the stored slots: requiredVersion=" + requiredVersion, view);
        }
    }

    private void addViolation(Invariant invariant, String message, Observation observation) {
        findings.addViolation(
                invariant,
                message + " resource=" + ResourceIds.formatId(observation.resourceId()) + " observation="
                        + observation);
    }
}
