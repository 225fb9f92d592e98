package dev.wildhearth.cli.inspect;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.AuditScan;
import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.NamedResource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.JournalEntry;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds an erased player's data in the entries of other authors: the values that this player wrote, which others' edits and
 * undos repeat, and all earlier values of the keys and records that an erase rule cleared.
 */
final class WithheldValues implements AuditScan.Listener {
    /** {@code blockIndex} is also an entity's key, and -1 for custom data. */
    private record DataKey(ResourceId resourceId, int blockIndex, String name) {}

    private record DataValue(DataKey key, ByteBuffer bytes) {}

    private final ErasedPlayers erasedPlayers;

    /** The values of the entries to be shown. Only these are kept, which bounds the memory. */
    private final Set<DataValue> shownValues = new HashSet<>();

    private final Set<DataValue> writtenValues = new HashSet<>();

    /** The resource's version after the last erasure that wrote a key. */
    private final Map<DataKey, Long> erasureVersions = new HashMap<>();

    private WithheldValues(ErasedPlayers erasedPlayers) {
        this.erasedPlayers = erasedPlayers;
    }

    /** If a player was erased, it reads the whole trail of those resources of {@code shownDeltas} whose data changed. */
    static WithheldValues findValues(
            AdminSession session, ErasedPlayers erasedPlayers, List<ResourceDelta> shownDeltas) {
        var values = new WithheldValues(erasedPlayers);
        if (!erasedPlayers.playerIds().isEmpty()) {
            for (ResourceDelta delta : shownDeltas) {
                Stream.concat(delta.mutations().stream(), delta.decodeInverses().stream())
                        .forEach(mutation -> toValue(delta, mutation).ifPresent(values.shownValues::add));
            }
        }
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

    /** {@code mutation} is one of {@code delta}, or an inverse. */
    boolean withholdsValue(ResourceDelta delta, Mutation mutation) {
        return toValue(delta, mutation)
                .filter(value -> (value.bytes().hasRemaining() && writtenValues.contains(value))
                        || delta.version() < erasureVersions.getOrDefault(value.key(), 0L)
                        || delta.version()
                                < erasureVersions.getOrDefault(
                                        new DataKey(delta.resourceId(), -1, NamedResource.NAME_KEY), 0L)
                        // An undo's journal has the locations of the edits that it reverted.
                        || (delta.resourceId().equals(JournalEntry.RESOURCE_ID)
                                && !erasedPlayers.playerIds().isEmpty()))
                .isPresent();
    }

    @Override
    public void onRecord(int partition, AuditRecord record) {
        for (ResourceDelta delta : record.decodeDeltas()) {
            if (erasedPlayers.hidesDelta(delta)) {
                delta.mutations()
                        .forEach(mutation -> toValue(delta, mutation).ifPresent(value -> addWrite(delta, value)));
            }
        }
    }

    private void addWrite(ResourceDelta delta, DataValue value) {
        if (delta.cause().isErasure()) {
            erasureVersions.put(value.key(), delta.version());
        } else if (shownValues.contains(value)) {
            writtenValues.add(value);
        }
    }

    private static Optional<DataValue> toValue(ResourceDelta delta, Mutation mutation) {
        return switch (mutation) {
            case Mutation.SetCustomData set -> createValue(delta, -1, set.key(), set.value());
            case Mutation.SetBlockData set -> createValue(delta, set.blockIndex(), set.key(), set.value());
            case Mutation.SetEntityData set -> createValue(delta, set.entityKey(), set.key(), set.value());
            default -> Optional.empty();
        };
    }

    private static Optional<DataValue> createValue(ResourceDelta delta, int blockIndex, String name, byte[] bytes) {
        return Optional.of(new DataValue(new DataKey(delta.resourceId(), blockIndex, name), ByteBuffer.wrap(bytes)));
    }
}
