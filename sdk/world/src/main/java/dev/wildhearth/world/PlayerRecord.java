package dev.wildhearth.world;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.world.Mutation.RecordOutcome;
import dev.wildhearth.world.Mutation.SetConnection;
import dev.wildhearth.world.Mutation.SetContainer;
import dev.wildhearth.world.Mutation.SetPosition;
import dev.wildhearth.world.Mutation.SetTravelOrigin;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A player's inventory, custom data, position, connection epoch and recent outcomes. */
public final class PlayerRecord extends Resource {
    public static final int INVENTORY_KEY = 0;
    /** Number of most recent edits whose outcomes are kept. It bounds a client's outstanding edits. */
    public static final int OUTCOME_WINDOW = 128;
    /** Custom data under this key prefix is sent to the player. */
    public static final String CLIENT_DATA_PREFIX = "client/";

    /** The custom data that nearby players receive. */
    public static final String PUBLIC_STATE_KEY = "wildhearth/public_state";

    public static final int MAX_PUBLIC_STATE_BYTES = 128;

    /** The custom data that is present from the run of a player's login rules until that of the logout rules. */
    public static final String SESSION_KEY = "wildhearth/session";

    /** The custom data that marks a tombstone. Like a ban, no rule can list or change it. */
    public static final String ERASED_KEY = Ban.KEY_PREFIX + "erased";

    /** The custom data that fences the logins of closed connections. No rule can list or change it. */
    public static final String ABORTED_LOGINS_KEY = Ban.KEY_PREFIX + "aborted_logins";

    /** The reply of an edit whose rule has set none. */
    public static final byte[] NO_REPLY = {};

    private static final int INITIAL_SLOT_COUNT = 36;
    private static final int INITIAL_STACK_LIMIT = 64;

    /** The edits in the window that were not saved, in ascending order. */
    final List<RecordOutcome> unsavedOutcomes = new ArrayList<>();

    /** The replies of the edits in the window, in ascending order. The list is allocated with the first one. */
    List<Mutation.RecordReply> replies = List.of();

    long lastSequenceNumber;
    private int replyBytes;
    private SetConnection connection = new SetConnection(0, 0);
    private @Nullable BlockPosition position;
    private @Nullable SetTravelOrigin travelOrigin;

    /** Saves each edit a search of the custom data. */
    private boolean hasTeleport;

    private boolean isErased;

    PlayerRecord(ResourceId id) {
        super(id);
        apply(new SetContainer(
                INVENTORY_KEY,
                Optional.of(new ContainerSpec(INITIAL_SLOT_COUNT, INITIAL_STACK_LIMIT, id.getPlayerId()))));
    }

    public Container getInventory() {
        return requireNonNull(getContainer(INVENTORY_KEY));
    }

    /** Returns the number of logins. Only the connection that made the last one may edit. */
    public long getEpoch() {
        return connection.epoch();
    }

    /** Returns the client instance that logged in last. */
    public long getClientId() {
        return connection.clientId();
    }

    /** The epoch does not show this, because a ban or kick raises it too. */
    public boolean hasLoggedIn() {
        return getClientId() != Ban.NO_CLIENT_ID
                || getTravelOrigin().isPresent()
                || getPosition().isPresent();
    }

    /** Returns whether the record was written only to fence logins that never committed. */
    public boolean hasOnlyAbortedLogins() {
        return !hasLoggedIn()
                && listCustomKeys("").equals(List.of(ABORTED_LOGINS_KEY))
                && getInventory().getSlots().stream().allMatch(ItemStack::isEmpty);
    }

    /** Returns whether this is the tombstone of an erased player, which is final. */
    public boolean isErased() {
        return isErased;
    }

    public Optional<BlockPosition> getPosition() {
        return Optional.ofNullable(position);
    }

    public Optional<SetTravelOrigin> getTravelOrigin() {
        return Optional.ofNullable(travelOrigin);
    }

    public @Nullable Teleport findPendingTeleport() {
        return hasTeleport ? Teleport.decodeValue(getCustomValue(Teleport.DATA_KEY)) : null;
    }

    /** Returns where the player would start after a login, unless no position is known. */
    public Optional<BlockPosition> findStartPosition() {
        return Optional.ofNullable(findPendingTeleport())
                .map(Teleport::destination)
                .or(this::getPosition);
    }

    public long getLastSequenceNumber() {
        return lastSequenceNumber;
    }

    /** Returns the outcome of an edit, unless it has not run or has left the window. */
    public Optional<Outcome> findOutcome(long sequenceNumber) {
        if (!isInWindow(sequenceNumber)) {
            return Optional.empty();
        }
        return unsavedOutcomes.stream()
                .filter(recorded -> recorded.sequenceNumber() == sequenceNumber)
                .map(RecordOutcome::outcome)
                .findFirst()
                .or(() -> Optional.of(Outcome.SAVED));
    }

    /** Returns the reply of an edit in the window, which is empty if it has none. The caller must not modify it. */
    public byte[] getReply(long sequenceNumber) {
        for (Mutation.RecordReply reply : replies) {
            if (reply.sequenceNumber() == sequenceNumber) {
                return reply.payload();
            }
        }
        return NO_REPLY;
    }

    @Override
    public long estimateHeapBytes() {
        return super.estimateHeapBytes() + replyBytes;
    }

    /** Returns the edits in the window that follow {@code sequenceNumber} and were not saved. */
    public List<Long> listUnsavedNumbersAfter(long sequenceNumber) {
        if (unsavedOutcomes.isEmpty() || unsavedOutcomes.getLast().sequenceNumber() <= sequenceNumber) {
            return List.of();
        }
        return unsavedOutcomes.stream()
                .map(RecordOutcome::sequenceNumber)
                .filter(number -> number > sequenceNumber)
                .toList();
    }

    @Override
    public void apply(Mutation mutation) {
        switch (mutation) {
            case RecordOutcome recorded -> recordOutcome(recorded);
            case Mutation.RecordReply reply -> recordReply(reply);
            case SetConnection newConnection -> connection = newConnection;
            case SetPosition(BlockPosition newPosition) -> position = newPosition;
            case SetTravelOrigin origin -> travelOrigin = origin;
            case Mutation.SetCustomData data
            when data.key().equals(Teleport.DATA_KEY) -> {
                super.apply(data);
                hasTeleport = data.value().length > 0;
            }
            case Mutation.SetCustomData data
            when data.key().equals(ERASED_KEY) -> {
                super.apply(data);
                isErased = data.value().length > 0;
            }
            case Mutation.ClearPlayerState() -> clearState();
            default -> super.apply(mutation);
        }
    }

    /** Keeps each outcome's status, because a gateway may still report it. */
    private void clearState() {
        position = null;
        travelOrigin = null;
        replies = List.of();
        replyBytes = 0;
        unsavedOutcomes.replaceAll(recorded -> new RecordOutcome(
                recorded.sequenceNumber(), new Outcome(recorded.outcome().status(), "")));
    }

    private void recordOutcome(RecordOutcome recorded) {
        if (recorded.sequenceNumber() != lastSequenceNumber + 1) {
            throw new IllegalStateException(
                    "sequenceNumber is not the next: playerId=%s lastSequenceNumber=%d sequenceNumber=%d"
                            .formatted(getId(), lastSequenceNumber, recorded.sequenceNumber()));
        }
        lastSequenceNumber = recorded.sequenceNumber();
        if (!unsavedOutcomes.isEmpty() && !isInWindow(unsavedOutcomes.getFirst().sequenceNumber())) {
            unsavedOutcomes.removeFirst();
        }
        if (replyBytes > 0 && !isInWindow(replies.getFirst().sequenceNumber())) {
            replyBytes -= ENTRY_OVERHEAD_BYTES + replies.removeFirst().payload().length;
        }
        if (recorded.outcome().status() != Outcome.Status.SAVED) {
            unsavedOutcomes.add(recorded);
        }
    }

    private void recordReply(Mutation.RecordReply reply) {
        if (replies.isEmpty()) {
            replies = new ArrayList<>();
        }
        replies.add(reply);
        replyBytes += ENTRY_OVERHEAD_BYTES + reply.payload().length;
    }

    private boolean isInWindow(long sequenceNumber) {
        return sequenceNumber > Math.max(0, lastSequenceNumber - OUTCOME_WINDOW)
                && sequenceNumber <= lastSequenceNumber;
    }
}
