package dev.wildhearth.gateway.presence;

import dev.wildhearth.runtime.NodeId;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Players' locations by id and by area. Viewers read them through a player's <em>slot</em>, an index into flat arrays
 * that stay in the processor's cache. A slot is reused after its player is removed.
 */
final class LocationIndex {
    /** The id in an unused slot. */
    static final long NO_PLAYER = 0;

    private static final IntArrayList NO_SLOTS = new IntArrayList();

    private static final class Entry {
        final int slot;
        long epoch;
        long areaCode;
        NodeId gatewayId;

        Entry(int slot, NodeId gatewayId) {
            this.slot = slot;
            this.gatewayId = gatewayId;
        }
    }

    /** By slot, while one viewer selects its players: the index in that viewer's previous selection, or -1. */
    final IntArrayList shownIndexes = new IntArrayList();

    /** Scratch space of the viewer that is selecting its players, like the next field. */
    final LongArrayList candidates = new LongArrayList();

    final LongArrayList previousRows = new LongArrayList();

    private final Long2ObjectMap<Entry> entriesById = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<IntArrayList> slotsByArea = new Long2ObjectOpenHashMap<>();

    /** For each slot, a player id and a {@link PackedPosition}. */
    private final LongArrayList slotValues = new LongArrayList();

    private final IntArrayList unusedSlots = new IntArrayList();

    /** For each slot, an encoded {@code Appearance}, and a version that is 0 until the slot first has one. */
    private final List<byte[]> appearances = new ArrayList<>();

    private final IntArrayList appearanceVersions = new IntArrayList();

    byte[] getAppearance(int slot) {
        return appearances.get(slot);
    }

    int getAppearanceVersion(int slot) {
        return appearanceVersions.getInt(slot);
    }

    int getPlayerCount() {
        return entriesById.size();
    }

    long getPlayerId(int slot) {
        return slotValues.getLong(2 * slot);
    }

    long getPackedPosition(int slot) {
        return slotValues.getLong(2 * slot + 1);
    }

    /** Returns the area of a player, or -1 if the index does not have that player. */
    long findAreaCode(long playerId) {
        Entry entry = entriesById.get(playerId);
        return entry == null ? -1 : entry.areaCode;
    }

    @Nullable
    PlayerLocation findLocation(long playerId) {
        Entry entry = entriesById.get(playerId);
        return entry == null ? null : getLocation(entry.slot);
    }

    /** Returns the areas that have players. */
    long[] listAreaCodes() {
        return slotsByArea.keySet().toLongArray();
    }

    /** The caller must not modify the result. */
    IntArrayList getSlotsInArea(long areaCode) {
        return slotsByArea.getOrDefault(areaCode, NO_SLOTS);
    }

    PlayerLocation getLocation(int slot) {
        long playerId = getPlayerId(slot);
        return new PlayerLocation(
                playerId,
                entriesById.get(playerId).epoch,
                PackedPosition.unpackPosition(getPackedPosition(slot)),
                getAppearance(slot));
    }

    Stream<PlayerLocation> streamLocations() {
        return entriesById.values().stream().map(entry -> getLocation(entry.slot));
    }

    /** Records {@code location}, unless the index has the player from a later login. */
    void putLocation(PlayerLocation location, NodeId gatewayId) {
        Entry entry = entriesById.get(location.playerId());
        long areaCode = location.computeAreaCode();
        if (entry == null) {
            entry = new Entry(allocateSlot(), gatewayId);
            entriesById.put(location.playerId(), entry);
            slotValues.set(2 * entry.slot, location.playerId());
            addToArea(entry, areaCode);
        } else if (location.epoch() < entry.epoch) {
            return;
        } else if (areaCode != entry.areaCode) {
            removeFromArea(entry);
            addToArea(entry, areaCode);
        }
        if (!Arrays.equals(appearances.set(entry.slot, location.appearance()), location.appearance())) {
            appearanceVersions.set(entry.slot, getAppearanceVersion(entry.slot) + 1);
        }
        entry.epoch = location.epoch();
        entry.gatewayId = gatewayId;
        slotValues.set(2 * entry.slot + 1, PackedPosition.packPosition(location.position()));
    }

    /** Removes a player, unless another gateway than {@code gatewayId} has reported the player since. */
    void removePlayer(long playerId, NodeId gatewayId) {
        Entry entry = entriesById.get(playerId);
        if (entry != null && entry.gatewayId.equals(gatewayId)) {
            entriesById.remove(playerId);
            removeFromArea(entry);
            slotValues.set(2 * entry.slot, NO_PLAYER);
            appearances.set(entry.slot, PlayerLocation.NO_APPEARANCE);
            // A viewer may miss the removal, if the same player returns to this slot.
            appearanceVersions.set(
                    entry.slot, getAppearanceVersion(entry.slot) == 0 ? 0 : getAppearanceVersion(entry.slot) + 1);
            unusedSlots.add(entry.slot);
        }
    }

    void removeGateway(NodeId gatewayId) {
        for (long playerId : entriesById.keySet().toLongArray()) {
            removePlayer(playerId, gatewayId);
        }
    }

    private int allocateSlot() {
        if (!unusedSlots.isEmpty()) {
            return unusedSlots.popInt();
        }
        slotValues.add(NO_PLAYER);
        slotValues.add(0);
        appearances.add(PlayerLocation.NO_APPEARANCE);
        appearanceVersions.add(0);
        shownIndexes.add(-1);
        return shownIndexes.size() - 1;
    }

    private void addToArea(Entry entry, long areaCode) {
        entry.areaCode = areaCode;
        slotsByArea.computeIfAbsent(areaCode, (long _) -> new IntArrayList(4)).add(entry.slot);
    }

    private void removeFromArea(Entry entry) {
        IntArrayList slots = slotsByArea.get(entry.areaCode);
        slots.rem(entry.slot);
        if (slots.isEmpty()) {
            slotsByArea.remove(entry.areaCode);
        }
    }
}
