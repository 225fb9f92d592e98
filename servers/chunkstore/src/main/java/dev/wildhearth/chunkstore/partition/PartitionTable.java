package dev.wildhearth.chunkstore.partition;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The open partitions, and the source of their events. */
public final class PartitionTable {
    /** Receives the events of all partitions. */
    public interface Listener {
        /** {@link Partition#isServed} has changed. */
        default void onServingChanged(Partition partition) {}

        /** The log lacks the partition's next records. */
        default void onTruncated(Partition partition) {}

        default void onOpened(Partition partition) {}

        default void onClosed(Partition partition) {}

        /** A row of {@code partition} has valid checksums, but cannot be decoded. The listener closes the copy. */
        default void onUndecodableRow(Partition partition, String cause) {}

        /** {@code partition} has records that the log has discarded in a rollback. The listener closes the copy. */
        default void onHistoryDiscarded(Partition partition) {}

        /** The log cannot tell whether a rollback has discarded records of the copy. */
        default void onHistoryUnconfirmed(Partition partition) {}

        /** {@link PartitionTable#isDamaged} has changed. */
        default void onDamageChanged(int index) {}

        /** A client has seen contents of the partition that contradict each other. */
        default void onMismatch(int index) {}
    }

    private final @Nullable Partition[] partitions;
    private final List<Partition> openPartitions = new ArrayList<>();
    private final List<Listener> listeners = new ArrayList<>();
    private final BitSet damagedPartitions = new BitSet();

    public PartitionTable(int partitionCount) {
        partitions = new Partition[partitionCount];
    }

    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    public @Nullable Partition findOpen(int index) {
        return index >= 0 && index < partitions.length ? partitions[index] : null;
    }

    public @Nullable Partition findServed(int index) {
        Partition partition = findOpen(index);
        return partition != null && partition.isServed() ? partition : null;
    }

    /** Returns a live view of the open partitions. */
    public List<Partition> getAll() {
        return Collections.unmodifiableList(openPartitions);
    }

    /** Returns the lowest position of a served partition, or 0 if there is none. */
    public long computeMinPosition() {
        long minPosition = Long.MAX_VALUE;
        for (Partition partition : openPartitions) {
            if (partition.isServed()) {
                minPosition = Math.min(minPosition, partition.getPosition());
            }
        }
        return minPosition == Long.MAX_VALUE ? 0 : minPosition;
    }

    /** Returns whether the partition's rows belong to {@link DamageHandler}, and must be neither opened nor changed. */
    public boolean isDamaged(int index) {
        return damagedPartitions.get(index);
    }

    public void setDamaged(int index, boolean isDamaged) {
        damagedPartitions.set(index, isDamaged);
        Partition partition = findOpen(index);
        if (partition != null) {
            closePartition(partition);
        }
        listeners.forEach(listener -> listener.onDamageChanged(index));
    }

    public void addPartition(Partition partition) {
        partitions[partition.index] = partition;
        openPartitions.add(partition);
        listeners.forEach(listener -> listener.onOpened(partition));
    }

    public void reportUndecodableRow(Partition partition, RuntimeException failure) {
        if (!partition.isClosed()) {
            listeners.forEach(listener -> listener.onUndecodableRow(partition, "a row cannot be decoded: " + failure));
        }
    }

    public void reportDiscardedHistory(Partition partition) {
        listeners.forEach(listener -> listener.onHistoryDiscarded(partition));
    }

    public void reportUnconfirmedHistory(Partition partition) {
        listeners.forEach(listener -> listener.onHistoryUnconfirmed(partition));
    }

    public void reportMismatch(int index) {
        listeners.forEach(listener -> listener.onMismatch(index));
    }

    public void markCaughtUp(Partition partition) {
        applyChange(partition, () -> partition.isCaughtUp = true);
    }

    public void markTruncated(Partition partition) {
        partition.isTruncated = true;
        applyChange(partition, () -> partition.isCaughtUp = false);
        listeners.forEach(listener -> listener.onTruncated(partition));
    }

    public void setAssigned(Partition partition, boolean isAssigned) {
        applyChange(partition, () -> partition.isAssigned = isAssigned);
    }

    public void closePartition(Partition partition) {
        partitions[partition.index] = null;
        openPartitions.remove(partition);
        applyChange(partition, partition::close);
        listeners.forEach(listener -> listener.onClosed(partition));
    }

    /** Runs {@code change}, which may alter {@link Partition#isServed}, and notifies the listeners if it does. */
    public void applyChange(Partition partition, Runnable change) {
        boolean wasServed = partition.isServed();
        change.run();
        if (partition.isServed() != wasServed) {
            listeners.forEach(listener -> listener.onServingChanged(partition));
        }
        if (!partition.isServed()) {
            partition.runWaiters(Long.MAX_VALUE);
        }
    }
}
