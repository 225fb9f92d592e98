package dev.wildhearth.engine;

import dev.wildhearth.api.Interceptor;
import dev.wildhearth.api.WorldChange;
import java.util.ArrayList;
import java.util.List;

/** Shows the changes of a rule to every interceptor, and the changes of each interceptor to all others, in order. */
final class InterceptorChain {
    /** Ends interceptors that keep reacting to each other. */
    private static final int MAX_CHANGE_SET_COUNT = 256;

    private static final int NO_INTERCEPTOR = 0;

    /** What one call has changed. {@code authorId} is an interceptor's id, or {@link #NO_INTERCEPTOR}. */
    private record ChangeSet(int authorId, List<WorldChange> changes) {}

    private final WorkingSet workingSet;
    private final List<ChangeSet> changeSets = new ArrayList<>(2);

    /** The length of the undo log that {@link #changeSets} covers. */
    private int collectedCount;

    InterceptorChain(WorkingSet workingSet) {
        this.workingSet = workingSet;
        collectedCount = workingSet.interceptedCount;
    }

    void runInterceptors(List<Registration<Interceptor>> interceptors, EditOrigin origin) {
        var transaction = new InterceptorContext(workingSet, origin);
        collectChanges(NO_INTERCEPTOR);
        for (int index = 0; index < changeSets.size(); index++) {
            ChangeSet changeSet = changeSets.get(index);
            for (Registration<Interceptor> interceptor : interceptors) {
                if (interceptor.ruleId() != changeSet.authorId() && !workingSet.isIncomplete()) {
                    interceptor.selectForm(origin.isIsolated()).interceptChanges(changeSet.changes(), transaction);
                    collectChanges(interceptor.ruleId());
                }
            }
        }
    }

    private void collectChanges(int authorId) {
        List<WorkingSet.UndoEntry> undoLog = workingSet.getUndoLog();
        if (undoLog.size() == collectedCount) {
            return;
        }
        List<WorldChange> changes =
                ChangeCollector.collectChanges(workingSet, undoLog.subList(collectedCount, undoLog.size()));
        collectedCount = undoLog.size();
        if (!changes.isEmpty()) {
            changeSets.add(new ChangeSet(authorId, changes));
        }
        if (changeSets.size() > MAX_CHANGE_SET_COUNT) {
            throw new RuleFaultException("interceptors keep changing the world: ruleId=%d maxChangeSetCount=%d"
                    .formatted(authorId, MAX_CHANGE_SET_COUNT));
        }
    }
}
