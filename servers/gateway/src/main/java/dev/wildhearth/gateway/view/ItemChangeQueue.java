package dev.wildhearth.gateway.view;

import dev.wildhearth.world.ResourceDelta;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The unsent changes of one connection's <em>parts</em>: its open containers and its inventory. Parts arrive from
 * different stores, so a change waits until the watermarks of all parts have reached its position. A frame then has all
 * of an edit's changes to these parts, or none.
 */
final class ItemChangeQueue {
    /** It is below the default flush delay, so a lagging or unavailable part delays the others by one flush. */
    private static final long TIMEOUT_NANOS = Duration.ofMillis(50).toNanos();

    private record Entry(ItemChange change, ItemChange.EditId editId, long deadlineNanos) {}

    /** {@code entries} is in version order, and not empty between calls. */
    private record Part(int frameFieldNumber, List<Entry> entries) {}

    private final Predicate<ResourceDelta.Cause> isEditComplete;
    private final Map<ChangeLog<?>, Part> parts = new LinkedHashMap<>();

    /** The highest position of a change that has timed out. Nothing waits for a part whose watermark is lower. */
    private long expiredPosition;

    private long highestPosition;
    private int snapshotBytes;

    /** {@code isEditComplete} accepts edits of which no change is outstanding. They need not wait for watermarks. */
    ItemChangeQueue(Predicate<ResourceDelta.Cause> isEditComplete) {
        this.isEditComplete = isEditComplete;
    }

    boolean isEmpty() {
        return parts.isEmpty();
    }

    /** Returns the highest position of all changes that were ever added. */
    long getHighestPosition() {
        return highestPosition;
    }

    int getSnapshotBytes() {
        return snapshotBytes;
    }

    boolean hasSnapshot(ChangeLog<?> log) {
        Part part = parts.get(log);
        return part != null && part.entries().getFirst().change().isSnapshot();
    }

    /** Returns whether a snapshot of {@code log}'s subject, or a change up to {@code position}, is unsent. */
    boolean hasChangesUpTo(ChangeLog<?> log, long position) {
        Part part = parts.get(log);
        return part != null
                && (hasSnapshot(log)
                        || part.entries().stream()
                                .anyMatch(entry -> entry.change().position() <= position));
    }

    /** A snapshot must be the first change of its part. All queued snapshots are written together. */
    void addChange(ChangeLog<?> log, int frameFieldNumber, ItemChange change, long nowNanos) {
        parts.computeIfAbsent(log, _ -> new Part(frameFieldNumber, new ArrayList<>()))
                .entries()
                .add(new Entry(change, change.computeEditId(), nowNanos + TIMEOUT_NANOS));
        highestPosition = Math.max(highestPosition, change.position());
        snapshotBytes += change.isSnapshot() ? change.fields().length : 0;
    }

    void removePart(ChangeLog<?> log) {
        Part part = parts.remove(log);
        if (part != null) {
            releaseSnapshot(part);
        }
    }

    /** Writes all changes, for a connection that has only one part. */
    void writeAllChanges(FrameBuilder frame) {
        writeChangesExcept(frame, Set.of());
    }

    /** Writes the changes that need not wait. {@code watermarks} are those of all parts, also of the unchanged ones. */
    void writeChanges(FrameBuilder frame, LongStream watermarks, long nowNanos) {
        writeChangesExcept(frame, findBlockedEdits(computeMaxPosition(watermarks, nowNanos)));
    }

    private void writeChangesExcept(FrameBuilder frame, Set<ItemChange.EditId> blockedEdits) {
        for (Part part : parts.values()) {
            int count = countWritableEntries(part, blockedEdits);
            if (count > 0) {
                writeEntries(frame, part, count);
            }
        }
        parts.values().removeIf(part -> part.entries().isEmpty());
    }

    private long computeMaxPosition(LongStream watermarks, long nowNanos) {
        expiredPosition = streamEntries()
                .filter(entry -> nowNanos - entry.deadlineNanos() >= 0)
                .mapToLong(entry -> entry.change().position())
                .reduce(expiredPosition, Math::max);
        return watermarks
                .filter(watermark -> watermark >= expiredPosition)
                .min()
                .orElse(expiredPosition);
    }

    /** Returns the edits that may be incomplete, and all that follow a returned edit in some part. */
    private Set<ItemChange.EditId> findBlockedEdits(long maxPosition) {
        Set<ItemChange.EditId> blockedEdits = streamEntries()
                .filter(entry -> !isComplete(entry.change(), maxPosition))
                .map(Entry::editId)
                .collect(Collectors.toCollection(HashSet::new));
        int previousCount = 0;
        while (blockedEdits.size() > previousCount) {
            previousCount = blockedEdits.size();
            for (Part part : parts.values()) {
                part.entries()
                        .subList(
                                countWritableEntries(part, blockedEdits),
                                part.entries().size())
                        .forEach(entry -> blockedEdits.add(entry.editId()));
            }
        }
        return blockedEdits;
    }

    private boolean isComplete(ItemChange change, long maxPosition) {
        ResourceDelta.Cause cause = change.cause();
        return change.position() <= maxPosition || (cause != null && isEditComplete.test(cause));
    }

    private Stream<Entry> streamEntries() {
        return parts.values().stream().flatMap(part -> part.entries().stream());
    }

    private static int countWritableEntries(Part part, Set<ItemChange.EditId> blockedEdits) {
        int count = 0;
        while (count < part.entries().size()
                && !blockedEdits.contains(part.entries().get(count).editId())) {
            count++;
        }
        return count;
    }

    /** Writes and removes the first {@code count} entries: a snapshot as one message, and all changes as another. */
    private void writeEntries(FrameBuilder frame, Part part, int count) {
        List<Entry> entries = part.entries().subList(0, count);
        int snapshotCount = entries.getFirst().change().isSnapshot() ? 1 : 0;
        writeMessage(frame, part.frameFieldNumber(), entries.subList(0, snapshotCount));
        writeMessage(frame, part.frameFieldNumber(), entries.subList(snapshotCount, count));
        releaseSnapshot(part);
        entries.clear();
    }

    private void releaseSnapshot(Part part) {
        ItemChange first = part.entries().getFirst().change();
        snapshotBytes -= first.isSnapshot() ? first.fields().length : 0;
    }

    private static void writeMessage(FrameBuilder frame, int fieldNumber, List<Entry> entries) {
        if (entries.isEmpty()) {
            return;
        }
        byte[] trailer = entries.getLast().change().trailer();
        int fieldBytes = entries.stream()
                .mapToInt(entry -> entry.change().fields().length)
                .sum();
        frame.appendFieldPrefix(fieldNumber, fieldBytes + trailer.length);
        for (Entry entry : entries) {
            frame.appendRaw(entry.change().fields(), 0, entry.change().fields().length);
            frame.includePosition(entry.change().position());
        }
        frame.appendRaw(trailer, 0, trailer.length);
    }
}
