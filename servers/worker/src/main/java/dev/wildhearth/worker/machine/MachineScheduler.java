package dev.wildhearth.worker.machine;

import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.scheduling.PendingEdit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Starts each machine's steps in the ticks in which they are due. A step that cannot start on time is skipped. */
public final class MachineScheduler {
    /** A machine with a longer period requests its chunk up to this many ticks before each step. */
    private static final int LOOKAHEAD_TICKS = 30;

    /** Those requests are made in bulk, so that they share lease, fence and read messages. */
    private static final int LOOKAHEAD_INTERVAL_TICKS = 5;

    /** A step that the {@link StepLimiter} has refused is attempted again after this delay, unless the next one is due by then. */
    private static final int RETRY_DELAY_TICKS = 4;

    private record PostponedStep(ScheduledMachine machine, long dueTick, long retryTick) {}

    private final ArrayDeque<PostponedStep> postponedSteps = new ArrayDeque<>();

    private final NavigableMap<Long, List<ScheduledMachine>> machinesByDueTick = new TreeMap<>();

    /** Machines with a period above {@link #LOOKAHEAD_TICKS} whose chunks are not requested yet. */
    private final ArrayDeque<ScheduledMachine> loadQueue = new ArrayDeque<>();

    private final LoadWindow loadWindow = new LoadWindow();
    private final WorkerContext worker;
    private final TickClock clock;
    private final EntityScheduler entities;
    private final OwnedMachines ownedMachines;
    private final SuspendedMachines suspensions;

    /** The chunks of the steps that are due up to this tick have been requested. */
    private long lastRequestedTick;

    /** The cancelled machines that are still in {@link #machinesByDueTick}. */
    private int cancelledCount;

    public MachineScheduler(
            WorkerContext worker,
            TickClock clock,
            MachineIndex index,
            BlockUpdateScheduler blockUpdates,
            EntityScheduler entities) {
        this.entities = entities;
        this.worker = worker;
        this.clock = clock;
        var faultLog = new MachineFaultLog(worker.loop());
        suspensions = new SuspendedMachines(worker.loop(), faultLog, worker.metrics().suspendedMachines);
        ownedMachines = new OwnedMachines(
                worker,
                index,
                faultLog,
                blockUpdates,
                entities,
                machine -> scheduleAfter(machine, clock.getCurrentTick()),
                this::cancelMachine);
    }

    /** Starts the steps and entities' visits that are due up to {@code currentTick}. It skips the steps if {@code session} is null. */
    public void startDueSteps(long currentTick, @Nullable StepContext session) {
        ownedMachines.listOutdatedAreas();
        worker.suspendedOwners()
                .refreshList(ownedMachines.getMachineCount() > 0 || ownedMachines.isListing() || entities.hasChunks());
        removeCancelledMachines();
        if (session != null) {
            loadWindow.removeFinishedLoads(session.leases(), worker.loop().getMonotonicNanos());
            requestUpcomingChunks(currentTick, session);
            while (!postponedSteps.isEmpty() && postponedSteps.getFirst().retryTick() <= currentTick) {
                PostponedStep step = postponedSteps.removeFirst();
                loadAndScheduleStep(step.machine(), step.dueTick(), session);
            }
        }
        while (!machinesByDueTick.isEmpty() && machinesByDueTick.firstKey() <= currentTick) {
            Map.Entry<Long, List<ScheduledMachine>> due = machinesByDueTick.pollFirstEntry();
            for (ScheduledMachine machine : due.getValue()) {
                if (machine.isCancelled) {
                    cancelledCount--;
                } else {
                    startStep(machine, due.getKey(), currentTick, session);
                    scheduleAfter(machine, currentTick);
                }
            }
        }
        if (session != null) {
            entities.startDueVisits(currentTick, session);
            startQueuedLoads(session);
        }
    }

    private void cancelMachine(ScheduledMachine machine) {
        machine.isCancelled = true;
        cancelledCount++;
        suspensions.clearFaults(machine);
    }

    /** A cancelled machine otherwise stays until its next step is due, which can take years. */
    private void removeCancelledMachines() {
        if (cancelledCount > ownedMachines.getMachineCount()) {
            machinesByDueTick.values().forEach(machines -> machines.removeIf(machine -> machine.isCancelled));
            machinesByDueTick.values().removeIf(List::isEmpty);
            loadQueue.removeIf(machine -> machine.isCancelled);
            cancelledCount = 0;
        }
    }

    private void requestUpcomingChunks(long currentTick, StepContext session) {
        long horizonTick = currentTick + LOOKAHEAD_TICKS;
        if (horizonTick - lastRequestedTick < LOOKAHEAD_INTERVAL_TICKS) {
            return;
        }
        for (List<ScheduledMachine> machines : machinesByDueTick
                .subMap(lastRequestedTick, false, horizonTick, true)
                .values()) {
            for (ScheduledMachine machine : machines) {
                if (!machine.isCancelled && machine.faultCount == 0 && needsLoadWindow(machine, session)) {
                    enqueueLoad(machine);
                }
            }
        }
        lastRequestedTick = horizonTick;
    }

    private static boolean needsLoadWindow(ScheduledMachine machine, StepContext session) {
        return machine.entry.schedule().periodTicks() > LOOKAHEAD_TICKS
                && session.leases().findLease(machine.entry.chunkId()) == null;
    }

    private void enqueueLoad(ScheduledMachine machine) {
        if (!machine.isWaitingForLoad) {
            machine.isWaitingForLoad = true;
            loadQueue.add(machine);
        }
    }

    /** Machines and entities take turns, so that neither waits for the other's whole queue. */
    private void startQueuedLoads(StepContext session) {
        boolean hasStartedLoad = true;
        while (hasStartedLoad && loadWindow.hasCapacity()) {
            hasStartedLoad = tryStartLoad(session);
            hasStartedLoad |= entities.tryStartLoad(session, loadWindow);
        }
    }

    private boolean tryStartLoad(StepContext session) {
        ScheduledMachine machine = loadQueue.poll();
        if (machine == null) {
            return false;
        }
        machine.isWaitingForLoad = false;
        if (!machine.isCancelled) {
            loadWindow.startLoad(
                    session.leases(), machine.entry.chunkId(), worker.loop().getMonotonicNanos());
            if (machine.deferredTick >= 0) {
                scheduleStep(machine, machine.deferredTick, session);
            }
        }
        return true;
    }

    /** Returns false if the machine's next step is due too soon. */
    boolean tryPostponeStep(ScheduledMachine machine, long dueTick) {
        long retryTick = clock.getCurrentTick() + RETRY_DELAY_TICKS;
        return retryTick < dueTick + machine.entry.schedule().periodTicks()
                && postponedSteps.add(new PostponedStep(machine, dueTick, retryTick));
    }

    private void loadAndScheduleStep(ScheduledMachine machine, long dueTick, StepContext session) {
        if (needsLoadWindow(machine, session)) {
            machine.deferredTick = dueTick;
            enqueueLoad(machine);
        } else {
            scheduleStep(machine, dueTick, session);
        }
    }

    private void scheduleStep(ScheduledMachine machine, long dueTick, StepContext session) {
        machine.deferredTick = -1;
        var step = new MachineStep(worker, session, this, suspensions, machine, dueTick, clock.getStartNanos(dueTick));
        session.scheduler().scheduleEdit(step, PendingEdit.WorkClass.MACHINE);
    }

    private void startStep(ScheduledMachine machine, long dueTick, long currentTick, @Nullable StepContext session) {
        long skippedCount = (currentTick - dueTick) / machine.entry.schedule().periodTicks();
        if (session == null || machine.hasPendingStep || !suspensions.tryStartStep(machine)) {
            skippedCount++;
        } else {
            machine.hasPendingStep = true;
            loadAndScheduleStep(machine, dueTick, session);
        }
        if (skippedCount > 0) {
            worker.metrics().getMachineMetrics(machine.label).skipped().add(skippedCount);
        }
    }

    private void scheduleAfter(ScheduledMachine machine, long tick) {
        machinesByDueTick
                .computeIfAbsent(machine.entry.schedule().getNextTick(tick), _ -> new ArrayList<>())
                .add(machine);
    }
}
