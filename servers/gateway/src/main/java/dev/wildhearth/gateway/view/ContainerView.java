package dev.wildhearth.gateway.view;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.protocol.ChunkEffect;
import dev.wildhearth.protocol.ContainerUpdate;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.ResourceId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The containers that one connection has opened. Reach and ownership are checked before any contents are sent. */
final class ContainerView {
    /** The bytes of container snapshots after which a flush adds no more. */
    private static final int SNAPSHOT_BYTES_PER_FLUSH = 32 << 10;

    private final ChunkCache cache;
    private final Predicate<ChunkEntry> mayShow;
    private final ViewAllowance allowance;
    private final ChangeReader<BlockPosition> reader;
    private final StatusReporter statuses;

    /** The chunk of every open container. Each key is in {@code pendingPositions}, in {@code logs} or in both. */
    private final Map<BlockPosition, ChunkEntry> entries = new LinkedHashMap<>();

    /** The containers that need a snapshot or a refusal. */
    private final Set<BlockPosition> pendingPositions = new LinkedHashSet<>();

    /**
     * For each open container, the log position that its contents must include. It is fixed when the container is
     * opened, so that a player who keeps editing does not postpone the snapshot.
     */
    private final Map<BlockPosition, Long> minLogPositions = new HashMap<>();

    private final Map<BlockPosition, ChangeLog<BlockPosition>> logs = new HashMap<>();

    /** A subset of the keys of {@code logs}. */
    private final UnconfirmedParts<BlockPosition> unconfirmedContainers = new UnconfirmedParts<>();

    ContainerView(
            ChunkCache cache,
            Predicate<ChunkEntry> mayShow,
            ViewAllowance allowance,
            StatusReporter statuses,
            FlushRequester flushRequester) {
        this.statuses = statuses;
        this.cache = cache;
        this.mayShow = mayShow;
        this.allowance = allowance;
        reader = new ChangeReader<>(ServerFrame.CONTAINER_UPDATES_FIELD_NUMBER, flushRequester, position -> {
            logs.remove(position);
            statuses.requestContainerReport();
            unconfirmedContainers.removePart(position);
            pendingPositions.add(position);
        });
    }

    /** Schedules a snapshot, also of a container that is already open. Returns false if too many are open. */
    boolean tryOpenContainer(BlockPosition position, long minLogPosition) {
        if (!entries.containsKey(position)) {
            if (entries.size() >= Viewer.MAX_OPEN_CONTAINERS) {
                return false;
            }
            entries.put(position, cache.retainEntry(position.getChunkId()));
        }
        requestSnapshot(position);
        minLogPositions.put(position, minLogPosition);
        return true;
    }

    /** Makes a flush report each container once it includes {@code minLogPosition}, and so the given edit. */
    void reloadContainers(long minLogPosition, long sequenceNumber) {
        minLogPositions.replaceAll((_, previous) -> Math.max(previous, minLogPosition));
        entries.keySet().stream()
                .filter(position -> !pendingPositions.contains(position))
                .forEach(position -> unconfirmedContainers.addPart(position, sequenceNumber));
    }

    void closeContainer(BlockPosition position) {
        ChunkEntry entry = entries.remove(position);
        if (entry != null) {
            stopChanges(position);
            pendingPositions.remove(position);
            minLogPositions.remove(position);
            cache.releaseEntry(entry);
        }
    }

    /** Stops the changes of containers that {@code actor} can no longer reach, and schedules their refusal. */
    void checkReach(Actor actor) {
        if (actor.hasPermission(Actor.REMOTE_PERMISSION)) {
            return;
        }
        for (BlockPosition position : entries.keySet()) {
            if (!actor.canReach(position)) {
                stopChanges(position);
                pendingPositions.add(position);
            }
        }
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    boolean hasPendingContainers() {
        return !pendingPositions.isEmpty() || !unconfirmedContainers.isEmpty();
    }

    boolean receivesChanges(BlockPosition position) {
        return logs.containsKey(position);
    }

    boolean receivesChangesIn(ResourceId chunkId) {
        return logs.keySet().stream().anyMatch(position -> position.getChunkId().equals(chunkId));
    }

    void forEachPosition(Consumer<BlockPosition> consumer) {
        entries.keySet().forEach(consumer);
    }

    /** Writes changes, snapshots, refusals and confirmations. */
    void writeUpdates(FrameBuilder frame, Actor actor, boolean isCongested) {
        reader.drainChanges(frame, isCongested);
        if (isCongested || !hasPendingContainers()) {
            return;
        }
        int sizeLimitBytes = frame.getSizeBytes() + SNAPSHOT_BYTES_PER_FLUSH;
        for (BlockPosition position : unconfirmedContainers.listParts()) {
            if (frame.getSizeBytes() < sizeLimitBytes) {
                confirmContainer(position, frame);
            }
        }
        for (BlockPosition position : List.copyOf(pendingPositions)) {
            if (frame.getSizeBytes() < sizeLimitBytes) {
                answerOpenRequest(position, actor, frame);
            }
        }
    }

    void close() {
        List.copyOf(entries.keySet()).forEach(this::closeContainer);
    }

    /** All changes of the container must have been written. */
    private void confirmContainer(BlockPosition position, FrameBuilder frame) {
        ChunkEntry entry = requireNonNull(entries.get(position));
        long minLogPosition = requireNonNull(minLogPositions.get(position));
        if (!cache.hasReached(entry, minLogPosition)) {
            return;
        }
        ChunkEffect effect = ChunkEffect.newBuilder()
                .setChunkX(entry.chunkId.getChunkX())
                .setChunkZ(entry.chunkId.getChunkZ())
                .addContainerIndexes(position.getBlockIndex())
                .build();
        if (unconfirmedContainers.tryWriteEffects(position, effect, frame)) {
            unconfirmedContainers.removePart(position);
        } else {
            requestSnapshot(position);
        }
    }

    /** Changes continue until the snapshot, so that the client's copy stays current. */
    private void requestSnapshot(BlockPosition position) {
        unconfirmedContainers.removePart(position);
        pendingPositions.add(position);
    }

    private void answerOpenRequest(BlockPosition position, Actor actor, FrameBuilder frame) {
        if (!actor.canReach(position)) {
            writeRefusal(position, "the container is out of reach", frame);
            return;
        }
        if (!allowance.hasRemaining()) {
            return;
        }
        ChunkEntry entry = requireNonNull(entries.get(position));
        ChunkContents contents = cache.findContents(entry);
        if (contents == null
                || !contents.hasContainers()
                || !cache.hasReached(entry, requireNonNull(minLogPositions.get(position)))) {
            cache.fetchContainers(entry, allowance);
            return;
        }
        if (!cache.isSettled(entry) || !mayShow.test(entry)) {
            return;
        }
        frame.includePosition(entry.getPosition());
        Container container = contents.getChunk().getContainer(position.getBlockIndex());
        if (container == null) {
            writeRefusal(position, "there is no container at the position", frame);
        } else if (!actor.canAccess(container.getSpec())) {
            writeRefusal(position, "another player owns the container", frame);
        } else {
            ContainerUpdate.Builder snapshot = createUpdate(position)
                    .setVersion(contents.getChunk().getVersion())
                    .setIsSnapshot(true)
                    .setStackLimit(container.getSpec().stackLimit())
                    .setSlotCount(container.getSpec().slotCount())
                    .addAllSlots(WireValues.toOccupiedSlots(container));
            byte[] fields = snapshot.build().toByteArray();
            allowance.chargeBytes(fields.length);
            frame.appendField(ServerFrame.CONTAINER_UPDATES_FIELD_NUMBER, fields, 0, fields.length);
            stopChanges(position);
            statuses.recordContainerSnapshot(position);
            ChangeLog<BlockPosition> log = entry.getContainerLog(position);
            pendingPositions.remove(position);
            logs.put(position, log);
            reader.subscribe(log);
        }
    }

    private void writeRefusal(BlockPosition position, String reason, FrameBuilder frame) {
        frame.append(ServerFrame.newBuilder()
                .addContainerUpdates(createUpdate(position).setCloseReason(reason))
                .build());
        closeContainer(position);
    }

    private void stopChanges(BlockPosition position) {
        ChangeLog<BlockPosition> log = logs.remove(position);
        if (log != null) {
            reader.unsubscribe(log);
            statuses.requestContainerReport();
            unconfirmedContainers.removePart(position);
        }
    }

    private static ContainerUpdate.Builder createUpdate(BlockPosition position) {
        return ContainerUpdate.newBuilder().setPosition(WireValues.toPosition(position));
    }
}
