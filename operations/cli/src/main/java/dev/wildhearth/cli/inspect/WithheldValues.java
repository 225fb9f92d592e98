package dev.wildhearth.cli.inspect;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.AuditScan;
import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.world.EntityMutations;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.NamedResource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.RuleValue;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.Location;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds an erased player's data in the entries of other authors: the values that this player wrote, which others' edits and
 * undos repeat, and all earlier values of the keys and records that an erase rule cleared.
 */
final class WithheldValues implements AuditScan.Listener {
    private static final int NO_BLOCK_INDEX = -1;

    /** For an entity's data, {@code resourceId} is the entity, because each crossing repeats its values in another chunk. */
    private record DataKey(ResourceId resourceId, int blockIndex, String name) {}

    private record DataValue(DataKey key, ByteBuffer bytes) {}

    /** Converts the mutations and inverses of {@code delta}. One edit can give an entity's key to several entities in turn. */
    private record ValueReader(ResourceDelta delta, Map<Integer, Set<Long>> entityIdsByKey) {
        static ValueReader of(ResourceDelta delta) {
            return new ValueReader(
                    delta,
                    streamWithInverses(delta)
                            .filter(mutation -> EntityMutations.findEntityId(mutation) != EntityMutations.NO_ID)
                            .collect(Collectors.groupingBy(
                                    EntityMutations::findEntityKey,
                                    Collectors.mapping(EntityMutations::findEntityId, Collectors.toSet()))));
        }

        Stream<DataValue> streamValues(Mutation mutation) {
            return mutation instanceof Mutation.Reversible write
                    ? RuleValue.findIn(write).stream().flatMap(value -> streamValues(write, value))
                    : Stream.empty();
        }

        private Stream<DataValue> streamValues(Mutation.Reversible write, RuleValue value) {
            if (write instanceof Mutation.SetEntityData set) {
                return entityIdsByKey.getOrDefault(set.entityKey(), Set.of()).stream()
                        .map(id -> createValue(ResourceId.ofEntity(id), NO_BLOCK_INDEX, value));
            }
            int blockIndex = write instanceof Mutation.SetCustomData
                    ? NO_BLOCK_INDEX
                    : Location.of(delta.resourceId(), write).blockIndex();
            return Stream.of(createValue(delta.resourceId(), blockIndex, value));
        }
    }

    private final ErasedPlayers erasedPlayers;

    /** The values of the entries to be shown. Only these are kept, which bounds the memory. */
    private final Set<DataValue> shownValues = new HashSet<>();

    private final Set<DataValue> writtenValues = new HashSet<>();

    /** The log position of the last erasure that wrote a key. */
    private final Map<DataKey, Long> erasurePositions = new HashMap<>();

    /** The values are complete once {@link #onRecord} has received the trail of the resources of {@code shownDeltas}. */
    WithheldValues(ErasedPlayers erasedPlayers, List<ResourceDelta> shownDeltas) {
        this.erasedPlayers = erasedPlayers;
        if (!erasedPlayers.playerIds().isEmpty()) {
            for (ResourceDelta delta : shownDeltas) {
                streamWithInverses(delta)
                        .flatMap(ValueReader.of(delta)::streamValues)
                        .forEach(shownValues::add);
            }
        }
    }

    /** If a player was erased, it reads the whole trail of those resources and entities of {@code shownDeltas} whose data changed. */
    static WithheldValues findValues(
            AdminSession session, ErasedPlayers erasedPlayers, List<ResourceDelta> shownDeltas) {
        var values = new WithheldValues(erasedPlayers, shownDeltas);
        Set<ResourceId> resourceIds = values.shownValues.stream()
                .map(value -> value.key().resourceId())
                .collect(Collectors.toSet());
        if (!resourceIds.isEmpty()) {
            var _ = session.getStoreClient()
                    .scanAuditTrail(
                            AuditQuery.ofPositions(0, session.fetchLogStatus().position())
                                    .withFilter(DeltaFilter.ALL.withResources(resourceIds)),
                            values)
                    .join();
        }
        return values;
    }

    /** Returns the test for the mutations and inverses of {@code delta}, which was saved at {@code position}. */
    Predicate<Mutation> createFilter(ResourceDelta delta, long position) {
        if (erasedPlayers.playerIds().isEmpty()) {
            return _ -> false;
        }
        var reader = ValueReader.of(delta);
        return mutation -> reader.streamValues(mutation).anyMatch(value -> isWithheld(value, position));
    }

    @Override
    public void onRecord(int partition, AuditRecord record) {
        for (ResourceDelta delta : record.decodeDeltas()) {
            if (erasedPlayers.hidesDelta(delta)) {
                delta.mutations().stream()
                        .flatMap(ValueReader.of(delta)::streamValues)
                        .forEach(value -> addWrite(delta, record.position(), value));
            }
        }
    }

    private boolean isWithheld(DataValue value, long position) {
        ResourceId resourceId = value.key().resourceId();
        return (value.bytes().hasRemaining() && writtenValues.contains(value))
                || isErasedSince(value.key(), position)
                || isErasedSince(new DataKey(resourceId, NO_BLOCK_INDEX, NamedResource.NAME_KEY), position)
                // An undo's journal has the locations of the edits that it reverted.
                || resourceId.equals(JournalEntry.RESOURCE_ID);
    }

    private boolean isErasedSince(DataKey key, long position) {
        return position <= erasurePositions.getOrDefault(key, -1L);
    }

    private void addWrite(ResourceDelta delta, long position, DataValue value) {
        if (delta.cause().isErasure()) {
            erasurePositions.merge(value.key(), position, Math::max);
        } else if (shownValues.contains(value)) {
            writtenValues.add(value);
        }
    }

    private static Stream<Mutation> streamWithInverses(ResourceDelta delta) {
        return Stream.concat(delta.mutations().stream(), delta.decodeInverses().stream());
    }

    private static DataValue createValue(ResourceId resourceId, int blockIndex, RuleValue value) {
        return new DataValue(new DataKey(resourceId, blockIndex, value.key()), ByteBuffer.wrap(value.bytes()));
    }
}
