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
    private final NavigableMap<Long, List<ScheduledMachine>> machinesByDueTick = new TreeMap<>();
    private final Services services;
    private final TickClock clock;
    private final MachineRoster roster;

    MachineScheduler(Services services, TickClock clock, MachineIndex index) {
        this.services = services;
        this.clock = clock;
        roster = new MachineRoster(services, index, machine -> scheduleAfter(machine, clock.getCurrentTick()));
    }

    /** Starts the steps due up to {@code currentTick}, or skips them if {@code session} is null. */
    void startDueSteps(long currentTick, @Nullable Session session) {
        roster.listOutdatedAreas();
        while (!machinesByDueTick.isEmpty() && machinesByDueTick.firstKey() <= currentTick) {
            Map.Entry<Long, List<ScheduledMachine>> due = machinesByDueTick.pollFirstEntry();
            for (ScheduledMachine machine : due.getValue()) {
                if (!machine.isCancelled) {
                    startStep(machine, due.getKey(), currentTick, session);
                    scheduleAfter(machine, currentTick);
                }
            }
        }
    }

    private void startStep(ScheduledMachine machine, long dueTick, long currentTick, @Nullable Session session) {
        long skippedCount = (currentTick - dueTick) / machine.entry.schedule().periodTicks();
        if (session == null || machine.hasPendingStep) {
            skippedCount++;
        } else {
            machine.hasPendingStep = true;
            session.scheduler.scheduleEdit(
                    new MachineStep(session, machine, dueTick, clock.getStartNanos(dueTick)),
                    PendingEdit.Priority.MACHINE);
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
