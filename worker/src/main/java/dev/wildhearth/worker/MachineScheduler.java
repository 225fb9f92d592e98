package dev.wildhearth.worker;

import dev.wildhearth.cluster.store.MachineIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Starts each machine's steps in the ticks in which they are due. A step that cannot start on time is skipped. */
final class MachineScheduler {
    /** A machine with a longer period requests its chunk up to this many ticks before each step. */
    private static final int LOOKAHEAD_TICKS = 30;

    /** Those requests are made in bulk, so that they share lease, fence and read messages. */
    private static final int LOOKAHEAD_INTERVAL_TICKS = 5;

    private final NavigableMap<Long, List<ScheduledMachine>> machinesByDueTick = new TreeMap<>();
    private final Services services;
    private final TickClock clock;
    private final MachineRoster roster;

    /** The chunks of the steps that are due up to this tick have been requested. */
    private long lastRequestedTick;

    /** The cancelled machines that are still in {@link #machinesByDueTick}. */
    private int cancelledCount;

    MachineScheduler(Services services, TickClock clock, MachineIndex index) {
        this.services = services;
        this.clock = clock;
        roster = new MachineRoster(
                services, index, machine -> scheduleAfter(machine, clock.getCurrentTick()), this::cancelMachine);
    }

    /** Starts the steps due up to {@code currentTick}, or skips them if {@code session} is null. */
    void startDueSteps(long currentTick, @Nullable Session session) {
        roster.listOutdatedAreas();
        removeCancelledMachines();
        if (session != null) {
            requestUpcomingChunks(currentTick, session);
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
    }

    private void cancelMachine(ScheduledMachine machine) {
        machine.isCancelled = true;
        cancelledCount++;
        services.suspensions().clearFaults(machine);
    }

    /** A cancelled machine otherwise stays until its next step is due, which can take years. */
    private void removeCancelledMachines() {
        if (cancelledCount > roster.getMachineCount()) {
            machinesByDueTick.values().forEach(machines -> machines.removeIf(machine -> machine.isCancelled));
            machinesByDueTick.values().removeIf(List::isEmpty);
            cancelledCount = 0;
        }
    }

    private void requestUpcomingChunks(long currentTick, Session session) {
        long horizonTick = currentTick + LOOKAHEAD_TICKS;
        if (horizonTick - lastRequestedTick < LOOKAHEAD_INTERVAL_TICKS) {
            return;
        }
        for (List<ScheduledMachine> machines : machinesByDueTick
                .subMap(lastRequestedTick, false, horizonTick, true)
                .values()) {
            for (ScheduledMachine machine : machines) {
                if (!machine.isCancelled
                        && machine.faultCount == 0
                        && machine.entry.schedule().periodTicks() > LOOKAHEAD_TICKS) {
                    session.leases.requestLease(machine.entry.chunkId());
                }
            }
        }
        lastRequestedTick = horizonTick;
    }

    private void startStep(ScheduledMachine machine, long dueTick, long currentTick, @Nullable Session session) {
        long skippedCount = (currentTick - dueTick) / machine.entry.schedule().periodTicks();
        if (session == null || machine.hasPendingStep || !services.suspensions().tryStartStep(machine)) {
            skippedCount++;
        } else {
            machine.hasPendingStep = true;
            session.startMachineStep(machine, dueTick, clock.getStartNanos(dueTick));
        }
        if (skippedCount > 0) {
            services.metrics().getMachineMetrics(machine.label).skipped().add(skippedCount);
        }
    }

    private void scheduleAfter(ScheduledMachine machine, long tick) {
        machinesByDueTick
                .computeIfAbsent(machine.entry.schedule().getNextTick(tick), _ -> new ArrayList<>())
                .add(machine);
    }
}
