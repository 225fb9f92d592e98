package dev.wildhearth.gateway.view;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.DataEntry;
import dev.wildhearth.protocol.PlayerUpdate;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A subscribed player record, shared by that player's connections to this gateway. */
public final class PlayerEntry {
    /** A link of 128 kbit/s carries this in half a second. */
    private static final int MAX_SMALL_SNAPSHOT_BYTES = 8 << 10;

    private static final int TYPICAL_SLOT_BYTES = 12;

    final ResourceId resourceId;
    final ChangeLog<PlayerEntry> log = new ChangeLog<>(this);

    /** Immutable, because a listener may unsubscribe while it runs. */
    List<Runnable> listeners = List.of();

    /** That of the latest connection, if it predicts its edits. */
    @Nullable
    EffectReporter effectReporter;

    /** See {@link EditSequencer#isSettled}. */
    long settlePosition;

    /** Counts the changes in {@link #log} that the player's own edits have made. */
    long ownChangeCount;

    private final FrameBuilder encoder;
    private @Nullable PlayerRecord playerRecord;
    private long position;
    private Consumer<byte[]> publicStateListener = _ -> {};

    /** Every reader has been told which edits up to this one were not saved. */
    private long publishedNumber;

    /** {@code encoder} is scratch space that all entries share. */
    PlayerEntry(ResourceId resourceId, FrameBuilder encoder) {
        this.encoder = encoder;
        this.resourceId = resourceId;
    }

    /** Returns the latest committed state, once the first snapshot has arrived. */
    public @Nullable PlayerRecord findRecord() {
        return playerRecord;
    }

    /** Returns a log position that includes the latest event, or 0. */
    public long getPosition() {
        return position;
    }

    /**
     * Passes what rules have set for nearby players to see to {@code listener}, now and after each change. It replaces
     * the listener of any earlier connection, and must not modify its argument.
     */
    public void setPublicStateListener(Consumer<byte[]> listener) {
        publicStateListener = listener;
        listener.accept(requireNonNull(playerRecord).getCustomValue(PlayerRecord.PUBLIC_STATE_KEY));
    }

    /** Loads what a delta changes into the processor's cache. The result is meaningless. */
    long prefetchLog() {
        return log.prefetchArrays()
                + (playerRecord == null
                        ? 0
                        : playerRecord.getEpoch()
                                + playerRecord.getInventory().getSpec().slotCount());
    }

    void applySnapshot(PlayerRecord snapshot, long logPosition) {
        if (playerRecord != null && playerRecord.getVersion() != snapshot.getVersion()) {
            log.invalidate();
        }
        playerRecord = snapshot;
        publicStateListener.accept(snapshot.getCustomValue(PlayerRecord.PUBLIC_STATE_KEY));
        position = logPosition;
        listeners.forEach(Runnable::run);
    }

    void applyDelta(ResourceDelta delta, long logPosition) {
        PlayerRecord player = requireNonNull(playerRecord);
        long previousEpoch = player.getEpoch();
        player.apply(delta);
        for (Mutation mutation : delta.mutations()) {
            if (mutation instanceof Mutation.SetCustomData data && data.key().equals(PlayerRecord.PUBLIC_STATE_KEY)) {
                publicStateListener.accept(data.value());
            }
        }
        position = logPosition;
        if (log.hasReaders()) {
            publishChanges(delta);
        }
        if (player.getEpoch() != previousEpoch || player.findPendingTeleport() != null) {
            listeners.forEach(Runnable::run);
        }
    }

    boolean hasLargeSnapshot() {
        PlayerRecord player = requireNonNull(playerRecord);
        long[] byteCount = {(long) TYPICAL_SLOT_BYTES * player.getInventory().getUsedSlotCount()};
        player.getCustomData()
                .forEach((key, value) -> byteCount[0] +=
                        key.startsWith(PlayerRecord.CLIENT_DATA_PREFIX) ? key.length() + value.length : 0);
        return byteCount[0] > MAX_SMALL_SNAPSHOT_BYTES;
    }

    /** Appends the snapshot, and returns its size in bytes. */
    int writeSnapshot(FrameBuilder frame) {
        PlayerRecord player = requireNonNull(playerRecord);
        PlayerUpdate.Builder snapshot = createHeader()
                .setIsSnapshot(true)
                .addAllUnsavedSequenceNumbers(player.listUnsavedNumbersAfter(0))
                .setStackLimit(player.getInventory().getSpec().stackLimit())
                .addAllSlots(WireValues.toOccupiedSlots(player.getInventory()));
        player.getCustomData().forEach((key, value) -> addClientData(snapshot, key, value));
        ServerFrame fields = ServerFrame.newBuilder().addPlayerUpdates(snapshot).build();
        frame.append(fields);
        frame.includePosition(position);
        return fields.getSerializedSize();
    }

    /** Appends an update without changes, for a reader that has all of them. It says which edits the record includes. */
    void writeSequenceNumber(FrameBuilder frame) {
        PlayerUpdate.Builder update = createHeader()
                .addAllUnsavedSequenceNumbers(requireNonNull(playerRecord).listUnsavedNumbersAfter(publishedNumber));
        frame.append(ServerFrame.newBuilder().addPlayerUpdates(update).build());
        frame.includePosition(position);
    }

    /** Nearly every edit changes an inventory, so this uses no builders of messages. */
    private void publishChanges(ResourceDelta delta) {
        boolean isOwnEdit = false;
        for (Mutation mutation : delta.mutations()) {
            switch (mutation) {
                case Mutation.SetSlot slot ->
                    WireValues.writeSlot(encoder, PlayerUpdate.SLOTS_FIELD_NUMBER, slot.slotIndex(), slot.stack());
                case Mutation.SetCustomData data -> {
                    PlayerUpdate.Builder update = PlayerUpdate.newBuilder();
                    addClientData(update, data.key(), data.value());
                    byte[] field = update.build().toByteArray();
                    encoder.appendRaw(field, 0, field.length);
                }
                case Mutation.SetContainer _ -> log.invalidate();
                case Mutation.RecordOutcome _ -> isOwnEdit = true;
                default -> {}
            }
        }
        if (encoder.getSizeBytes() > 0) {
            PlayerRecord player = requireNonNull(playerRecord);
            for (long number : player.listUnsavedNumbersAfter(publishedNumber)) {
                encoder.appendVarint(PlayerUpdate.UNSAVED_SEQUENCE_NUMBERS_FIELD_NUMBER, number);
            }
            publishedNumber = player.getLastSequenceNumber();
            ownChangeCount += isOwnEdit ? 1 : 0;
            byte[] changes = encoder.takeBytes();
            encoder.appendVarint(PlayerUpdate.VERSION_FIELD_NUMBER, player.getVersion());
            encoder.appendVarint(
                    PlayerUpdate.SLOT_COUNT_FIELD_NUMBER,
                    player.getInventory().getSpec().slotCount());
            encoder.appendVarint(PlayerUpdate.LAST_SEQUENCE_NUMBER_FIELD_NUMBER, publishedNumber);
            log.append(encoder.takeBytes(), changes, position);
        }
    }

    private PlayerUpdate.Builder createHeader() {
        PlayerRecord player = requireNonNull(playerRecord);
        return PlayerUpdate.newBuilder()
                .setVersion(player.getVersion())
                .setLastSequenceNumber(player.getLastSequenceNumber())
                .setSlotCount(player.getInventory().getSpec().slotCount());
    }

    private static void addClientData(PlayerUpdate.Builder update, String key, byte[] value) {
        if (key.startsWith(PlayerRecord.CLIENT_DATA_PREFIX)) {
            update.addData(DataEntry.newBuilder().setKey(key).setValue(ByteString.copyFrom(value)));
        }
    }
}
