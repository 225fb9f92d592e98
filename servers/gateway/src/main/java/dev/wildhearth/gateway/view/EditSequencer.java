package dev.wildhearth.gateway.view;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.store.CommittedDelta;
import dev.wildhearth.cluster.store.ViewSource;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the events of a {@link ViewSource} so that all deltas of an edit reach the gateway's copies in one step.
 * Viewers read those copies between steps, so they need no ordering of their own.
 *
 * <p>An edit is <em>complete</em> once none of its deltas can still arrive: their number shows that, or its reply, or
 * the {@link ViewFrontier}. Until then it waits, and so do the later events of its resources. See
 * journal/design/whole-edits.md.
 */
final class EditSequencer implements ViewSource.Listener {
    /** {@code position} is 0 if {@code cause} is unique, because a reply has only an upper bound on the position. */
    private record EditId(ResourceDelta.Cause cause, long position) {
        static EditId of(ResourceDelta.Cause cause, long position) {
            return new EditId(cause, isPlayerEdit(cause) ? 0 : position);
        }
    }

    /** The unpublished deltas of one edit. */
    private static final class PendingEdit {
        final EditId id;
        final List<EventQueue> queues = new ArrayList<>(2);
        long position = Long.MAX_VALUE;
        int missingCount;
        boolean hasSenderDelta;
        boolean isComplete;

        PendingEdit(EditId id) {
            this.id = id;
            missingCount = id.cause().deltaCount();
        }
    }

    private sealed interface Event {}

    /** All changes of the resource up to {@code previousWatermark} precede this one. */
    private record DeltaEvent(PendingEdit edit, ResourceDelta delta, long position, long previousWatermark)
            implements Event {}

    private record SnapshotEvent(ResourceImage image, long position) implements Event {}

    /** The unpublished events of one resource. Between calls, the first one is a delta. */
    private static final class EventQueue {
        final ResourceId resourceId;
        final ArrayDeque<Event> events = new ArrayDeque<>(2);
        int snapshotCount;

        EventQueue(ResourceId resourceId) {
            this.resourceId = resourceId;
        }

        @Nullable
        PendingEdit findFirstEdit() {
            return events.peekFirst() instanceof DeltaEvent first ? first.edit() : null;
        }
    }

    private final ViewSource.Listener listener;
    private final LongPredicate isPlayerSubscribed;
    private final ViewSource source;
    private final ViewFrontier frontier;
    private final LogTimeline timeline;
    private final Map<EditId, PendingEdit> pendingEdits = new LinkedHashMap<>();
    private final Long2ObjectMap<EventQueue> queues = new Long2ObjectOpenHashMap<>();

    /** The watermarks of the resources that a queued delta did not fit. Their deltas are dropped until a snapshot. */
    private final Long2LongMap mismatchWatermarks = new Long2LongOpenHashMap();

    /** The edits that may have become publishable. It replaces recursion, whose depth would have no bound. */
    private final ArrayDeque<PendingEdit> candidateEdits = new ArrayDeque<>();

    /** Whether the source is delivering a reply's deltas, none of which has to wait. */
    private boolean isBypassed;

    EditSequencer(
            NodeContext context,
            WorldSettings world,
            Function<ViewSource.Listener, ViewSource> sourceFactory,
            ViewSource.Listener listener,
            LongPredicate isPlayerSubscribed) {
        this.listener = listener;
        this.isPlayerSubscribed = isPlayerSubscribed;
        source = sourceFactory.apply(this);
        frontier = new ViewFrontier(world, source, context.metrics());
        timeline = new LogTimeline(context.loop().getMonotonicNanos());
        context.loop().scheduleRepeating(ViewFrontier.CHECK_INTERVAL, () -> {
            timeline.recordPosition(
                    Math.max(frontier.getHighestPosition(), source.getLogPosition()),
                    context.loop().getMonotonicNanos());
            frontier.checkPartitions();
            onWatermarkAdvanced();
        });
    }

    /** Callers use this class's {@link #offerEdit}, {@link #unsubscribe} and {@link #getWatermark} instead of its own. */
    ViewSource getSource() {
        return source;
    }

    ViewFrontier getFrontier() {
        return frontier;
    }

    /** Returns the position up to which all changes of the resource are published. */
    long getWatermark(ResourceId resourceId) {
        EventQueue queue = queues.get(resourceId.value());
        long watermark = queue != null && queue.events.peekFirst() instanceof DeltaEvent first
                ? first.previousWatermark()
                : source.getWatermark(resourceId);
        return Math.min(watermark, mismatchWatermarks.getOrDefault(resourceId.value(), Long.MAX_VALUE));
    }

    /** Returns a time up to which all changes of the resource are published. */
    long getCompleteNanos(ResourceId resourceId) {
        return timeline.getCompleteNanos(getWatermark(resourceId));
    }

    /**
     * Returns whether a viewer may load the resource. Its snapshot can include edits that other resources still lack, and
     * lack edits that they show, all of them up to {@code settlePosition}: the highest position when it was published.
     * A lagging resource is loaded as stale.
     */
    boolean isSettled(ResourceId resourceId, long settlePosition) {
        return hasPublished(resourceId, settlePosition) || frontier.isLagging(resourceId);
    }

    /** Returns whether the resource, and all others that do not lag, have had their changes up to {@code position}. */
    boolean hasPublished(ResourceId resourceId, long position) {
        return frontier.hasPassed(position) && getWatermark(resourceId) >= position;
    }

    boolean hasQueuedSnapshot(ResourceId resourceId) {
        EventQueue queue = queues.get(resourceId.value());
        return queue != null && queue.snapshotCount > 0;
    }

    void offerEdit(List<CommittedDelta> deltas, long position) {
        frontier.recordPosition(position);
        if (deltas.isEmpty()) {
            return;
        }
        boolean hasQueue = false;
        for (CommittedDelta committed : deltas) {
            EventQueue queue = queues.get(committed.delta().resourceId().value());
            if (queue != null && queue.snapshotCount > 0) {
                // The snapshot may include the delta, which the source would then treat as delivered.
                return;
            }
            hasQueue |= queue != null;
        }
        isBypassed = !hasQueue;
        boolean isDelivered = source.offerEdit(deltas, position);
        isBypassed = false;
        PendingEdit edit = hasQueue && isDelivered
                ? pendingEdits.get(EditId.of(deltas.getFirst().delta().cause(), position))
                : null;
        if (edit != null) {
            completeEdit(edit);
        }
    }

    /** Publishes nothing, because a frame may be half built. The edits that it unblocks follow with the next watermark. */
    void unsubscribe(ResourceId resourceId) {
        discardEvents(resourceId);
        source.unsubscribe(resourceId);
    }

    @Override
    public void onSnapshot(ResourceImage image, long position) {
        frontier.recordPosition(position);
        EventQueue queue = queues.get(image.resourceId().value());
        if (queue == null) {
            publishSnapshot(image, position);
        } else {
            queue.events.add(new SnapshotEvent(image, position));
            queue.snapshotCount++;
        }
    }

    @Override
    public void onDecision(int partition, long position) {
        listener.onDecision(partition, position);
    }

    @Override
    public void onBranchChosen(ResourceId resourceId) {
        discardEvents(resourceId);
        listener.onBranchChosen(resourceId);
    }

    /** A delta that follows unpublished events is validated when it is published. */
    @Override
    public boolean canApplyDelta(ResourceDelta delta) {
        long key = delta.resourceId().value();
        return queues.containsKey(key) || mismatchWatermarks.containsKey(key) || listener.canApplyDelta(delta);
    }

    @Override
    public void onDelta(ResourceDelta delta, long position) {
        frontier.recordPosition(position);
        ResourceId resourceId = delta.resourceId();
        ResourceDelta.Cause cause = delta.cause();
        boolean isOfSender = resourceId.isPlayer() && resourceId.getPlayerId() == cause.playerId();
        EventQueue queue = queues.get(resourceId.value());
        if (queue == null && (isBypassed || hasAllDeltas(cause, cause.deltaCount() - 1, isOfSender))) {
            if (!mismatchWatermarks.containsKey(resourceId.value())) {
                listener.onDelta(delta, position);
            }
            return;
        }
        if (queue == null) {
            queue = new EventQueue(resourceId);
            queues.put(resourceId.value(), queue);
        }
        PendingEdit edit = pendingEdits.computeIfAbsent(EditId.of(cause, position), PendingEdit::new);
        edit.queues.add(queue);
        edit.position = Math.min(edit.position, position);
        edit.hasSenderDelta |= isOfSender;
        edit.missingCount--;
        queue.events.add(
                new DeltaEvent(edit, delta, position, Math.min(source.getWatermark(resourceId), position - 1)));
        if (hasAllDeltas(cause, edit.missingCount, edit.hasSenderDelta)) {
            completeEdit(edit);
        }
    }

    @Override
    public void onWatermarkAdvanced() {
        long position = frontier.advancePosition();
        for (PendingEdit edit : pendingEdits.values()) {
            edit.isComplete |= edit.position <= position;
            if (edit.isComplete) {
                candidateEdits.add(edit);
            }
        }
        publishCandidates();
    }

    /** Such an edit always changes its sender's record, which stores the outcome. */
    private static boolean isPlayerEdit(ResourceDelta.Cause cause) {
        return cause.playerId() != 0 && cause.sequenceNumber() != 0;
    }

    private boolean hasAllDeltas(ResourceDelta.Cause cause, int missingCount, boolean hasSenderDelta) {
        return missingCount <= 0
                || (missingCount == 1
                        && !hasSenderDelta
                        && isPlayerEdit(cause)
                        && !isPlayerSubscribed.test(cause.playerId()));
    }

    private void completeEdit(PendingEdit edit) {
        edit.isComplete = true;
        candidateEdits.add(edit);
        publishCandidates();
    }

    private void publishCandidates() {
        for (PendingEdit edit = candidateEdits.poll(); edit != null; edit = candidateEdits.poll()) {
            if (edit.isComplete && isFirstInAllQueues(edit)) {
                // The listener may unsubscribe, which changes the list.
                while (!edit.queues.isEmpty()
                        && edit.equals(edit.queues.getFirst().findFirstEdit())) {
                    publishFirstDelta(edit.queues.removeFirst());
                }
                if (edit.queues.isEmpty()) {
                    pendingEdits.remove(edit.id, edit);
                }
            }
        }
    }

    private static boolean isFirstInAllQueues(PendingEdit edit) {
        for (EventQueue queue : edit.queues) {
            if (!edit.equals(queue.findFirstEdit())) {
                return false;
            }
        }
        return true;
    }

    /** Also publishes the snapshots that directly follow the delta. */
    private void publishFirstDelta(EventQueue queue) {
        var event = (DeltaEvent) queue.events.removeFirst();
        long key = queue.resourceId.value();
        if (!mismatchWatermarks.containsKey(key)) {
            if (listener.canApplyDelta(event.delta())) {
                listener.onDelta(event.delta(), event.position());
            } else {
                mismatchWatermarks.put(key, event.previousWatermark());
                source.replaceContents(queue.resourceId);
            }
        }
        while (queue.events.peekFirst() instanceof SnapshotEvent(ResourceImage image, long position)) {
            queue.events.removeFirst();
            queue.snapshotCount--;
            publishSnapshot(image, position);
        }
        if (queue.events.isEmpty()) {
            queues.remove(key, queue);
        } else {
            candidateEdits.add(requireNonNull(queue.findFirstEdit()));
        }
    }

    private void publishSnapshot(ResourceImage image, long position) {
        mismatchWatermarks.remove(image.resourceId().value());
        listener.onSnapshot(image, position);
    }

    private void discardEvents(ResourceId resourceId) {
        mismatchWatermarks.remove(resourceId.value());
        EventQueue queue = queues.remove(resourceId.value());
        if (queue != null) {
            for (Event event : queue.events) {
                if (event instanceof DeltaEvent discarded) {
                    discarded.edit().queues.remove(queue);
                }
            }
            queue.events.clear();
        }
    }
}
