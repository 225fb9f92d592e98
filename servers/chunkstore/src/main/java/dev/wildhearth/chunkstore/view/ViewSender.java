package dev.wildhearth.chunkstore.view;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.chunkstore.partition.PartitionTable;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.cluster.store.ViewProtocol;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.runtime.transport.TransportLimits;
import dev.wildhearth.world.DeltaOutline;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The ordered stream of events to one gateway. */
final class ViewSender {
    private static final int MAX_MESSAGE_BYTES = 128 << 10;

    /** The subscribers of every resource that has only this one. Sharing it saves an object and a CPU cache miss for each. */
    final ViewSender[] singleton = {this};

    private final EventLoop loop;
    private final PartitionTable partitions;
    private final Connection<ViewProtocol.Update> connection;
    private final Pacer sendPacer;
    private final List<ViewProtocol.Event> events = new ArrayList<>();

    /** The deltas that follow {@link #events}. */
    private final ByteWriter deltas = new ByteWriter();

    /** The partitions in which the gateway may have subscriptions. All are served. */
    private final BitSet subscribedPartitions = new BitSet();

    private final long[] sentWatermarks;
    private long lastSendNanos;
    private long unsentBytes;
    private long lastDeltaPosition;
    private long unacknowledgedBytes;

    /** {@code sendPacer} calls {@link #sendChanges} of all senders. */
    ViewSender(StoreContext context, Connection<ViewProtocol.Update> connection, Pacer sendPacer) {
        this.sendPacer = sendPacer;
        this.connection = connection;
        loop = context.getLoop();
        partitions = context.partitions();
        sentWatermarks = new long[context.world().partitionCount()];
    }

    void addPartition(int partition) {
        subscribedPartitions.set(partition);
    }

    /** Returns whether the gateway may have had subscriptions in {@code partition}. */
    boolean removePartition(int partition) {
        boolean wasSubscribed = subscribedPartitions.get(partition);
        subscribedPartitions.clear(partition);
        return wasSubscribed;
    }

    void queueDelta(DeltaOutline delta, long position) {
        // A message never ends inside a record, so the gateway does not see part of a partition's share of a batch.
        if (unsentBytes >= MAX_MESSAGE_BYTES && position != lastDeltaPosition) {
            sendChanges();
        }
        lastDeltaPosition = position;
        deltas.writeLong(position);
        int length = delta.getEndOffset() - delta.getStartOffset();
        deltas.writeRaw(delta.getBytes(), delta.getStartOffset(), length);
        unsentBytes += length;
        sendPacer.requestRun();
    }

    void queueEvent(ViewProtocol.Event event) {
        finishDeltas();
        events.add(event);
        if (event instanceof ViewProtocol.Snapshot snapshot) {
            unsentBytes += snapshot.image().getByteCount();
            unacknowledgedBytes += snapshot.image().getByteCount();
        }
        if (unsentBytes >= MAX_MESSAGE_BYTES) {
            sendChanges();
        } else {
            sendPacer.requestRun();
        }
    }

    boolean canSendSnapshot() {
        return unacknowledgedBytes < ViewProtocol.SNAPSHOT_WINDOW_BYTES;
    }

    /** Loads that started within the window may end beyond it, up to this limit. */
    boolean canQueueLoadedSnapshot() {
        return unacknowledgedBytes < TransportLimits.HIGH_WATERMARK_BYTES;
    }

    void acknowledgeSnapshots(long byteCount) {
        unacknowledgedBytes -= byteCount;
    }

    void sendChanges() {
        finishDeltas();
        long[] watermarks = collectWatermarks();
        if (!events.isEmpty() || watermarks.length > 0) {
            connection.send(new ViewProtocol.Update(List.copyOf(events), watermarks, partitions.computeMinPosition()));
            events.clear();
            unsentBytes = 0;
            lastSendNanos = loop.getMonotonicNanos();
        }
    }

    /** Sends nothing on a busy connection, whose updates carry the same information. */
    void sendHeartbeat() {
        if (loop.getMonotonicNanos() - lastSendNanos > ViewProtocol.HEARTBEAT_INTERVAL.toNanos() / 2) {
            connection.send(new ViewProtocol.Update(List.of(), new long[0], partitions.computeMinPosition()));
        }
    }

    private void finishDeltas() {
        if (deltas.size() > 0) {
            events.add(new ViewProtocol.Deltas(deltas.toByteArray()));
            deltas.clear();
        }
    }

    private long[] collectWatermarks() {
        var watermarks = new LongArrayList();
        for (int index = subscribedPartitions.nextSetBit(0);
                index >= 0;
                index = subscribedPartitions.nextSetBit(index + 1)) {
            long position = requireNonNull(partitions.findOpen(index)).getPosition();
            if (position != sentWatermarks[index]) {
                sentWatermarks[index] = position;
                watermarks.add(index);
                watermarks.add(position);
            }
        }
        return watermarks.toLongArray();
    }
}
