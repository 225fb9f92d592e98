package dev.wildhearth.engine;

import java.util.List;

/** The result of one run of a rule. Only {@link Applied} leaves any resource changed. */
public sealed interface ExecutionResult {
    /**
     * The mutations are applied, and the caller advances the versions. The lists belong to the caller.
     *
     * @param logBytes an estimate of the mutations' encoding
     * @param addedBytes the growth of the resources' contents, which may be negative
     * @param machineOwnerId the player whose machine made the step, or 0
     */
    record Applied(List<ResourceChange> changes, long logBytes, long addedBytes, long machineOwnerId, RuleOutput output)
            implements ExecutionResult {
        /** Returns whether there is neither a change to commit nor a message to send after the commit. */
        public boolean isIdle() {
            return changes.isEmpty() && output.messages().isEmpty();
        }

        public int countMutations() {
            int mutationCount = 0;
            for (ResourceChange change : changes) {
                mutationCount += change.mutations().size();
            }
            return mutationCount;
        }
    }

    /**
     * The rule, a limit or the conservation check refused the edit.
     *
     * @param isFault false if the rule chose to reject the edit
     */
    record Rejected(String reason, boolean isFault) implements ExecutionResult {}

    /** The rule used a resource that was not available. It has been added to the edit's set. See also {@link ResourceSet#takePositionWait}. */
    record Incomplete() implements ExecutionResult {}

    /** The rule cannot run yet. The edit has no outcome, and must be prepared again later. */
    record Deferred() implements ExecutionResult {}
}
