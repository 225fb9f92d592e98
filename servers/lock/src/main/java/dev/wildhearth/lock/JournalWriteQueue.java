package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.LeaseJournalEntry;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.config.HeapBudget;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The lease journal's unwritten blocks. Any thread may add a block without blocking, or write the queued ones. */
final class JournalWriteQueue {
    private static final Logger LOGGER = LoggerFactory.getLogger(JournalWriteQueue.class);
    private static final int ENTRY_HEAP_BYTES = 128;
    private static final long MAX_QUEUED_ENTRIES = HeapBudget.limitBytes(128 << 20, 8) / ENTRY_HEAP_BYTES;

    private final JournalFiles files;
    private final Metrics.Counter droppedEntries;
    private final Queue<List<LeaseJournalEntry>> blocks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger queuedEntryCount = new AtomicInteger();
    private final AtomicBoolean hasDroppedEntries = new AtomicBoolean();
    private boolean isFailing;

    JournalWriteQueue(JournalFiles files, Metrics metrics) {
        this.files = files;
        droppedEntries =
                metrics.getCounter("lock_journal_dropped_entries_total", "Lease journal entries that were not written");
    }

    void addBlock(List<LeaseJournalEntry> block) {
        if (queuedEntryCount.get() >= MAX_QUEUED_ENTRIES) {
            dropBlock(block);
        } else {
            queuedEntryCount.addAndGet(block.size());
            blocks.add(block);
        }
    }

    /** Returns whether each block queued before this call is durable. After a failure, the rest stay queued. */
    synchronized boolean writeBlocks() {
        for (int remainingCount = blocks.size(); remainingCount > 0; remainingCount--) {
            try {
                files.appendBlock(blocks.element());
            } catch (IOException failure) {
                if (!isFailing) {
                    LOGGER.warn(
                            "cannot write the lease journal; keeping its entries in memory: failure={}",
                            failure.toString());
                }
                isFailing = true;
                return false;
            }
            queuedEntryCount.addAndGet(-blocks.remove().size());
        }
        isFailing = false;
        return true;
    }

    private void dropBlock(List<LeaseJournalEntry> block) {
        droppedEntries.add(block.size());
        if (!hasDroppedEntries.getAndSet(true)) {
            LOGGER.warn(
                    "dropping lease journal entries, see lock_journal_dropped_entries_total: queuedEntryCount={}",
                    queuedEntryCount);
        }
    }
}
