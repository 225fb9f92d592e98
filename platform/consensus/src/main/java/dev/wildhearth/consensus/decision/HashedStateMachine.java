package dev.wildhearth.consensus.decision;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.Tag;
import dev.wildhearth.consensus.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Adds a rolling hash of all decisions to a state machine and to its snapshots. A snapshot of format version 1 has no
 * hash, so all replicas begin it at the first {@link #START_COMMAND} in their log.
 */
final class HashedStateMachine implements StateMachine {
    static final byte[] START_COMMAND = new byte[0];

    /** The hash after {@code commandCount} commands. The count includes the start command, and is 0 before it. */
    record Sample(long commandCount, long hash) {}

    /** The part that precedes those of the delegate. */
    private sealed interface SnapshotPrefix {}

    @Tag(0)
    private record HashPart(Sample sample) implements SnapshotPrefix {}

    private static final Codec<SnapshotPrefix> PREFIX_CODEC = Codecs.derive(SnapshotPrefix.class);

    /** Over a second of commands at the highest rate. */
    private static final int HISTORY_LENGTH = 1 << 15;

    private final DecidingStateMachine delegate;

    /** The hashes from {@code oldestCount} to {@code commandCount}, as far as they fit. */
    private final long[] history = new long[HISTORY_LENGTH];

    private long oldestCount = 1;
    private long commandCount;

    HashedStateMachine(DecidingStateMachine delegate) {
        this.delegate = delegate;
    }

    boolean isStarted() {
        return commandCount > 0;
    }

    Sample getLatestSample() {
        return new Sample(commandCount, history[getHistoryIndex(commandCount)]);
    }

    /** Returns the hash after {@code count} commands, if this process has applied that command recently. */
    OptionalLong findHash(long count) {
        return count >= oldestCount && count <= commandCount && commandCount - count < HISTORY_LENGTH
                ? OptionalLong.of(history[getHistoryIndex(count)])
                : OptionalLong.empty();
    }

    @Override
    public void apply(byte[] command) {
        if (command.length == 0) {
            commandCount = Math.max(commandCount, 1);
            return;
        }
        delegate.apply(command);
        if (isStarted()) {
            var hash = new DecisionHash(history[getHistoryIndex(commandCount)]).add(delegate.getLastDecision());
            history[getHistoryIndex(++commandCount)] = hash.getValue();
        }
    }

    @Override
    public boolean isServedByFollowers() {
        return delegate.isServedByFollowers();
    }

    @Override
    public void prepareSnapshot(double progress) {
        delegate.prepareSnapshot(progress);
    }

    @Override
    public List<Supplier<byte[]>> takeSnapshot() {
        byte[] prefix = PREFIX_CODEC.encode(new HashPart(getLatestSample()));
        List<Supplier<byte[]>> parts = new ArrayList<>(List.of(() -> prefix));
        parts.addAll(delegate.takeSnapshot());
        return parts;
    }

    @Override
    public void restoreSnapshot(List<byte[]> parts) {
        boolean hasPrefix = parts.getFirst()[0] == 0;
        Sample sample = hasPrefix ? ((HashPart) PREFIX_CODEC.decode(parts.getFirst())).sample() : new Sample(0, 0);
        commandCount = sample.commandCount();
        oldestCount = Math.max(commandCount, 1);
        history[getHistoryIndex(oldestCount)] = sample.hash();
        delegate.restoreSnapshot(parts.subList(hasPrefix ? 1 : 0, parts.size()));
    }

    private static int getHistoryIndex(long count) {
        return (int) (count % HISTORY_LENGTH);
    }
}
