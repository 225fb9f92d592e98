package dev.wildhearth.undo;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.NamedResource;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.PauseScope;
import dev.wildhearth.world.undo.UndoKeys;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The edits to revert: each one that has a delta which matches {@code query}, with all of its other deltas. If the query
 * names players, one of them must be the edit's author.
 *
 * @param followsItems whether items that others have moved since are taken from their present holders
 * @param keptDataPrefixes custom data under these key prefixes is neither compared nor restored
 * @param lastPosition no later edit is selected, not even a machine's step
 * @param takesFromBuyers whether items are also followed through purchases. That recovers more, and is off because the buyer
 *     loses both items and price; turn it on if the buyers are accomplices. See {@code journal/bugs/undo-36.md}.
 */
public record UndoSelection(
        AuditQuery query,
        boolean followsItems,
        List<String> keptDataPrefixes,
        long lastPosition,
        boolean takesFromBuyers) {
    /** The engine's own data. Most of it, such as quota totals and teleports, is not a rule's state. */
    private static final String RESERVED_KEY_PREFIX = "wildhearth/";

    private UndoSelection(AuditQuery query, boolean followsItems) {
        this(query, followsItems, List.of(), Long.MAX_VALUE, false);
    }

    /** Selects the edits of {@code playerIds}, which must not be empty, and of their machines. */
    public static UndoSelection ofPlayers(List<Long> playerIds) {
        return ofAuthors(playerIds, List.of());
    }

    /** Selects the edits that have one of {@code playerIds} and one of {@code ruleIds}. At most one list may be empty. */
    public static UndoSelection ofAuthors(List<Long> playerIds, List<Integer> ruleIds) {
        if (playerIds.isEmpty() && ruleIds.isEmpty()) {
            throw new IllegalArgumentException("an undo needs a player or a rule");
        }
        if (ruleIds.contains(ResourceDelta.Cause.UNDO_RULE_ID)) {
            throw new IllegalArgumentException(
                    "an undo cannot be reverted: ruleId=" + ResourceDelta.Cause.UNDO_RULE_ID);
        }
        List<Long> validIds = playerIds.stream()
                .map(ResourceId::ofPlayer)
                .map(ResourceId::getPlayerId)
                .toList();
        return new UndoSelection(
                AuditQuery.ALL.withFilter(DeltaFilter.ALL.withPlayers(validIds).withRules(List.copyOf(ruleIds))), true);
    }

    /** Selects everyone's edits that changed {@code area}. */
    public static UndoSelection ofArea(ChunkRectangle area) {
        return new UndoSelection(AuditQuery.ALL.withRectangle(area), false);
    }

    /** Selects everyone's edits that changed the contents of {@code resourceId}. */
    public static UndoSelection ofResource(ResourceId resourceId) {
        return new UndoSelection(AuditQuery.ALL.withFilter(DeltaFilter.ALL.withResources(List.of(resourceId))), false);
    }

    /** A null {@code area} is the whole world. */
    public UndoSelection withArea(@Nullable ChunkRectangle area) {
        return withQuery(query.withFilter(query.filter().withRectangle(area)));
    }

    /** {@code startMillis} is inclusive and {@code endMillis} exclusive. */
    public UndoSelection withTimeRange(long startMillis, long endMillis) {
        if (startMillis >= endMillis) {
            throw new IllegalArgumentException("the time range is empty: start=%s end=%s"
                    .formatted(Instant.ofEpochMilli(startMillis), Instant.ofEpochMilli(endMillis)));
        }
        return withQuery(query.withTimeRange(startMillis, endMillis));
    }

    /** Excludes the edits up to and including the log position {@code afterPosition}. */
    public UndoSelection withAfterPosition(long afterPosition) {
        if (afterPosition < 0) {
            throw new IllegalArgumentException("position must be at least 0: position=" + afterPosition);
        }
        return withQuery(query.withPositions(afterPosition, Math.max(afterPosition, query.endPosition())));
    }

    /** Excludes the edits after the log position {@code endPosition}, except the steps of machines, which run until the undo. */
    public UndoSelection withEndPosition(long endPosition) {
        return withQuery(query.withPositions(query.afterPosition(), endPosition));
    }

    /** Excludes all edits after the log position {@code lastPosition}. */
    public UndoSelection withLastPosition(long lastPosition) {
        if (lastPosition <= query.afterPosition()) {
            throw new IllegalArgumentException("the position range is empty: afterPosition=%d lastPosition=%d"
                    .formatted(query.afterPosition(), lastPosition));
        }
        return new UndoSelection(query, followsItems, keptDataPrefixes, lastPosition, takesFromBuyers);
    }

    public UndoSelection withFollowsItems(boolean newFollowsItems) {
        return new UndoSelection(query, newFollowsItems, keptDataPrefixes, lastPosition, takesFromBuyers);
    }

    public UndoSelection withTakesFromBuyers(boolean newTakesFromBuyers) {
        return new UndoSelection(query, followsItems, keptDataPrefixes, lastPosition, newTakesFromBuyers);
    }

    public UndoSelection withKeptDataPrefixes(List<String> prefixes) {
        return new UndoSelection(query, followsItems, List.copyOf(prefixes), lastPosition, takesFromBuyers);
    }

    /** The report would show where an erased player has been. */
    void requireUnerasedPlayers(ErasedPlayers erasedPlayers) {
        Stream.concat(
                        getPlayerIds().stream().map(ResourceId::ofPlayer),
                        Arrays.stream(query.filter().resourceIds()).mapToObj(ResourceId::new))
                .filter(erasedPlayers::containsRecord)
                .findFirst()
                .ifPresent(id -> {
                    throw new UndoException(
                            "an erased player cannot be selected; select an area or a rule instead: player_id="
                                    + id.getPlayerId());
                });
    }

    List<Long> getPlayerIds() {
        return query.filter().playerIds();
    }

    /** Returns the scope of {@code edits}, which this selection includes. It has no times, because an age is another time in each command. */
    PauseScope createPauseScope(Collection<RecordedEdit> edits) {
        DeltaFilter filter = query.filter();
        String filterKey = List.of(
                        new TreeSet<>(filter.playerIds()),
                        new TreeSet<>(filter.ruleIds()),
                        Arrays.toString(filter.resourceIds()),
                        filter.rectangle())
                .toString();
        LongSummaryStatistics positions =
                edits.stream().mapToLong(edit -> edit.id().position()).summaryStatistics();
        long playerEditHash = edits.stream()
                .filter(edit -> !edit.getCause().isMachineStep())
                .mapToLong(edit -> computeHash(edit.id().toString()))
                .sum();
        return new PauseScope(computeHash(filterKey), playerEditHash, positions.getMin(), positions.getMax());
    }

    private static long computeHash(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).getMostSignificantBits();
    }

    /** Returns the machine that made {@code edit} if its owner is selected. It would otherwise repeat the step. */
    Optional<Location> findStoppedMachine(RecordedEdit edit) {
        return getPlayerIds().isEmpty() ? Optional.empty() : edit.findMachine();
    }

    /**
     * Returns whether {@code edit} is that of a login or logout rule, and this selection names no rule. Logins stay, and each
     * logout rule relies on what the login rules have done.
     */
    boolean keepsSessionEdit(RecordedEdit edit) {
        return query.filter().ruleIds().isEmpty()
                && edit.deltas().values().stream().anyMatch(UndoSelection::marksSessionEdit);
    }

    /** Returns whether {@code delta} is the change of the player's record in a login or logout rule's edit. */
    static boolean marksSessionEdit(ResourceDelta delta) {
        return delta.cause().isMachineStep()
                && delta.mutations().stream()
                        .anyMatch(mutation -> mutation instanceof Mutation.SetTravelOrigin
                                || (mutation instanceof Mutation.SetCustomData set
                                        && set.key().equals(PlayerRecord.SESSION_KEY)));
    }

    boolean revertsMutation(Mutation mutation) {
        if (mutation instanceof Mutation.SetBlockData set) {
            return !set.key().startsWith(UndoKeys.PREFIX);
        }
        if (mutation instanceof Mutation.SetCustomData set) {
            return revertsData(set.key());
        }
        return mutation instanceof Mutation.Reversible && !(mutation instanceof Mutation.SetBlockUpdate);
    }

    private boolean revertsData(String key) {
        if (key.startsWith(RESERVED_KEY_PREFIX)) {
            return key.startsWith(NamedResource.KEY_PREFIX)
                    || key.startsWith(UndoKeys.MACHINE_CHARGE_PREFIX)
                    || key.equals(PlayerRecord.PUBLIC_STATE_KEY);
        }
        return keptDataPrefixes.stream().noneMatch(key::startsWith);
    }

    private UndoSelection withQuery(AuditQuery newQuery) {
        return new UndoSelection(newQuery, followsItems, keptDataPrefixes, lastPosition, takesFromBuyers);
    }
}
