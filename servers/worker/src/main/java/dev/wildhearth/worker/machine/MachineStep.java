package dev.wildhearth.worker.machine;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.PreparedEdit;
import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.context.WorkerMetrics;
import dev.wildhearth.worker.scheduling.Refusals;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of a machine. It first loads the machine's chunk, which holds the configuration that names the rest. */
final class MachineStep extends ScheduledStep {
    private final MachineScheduler scheduler;
    private final SuspendedMachines suspensions;
    private final ScheduledMachine scheduled;
    private final long tick;
    private PreparedEdit edit;
    private boolean exceedsOwnerBudget;

    /** The machine from which {@link #edit} was prepared. */
    private @Nullable Machine preparedMachine;

    MachineStep(
            WorkerContext worker,
            StepContext context,
            MachineScheduler scheduler,
            SuspendedMachines suspensions,
            ScheduledMachine scheduled,
            long tick,
            long dueNanos) {
        super(worker, context, scheduled.entry.chunkId(), dueNanos);
        this.scheduler = scheduler;
        this.suspensions = suspensions;
        this.scheduled = scheduled;
        this.tick = tick;
        edit = worker.engine().prepareEmptyEdit(scheduled.entry.chunkId());
    }

    @Override
    public ResourceSet getResources() {
        return edit.getResources();
    }

    @Override
    protected Object createFailureKey() {
        return preparedMachine == null
                ? scheduled.getPosition()
                : List.of(
                        scheduled.getPosition(),
                        preparedMachine.ruleId(),
                        ByteBuffer.wrap(preparedMachine.configuration()));
    }

    @Override
    StepBudgets.Payer getPayer(long ownerId) {
        return StepBudgets.Payer.of(ownerId, StepBudgets.Kind.AREA_MACHINES, scheduled.entry.chunkId());
    }

    @Override
    long getExpectedOwnerId() {
        return scheduled.ownerId;
    }

    @Override
    Object getSource() {
        return scheduled;
    }

    @Override
    void skipStep() {
        if (!scheduler.tryPostponeStep(scheduled, tick)) {
            finishStep(getMetrics().skipped());
        }
    }

    @Override
    boolean tryRunStep() {
        MachineIndex.Entry entry = scheduled.entry;
        Machine machine = getChunk().getMachine(entry.blockIndex());
        if (machine == null || scheduled.isCancelled || !machine.schedule().equals(entry.schedule())) {
            scheduled.hasPendingStep = false;
            return true;
        }
        if (!getChunk().allowsMachineStep(entry.blockIndex(), tick)) {
            finishStep(getMetrics().skipped());
            return true;
        }
        if (machine.equals(preparedMachine)) {
            return tryRunRule(machine);
        }
        if (!suspensions.mayRunStep(scheduled, machine)) {
            finishStep(getMetrics().skipped());
            return true;
        }
        preparedMachine = machine;
        scheduled.label = machine.label();
        edit = worker.engine()
                .prepareMachineStep(
                        scheduled.getPosition(), machine, tick, !scheduled.hasRun || scheduled.faultCount > 0);
        return false;
    }

    @Override
    protected boolean tryRefuse(Outcome outcome) {
        // Resources that are unavailable are no fault of the machine.
        if (!Refusals.isUnavailability(outcome)) {
            suspensions.recordFault(
                    scheduled, preparedMachine, outcome.reason(), outcome.status() == Outcome.Status.REJECTED);
        }
        return false;
    }

    @Override
    void onSaved() {
        finishStep(getMetrics().saved());
    }

    @Override
    public void onAborted() {
        finishStep(getMetrics().failed());
    }

    private boolean tryRunRule(Machine machine) {
        ExecutionResult result = context.rules().executeStep(edit, scheduled.entry.chunkId(), this::tryAdmitOwner);
        switch (result) {
            case ExecutionResult.Applied applied
            when applied.isIdle() -> finishStep(getMetrics().idle());
            case ExecutionResult.Applied applied -> commitStep(machine, applied);
            case ExecutionResult.Rejected _ -> finishStep(getMetrics().rejected());
            case ExecutionResult.Deferred() -> {
                if (exceedsOwnerBudget) {
                    skipStep();
                } else {
                    finishStep(getMetrics().skipped());
                }
                return true;
            }
            case ExecutionResult.Incomplete() -> {
                return false;
            }
        }
        scheduled.hasRun = true;
        if (result instanceof ExecutionResult.Rejected(String reason, boolean isFault) && isFault) {
            suspensions.recordFault(scheduled, machine, reason, false);
        } else {
            suspensions.clearFaults(scheduled);
        }
        return true;
    }

    /** Only a run shows the owner, so the step of a new machine was admitted against another budget. */
    private boolean tryAdmitOwner(long ownerId) {
        if (ownerId != scheduled.ownerId) {
            scheduled.ownerId = ownerId;
            exceedsOwnerBudget = !context.limiter().budgets.tryAdmit(getPayer(ownerId), getSource());
        }
        return !exceedsOwnerBudget;
    }

    private void commitStep(Machine machine, ExecutionResult.Applied applied) {
        ResourceChange.applyMutation(
                applied.changes(), getChunk(), new Mutation.RecordMachineStep(scheduled.entry.blockIndex(), tick));
        commitChanges(applied, machine.ruleId(), applied.machineOwnerId());
        scheduled.ownerId = applied.machineOwnerId();
    }

    private void finishStep(Metrics.Counter outcomeCounter) {
        scheduled.hasPendingStep = false;
        outcomeCounter.increment();
    }

    private Chunk getChunk() {
        return (Chunk) requireNonNull(context.rules().findResource(scheduled.entry.chunkId()));
    }

    @Override
    WorkerMetrics.MachineMetrics getMetrics() {
        return worker.metrics().getMachineMetrics(scheduled.label);
    }
}
