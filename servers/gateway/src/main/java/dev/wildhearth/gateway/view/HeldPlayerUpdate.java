package dev.wildhearth.gateway.view;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.wildhearth.protocol.DataEntry;
import dev.wildhearth.protocol.PlayerUpdate;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Slot;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** The changes of a player's record that wait for the link. Only the latest value of each slot and key is kept. */
final class HeldPlayerUpdate {
    /** Removed keys can accumulate beyond the size of the record. A snapshot then replaces the changes. */
    private static final int MAX_KEY_COUNT = 1024;

    private final PlayerUpdate.Builder header = PlayerUpdate.newBuilder();
    private final Map<Integer, Slot> slotsByIndex = new LinkedHashMap<>();
    private final Map<String, DataEntry> entriesByKey = new LinkedHashMap<>();
    private final Set<Long> unsavedNumbers = new LinkedHashSet<>();

    /** Adds the updates of an encoded {@link ServerFrame}. None may be a snapshot. */
    void addUpdates(byte[] frame) {
        try {
            for (PlayerUpdate update : ServerFrame.parseFrom(frame).getPlayerUpdatesList()) {
                header.setVersion(update.getVersion())
                        .setSlotCount(update.getSlotCount())
                        .setLastSequenceNumber(update.getLastSequenceNumber());
                update.getSlotsList().forEach(slot -> slotsByIndex.put(slot.getIndex(), slot));
                update.getDataList().forEach(entry -> entriesByKey.put(entry.getKey(), entry));
                unsavedNumbers.addAll(update.getUnsavedSequenceNumbersList());
            }
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean isFull() {
        return entriesByKey.size() > MAX_KEY_COUNT;
    }

    void writeUpdate(FrameBuilder frame) {
        frame.append(ServerFrame.newBuilder()
                .addPlayerUpdates(header.addAllSlots(slotsByIndex.values())
                        .addAllData(entriesByKey.values())
                        .addAllUnsavedSequenceNumbers(unsavedNumbers))
                .build());
    }
}
