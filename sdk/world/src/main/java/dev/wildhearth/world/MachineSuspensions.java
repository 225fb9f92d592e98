package dev.wildhearth.world;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.undo.JournalEntry;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The bans that suspend machines, as one list that workers can read without leasing each owner's record. An entry
 * commits together with its {@link Ban}.
 */
public record MachineSuspensions(Map<Long, Long> endWorldMillisByOwner) {
    /** The record that belongs to no player. */
    public static final ResourceId RESOURCE_ID = JournalEntry.RESOURCE_ID;

    public static final int MAX_OWNER_COUNT = 2000;

    private static final String DATA_KEY = Ban.KEY_PREFIX + "machines/v1";
    private static final Codec<StoredList> CODEC = Codecs.derive(StoredList.class);

    record Entry(long ownerId, long endWorldMillis) {}

    record StoredList(List<Entry> entries) {}

    public static MachineSuspensions readFrom(Resource resource) {
        byte[] value = resource.getCustomValue(DATA_KEY);
        List<Entry> entries =
                value.length == 0 ? List.of() : CODEC.decode(value).entries();
        return new MachineSuspensions(
                entries.stream().collect(Collectors.toMap(Entry::ownerId, Entry::endWorldMillis)));
    }

    public boolean isSuspended(long ownerId, long worldMillis) {
        return !endWorldMillisByOwner.isEmpty() && worldMillis < endWorldMillisByOwner.getOrDefault(ownerId, 0L);
    }

    /** Replaces the entry of {@code ownerId}, and drops those that have ended by {@code nowWorldMillis}. */
    public MachineSuspensions withEnd(long ownerId, long endWorldMillis, long nowWorldMillis) {
        var ends = new TreeMap<>(endWorldMillisByOwner);
        ends.put(ownerId, endWorldMillis);
        ends.values().removeIf(end -> end <= nowWorldMillis);
        return new MachineSuspensions(ends);
    }

    public Mutation toMutation() {
        List<Entry> entries = endWorldMillisByOwner.entrySet().stream()
                .map(entry -> new Entry(entry.getKey(), entry.getValue()))
                .toList();
        return new Mutation.SetCustomData(
                DATA_KEY, entries.isEmpty() ? new byte[0] : CODEC.encode(new StoredList(entries)));
    }
}
