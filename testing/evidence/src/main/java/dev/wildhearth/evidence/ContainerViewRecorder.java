package dev.wildhearth.evidence;

import dev.wildhearth.checker.format.Digests;
import dev.wildhearth.checker.format.HistoryRecord;
import dev.wildhearth.checker.format.Location;
import dev.wildhearth.protocol.DataEntry;
import dev.wildhearth.protocol.Slot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Records one viewer's copy of a container, or of its own inventory and data, as one digest per version. */
final class ContainerViewRecorder {
    private static final int VIEWS_PER_RECORD = 32;

    private final HistoryRecorder history;
    private final long playerId;
    private final Location location;
    private final IntArrayList slotDigests = new IntArrayList(0);
    private final Map<String, Integer> dataDigests = new HashMap<>();
    /** The sum of {@link #slotDigests} and {@link #dataDigests}. */
    private int digest;
    /** Negative until the first update. */
    private long version = -1;

    private boolean isOpen;

    private final LongArrayList bufferedIncreases = new LongArrayList(0);
    private long bufferedVersion;
    private int bufferedDigestSum;

    ContainerViewRecorder(HistoryRecorder history, long playerId, Location location) {
        this.history = history;
        this.playerId = playerId;
        this.location = location;
    }

    void setOpen(boolean isNowOpen) {
        isOpen = isNowOpen;
    }

    void recordUpdate(long newVersion, boolean isSnapshot, List<Slot> slots, List<DataEntry> data) {
        if (newVersion < version) {
            history.appendRecord(
                    new HistoryRecord.VersionDecrease(playerId, location.resourceId(), version, newVersion));
        }
        version = newVersion;
        if (isSnapshot) {
            slotDigests.clear();
            dataDigests.clear();
            digest = 0;
        }
        slots.forEach(this::applySlot);
        data.forEach(this::applyDataEntry);
        long locationHash = Digests.combineHash(~location.resourceId(), location.index());
        if (history.claimObservation(Digests.combineHash(Digests.combineHash(locationHash, version), digest))) {
            bufferedIncreases.add(version - bufferedVersion);
            bufferedVersion = version;
            bufferedDigestSum += (int) Digests.combineHash(version, digest);
            if (bufferedIncreases.size() == VIEWS_PER_RECORD) {
                flushViews();
            }
        }
    }

    void recordFinalView() {
        if (isOpen) {
            history.appendRecord(new HistoryRecord.FinalContainerView(
                    playerId,
                    location.resourceId(),
                    location.index(),
                    version < 0 ? Optional.empty() : Optional.of(version)));
        }
    }

    void flushViews() {
        if (!bufferedIncreases.isEmpty()) {
            history.appendRecord(new HistoryRecord.ContainerViews(
                    location.resourceId(), location.index(), bufferedIncreases.toLongArray(), bufferedDigestSum));
            bufferedIncreases.clear();
            bufferedVersion = 0;
            bufferedDigestSum = 0;
        }
    }

    private void applySlot(Slot slot) {
        var items = slot.getItems();
        int slotDigest = Digests.digestSlot(slot.getIndex(), items.getType(), items.getCount(), items.getUniqueId());
        while (slotDigests.size() <= slot.getIndex()) {
            slotDigests.add(0);
        }
        digest += slotDigest - slotDigests.set(slot.getIndex(), slotDigest);
    }

    private void applyDataEntry(DataEntry entry) {
        int entryDigest =
                Digests.digestDataEntry(entry.getKey(), entry.getValue().toByteArray());
        digest += entryDigest - Objects.requireNonNullElse(dataDigests.put(entry.getKey(), entryDigest), 0);
    }
}
