package dev.wildhearth.world;

import dev.wildhearth.world.undo.JournalEntry;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;

/**
 * The ids of all erased players. They are stored in pages, which are records without a name and so invisible to rules. The
 * record of player 0 counts the entries. An entry commits together with the player's tombstone.
 */
public record ErasedPlayers(Set<Long> playerIds) {
    /** The first cluster version that can store an erasure. */
    public static final int CLUSTER_VERSION = 2;

    public static final ErasedPlayers NONE = new ErasedPlayers(Set.of());

    /** The record that has the number of entries. */
    public static final ResourceId COUNTER_ID = JournalEntry.RESOURCE_ID;

    private static final int PAGE_ENTRY_COUNT = 4096;
    private static final String COUNT_KEY = Ban.KEY_PREFIX + "erased_count";
    private static final String ENTRY_KEY_PREFIX = Ban.KEY_PREFIX + "erased_id/";

    /** {@code counter} is the record {@link #COUNTER_ID}. {@code pageReader} must return copies that are no older. */
    public static ErasedPlayers readFrom(Resource counter, Function<ResourceId, Resource> pageReader) {
        var playerIds = new HashSet<Long>();
        for (long entryIndex = 0; entryIndex < readCount(counter); entryIndex += PAGE_ENTRY_COUNT) {
            pageReader
                    .apply(getPageId(entryIndex))
                    .listCustomKeys(ENTRY_KEY_PREFIX)
                    .forEach(key -> playerIds.add(Long.parseLong(key.substring(ENTRY_KEY_PREFIX.length()))));
        }
        return new ErasedPlayers(playerIds);
    }

    /** Returns the page that takes the next entry. */
    public static ResourceId getOpenPageId(Resource counter) {
        return getPageId(readCount(counter));
    }

    /** Returns the change of {@code counter} for one further entry. */
    public static Mutation.SetCustomData createIncrement(Resource counter) {
        return new Mutation.SetCustomData(
                COUNT_KEY,
                ByteBuffer.allocate(Long.BYTES).putLong(readCount(counter) + 1).array());
    }

    public static Mutation.SetCustomData createEntry(long playerId) {
        return new Mutation.SetCustomData(ENTRY_KEY_PREFIX + playerId, new byte[1]);
    }

    public boolean containsRecord(ResourceId resourceId) {
        return resourceId.isPlayer() && playerIds.contains(resourceId.getPlayerId());
    }

    /** Returns whether {@code delta} changed an erased player's record, or is by that player or the player's machine. */
    public boolean hidesDelta(ResourceDelta delta) {
        return containsRecord(delta.resourceId())
                || playerIds.contains(delta.cause().getAuthorId());
    }

    private static long readCount(Resource counter) {
        byte[] value = counter.getCustomValue(COUNT_KEY);
        return value.length == 0 ? 0 : ByteBuffer.wrap(value).getLong();
    }

    private static ResourceId getPageId(long entryIndex) {
        return ResourceId.ofRecord("wildhearth/erased/" + entryIndex / PAGE_ENTRY_COUNT);
    }
}
