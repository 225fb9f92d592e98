package dev.wildhearth.worker.scheduling;

import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.worker.context.EditFailures;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.lease.Lease;
import dev.wildhearth.worker.lease.SessionLeases;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Outcome;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Gathers each edit's resources by pinning their leases in ascending order, then executes it. Waits point only to
 * higher resources, an unpinned lease is always released on request, and the lock service's queues are FIFO, so
 * there is no deadlock or starvation. An edit whose resources are all usable runs without pinning.
 */
public final class EditScheduler implements SessionLeases.Listener {
    /** An edit that waits this long without progress drops its pins, so that an outage does not spread through them. */
    private static final long PIN_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

    private final SequencedSet<PendingEdit> waitingEdits = new LinkedHashSet<>();
    private final LeaseWaiters waiters = new LeaseWaiters();
    private final WorkerContext worker;
    private final SessionLeases leases;
    private final BacklogMeter backlog;
    private final RunQueue runQueue;
    private final MemoryLimiter memory;

    public EditScheduler(WorkerContext worker, SliceListener sliceListener, LargeEditLimiter largeEdits) {
        this.worker = worker;
        leases = new SessionLeases(worker, this);
        backlog = new BacklogMeter(worker.metrics().queueDelay);
        runQueue = new RunQueue(worker.loop(), sliceListener, largeEdits, backlog, this::dispatchEdit);
        memory = new MemoryLimiter(
                leases, waitingEdits, worker.settings().limits().editBytes(), this::preemptEdit);
    }

    public SessionLeases getLeases() {
        return leases;
    }

    public void scheduleEdit(PendingEdit edit, PendingEdit.WorkClass workClass) {
        runQueue.addEdit(edit, workClass);
    }

    public void scheduleSuccessor(PendingEdit edit, PendingEdit.WorkClass workClass) {
        runQueue.addSuccessor(edit, workClass);
    }

    /** Starts acquiring and loading {@code resources}. Nothing is pinned, so any of them may be released again. */
    public void requestResources(ResourceSet resources) {
        for (int index = 0; index < resources.size(); index++) {
            leases.requestLease(resources, index);
        }
    }

    /** Returns this worker's {@link dev.wildhearth.runtime.QueueDelay}. */
    public long getQueueDelayNanos() {
        return backlog.getDelayNanos();
    }

    public void resumeExecution() {
        runQueue.requestSlice();
    }

    public void checkDeadlines(long nowNanos) {

        for (PendingEdit edit : List.copyOf(waitingEdits)) {
            if (!edit.isQueued
                    && !expireIfOverdue(edit, nowNanos)
                    && nowNanos - edit.lastProgressNanos > PIN_TIMEOUT_NANOS) {
                edit.lastProgressNanos = nowNanos;
                restartEdit(edit, countLoadingPins(edit));
            }
        }
        memory.releaseExcessPins();
    }

    /** Aborts every edit that has not run, because the session has ended. */
    public void abortEdits() {
        leases.abandonLeases();
        runQueue.drainEdits(waitingEdits::add);
        waitingEdits.forEach(PendingEdit::onAborted);
        waitingEdits.clear();
    }

    @Override
    public void onLeaseGranted(Lease lease) {
        waiters.getWaiters(lease).forEach(edit -> pinLease(edit, lease));
        onLeaseChanged(lease);
    }

    @Override
    public void onLeaseChanged(Lease lease) {
        for (PendingEdit edit : waiters.takeWaiters(lease)) {
            runQueue.addEdit(edit, edit.getResumptionClass());
        }
    }

    @Override
    public void onBytesLoaded(long byteCount) {
        memory.onBytesLoaded(byteCount);
    }

    @Override
    public void onLeaseInvalidated(Lease lease) {
        waitingEdits.stream().filter(edit -> edit.pins.contains(lease)).toList().forEach(edit -> restartEdit(edit, 0));
    }

    private void dispatchEdit(PendingEdit edit) {
        try {
            advanceEdit(edit);
        } catch (Throwable e) {
            worker.failures().recordFailedEdit(edit.createFailureKey());
            // The edit has left the run queue, and must be aborted with the others.
            waitingEdits.add(edit);
            worker.failures().replaceSession(e);
        }
    }

    private boolean hasEditFailed(PendingEdit edit) {
        return worker.failures().hasEditFailed(edit, PendingEdit::createFailureKey);
    }

    private void advanceEdit(PendingEdit edit) {
        if (hasEditFailed(edit)) {
            edit.pendingRefusal = null;
            refuseEdit(edit, EditFailures.REFUSAL);
            return;
        }
        if (!edit.hasWaited()) {
            edit.onFirstDispatch();
        }
        Outcome refusal = edit.pendingRefusal != null ? edit.pendingRefusal : memory.findRefusal(edit.getResources());
        if (refusal == null && worker.commitStream().hasStoppedPartition()) {
            refusal = findStoppedPartition(edit.getResources());
        }
        if (refusal == null) {
            refusal = findTerrainFailure(edit.getResources());
        }
        if (refusal != null) {
            edit.pendingRefusal = null;
            chargeLoads(edit);
            refuseEdit(edit, refusal);
            return;
        }
        while (leases.areResourcesUsable(edit.getResources())) {
            if (usesBlockedPartition(edit.getResources())) {
                refuseEdit(edit, Refusals.UNAVAILABLE);
                return;
            }
            if (edit.tryExecute()) {
                unscheduleEdit(edit);
                return;
            }
            if (hasEditFailed(edit)) {
                refuseEdit(edit, EditFailures.REFUSAL);
                return;
            }
            if (edit.getResources().takePositionWait()) {
                waitForPositions(edit);
                return;
            }
            unpinFrom(edit, countOrderedPins(edit));
        }
        if (edit.tryReduceResources()) {
            restartEdit(edit, 0);
            return;
        }
        boolean isFirstWait = waitingEdits.add(edit);
        if (isFirstWait && !tryStartWait(edit)) {
            return;
        }
        Lease awaitedLease = pinResources(edit);
        if (awaitedLease == null) {
            runQueue.addEdit(edit, edit.getResumptionClass());
        } else {
            waiters.addWaiter(edit, awaitedLease);
        }
        if (isFirstWait) {
            edit.onWaitStarted();
        }
    }

    /** Returns false if the edit has expired. */
    private boolean tryStartWait(PendingEdit edit) {
        edit.lastProgressNanos = worker.loop().getMonotonicNanos();
        edit.attemptStartNanos = edit.lastProgressNanos;
        if (edit.waitStartNanos == 0) {
            edit.waitStartNanos = edit.lastProgressNanos;
            return true;
        }
        return !expireIfOverdue(edit, edit.lastProgressNanos);
    }

    /** The positions change once in each tick. The edit holds no pin meanwhile. */
    private void waitForPositions(PendingEdit edit) {
        if (waitingEdits.add(edit) && !tryStartWait(edit)) {
            return;
        }
        unpinFrom(edit, 0);
        worker.loop().schedule(Machine.Schedule.TICK_DURATION, () -> {
            if (waitingEdits.contains(edit)) {
                restartEdit(edit, 0);
            }
        });
    }

    /** No store answers a read of a stopped partition, so an edit that uses one does not wait for its deadline. */
    private @Nullable Outcome findStoppedPartition(ResourceSet resources) {
        for (int index = 0; index < resources.size(); index++) {
            Optional<String> reason =
                    worker.commitStream().describeStop(worker.world().getPartition(resources.getResourceId(index)));
            if (reason.isPresent()) {
                return Refusals.createStopped(reason.get());
            }
        }
        return null;
    }

    private @Nullable Outcome findTerrainFailure(ResourceSet resources) {
        for (int index = 0; index < resources.size(); index++) {
            Lease lease = resources.needsBlocks(index) ? leases.findLease(resources.getResourceId(index)) : null;
            if (lease != null && lease.getTerrainFailure().isPresent()) {
                return Refusals.createStopped(lease.getTerrainFailure().get());
            }
        }
        return null;
    }

    private boolean usesBlockedPartition(ResourceSet resources) {
        for (int index = 0; index < resources.size(); index++) {
            if (worker.commitStream().isPartitionBlocked(worker.world().getPartition(resources.getResourceId(index)))) {
                return true;
            }
        }
        return false;
    }

    /**
     * Requests all missing leases together, pins as many as the order allows, and returns the lease to wait for. There is
     * none if a pin has made the last revoked lease usable again.
     */
    private @Nullable Lease pinResources(PendingEdit edit) {
        ResourceSet resources = edit.getResources();
        Lease nextPin = null;
        Lease firstUnusable = null;
        for (int index = 0; index < resources.size(); index++) {
            Lease lease = leases.requestLease(resources, index);
            if (index == edit.pins.size()) {
                if (lease.acceptsPin(edit.attemptStartNanos)) {
                    pinLease(edit, lease);
                } else {
                    nextPin = lease;
                }
            }
            if (firstUnusable == null && !lease.isUsable(resources, index)) {
                firstUnusable = lease;
            }
        }
        return nextPin != null ? nextPin : firstUnusable;
    }

    /** Returns how many pins are still a prefix of a resource set that has changed. */
    private static int countOrderedPins(PendingEdit edit) {
        ResourceSet resources = edit.getResources();
        int count = 0;
        while (count < Math.min(edit.pins.size(), resources.size())
                && edit.pins.get(count).getResourceId().equals(resources.getResourceId(count))) {
            count++;
        }
        return count;
    }

    /**
     * Returns how many leading pins are still loading. They survive a timeout, or else workers that contend for a slow
     * resource would each release it before its load ends.
     */
    private static int countLoadingPins(PendingEdit edit) {
        return (int) edit.pins.stream().takeWhile(Lease::isLoading).count();
    }

    private void pinLease(PendingEdit edit, Lease lease) {
        lease.addPin();
        edit.pins.add(lease);
        edit.lastProgressNanos = worker.loop().getMonotonicNanos();
    }

    private void unpinFrom(PendingEdit edit, int firstIndex) {
        waiters.removeWaiter(edit);
        while (edit.pins.size() > firstIndex) {
            leases.removePin(edit.pins.removeLast());
        }
    }

    private void restartEdit(PendingEdit edit, int keptPinCount) {
        unpinFrom(edit, keptPinCount);
        edit.attemptStartNanos = worker.loop().getMonotonicNanos();
        runQueue.addEdit(edit, edit.getResumptionClass());
    }

    /**
     * Other work than a player's waits for as long as its pins may last. An expiry releases the contended leases, so the next
     * attempt would repeat their handovers, and none would complete under a shorter deadline than those take.
     */
    private boolean expireIfOverdue(PendingEdit edit, long nowNanos) {
        Duration timeout = edit.isPlayerRequest() ? worker.settings().editDeadline() : worker.revocationTimeout();
        if (nowNanos - edit.waitStartNanos <= timeout.toNanos()) {
            return false;
        }
        edit.waitStartNanos = nowNanos;
        refuseEdit(edit, Refusals.UNAVAILABLE);
        return true;
    }

    private void preemptEdit(PendingEdit edit, @Nullable Outcome refusal) {
        if (refusal != null) {
            edit.pendingRefusal = refusal;
            chargeLoads(edit);
        }
        restartEdit(edit, 0);
        if (refusal != null) {
            leases.cancelLoads(edit.getResources(), waiters::hasWaiters);
        }
    }

    /** A refused edit pays for what was loaded for it. */
    private void chargeLoads(PendingEdit edit) {
        ResourceSet resources = edit.getResources();
        for (int index = 0; index < resources.size(); index++) {
            Lease lease = leases.findLease(resources.getResourceId(index));
            if (lease != null) {
                edit.chargeLoads(lease);
            }
        }
    }

    private void refuseEdit(PendingEdit edit, Outcome outcome) {
        if (edit.tryRefuse(outcome)) {
            restartEdit(edit, 0);
        } else {
            edit.onAborted();
            unscheduleEdit(edit);
        }
    }

    private void unscheduleEdit(PendingEdit edit) {
        if (edit.hasWaited()) {
            waitingEdits.remove(edit);
            unpinFrom(edit, 0);
            worker.metrics().lockWait.recordNanos(worker.loop().getMonotonicNanos() - edit.waitStartNanos);
        }
        edit.onUnscheduled();
    }
}
