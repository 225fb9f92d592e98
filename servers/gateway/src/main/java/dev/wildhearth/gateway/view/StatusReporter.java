package dev.wildhearth.gateway.view;

import dev.wildhearth.protocol.PartStatuses;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells one client which parts of its view are stale: those that receive no changes, have unsent ones, or belong to a
 * stale partition. Parts are compared with what the client was told only after an event that can change their status.
 */
final class StatusReporter {
    private final ViewFrontier frontier;
    private final boolean isEnabled;
    private final ResourceId playerId;
    private final Runnable flushRequester;

    /** Whether the client treats a container as current. A closed one stays until it has been reported as stale. */
    private final Map<BlockPosition, Boolean> currentByContainer = new LinkedHashMap<>();

    private PartStatuses.@Nullable Builder report;
    private long seenChangeCount;
    private boolean needsChunkReport;
    private boolean needsContainerReport;
    private boolean needsInventoryReport;
    private boolean isInventoryCurrent;

    /** The caller must close the result. Unless {@code isEnabled}, no report is ever due. */
    StatusReporter(ViewFrontier frontier, boolean isEnabled, ResourceId playerId, Runnable flushRequester) {
        this.frontier = frontier;
        this.isEnabled = isEnabled;
        this.playerId = playerId;
        this.flushRequester = flushRequester;
        seenChangeCount = frontier.getChangeCount();
        if (isEnabled) {
            frontier.addListener(flushRequester);
        }
    }

    void requestChunkReport() {
        needsChunkReport = true;
    }

    /** Like {@link #requestChunkReport}, but the report is due even if the frame changes no part. */
    void requireChunkReport() {
        needsChunkReport = true;
        if (isEnabled && report == null) {
            report = PartStatuses.newBuilder();
        }
    }

    void requestContainerReport() {
        needsContainerReport = true;
    }

    void requestInventoryReport() {
        needsInventoryReport = true;
    }

    void addRetainedChunk(int chunkX, int chunkZ) {
        if (isEnabled) {
            report = report == null ? PartStatuses.newBuilder() : report;
            report.addRetainedChunks(chunkX).addRetainedChunks(chunkZ);
        }
    }

    void recordChunkSnapshot(ResourceId chunkId) {
        needsChunkReport |= frontier.isStale(chunkId);
    }

    void recordContainerSnapshot(BlockPosition position) {
        if (isEnabled) {
            currentByContainer.put(position, true);
            needsContainerReport |= frontier.isStale(position.getChunkId());
        }
    }

    void recordInventorySnapshot() {
        isInventoryCurrent = true;
        needsInventoryReport |= frontier.isStale(playerId);
    }

    /** A frame that changes no part cannot show half of an edit, so a part that falls behind needs no frame of its own. */
    boolean isReportDue(boolean changesView, boolean isLinkFull) {
        boolean havePartitionsChanged = seenChangeCount != frontier.getChangeCount();
        return isEnabled
                && (report != null
                        || (havePartitionsChanged && !isLinkFull)
                        || (changesView
                                && (havePartitionsChanged
                                        || needsChunkReport
                                        || needsContainerReport
                                        || needsInventoryReport)));
    }

    void writeReport(FrameBuilder frame, ChunkView chunks, ContainerView containers, boolean receivesInventoryChanges) {
        PartStatuses.Builder changes = report == null ? PartStatuses.newBuilder() : report;
        boolean havePartitionsChanged = seenChangeCount != frontier.getChangeCount();
        if (needsChunkReport || havePartitionsChanged) {
            chunks.addStatusChanges(changes, frontier);
        }
        if (needsContainerReport || havePartitionsChanged) {
            addContainerChanges(changes, containers);
        }
        if (isInventoryCurrent != (receivesInventoryChanges && !frontier.isStale(playerId))) {
            isInventoryCurrent = !isInventoryCurrent;
            changes.setIsInventoryStale(!isInventoryCurrent);
        }
        PartStatuses message = changes.build();
        if (message.getSerializedSize() > 0) {
            frame.append(ServerFrame.newBuilder().setPartStatuses(message).build());
        }
        report = null;
        seenChangeCount = frontier.getChangeCount();
        needsChunkReport = false;
        needsContainerReport = false;
        needsInventoryReport = false;
    }

    void close() {
        frontier.removeListener(flushRequester);
    }

    /** A client that has opened a closed container again may still accept a snapshot of the earlier subscription. */
    private void addContainerChanges(PartStatuses.Builder changes, ContainerView containers) {
        currentByContainer.replaceAll((position, wasCurrent) -> {
            boolean isCurrent = containers.receivesChanges(position) && !frontier.isStale(position.getChunkId());
            if (isCurrent && !wasCurrent) {
                changes.addCurrentContainers(WireValues.toPosition(position));
            } else if (!isCurrent && wasCurrent) {
                changes.addStaleContainers(WireValues.toPosition(position));
            }
            return isCurrent;
        });
        currentByContainer.keySet().removeIf(position -> !containers.receivesChanges(position));
    }
}
