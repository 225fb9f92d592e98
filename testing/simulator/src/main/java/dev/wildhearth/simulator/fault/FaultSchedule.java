package dev.wildhearth.simulator.fault;

import dev.wildhearth.checker.Invariant;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Starts overlapping faults at random times, and ends each after a random duration. A run draws from only a few kinds,
 * because a mix of all kinds would keep the cluster down and rarely repeat any combination.
 */
public final class FaultSchedule {
    private final SimulatedCluster cluster;
    private final Choices choices;
    private final FaultInjector injector;
    private final List<FaultKind> enabledKinds;
    private final int maxIntervalMillis;
    private final Map<Fault, FaultKind> activeFaults = new LinkedHashMap<>();
    private boolean isStopped;

    public FaultSchedule(SimulatedCluster cluster) {
        this.cluster = cluster;
        choices = cluster.getChoices();
        injector = new FaultInjector(cluster);
        enabledKinds = Stream.generate(() -> choices.drawElement(List.of(FaultKind.values())))
                .limit(choices.random().nextInt(2, 12))
                .toList();
        maxIntervalMillis = choices.drawElement(List.of(1500, 3000, 5000));
    }

    public void startFaults() {
        cluster.getTrace().logEvent(() -> "faults are enabled: kinds=" + enabledKinds);
        scheduleNextFault();
    }

    /** Ends every fault, and starts no other. */
    public void stopFaults() {
        isStopped = true;
        List.copyOf(activeFaults.keySet()).forEach(this::endFault);
        cluster.getTrace().logEvent(() -> "faults are disabled");
    }

    /** Starts the operator's comparison that follows damaged rows now, for a test that exports copies without comparing them. */
    public void startPendingComparison() {
        injector.startPendingComparison();
    }

    /** Returns the invariants that the checker cannot decide after the faults so far. */
    public Set<Invariant> getUndecidableInvariants() {
        return injector.getUndecidableInvariants();
    }

    /** Returns whether any fault so far has made a copy differ from the others without failing a checksum. */
    public boolean hasDamagedRows() {
        return injector.hasDamagedRows();
    }

    private void scheduleNextFault() {
        cluster.getSimulation().schedule(choices.drawDuration(10, maxIntervalMillis), () -> {
            if (!isStopped) {
                startFault(choices.drawElement(enabledKinds));
                injector.refreshBackup();
                scheduleNextFault();
            }
        });
    }

    private void startFault(FaultKind kind) {
        injector.injectFault(kind).ifPresent(fault -> {
            cluster.getTrace().addCount("faults." + kind, 1);
            cluster.getTrace().logEvent(() -> "fault starts: " + kind + " " + fault.target());
            activeFaults.put(fault, kind);
            Duration duration = choices.drawEvent(0.5) ? choices.drawDuration(5, 800) : choices.drawDuration(800, 8000);
            cluster.getSimulation().schedule(duration, () -> endFault(fault));
        });
    }

    private void endFault(Fault fault) {
        FaultKind kind = activeFaults.remove(fault);
        if (kind != null) {
            cluster.getTrace().logEvent(() -> "fault ends: " + kind + " " + fault.target());
            fault.reversal().run();
        }
    }
}
