package dev.wildhearth.backup;

import dev.wildhearth.cluster.log.RolloutStart;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The rollouts that may have been in effect at a restore point.
 *
 * @param candidates oldest first; empty if the plug-ins of the full backup apply
 */
record PluginChoice(List<RolloutStart> candidates) {
    static final PluginChoice FULL_BACKUP = new PluginChoice(List.of());

    /** Whether a rollout had taken effect at the restore point. */
    enum Status {
        STARTED,
        NOT_STARTED,
        UNKNOWN
    }

    /** Selects the rollout that ran the batch at {@code position}. */
    static Status getStatus(RolloutStart start, long position) {
        if (start.position() < position) {
            return Status.STARTED;
        }
        return start.earliestPosition() >= position ? Status.NOT_STARTED : Status.UNKNOWN;
    }

    /** Returns the choice after the rollouts of {@code file}, which follows the files that this choice is from. */
    PluginChoice applyRollouts(ChangeFile file, Function<RolloutStart, Status> statusGetter) {
        List<RolloutStart> starts = file.header().origin().rolloutStarts();
        if (starts.isEmpty()) {
            return this;
        }
        var result = new ArrayList<>(candidates.isEmpty() ? starts.subList(0, 1) : candidates);
        for (RolloutStart start : starts.subList(1, starts.size())) {
            Status status = statusGetter.apply(start);
            if (status == Status.STARTED) {
                result.clear();
            }
            if (status != Status.NOT_STARTED) {
                result.removeIf(previous -> keepsJars(previous, start));
                result.add(start);
            }
        }
        return new PluginChoice(result);
    }

    /** Returns the only candidate. The result is empty for the plug-ins of the full backup. */
    Optional<RolloutStart> requireRollout(long position) throws BackupException {
        if (candidates.size() > 1) {
            throw new BackupException(
                    "the backup does not record which plug-ins ran at this moment; select a version with --plugin-version: position=%d versions=%s"
                            .formatted(position, listVersions()));
        }
        return candidates.stream().findFirst();
    }

    PluginChoice selectVersion(String version) throws BackupException {
        return candidates.reversed().stream()
                .filter(candidate -> candidate.version().equals(version))
                .findFirst()
                .map(candidate -> new PluginChoice(List.of(candidate)))
                .orElseThrow(() -> new BackupException(
                        "--plugin-version is not a version that may have run at this moment: version=%s versions=%s"
                                .formatted(version, listVersions())));
    }

    private List<String> listVersions() {
        return candidates.stream().map(RolloutStart::version).distinct().toList();
    }

    /** A gap between the numbers is a rollout of unknown jars. Format version 1 has no numbers. */
    private static boolean keepsJars(RolloutStart previous, RolloutStart next) {
        return previous.version().equals(next.version())
                && (previous.number() == 0 || next.number() <= previous.number() + 1);
    }
}
