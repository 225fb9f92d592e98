package dev.wildhearth.worker.machine;

import dev.wildhearth.engine.EntityEdit;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.PreparedEdit;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.worker.context.WorkerMetrics;
import dev.wildhearth.worker.scheduling.Refusals;
import dev.wildhearth.world.Outcome;
import java.util.List;

/** One crossing or step of an entity. A rejected crossing is followed by a stop, and a failed one is repeated. */
final class EntityTask extends ScheduledStep {
    // Entities' edits are counted as the steps of machines with these labels.
    private static final String CROSSING_LABEL = "entity_crossing";
    private static final String STEP_LABEL = "entity_step";

    private final EntityVisit visit;
    private final EntityEdit plannedEdit;
    private PreparedEdit edit;
    private boolean isStop;
    private boolean isFinished;

    EntityTask(EntityVisit visit, EntityEdit plannedEdit) {
        super(
                visit.worker,
                visit.context,
                plannedEdit.chunkId(),
                visit.worker.loop().getMonotonicNanos());
        this.visit = visit;
        this.plannedEdit = plannedEdit;
        edit = plannedEdit.prepareRun(worker.engine());
    }

    @Override
    public ResourceSet getResources() {
        return edit.getResources();
    }

    @Override
    protected Object createFailureKey() {
        return List.of(EntityTask.class, plannedEdit.entity().id(), plannedEdit.ruleId(), isStop);
    }

    @Override
    StepBudgets.Payer getPayer(long ownerId) {
        return StepBudgets.Payer.of(ownerId, StepBudgets.Kind.AREA_ENTITIES, plannedEdit.chunkId());
    }

    @Override
    long getExpectedOwnerId() {
        return plannedEdit.entity().ownerId();
    }

    @Override
    Object getSource() {
        return plannedEdit.entity().id();
    }

    @Override
    void skipStep() {
        getMetrics().skipped().increment();
        retryCrossing();
        finishTask();
    }

    @Override
    boolean tryRunStep() {
        switch (context.rules().executeEdit(edit, plannedEdit.chunkId())) {
            case ExecutionResult.Applied applied
            when applied.isIdle() -> {
                getMetrics().idle().increment();
                // Another edit has changed the motion, and its worker may fail before the new crossing.
                retryCrossing();
            }
            case ExecutionResult.Applied applied ->
                commitChanges(applied, plannedEdit.ruleId(), applied.machineOwnerId());
            case ExecutionResult.Rejected _ -> {
                if (tryPrepareStop()) {
                    return false;
                }
                getMetrics().rejected().increment();
            }
            case ExecutionResult.Deferred() -> skipStep();
            case ExecutionResult.Incomplete() -> {
                return false;
            }
        }
        finishTask();
        return true;
    }

    /** Unavailable resources are no fault of the entity, so its crossing stays due. */
    @Override
    protected boolean tryRefuse(Outcome outcome) {
        return !Refusals.isUnavailability(outcome) && tryPrepareStop();
    }

    @Override
    void onSaved() {
        (isStop ? getMetrics().rejected() : getMetrics().saved()).increment();
    }

    @Override
    public void onAborted() {
        getMetrics().failed().increment();
        retryCrossing();
        finishTask();
    }

    private boolean tryPrepareStop() {
        if (isStop || !(plannedEdit instanceof EntityEdit.Crossing crossing)) {
            return false;
        }
        isStop = true;
        edit = crossing.prepareStop(worker.engine());
        return true;
    }

    private void retryCrossing() {
        if (plannedEdit instanceof EntityEdit.Crossing) {
            visit.retryCrossing(plannedEdit.entity().id());
        }
    }

    /** The chunk's next visit does not wait for the commit. */
    private void finishTask() {
        if (!isFinished) {
            isFinished = true;
            visit.onTaskFinished();
        }
    }

    @Override
    WorkerMetrics.MachineMetrics getMetrics() {
        return worker.metrics()
                .getMachineMetrics(plannedEdit instanceof EntityEdit.Crossing ? CROSSING_LABEL : STEP_LABEL);
    }
}
