package dev.wildhearth.cli.node;

import dev.wildhearth.cli.Logging;
import dev.wildhearth.cli.plugin.RuleFaultListener;
import dev.wildhearth.runtime.os.NodeThreads;
import dev.wildhearth.runtime.os.ProcessImage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the process of a worker that a plug-in has damaged. There may be no supervisor, so an exit would let one
 * player remove all workers.
 */
final class ProcessReplacement implements RuleFaultListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProcessReplacement.class);
    private static final String REPLACED_FLAG = "--replaced";
    private static final String BLOCKING_RULE_PREFIX = "--blocking-rule=";

    /** Limits the handovers that a player can cause. The faulty rule is restricted meanwhile, and all else works. */
    private static final Duration MIN_HANDOVER_INTERVAL = Duration.ofMinutes(5);

    /** Workers whose rules fail at the same time rarely restart together. */
    private static final Duration MAX_RANDOM_DELAY = Duration.ofSeconds(10);

    private static final int RESERVE_BYTES = 4 << 20;

    private final Semaphore handoverRequests = new Semaphore(0);
    private final Semaphore replacementRequests = new Semaphore(0);
    private final List<String> flags;
    private volatile @Nullable Integer blockingRuleId;
    private volatile @Nullable Thread replacementThread;

    /** Released when the heap is exhausted, because the replacement allocates. */
    @SuppressWarnings("UnusedVariable")
    private volatile byte @Nullable [] heapReserve;

    ProcessReplacement(List<String> flags) {
        this.flags = flags;
    }

    /** Returns the rules that have blocked the event loop of this process's predecessors. */
    Set<Integer> getBlockingRuleIds() {
        return flags.stream()
                .filter(flag -> flag.startsWith(BLOCKING_RULE_PREFIX))
                .map(flag -> Integer.valueOf(flag.substring(BLOCKING_RULE_PREFIX.length())))
                .collect(Collectors.toSet());
    }

    /** Must be called by a thread that is not pinned, because the new process inherits its processors. */
    void startThreads(Runnable handover) {
        heapReserve = new byte[RESERVE_BYTES];
        NodeThreads.startDaemon("handover", () -> handOverOnRequest(handover));
        replacementThread = NodeThreads.startDaemon("replacement", this::replaceOnRequest);
    }

    @Override
    public void onProcessDamaged() {
        handoverRequests.release();
    }

    @Override
    public void onEventLoopBlocked(int ruleId) {
        blockingRuleId = ruleId;
        replacementRequests.release();
    }

    /** Replaces the process without a handover. Returns only if this is no running worker, or the replacement fails. */
    void onOutOfMemory(OutOfMemoryError error) {
        Thread thread = replacementThread;
        if (thread != null && !thread.equals(Thread.currentThread())) {
            heapReserve = null;
            LOGGER.error("the heap is exhausted, so this worker will be replaced", error);
            replacementRequests.release();
            try {
                thread.join();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void handOverOnRequest(Runnable handover) {
        try {
            if (flags.contains(REPLACED_FLAG)) {
                Thread.sleep(MIN_HANDOVER_INTERVAL);
            }
            handoverRequests.acquire();
            Thread.sleep(ThreadLocalRandom.current().nextLong(MAX_RANDOM_DELAY.toMillis()));
        } catch (InterruptedException e) {
            throw new IllegalStateException("interrupted while waiting to hand over", e);
        }
        LOGGER.warn("replacing this process, because of a game rule");
        handover.run();
        replacementRequests.release();
    }

    private void replaceOnRequest() {
        replacementRequests.acquireUninterruptibly();
        var newFlags = new ArrayList<>(List.of(REPLACED_FLAG));
        if (blockingRuleId != null) {
            newFlags.add(BLOCKING_RULE_PREFIX + blockingRuleId);
        }
        newFlags.removeAll(flags);
        Logging.stopLogging();
        try {
            ProcessImage.replaceImage(newFlags);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot replace the process; a supervisor must restart it", e);
        }
    }
}
