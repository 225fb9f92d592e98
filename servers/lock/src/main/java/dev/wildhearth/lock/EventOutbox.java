package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.LeaseProtocol.EventBatch;
import dev.wildhearth.cluster.lock.SessionId;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A session's unacknowledged events. They are replicated state, so any later leader can deliver them. */
final class EventOutbox {

    private static final int MAX_BATCH_EVENTS = 4096;

    private final SessionId sessionId;

    /** Immutable batches with consecutive numbers that end at {@link #lastNumber}. */
    private final List<EventBatch> batches = new ArrayList<>();

    // The open batch, which is empty between commands.
    private final ByteArrayOutputStream kinds = new ByteArrayOutputStream();
    private final LongArrayList resourceIds = new LongArrayList();
    private final LongArrayList tokens = new LongArrayList();

    private long lastNumber;
    private int eventCount;

    EventOutbox(SessionId sessionId, long lastNumber) {
        this.sessionId = sessionId;
        this.lastNumber = lastNumber;
    }

    void addEvent(byte kind, long resourceId, long token) {
        if (tokens.size() == MAX_BATCH_EVENTS) {
            closeBatch();
        }
        kinds.write(kind);
        resourceIds.add(resourceId);
        tokens.add(token);
        eventCount++;
    }

    boolean hasOpenBatch() {
        return !tokens.isEmpty();
    }

    void closeBatch() {
        batches.add(new EventBatch(
                sessionId, ++lastNumber, kinds.toByteArray(), resourceIds.toLongArray(), tokens.toLongArray()));
        kinds.reset();
        resourceIds.clear();
        tokens.clear();
    }

    /** Returns the oldest retained batch with a number above {@code number}. */
    @Nullable
    EventBatch findBatchAfter(long number) {
        return number >= lastNumber || batches.isEmpty() ? null : batches.get(countBatchesThrough(number));
    }

    void discardThrough(long number) {
        List<EventBatch> discardedBatches = batches.subList(0, countBatchesThrough(number));
        eventCount -= countEvents(discardedBatches);
        discardedBatches.clear();
    }

    int getEventCount() {
        return eventCount;
    }

    long getLastNumber() {
        return lastNumber;
    }

    Stream<EventBatch> streamBatches() {
        return batches.stream();
    }

    /** Appends the next of the batches that a snapshot holds for this session. */
    void restoreBatch(EventBatch batch) {
        batches.add(batch);
        eventCount += batch.kinds().length;
    }

    private int countBatchesThrough(long number) {
        long discardedCount = lastNumber - batches.size();
        return (int) (Math.clamp(number, discardedCount, lastNumber) - discardedCount);
    }

    private static int countEvents(List<EventBatch> batches) {
        return batches.stream().mapToInt(batch -> batch.kinds().length).sum();
    }
}
