package dev.wildhearth.engine;

import java.util.List;

/** The result of one run of a rule. Only {@link Applied} leaves any resource changed. */
public sealed interface ExecutionResult {
    /** The mutations are applied, and the caller advances the versions. The lists belong to the caller. */
    record Applied(List<ResourceChange> changes) implements ExecutionResult {
        public int countMutations() {
            int mutationCount = 0;
            for (ResourceChange change : changes) {
                mutationCount += change.mutations().size();
            }
            return mutationCount;
        }
    }

    /** The rule, a limit or the conservation check refused the edit. */
    record Rejected(String reason) implements ExecutionResult {}

    /** The rule used a resource that was not available. It has been added to the edit's set. */
    record Incomplete() implements ExecutionResult {}
}
