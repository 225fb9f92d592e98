package dev.wildhearth.compare.trial;

import dev.wildhearth.compare.load.Workload;

/**
 * One workload on a new cluster of one system.
 *
 * @param round also the seed of the edits
 * @param workerCount the number of Wildhearth's workers
 */
public record Trial(int round, Workload workload, ComparedSystem system, int workerCount) {
    public String getName() {
        return "round-%d-%s-%s%s"
                .formatted(
                        round, workload, system, system == ComparedSystem.WILDHEARTH ? "-workers-" + workerCount : "");
    }
}
