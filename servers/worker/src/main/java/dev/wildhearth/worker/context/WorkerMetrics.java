package dev.wildhearth.worker.context;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.world.Outcome;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** The instruments of a worker. */
public final class WorkerMetrics {
    /** Rules choose labels, so their number must be bounded here. */
    private static final int MAX_MACHINE_LABEL_COUNT = 64;

    /** The instruments of the machines with one label. */
    public record MachineMetrics(
            Metrics.Histogram latency,
            Metrics.Counter saved,
            Metrics.Counter idle,
            Metrics.Counter rejected,
            Metrics.Counter failed,
            Metrics.Counter skipped) {}

    public final Metrics.Counter ticks;
    public final Metrics.Counter retries;
    public final Metrics.Counter shedEdits;
    public final Metrics.Counter redirects;
    public final Metrics.Counter leaseGrants;
    public final Metrics.Counter carriedImages;
    public final Metrics.Counter staleReads;
    public final Metrics.Counter refusedBatches;
    public final Metrics.Counter faultyEdits;
    public final Metrics.Gauge suspendedMachines;
    public final Metrics.Gauge unscheduledMachines;
    public final Metrics.Gauge cachedResources;
    public final Metrics.Gauge cacheBytes;
    public final Metrics.Gauge queueDelay;
    public final Metrics.Histogram lockWait;
    public final Metrics.Histogram probeLatency;
    public final Metrics.Histogram commitLatency;

    private final Metrics metrics;
    private final Map<Outcome.Status, Metrics.Counter> editsByStatus = new EnumMap<>(Outcome.Status.class);
    private final Map<String, MachineMetrics> machinesByLabel = new HashMap<>();
    private int unpublishedSavedCount;

    public WorkerMetrics(Metrics metrics) {
        this.metrics = metrics;
        ticks = metrics.getCounter("worker_ticks_total", "Ticks run");
        retries = metrics.getCounter("worker_retries_total", "Requests answered with a retry");
        shedEdits = metrics.getCounter("worker_shed_edits_total", "Large edits that expired because of overload");
        redirects = metrics.getCounter("worker_redirects_total", "Edits redirected to the owner of an area");
        leaseGrants = metrics.getCounter("worker_lease_grants_total", "Leases received");
        carriedImages =
                metrics.getCounter("worker_carried_images_total", "Grants that had the previous holder's image");
        staleReads =
                metrics.getCounter("worker_stale_reads_total", "Reads repeated because they preceded the last write");
        refusedBatches = metrics.getCounter("worker_refused_batches_total", "Batches that the commit log refused");
        faultyEdits = metrics.getCounter(
                "worker_rule_faults_total", "Edits whose rule failed, timed out or exceeded a limit");
        suspendedMachines = metrics.getGauge("worker_suspended_machines", "Machines whose steps keep failing");
        unscheduledMachines = metrics.getGauge("worker_unscheduled_machines", "Machines beyond this worker's limit");
        cachedResources = metrics.getGauge("worker_cached_resources", "Chunks and player records in the cache");
        cacheBytes = metrics.getGauge("worker_cache_bytes", "Estimated size of the cache");
        queueDelay = metrics.getGauge(
                "worker_queue_delay_milliseconds", "Minimum queueing delay of the last 100 ms; it shows overload");
        lockWait = metrics.getHistogram(
                "worker_lock_wait_seconds", "Time that edits which could not run at once waited for resources");
        probeLatency = metrics.getHistogram("worker_probe_seconds", "Time from closing a batch to submitting it");
        commitLatency = metrics.getHistogram("worker_commit_seconds", "Time from closing a batch to its acceptance");
        for (Outcome.Status status : Outcome.Status.values()) {
            editsByStatus.put(
                    status,
                    metrics.getCounter(
                            "worker_edits_total",
                            "Player edits by final outcome",
                            "outcome",
                            status.name().toLowerCase(Locale.ROOT)));
        }
    }

    public void countEdit(Outcome outcome) {
        if (outcome.status() == Outcome.Status.SAVED) {
            unpublishedSavedCount++;
        } else {
            requireNonNull(editsByStatus.get(outcome.status())).increment();
        }
    }

    /** Is called once for each batch, because an update of a counter is an atomic instruction. */
    public void publishEditCounts() {
        requireNonNull(editsByStatus.get(Outcome.Status.SAVED)).add(unpublishedSavedCount);
        unpublishedSavedCount = 0;
    }

    public MachineMetrics getMachineMetrics(String label) {
        boolean isTracked = machinesByLabel.size() < MAX_MACHINE_LABEL_COUNT || machinesByLabel.containsKey(label);
        return machinesByLabel.computeIfAbsent(isTracked ? label : "other", this::createMachineMetrics);
    }

    private MachineMetrics createMachineMetrics(String label) {
        Function<String, Metrics.Counter> counters = outcome -> metrics.getCounter(
                "machine_steps_total", "Machine steps by outcome", "label", label, "outcome", outcome);
        return new MachineMetrics(
                metrics.getHistogram("machine_step_seconds", "Time from a step's tick to its commit", "label", label),
                counters.apply("saved"),
                counters.apply("idle"),
                counters.apply("rejected"),
                counters.apply("failed"),
                counters.apply("skipped"));
    }
}
