package dev.wildhearth.cli.node;

import dev.wildhearth.runtime.os.ProcessImage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces the process of a worker in which a plug-in's thread cannot be ended, after a handover of its work. */
final class ProcessReplacement {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProcessReplacement.class);
    private static final String REPLACED_FLAG = "--replaced";

    /** Limits the restarts that a player can cause. The blocked rule is suspended meanwhile, and all else works. */
    private static final Duration MIN_REPLACEMENT_INTERVAL = Duration.ofMinutes(5);

    /** Workers whose rules block at the same time rarely restart together. */
    private static final Duration MAX_RANDOM_DELAY = Duration.ofSeconds(10);

    private final CompletableFuture<Boolean> isRequested = new CompletableFuture<>();
    private final boolean isReplacement;

    ProcessReplacement(List<String> flags) {
        isReplacement = flags.contains(REPLACED_FLAG);
    }

    void requestReplacement() {
        isRequested.complete(true);
    }

    /** Must be called by a thread that is not pinned, because the new process inherits its processors. */
    void startThread(Runnable handover) {
        Thread.ofPlatform().name("replacement").daemon().start(() -> {
            try {
                replaceProcess(handover);
            } catch (IOException | InterruptedException e) {
                throw new IllegalStateException("cannot replace the process; a supervisor must restart it", e);
            }
        });
    }

    private void replaceProcess(Runnable handover) throws IOException, InterruptedException {
        if (isReplacement) {
            Thread.sleep(MIN_REPLACEMENT_INTERVAL);
        }
        var _ = isRequested.join();
        Thread.sleep(ThreadLocalRandom.current().nextLong(MAX_RANDOM_DELAY.toMillis()));
        LOGGER.warn("replacing this process, because a game rule has blocked a thread");
        handover.run();
        ProcessImage.replaceImage(isReplacement ? List.of() : List.of(REPLACED_FLAG));
    }
}
