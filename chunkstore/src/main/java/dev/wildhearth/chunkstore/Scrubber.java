package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.runtime.BlockingExecutor;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;

/**
 * Verifies the database's files after each start, and then daily. Otherwise damage in rows that no client reads could
 * accumulate in all copies, and be found only when a peer needs this one.
 */
final class Scrubber {
    private static final Duration PASS_INTERVAL = Duration.ofDays(1);
    private static final long MAX_BYTES_PER_SECOND = 16 << 20;

    private final StoreContext context;
    private final BlockingExecutor executor;

    Scrubber(StoreContext context) {
        this.context = context;
        executor = context.getLoop().createBlockingExecutor("store-scrub", 1);
    }

    void startPass() {
        context.storage()
                .submitRead(
                        executor,
                        RowStore::listDataFiles,
                        names -> verifyNextFile(names.orElse(List.of()).iterator()));
    }

    private void verifyNextFile(Iterator<String> names) {
        if (!names.hasNext()) {
            context.getLoop().schedule(PASS_INTERVAL, this::startPass);
            return;
        }
        String name = names.next();
        context.storage().submitRead(executor, rows -> rows.verifyDataFile(name), fileBytes -> {
            Duration delay = Duration.ofSeconds(fileBytes.orElse(0L)).dividedBy(MAX_BYTES_PER_SECOND);
            context.getLoop().schedule(delay, () -> verifyNextFile(names));
        });
    }
}
