package dev.wildhearth.launcher.plugin;

import dev.wildhearth.runtime.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The times at which nodes saw one rollout take effect. A node that was down reports too late a time. */
final class ActivationReports {
    private static final Comparator<PluginActivation> BY_TIME =
            Comparator.comparingLong(PluginActivation::wallClockMillis);

    private final List<PluginActivation> workerReports = new ArrayList<>();
    private final List<PluginActivation> lockReports = new ArrayList<>();

    void addReport(Role role, PluginActivation activation) {
        (role == Role.WORKER ? workerReports : lockReports).add(activation);
    }

    /**
     * Requires a report. The earliest worker counts, because its clock also dates its edits. The lock replicas count only
     * by their median, so that one lagging clock among {@code lockReplicaCount} cannot backdate the activation.
     */
    PluginActivation selectActivation(int lockReplicaCount) {
        lockReports.sort(BY_TIME);
        if (workerReports.isEmpty()) {
            return lockReports.get((lockReports.size() - 1) / 2);
        }
        var candidates = new ArrayList<>(workerReports);
        if (lockReports.size() > lockReplicaCount / 2) {
            candidates.add(lockReports.get(lockReplicaCount / 2));
        }
        candidates.sort(BY_TIME);
        return candidates.getFirst();
    }
}
