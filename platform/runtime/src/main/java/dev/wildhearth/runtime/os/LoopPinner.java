package dev.wildhearth.runtime.os;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each of this process's {@link AffinityGroup}s on one CPU, and moves it when another has more spare time. With
 * more loops than CPUs, the kernel migrates a loop at most wake-ups, and each migration loses its CPU caches and address
 * translations. See journal/design/scheduling.md. Only latency depends on this class.
 */
public final class LoopPinner {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoopPinner.class);
    private static final Duration PINNED_SAMPLE_INTERVAL = Duration.ofMillis(250);
    private static final Duration UNPINNED_SAMPLE_INTERVAL = Duration.ofSeconds(1);

    /** A tenth of the default, and longer than most iterations of a loop. See journal/design/pacing.md. */
    private static final Duration SHORT_TIME_SLICE = Duration.ofNanos(300_000);

    /** Three times the normal weight, so three quarters of a CPU beside one busy thread. */
    private static final int RAISED_NICE_VALUE = -5;

    private final boolean hasShortSlices;
    private final Set<Integer> shortSliceThreadIds = new HashSet<>();
    private final LinuxScheduler scheduler = new LinuxScheduler();
    private final PinningPolicy policy = new PinningPolicy(new SplittableRandom());
    private final Map<Integer, BitSet> affinitiesByThreadId = new HashMap<>();
    private final Map<Integer, Long> runNanosByThreadId = new HashMap<>();
    private Map<Integer, Long> spareNanosByCpu = Map.of();
    private long sampleNanos = System.nanoTime();

    /** {@code hasShortSlices} lets the groups' threads preempt others when they wake up. */
    LoopPinner(boolean hasShortSlices) {
        this.hasShortSlices = hasShortSlices;
    }

    /** Starts a daemon thread. It does nothing on systems other than Linux. */
    public static void startPinning(boolean hasShortSlices) {
        if (LinuxScheduler.IS_AVAILABLE) {
            NodeThreads.startDaemon("loop-pinner", () -> new LoopPinner(hasShortSlices).runSamples());
        }
    }

    /**
     * Gives the calling event loop a larger share of its CPU. Returns false if the process may not raise priorities. See
     * journal/design/dense-gateways.md.
     */
    public static boolean tryRaiseCurrentPriority() {
        if (!LinuxScheduler.IS_AVAILABLE) {
            return false;
        }
        try {
            LinuxScheduler.setNiceValue(LinuxScheduler.getCurrentThreadId(), RAISED_NICE_VALUE);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Sets the affinity of all threads. {@code loadsByCpu} covers the last {@code elapsedNanos}, on the CPUs that they may use. */
    void assignCpus(SortedMap<Integer, Double> loadsByCpu, long elapsedNanos) throws IOException {
        if (hasShortSlices) {
            shortenTimeSlices();
        }
        policy.recordLoads(loadsByCpu);
        var pinnedCpusByThreadId = new HashMap<Integer, Integer>();
        if (policy.isPinning()) {
            var threadIdsByGroup = new HashMap<AffinityGroup, List<Integer>>();
            new TreeMap<>(AffinityGroup.GROUPS_BY_THREAD_ID)
                    .forEach((threadId, group) -> threadIdsByGroup
                            .computeIfAbsent(group, _ -> new ArrayList<>())
                            .add(threadId));
            for (List<Integer> threadIds : threadIdsByGroup.values()) {
                int cpu = policy.selectCpu(
                        scheduler.readLastCpu(threadIds.getFirst()), measureLoad(threadIds, elapsedNanos));
                threadIds.forEach(threadId -> pinnedCpusByThreadId.put(threadId, cpu));
            }
        }
        List<Integer> threadIds = LinuxScheduler.listThreadIds();
        affinitiesByThreadId.keySet().retainAll(threadIds);
        // The other threads are included, because one that a pinned thread starts inherits its affinity.
        for (int threadId : threadIds) {
            var cpus = new BitSet();
            int pinnedCpu = pinnedCpusByThreadId.getOrDefault(threadId, -1);
            (loadsByCpu.containsKey(pinnedCpu) ? Set.of(pinnedCpu) : loadsByCpu.keySet()).forEach(cpus::set);
            if (!cpus.equals(affinitiesByThreadId.put(threadId, cpus))) {
                scheduler.setAffinity(threadId, cpus);
            }
        }
    }

    private void shortenTimeSlices() {
        shortSliceThreadIds.retainAll(AffinityGroup.GROUPS_BY_THREAD_ID.keySet());
        for (int threadId : AffinityGroup.GROUPS_BY_THREAD_ID.keySet()) {
            if (shortSliceThreadIds.add(threadId)) {
                var _ = TimeSlice.trySetDuration(threadId, SHORT_TIME_SLICE);
            }
        }
    }

    private void runSamples() {
        while (true) {
            try {
                Thread.sleep(policy.isPinning() ? PINNED_SAMPLE_INTERVAL : UNPINNED_SAMPLE_INTERVAL);
                long elapsedNanos = System.nanoTime() - sampleNanos;
                sampleNanos += elapsedNanos;
                assignCpus(measureCpuLoads(elapsedNanos), elapsedNanos);
            } catch (IOException e) {
                LOGGER.debug("skipping a sample; a thread may have exited", e);
            } catch (InterruptedException | RuntimeException e) {
                LOGGER.warn("event loops are no longer balanced", e);
                return;
            }
        }
    }

    /** The main thread is never pinned, so its affinity is the process's. */
    private SortedMap<Integer, Double> measureCpuLoads(long elapsedNanos) throws IOException {
        Map<Integer, Long> previousNanosByCpu = spareNanosByCpu;
        spareNanosByCpu = scheduler.readSpareNanos();
        var loadsByCpu = new TreeMap<Integer, Double>();
        scheduler.getAffinity((int) ProcessHandle.current().pid()).stream().forEach(cpu -> {
            double spareNanos = spareNanosByCpu.getOrDefault(cpu, 0L) - previousNanosByCpu.getOrDefault(cpu, 0L);
            loadsByCpu.put(cpu, Math.clamp(1 - spareNanos / elapsedNanos, 0, 1));
        });
        return loadsByCpu;
    }

    private double measureLoad(List<Integer> threadIds, long elapsedNanos) throws IOException {
        double totalNanos = 0;
        for (int threadId : threadIds) {
            long runNanos = scheduler.readRunNanos(threadId);
            totalNanos += runNanos - runNanosByThreadId.getOrDefault(threadId, 0L);
            runNanosByThreadId.put(threadId, runNanos);
        }
        return Math.min(1, totalNanos / elapsedNanos);
    }
}
