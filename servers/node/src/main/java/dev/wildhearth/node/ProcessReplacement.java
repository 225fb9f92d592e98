package dev.wildhearth.node;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.node.plugin.RuleFaultListener;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.NodeConfig;
import dev.wildhearth.runtime.os.NodeThreads;
import dev.wildhearth.runtime.os.ProcessImage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
    private static final String LISTENER_PREFIX = "--listener=";

    /** Limits the handovers that a player can cause. The faulty rule is restricted meanwhile, and all else works. */
    private static final Duration MIN_HANDOVER_INTERVAL = Duration.ofMinutes(5);

    /** Workers whose rules fail at the same time rarely restart together. */
    private static final Duration MAX_RANDOM_DELAY = Duration.ofSeconds(10);

    private static final int RESERVE_BYTES = 4 << 20;

    /** Resolved here, because the first use of a class calls the class loader, which allocates. */
    private static final Class<?> OUT_OF_MEMORY_CLASS = OutOfMemoryError.class;

    /** A chain of causes can have a cycle. */
    private static final int MAX_CAUSE_COUNT = 16;

    private final Semaphore handoverRequests = new Semaphore(0);
    private final Semaphore replacementRequests = new Semaphore(0);
    private final List<String> flags;
    private volatile List<String> addedFlags = List.of();
    private volatile @Nullable ProcessImage image;
    private volatile boolean isDamaged;
    private volatile @Nullable Thread replacementThread;

    /** Released when the heap is exhausted, so that the cause can usually be logged. */
    @SuppressWarnings("UnusedVariable")
    private volatile byte @Nullable [] heapReserve;

    ProcessReplacement(List<String> flags) {
        this.flags = flags;
    }

    boolean hasReplacedProcess() {
        return flags.contains(REPLACED_FLAG);
    }

    /** Returns the rules that have blocked the event loop of this process's predecessors. */
    Set<Integer> getBlockingRuleIds() {
        return flags.stream()
                .filter(flag -> flag.startsWith(BLOCKING_RULE_PREFIX))
                .map(flag -> Integer.valueOf(flag.substring(BLOCKING_RULE_PREFIX.length())))
                .collect(Collectors.toSet());
    }

    /** Throws if this process's predecessor has listened elsewhere, and has therefore refused {@code node}'s version. */
    void requireSameListener(NodeConfig node) {
        for (String flag : flags) {
            if (flag.startsWith(LISTENER_PREFIX) && !flag.equals(LISTENER_PREFIX + formatListener(node))) {
                throw new ConfigurationException(
                        "a running node cannot change where it listens; restore base_port, address and bind_address, or restart %s: value=%s previous_value=%s"
                                .formatted(node.id(), formatListener(node), flag.substring(LISTENER_PREFIX.length())));
            }
        }
    }

    /** Must be called before {@link #startThreads}, and before a plug-in can fill the heap. */
    void prepareImage(NodeConfig node) throws IOException {
        addedFlags = List.of(REPLACED_FLAG, LISTENER_PREFIX + formatListener(node));
        image = new ProcessImage(listMissingFlags());
    }

    /** Must be called by a thread that is not pinned, because the new process inherits its processors. */
    void startThreads(Runnable handover) {
        heapReserve = new byte[RESERVE_BYTES];
        NodeThreads.startDaemon("handover", () -> handOverOnRequest(handover));
        replacementThread = NodeThreads.startDaemon("replacement", this::replaceOnRequest);
    }

    @Override
    public void onProcessDamaged() {
        isDamaged = true;
        handoverRequests.release();
    }

    @Override
    public void onEventLoopBlocked(int ruleId) {
        try {
            image = requireNonNull(image).withExtraArguments(listMissingFlags(BLOCKING_RULE_PREFIX + ruleId));
        } catch (IOException e) {
            LOGGER.warn("cannot pass the blocking rule to the next process: ruleId={} cause={}", ruleId, e.toString());
        } finally {
            replacementRequests.release();
        }
    }

    /**
     * Replaces the process without a handover if {@code failure} of a node's thread may be due to the heap or a plug-in.
     * Returns only if it is not, this is no running worker, or the replacement fails. It works without any free heap.
     */
    void onNodeFailure(Throwable failure) {
        Thread thread = replacementThread;
        boolean isOutOfMemory = isCausedByOutOfMemory(failure);
        if (thread == null || thread.equals(Thread.currentThread()) || !(isOutOfMemory || isDamaged)) {
            return;
        }
        heapReserve = null;
        try {
            LOGGER.error(
                    "{}, so this worker will be replaced",
                    isOutOfMemory ? "the heap is exhausted" : "a thread has failed after a plug-in's fault",
                    failure);
        } finally {
            replacementRequests.release();
            try {
                thread.join();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private static boolean isCausedByOutOfMemory(Throwable failure) {
        Throwable cause = failure;
        for (int causeCount = 0; cause != null && causeCount < MAX_CAUSE_COUNT; causeCount++) {
            if (OUT_OF_MEMORY_CLASS.isInstance(cause)) {
                return true;
            }
            cause = cause.getCause();
        }
        return false;
    }

    private static String formatListener(NodeConfig node) {
        return node.host().getEffectiveBindAddress() + ":" + node.getPort();
    }

    private List<String> listMissingFlags(String... extraFlags) {
        return Stream.concat(addedFlags.stream(), Stream.of(extraFlags))
                .filter(flag -> !flags.contains(flag))
                .toList();
    }

    private void handOverOnRequest(Runnable handover) {
        try {
            if (hasReplacedProcess()) {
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
        try {
            Logging.stopLogging();
        } catch (Throwable _) {
            // The heap may be full, and the replacement matters more than the queued log events.
        }
        try {
            requireNonNull(image).replaceImage();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot replace the process; a supervisor must restart it", e);
        }
    }
}
