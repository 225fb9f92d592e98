package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.storage.LogRecord;
import dev.wildhearth.consensus.storage.ReplicaStore;
import dev.wildhearth.consensus.storage.Snapshot;
import io.microraft.RaftEndpoint;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.impl.util.ArrayRingbuffer;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.NopRaftStore;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The executor, transport, store and state machine that make MicroRaft passive and non-blocking; see {@link RaftCore}. */
final class MicroRaftHost extends NopRaftStore
        implements RaftNodeExecutor, Transport, StateMachine, InternalCommitAware {
    private final ReplicaStore store;
    private final LongConsumer onCommit;
    private final Consumer<Snapshot> onSnapshot;
    private @Nullable ArrayRingbuffer<?> ringBuffer;
    private @Nullable RaftMessage sentMessage;
    /** The library logs an exception of the state machine and continues, so it is kept here and thrown later. */
    private @Nullable Throwable applyFailure;

    MicroRaftHost(ReplicaStore store, LongConsumer onCommit, Consumer<Snapshot> onSnapshot) {
        this.store = store;
        this.onCommit = onCommit;
        this.onSnapshot = onSnapshot;
    }

    /** Gives {@link #truncateLogEntriesUntil} the private ring buffer of {@code log}. */
    void attachLog(RaftLog log) {
        try {
            ringBuffer = (ArrayRingbuffer<?>) MethodHandles.privateLookupIn(RaftLog.class, MethodHandles.lookup())
                    .findVarHandle(RaftLog.class, "log", ArrayRingbuffer.class)
                    .get(log);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("the MicroRaft version is not 0.9", exception);
        }
    }

    /** Runs a {@code libraryCall} that sends at most one message, and returns that message. */
    @Nullable
    RaftMessage callLibrary(Runnable libraryCall) {
        libraryCall.run();
        if (applyFailure != null) {
            throw new IllegalStateException("applying a committed entry failed: " + applyFailure, applyFailure);
        }
        RaftMessage message = sentMessage;
        sentMessage = null;
        return message;
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    /** Drops the library's flush task, which would count entries as durable without waiting for the disk. */
    @Override
    public void submit(Runnable task) {}

    /** Drops the library's timers, which {@link Election} and {@link Leader} replace. */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit timeUnit) {}

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        sentMessage = message;
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        store.saveTermVote(new LogRecord.TermVote(
                state.getTerm(), Optional.ofNullable(state.getVotedFor()).map(MicroRaftModel::toNodeId)));
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        store.appendEntries(entries.stream().map(MicroRaftModel::toEntry).toList());
    }

    /**
     * Is called just before the library clears its ring buffer one index at a time. For an empty follower of a log
     * with billions of entries that would take minutes, so the ring buffer is moved past them in one step.
     */
    @Override
    public void truncateLogEntriesUntil(long logIndexInclusive) {
        if (ringBuffer != null && logIndexInclusive > ringBuffer.tailSequence() + ringBuffer.getCapacity()) {
            ringBuffer.clear();
            ringBuffer.setHeadSequence(logIndexInclusive);
            ringBuffer.setTailSequence(logIndexInclusive - 1);
        }
    }

    @Override
    public Object runOperation(long commitIndex, Object operation) {
        onInternalCommit(commitIndex);
        return operation;
    }

    @Override
    public void onInternalCommit(long commitIndex) {
        if (applyFailure == null) {
            try {
                onCommit.accept(commitIndex);
            } catch (RuntimeException | Error failure) {
                applyFailure = failure;
            }
        }
    }

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunkOperations) {
        onSnapshot.accept(MicroRaftModel.toSnapshot(chunkOperations));
    }

    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
        throw new IllegalStateException("a required snapshot was not taken: commitIndex=" + commitIndex, applyFailure);
    }

    @Override
    public Object getNewTermOperation() {
        throw new UnsupportedOperationException("Leader appends the first entry of a term");
    }
}
