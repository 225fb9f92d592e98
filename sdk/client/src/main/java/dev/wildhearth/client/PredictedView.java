package dev.wildhearth.client;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.ContainerUpdate;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.MoveReply;
import dev.wildhearth.protocol.PlayerUpdate;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.protocol.game.AcceptTrade;
import dev.wildhearth.protocol.game.TradeOffer;
import dev.wildhearth.world.GameContent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A listener that shows each edit from the moment of its submission. A prediction leaves each chunk, container and the
 * inventory in the frame with which that part includes the edit, or when the edit fails. Use it in place of a {@link
 * WorldView}, and read it on the client's {@link Scheduler}.
 */
public final class PredictedView implements ClientListener, VisibleWorld {
    private static final int DEFAULT_STACK_LIMIT = 64;

    private record SlotsHeader(long version, int stackLimit) {
        static final SlotsHeader NOT_RECEIVED = new SlotsHeader(-1, DEFAULT_STACK_LIMIT);

        /** Only a snapshot states a stack limit. */
        SlotsHeader applyUpdate(long newVersion, int newStackLimit) {
            return new SlotsHeader(newVersion, newStackLimit == 0 ? stackLimit : newStackLimit);
        }
    }

    private final Predictor predictor;
    private final WorldView confirmed = new WorldView();
    private final PendingPredictions pending = new PendingPredictions();

    /** For the inventory, and for each container from when it is requested until it is closed. */
    private final Map<ViewPart, SlotsHeader> headers =
            new HashMap<>(Map.of(ViewPart.INVENTORY, SlotsHeader.NOT_RECEIVED));

    /** Null if it must be computed again. */
    private @Nullable PredictedState state;

    private MoveReply lastMoveReply = MoveReply.getDefaultInstance();

    public PredictedView() {
        this(Predictor.BUILT_IN);
    }

    public PredictedView(Predictor predictor) {
        this.predictor = predictor;
    }

    /** Returns the committed state alone, which also has the nearby players. Do not add it as a listener. */
    public WorldView getConfirmedView() {
        return confirmed;
    }

    /** Returns the number of edits that have no outcome, or that some part of the confirmed view still lacks. */
    public int getPredictedEditCount() {
        return pending.getCount();
    }

    /** Returns the last move that a gateway has processed, and the position after it. Its number is 0 at first. */
    public MoveReply getLastMoveReply() {
        return lastMoveReply;
    }

    @Override
    public boolean isInsideWorld(Position position) {
        return confirmed.isInsideWorld(position);
    }

    @Override
    public OptionalInt getBlock(Position position) {
        OptionalInt confirmedType = confirmed.getBlock(position);
        Integer predictedType = getState().findBlock(position);
        return predictedType == null || confirmedType.isEmpty() ? confirmedType : OptionalInt.of(predictedType);
    }

    @Override
    public List<Items> getInventory() {
        return getState().findSlots(ViewPart.INVENTORY).orElseGet(confirmed::getInventory);
    }

    @Override
    public Optional<List<Items>> getContainer(Position position) {
        return getState().findSlots(new ViewPart.Container(position)).or(() -> confirmed.getContainer(position));
    }

    @Override
    public OptionalLong getChunkVersion(int chunkX, int chunkZ) {
        return confirmed.getChunkVersion(chunkX, chunkZ);
    }

    @Override
    public OptionalLong getContainerVersion(Position position) {
        return confirmed.getContainerVersion(position);
    }

    @Override
    public PartStatus getChunkStatus(int chunkX, int chunkZ) {
        return confirmed.getChunkStatus(chunkX, chunkZ);
    }

    @Override
    public PartStatus getContainerStatus(Position position) {
        return confirmed.getContainerStatus(position);
    }

    @Override
    public PartStatus getInventoryStatus() {
        return confirmed.getInventoryStatus();
    }

    @Override
    public boolean hasStaleParts() {
        return confirmed.hasStaleParts();
    }

    @Override
    public long getPlayerId() {
        return confirmed.getPlayerId();
    }

    @Override
    public List<TradeOffer> getTradeOffers() {
        return confirmed.getTradeOffers();
    }

    @Override
    public GameContent getContent() {
        return confirmed.getContent();
    }

    /** Block data is not predicted, except that a block whose type will change has none. */
    @Override
    public Map<String, ByteString> getBlockData(Position position) {
        return getBlock(position).equals(confirmed.getBlock(position)) ? confirmed.getBlockData(position) : Map.of();
    }

    @Override
    public boolean needsPrediction() {
        return true;
    }

    @Override
    public void onEditSubmitted(Action action) {
        Prediction prediction = Prediction.NONE;
        AcceptTrade acceptance = null;
        try {
            acceptance = BuiltInPayloads.decodePayload(action) instanceof AcceptTrade payload ? payload : null;
            // At most one acceptance of an offer is saved.
            if (acceptance == null || !pending.hasAcceptance(acceptance)) {
                prediction = predictor.predictChanges(action, this);
            }
        } finally {
            // Edits are matched with their sequence numbers by their order, so none may be left out.
            var edit = new PredictedEdit(prediction, acceptance);
            getState().applyEdit(edit);
            pending.addEdit(edit);
        }
    }

    @Override
    public void onEditSent(Edit edit) {
        pending.markNextSent(edit.getSequenceNumber());
    }

    @Override
    public void onEditDropped(Action action) {
        pending.dropNextQueued();
        state = null;
    }

    @Override
    public void onConnected(Welcome welcome, int gatewayIndex) {
        confirmed.onConnected(welcome, gatewayIndex);
    }

    @Override
    public void onFrame(ServerFrame frame, int frameBytes) {
        confirmed.onFrame(frame, frameBytes);
        for (ContainerUpdate update : frame.getContainerUpdatesList()) {
            headers.computeIfPresent(
                    new ViewPart.Container(update.getPosition()),
                    (_, header) -> update.getCloseReason().isEmpty()
                            ? header.applyUpdate(update.getVersion(), update.getStackLimit())
                            : null);
        }
        for (PlayerUpdate update : frame.getPlayerUpdatesList()) {
            headers.computeIfPresent(
                    ViewPart.INVENTORY,
                    (_, header) -> header.applyUpdate(update.getLastSequenceNumber(), update.getStackLimit()));
        }
        if (frame.hasMoveReply()) {
            lastMoveReply = frame.getMoveReply();
        }
        pending.applyFrame(frame, this::getVersion, part -> headers.containsKey(part) || getVersion(part) >= 0);
        state = null;
    }

    @Override
    public void onContainerOpened(Position position) {
        confirmed.onContainerOpened(position);
        headers.putIfAbsent(new ViewPart.Container(position), SlotsHeader.NOT_RECEIVED);
    }

    @Override
    public void onContainerClosed(Position position) {
        confirmed.onContainerClosed(position);
        headers.remove(new ViewPart.Container(position));
        state = null;
    }

    @Override
    public void onConnectionLost(String reason) {
        confirmed.onConnectionLost(reason);
    }

    @Override
    public void onClosed(Disconnect cause) {
        pending.clear();
        state = null;
    }

    private PredictedState getState() {
        if (state == null) {
            state = new PredictedState(this::copyConfirmedSlots);
            pending.forEachEdit(state::applyEdit);
        }
        return state;
    }

    /** Returns -1 if the confirmed view does not have {@code part}. */
    private long getVersion(ViewPart part) {
        return part instanceof ViewPart.Blocks(int chunkX, int chunkZ)
                ? confirmed.getChunkVersion(chunkX, chunkZ).orElse(-1)
                : headers.getOrDefault(part, SlotsHeader.NOT_RECEIVED).version();
    }

    private @Nullable PredictedSlots copyConfirmedSlots(ViewPart part) {
        SlotsHeader header = headers.getOrDefault(part, SlotsHeader.NOT_RECEIVED);
        Optional<List<Items>> slots = part instanceof ViewPart.Container(Position position)
                ? confirmed.getContainer(position)
                : Optional.of(confirmed.getInventory());
        return header.version() < 0 || slots.isEmpty()
                ? null
                : new PredictedSlots(slots.get(), header.stackLimit(), getContent());
    }
}
