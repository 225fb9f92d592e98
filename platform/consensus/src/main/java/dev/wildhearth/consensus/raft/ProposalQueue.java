package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.storage.Operation;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** A leader's commands from proposal to commit. It coalesces them into entries and accounts for their size. */
final class ProposalQueue {
    private record AppendedEntry(long index, int sizeBytes, long proposalNanos) {}

    /** An entry is closed at this size, so that it stays in the CPU cache while it is copied and encrypted. */
    private static final int TARGET_ENTRY_BYTES = 256 << 10;

    private final EventLoop loop;
    private final Metrics.Histogram commitDuration;
    private final Queue<byte[]> waitingCommands = new ArrayDeque<>();
    private final Queue<AppendedEntry> appendedEntries = new ArrayDeque<>();
    /** When {@code waitingCommands} last became non-empty. */
    private long firstProposalNanos;

    private long uncommittedBytes;

    ProposalQueue(NodeContext context) {
        loop = context.loop();
        commitDuration = context.metrics()
                .getHistogram("raft_commit_seconds", "Time from the first proposal of a log entry to its commit");
    }

    long getUncommittedBytes() {
        return uncommittedBytes;
    }

    boolean hasWaitingCommands() {
        return !waitingCommands.isEmpty();
    }

    void addCommand(byte[] command) {
        if (waitingCommands.isEmpty()) {
            firstProposalNanos = loop.getMonotonicNanos();
        }
        waitingCommands.add(command);
        uncommittedBytes += Operation.OVERHEAD_BYTES + command.length;
    }

    /** Removes the oldest waiting commands, which become the entry at {@code index}. */
    Operation takeOperation(long index) {
        List<byte[]> commands = new ArrayList<>();
        int sizeBytes = 0;
        while (hasWaitingCommands() && sizeBytes < TARGET_ENTRY_BYTES) {
            commands.add(waitingCommands.remove());
            sizeBytes += Operation.OVERHEAD_BYTES + commands.getLast().length;
        }
        appendedEntries.add(new AppendedEntry(index, sizeBytes, firstProposalNanos));
        return new Operation.Commands(commands);
    }

    void recordCommit(long commitIndex) {
        while (!appendedEntries.isEmpty() && appendedEntries.element().index() <= commitIndex) {
            AppendedEntry entry = appendedEntries.remove();
            uncommittedBytes -= entry.sizeBytes();
            commitDuration.recordNanos(loop.getMonotonicNanos() - entry.proposalNanos());
        }
    }
}
