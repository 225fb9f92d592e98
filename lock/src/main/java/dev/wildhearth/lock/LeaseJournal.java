package dev.wildhearth.lock;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.lock.LeaseEvent;
import dev.wildhearth.cluster.lock.LeaseJournalEntry;
import dev.wildhearth.cluster.lock.LockAdminProtocol;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Pacer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records applied events and answered renewals for an independent checker. Files are written off the event loop. A slow
 * or full disk drops entries, which leaves a visible gap in the event numbers, and never delays the lock service.
 */
final class LeaseJournal implements LockState.Observer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaseJournal.class);
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(50);
    private static final int MAX_BLOCK_ENTRIES = 8192;
    private static final int MAX_UNWRITTEN_ENTRIES = 1 << 20;

    private final EventLoop loop;
    private final JournalFiles files;
    private final Pacer writePacer;
    private final Metrics.Counter droppedEntries;

    /** Absent if the journal is off. */
    private final @Nullable BlockingExecutor executor;

    private List<LeaseJournalEntry> bufferedEntries = new ArrayList<>();
    private int submittedEntryCount;
    private boolean isDropping;

    /** A {@code maxBytes} of 0 turns the journal off. */
    LeaseJournal(NodeContext context, long maxBytes) {
        loop = context.loop();
        files = new JournalFiles(context.disk(), maxBytes);
        executor = maxBytes == 0 ? null : loop.createBlockingExecutor("lease-journal", 1);
        droppedEntries = context.metrics()
                .getCounter("lock_journal_dropped_entries_total", "Lease journal entries that were not written");
        writePacer = new Pacer(loop, WRITE_INTERVAL, this::writeBlock);
    }

    @Override
    public void onEvent(long eventNumber, long proposedAtMillis, LeaseEvent event) {
        if (executor != null) {
            addEntry(new LeaseJournalEntry.Applied(eventNumber, proposedAtMillis, loop.getWallClockMillis(), event));
        }
    }

    void recordRenewal(SessionId sessionId, long receivedAtMillis) {
        if (executor != null) {
            addEntry(new LeaseJournalEntry.Renewal(sessionId, receivedAtMillis, loop.getWallClockMillis()));
        }
    }

    /** Reads a page after writing every entry recorded so far. */
    void readPage(LockAdminProtocol.ReadJournal request, Consumer<LockAdminProtocol.Response> onResponse) {
        if (executor == null) {
            onResponse.accept(new LockAdminProtocol.Refused("the lease journal is off: journalBytes=0"));
            return;
        }
        writeBlock();
        executor.submit(
                () -> files.readPage(request),
                onResponse,
                failure -> onResponse.accept(new LockAdminProtocol.Refused(failure.toString())));
    }

    void flushEntries(Runnable onFlushed) {
        if (executor == null) {
            onFlushed.run();
            return;
        }
        writeBlock();
        executor.submit(() -> onFlushed, Runnable::run);
    }

    private void addEntry(LeaseJournalEntry entry) {
        bufferedEntries.add(entry);
        if (bufferedEntries.size() == MAX_BLOCK_ENTRIES) {
            writeBlock();
        } else {
            writePacer.requestRun();
        }
    }

    private void writeBlock() {
        List<LeaseJournalEntry> entries = bufferedEntries;
        if (entries.isEmpty()) {
            return;
        }
        bufferedEntries = new ArrayList<>();
        if (submittedEntryCount >= MAX_UNWRITTEN_ENTRIES) {
            dropEntries(entries.size(), "unwrittenEntryCount=" + submittedEntryCount);
            return;
        }
        submittedEntryCount += entries.size();
        requireNonNull(executor)
                .submit(
                        () -> {
                            files.appendBlock(entries);
                            return entries.size();
                        },
                        entryCount -> {
                            submittedEntryCount -= entryCount;
                            isDropping = false;
                        },
                        failure -> {
                            submittedEntryCount -= entries.size();
                            dropEntries(entries.size(), "failure=" + failure);
                        });
    }

    private void dropEntries(int entryCount, String cause) {
        droppedEntries.add(entryCount);
        if (!isDropping) {
            isDropping = true;
            LOGGER.warn("dropping lease journal entries: {}", cause);
        }
    }
}
