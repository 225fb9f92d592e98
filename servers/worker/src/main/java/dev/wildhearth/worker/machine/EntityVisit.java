package dev.wildhearth.worker.machine;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.engine.EntityEdit;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.scheduling.PendingEdit;
import dev.wildhearth.worker.scheduling.PendingEdit.WorkClass;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Outcome;
import java.util.List;

/** Loads a chunk, and starts an {@link EntityTask} for each of its due crossings and steps. It ends when they have all run. */
final class EntityVisit extends PendingEdit {
    final WorkerContext worker;
    final StepContext context;

    private final EntityScheduler scheduler;
    private final EntityScheduler.TrackedChunk tracked;
    private final ResourceSet resources;
    private int unfinishedTaskCount;

    EntityVisit(
            WorkerContext worker,
            StepContext context,
            EntityScheduler scheduler,
            EntityScheduler.TrackedChunk tracked) {
        this.worker = worker;
        this.context = context;
        this.scheduler = scheduler;
        this.tracked = tracked;
        resources = worker.engine().prepareEmptyEdit(tracked.id).getResources();
    }

    @Override
    public ResourceSet getResources() {
        return resources;
    }

    @Override
    protected Object createFailureKey() {
        return List.of(EntityVisit.class, tracked.id);
    }

    @Override
    protected boolean tryExecute() {
        List<EntityEdit> edits = scheduler.planEdits(
                tracked, (Chunk) requireNonNull(context.rules().findResource(tracked.id)));
        unfinishedTaskCount = edits.size();
        if (edits.isEmpty()) {
            scheduler.onVisitFinished(tracked);
        }
        edits.forEach(edit -> context.scheduler().scheduleEdit(new EntityTask(this, edit), WorkClass.MACHINE));
        return true;
    }

    @Override
    protected boolean tryRefuse(Outcome outcome) {
        return false;
    }

    @Override
    public void onAborted() {
        scheduler.retryVisit(tracked.id);
        scheduler.onVisitFinished(tracked);
    }

    void retryCrossing(long entityId) {
        scheduler.retryCrossing(tracked.id, entityId);
    }

    void onTaskFinished() {
        if (--unfinishedTaskCount == 0) {
            scheduler.onVisitFinished(tracked);
        }
    }
}
