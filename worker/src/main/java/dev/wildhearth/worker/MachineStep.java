package dev.wildhearth.worker;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.PreparedEdit;
import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.ResourceDelta;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of a machine. It first loads the machine's chunk, which holds the configuration that names the rest. */
final class MachineStep extends PendingEdit {
    private final Session session;
    private final ScheduledMachine scheduled;
    private final long tick;
    private final long dueNanos;
    private PreparedEdit edit;
    /** The machine from which {@link #edit} was prepared. */
    private @Nullable Machine preparedMachine;

    MachineStep(Session session, ScheduledMachine scheduled, long tick, long dueNanos) {
        this.session = session;
        this.scheduled = scheduled;
        this.tick = tick;
        this.dueNanos = dueNanos;
        edit = session.services.engine().prepareEmptyEdit(scheduled.entry.chunkId());
    }

    @Override
    ResourceSet getResources() {
        return edit.getResources();
    }

    @Override
    boolean tryExecute() {
        MachineIndex.Entry entry = scheduled.entry;
        Machine machine =
                ((Chunk) requireNonNull(session.findResource(entry.chunkId()))).getMachine(entry.blockIndex());
        if (machine == null || scheduled.isCancelled || !machine.schedule().equals(entry.schedule())) {
            scheduled.hasPendingStep = false;
            return true;
        }
        if (!machine.equals(preparedMachine)) {
            preparedMachine = machine;
            scheduled.label = machine.label();
            edit = session.services
                    .engine()
                    .prepareMachineStep(BlockPosition.ofBlockIndex(entry.chunkId(), entry.blockIndex()), machine, tick);
            return false;
        }
        switch (session.executeEdit(edit, entry.chunkId())) {
            case ExecutionResult.Applied(List<ResourceChange> changes)
            when changes.isEmpty() -> finishStep(getMetrics().idle());
            case ExecutionResult.Applied(List<ResourceChange> changes) ->
                session.pipeline.addEdit(
                        this,
                        changes,
                        new ResourceDelta.Cause(
                                0, session.pipeline.getNextEditNumber(), machine.ruleId(), changes.size()));
            case ExecutionResult.Rejected _ -> finishStep(getMetrics().rejected());
            case ExecutionResult.Incomplete() -> {
                return false;
            }
        }
        return true;
    }

    @Override
    boolean tryExpire() {
        return false;
    }

    @Override
    void onCommitted(long position) {
        getMetrics().latency().recordNanos(session.services.loop().getMonotonicNanos() - dueNanos);
        finishStep(getMetrics().saved());
    }

    @Override
    void onAborted() {
        finishStep(getMetrics().failed());
    }

    private void finishStep(Metrics.Counter outcomeCounter) {
        scheduled.hasPendingStep = false;
        outcomeCounter.increment();
    }

    private WorkerMetrics.MachineMetrics getMetrics() {
        return session.services.metrics().getMachineMetrics(scheduled.label);
    }
}
