package dev.wildhearth.evidence;

import dev.wildhearth.checker.format.EditBlockBuilder;
import dev.wildhearth.checker.format.EditStatus;
import dev.wildhearth.checker.format.HistoryRecord;
import dev.wildhearth.checker.format.Location;
import dev.wildhearth.checker.format.Permissions;
import dev.wildhearth.checker.format.SentEdit;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.protocol.ContainerUpdate;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.PlayerUpdate;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.Welcome;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Records what one client instance sends and receives. Use it on the client's scheduler. */
public final class PlayerRecorder implements ClientListener {
    private static final int EDIT_BLOCK_BYTES = 900;

    private record UnresolvedEdit(Edit edit, long sentMillis) {}

    private final HistoryRecorder history;
    private final long playerId;
    private final Permissions permissions;
    private final Long2ObjectMap<UnresolvedEdit> unresolvedEdits = new Long2ObjectLinkedOpenHashMap<>(2);
    private final EditBlockBuilder resolvedEdits;
    private final ChunkViewRecorder chunks;
    private final ContainerViewRecorder inventory;
    private final Map<Position, ContainerViewRecorder> containers = new LinkedHashMap<>();

    private Welcome welcome = Welcome.getDefaultInstance();
    private boolean hasFinalView;
    private boolean isInventoryStale;

    PlayerRecorder(HistoryRecorder history, long playerId, Permissions permissions) {
        this.permissions = permissions;
        this.history = history;
        this.playerId = playerId;
        resolvedEdits = new EditBlockBuilder(playerId, permissions);
        chunks = new ChunkViewRecorder(history, playerId);
        inventory = new ContainerViewRecorder(history, playerId, Location.ofInventory(playerId));
        inventory.setOpen(true);
    }

    /**
     * Records what the client holds now, which must equal the stored contents. Call it after all players' edits have
     * ended and the views have had time to catch up, and not for a client without views.
     */
    public void recordFinalView(Position position) {
        hasFinalView = true;
        chunks.recordFinalView(position, welcome.getViewRadiusChunks(), welcome.getWorldSideChunks());
        inventory.recordFinalView();
        containers.values().forEach(ContainerViewRecorder::recordFinalView);
    }

    public ViewProgress computeProgress(Position position) {
        ViewProgress blocks =
                chunks.computeProgress(position, welcome.getViewRadiusChunks(), welcome.getWorldSideChunks());
        return new ViewProgress(blocks.blockVersionSum(), blocks.isStale() || isInventoryStale);
    }

    @Override
    public void onConnected(Welcome newWelcome, int gatewayIndex) {
        welcome = newWelcome;
    }

    @Override
    public void onFrameReceived(ReceivedFrame frame) {
        chunks.recordFrame(frame);
        for (ContainerUpdate update : frame.getOtherFields().getContainerUpdatesList()) {
            if (update.getCloseReason().isEmpty()) {
                getContainer(update.getPosition())
                        .recordUpdate(update.getVersion(), update.getIsSnapshot(), update.getSlotsList(), List.of());
            } else {
                onContainerClosed(update.getPosition());
            }
        }
        for (PlayerUpdate update : frame.getOtherFields().getPlayerUpdatesList()) {
            inventory.recordUpdate(
                    update.getVersion(), update.getIsSnapshot(), update.getSlotsList(), update.getDataList());
            isInventoryStale &= !update.getIsSnapshot();
        }
        if (frame.getOtherFields().getPartStatuses().hasIsInventoryStale()) {
            isInventoryStale = frame.getOtherFields().getPartStatuses().getIsInventoryStale();
        }
    }

    @Override
    public void onEditSent(Edit edit) {
        unresolvedEdits.put(edit.getSequenceNumber(), new UnresolvedEdit(edit, history.getClockMillis()));
    }

    @Override
    public void onEditResolved(EditResult result) {
        recordEdit(
                unresolvedEdits.remove(result.sequenceNumber()),
                EditStatus.valueOf(result.status().name()),
                TimeUnit.MICROSECONDS.toMillis(result.lockWaitMicros()));
    }

    @Override
    public void onContainerOpened(Position position) {
        getContainer(position).setOpen(true);
    }

    @Override
    public void onContainerClosed(Position position) {
        getContainer(position).setOpen(false);
    }

    @Override
    public void onClosed(Disconnect cause) {
        flushRecords();
    }

    /** Ends the record of a client that is still logged in. */
    void abandonClient() {
        if (chunks.hasObservations() && !hasFinalView) {
            history.appendRecord(new HistoryRecord.UnfinishedViewer(playerId));
        }
        flushRecords();
    }

    private void flushRecords() {
        unresolvedEdits.values().forEach(unresolved -> recordEdit(unresolved, EditStatus.UNKNOWN, 0));
        unresolvedEdits.clear();
        history.appendRecord(resolvedEdits.takeBlock());
        inventory.flushViews();
        containers.values().forEach(ContainerViewRecorder::flushViews);
        history.removeListener(this);
    }

    private void recordEdit(UnresolvedEdit unresolved, EditStatus status, long workerWaitMillis) {
        Edit edit = unresolved.edit();
        resolvedEdits.addEdit(new SentEdit(
                playerId,
                permissions,
                edit.getSequenceNumber(),
                edit.getActionId(),
                edit.getPayload().toByteArray(),
                status,
                unresolved.sentMillis(),
                history.getClockMillis(),
                workerWaitMillis));
        if (resolvedEdits.getByteCount() >= EDIT_BLOCK_BYTES) {
            history.appendRecord(resolvedEdits.takeBlock());
        }
    }

    private ContainerViewRecorder getContainer(Position position) {
        return containers.computeIfAbsent(
                position, _ -> new ContainerViewRecorder(history, playerId, Location.ofBlock(position)));
    }
}
