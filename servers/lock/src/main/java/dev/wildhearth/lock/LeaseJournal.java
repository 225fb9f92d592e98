package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.LeaseEvent;
import dev.wildhearth.cluster.lock.LeaseJournalEntry;
import dev.wildhearth.cluster.lock.LockAdminProtocol;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Pacer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Records applied events and answered renewals for an independent checker. Files are written off the event loop. A slow
 * or full disk delays no request. Entries wait in a bounded queue, whose overflow leaves a gap in the event numbers.
 */
final class LeaseJournal implements LockState.EventRecorder {
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_BLOCK_ENTRIES = 8192;

    private final EventLoop loop;
    private final JournalFiles files;
    private final JournalWriteQueue writeQueue;
    private final Pacer writePacer;

    /** Absent if the journal is off. */
    private final @Nullable BlockingExecutor executor;

    private List<LeaseJournalEntry> openBlock = new ArrayList<>();

    /** A {@code maxBytes} of 0 turns the journal off. */
    LeaseJournal(NodeContext context, long maxBytes) {
        loop = context.loop();
        files = new JournalFiles(context.disk(), maxBytes);
        writeQueue = new JournalWriteQueue(files, context.metrics());
        executor = maxBytes == 0 ? null : loop.createBackgroundExecutor("lease-journal");
        writePacer = new Pacer(loop, WRITE_INTERVAL, () -> flushEntries(() -> {}));
    }

    @Override
    public void recordEvent(long eventNumber, long proposedAtMillis, LeaseEvent event) {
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
        flushEntries(() -> {});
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
        executor.submit(closeBlock()::getAsBoolean, isWritten -> {
            if (!isWritten) {
                writePacer.requestRun();
            }
            onFlushed.run();
        });
    }

    /** Returns a blocking task, for any thread, that writes every entry recorded so far and reports success. */
    BooleanSupplier closeBlock() {
        if (!openBlock.isEmpty()) {
            writeQueue.addBlock(openBlock);
            openBlock = new ArrayList<>();
        }
        return writeQueue::writeBlocks;
    }

    private void addEntry(LeaseJournalEntry entry) {
        openBlock.add(entry);
        if (openBlock.size() == MAX_BLOCK_ENTRIES) {
            flushEntries(() -> {});
        } else {
            writePacer.requestRun();
        }
    }
}
