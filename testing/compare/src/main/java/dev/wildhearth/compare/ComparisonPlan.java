package dev.wildhearth.compare;

import dev.wildhearth.compare.load.Workload;
import dev.wildhearth.compare.trial.ComparedSystem;
import dev.wildhearth.compare.trial.Trial;
import dev.wildhearth.compare.trial.TrialSettings;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The trials of a comparison.
 *
 * @param workerCounts the first is Wildhearth's variant {@code default}, and each other one adds a variant
 */
public record ComparisonPlan(
        Set<Workload> workloads,
        Set<ComparedSystem> systems,
        int roundCount,
        List<Integer> workerCounts,
        TrialSettings settings) {
    private static final int MAX_WORKER_COUNT = 60;

    public ComparisonPlan {
        if (roundCount < 1
                || workerCounts.isEmpty()
                || workerCounts.stream().anyMatch(count -> count < 1 || count > MAX_WORKER_COUNT)) {
            throw new ConfigurationException("rounds must be positive, and workers from 1 to %d: rounds=%d workers=%s"
                    .formatted(MAX_WORKER_COUNT, roundCount, workerCounts));
        }
        if (systems.stream().noneMatch(system -> workloads.stream().anyMatch(system::supportsWorkload))) {
            throw new ConfigurationException("no selected system runs a selected workload: systems=%s workloads=%s"
                    .formatted(systems, workloads));
        }
    }

    boolean includesSystem(ComparedSystem system) {
        return listTrials().stream().anyMatch(trial -> trial.system() == system);
    }

    /** Returns the trials in running order. Systems alternate, and their order reverses in every second round. */
    List<Trial> listTrials() {
        var trials = new ArrayList<Trial>();
        for (int round = 1; round <= roundCount; round++) {
            for (Workload workload : workloads) {
                List<Trial> group = listTrials(round, workload);
                trials.addAll(round % 2 == 1 ? group : group.reversed());
            }
        }
        return trials;
    }

    private List<Trial> listTrials(int round, Workload workload) {
        return systems.stream()
                .filter(system -> system.supportsWorkload(workload))
                .flatMap(system -> (system == ComparedSystem.WILDHEARTH ? workerCounts : List.of(0))
                        .stream().distinct().map(workerCount -> new Trial(round, workload, system, workerCount)))
                .toList();
    }
}
