package dev.wildhearth.checker;

import com.google.protobuf.ByteString;
import dev.wildhearth.checker.format.Location;
import dev.wildhearth.checker.format.Write;
import dev.wildhearth.checker.format.Write.ContainerWrite;
import dev.wildhearth.checker.format.Write.DataWrite;
import dev.wildhearth.checker.format.Write.MachineWrite;
import dev.wildhearth.checker.format.Write.OwnerWrite;
import dev.wildhearth.checker.format.Write.SlotWrite;
import dev.wildhearth.codec.ByteReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The containers, machines and custom data of one resource. */
final class ResourceContents {
    private final long resourceId;
    /** The occupied slots by container index and slot index. */
    private final Int2ObjectMap<Int2ObjectMap<SlotWrite>> containers = new Int2ObjectOpenHashMap<>(0);

    private final Int2ObjectMap<MachineDefinition> machines = new Int2ObjectOpenHashMap<>(0);
    private final Map<Integer, Long> ownerIds = new HashMap<>();
    private final Map<Integer, Long> conveyorOwnerIds = new HashMap<>();
    private final Map<String, ByteString> data = new HashMap<>();
    private final Map<Integer, Long> entityIds = new HashMap<>();

    ResourceContents(long resourceId) {
        this.resourceId = resourceId;
    }

    /** Returns the contents that {@code writes} build. Writes of blocks and outcomes are ignored. */
    static ResourceContents ofWrites(long resourceId, List<Write> writes) {
        var contents = new ResourceContents(resourceId);
        for (Write write : writes) {
            switch (write) {
                case ContainerWrite container -> contents.replaceContainer(container);
                case OwnerWrite owner -> contents.setOwner(owner);
                case SlotWrite slot -> contents.replaceSlot(slot);
                case MachineWrite machine -> contents.setMachine(machine);
                case DataWrite entry -> contents.replaceData(entry);
                case Write.EntityWrite entity -> contents.replaceEntity(entity);
                default -> {}
            }
        }
        return contents;
    }

    boolean hasContainer(int index) {
        return containers.containsKey(index);
    }

    /** Returns 0 for a shared or absent container. */
    long getOwnerId(int index) {
        return ownerIds.getOrDefault(index, 0L);
    }

    /** Returns 0 if there is no conveyor. */
    long getConveyorOwnerId(int index) {
        return conveyorOwnerIds.getOrDefault(index, 0L);
    }

    void setOwner(OwnerWrite write) {
        ownerIds.put(write.index(), write.ownerId());
    }

    Optional<MachineDefinition> findMachine(int index) {
        return Optional.ofNullable(machines.get(index));
    }

    /** Creates, keeps or removes a container, and returns the slots that a removal discards. */
    Collection<SlotWrite> replaceContainer(ContainerWrite write) {
        Int2ObjectMap<SlotWrite> slots = getOrCreateSlots(write.index());
        if (write.exists()) {
            return List.of();
        }
        containers.remove(write.index());
        ownerIds.remove(write.index());
        return slots.values();
    }

    /** Sets a slot and returns its previous contents, unless it was empty. */
    @Nullable
    SlotWrite replaceSlot(SlotWrite write) {
        Int2ObjectMap<SlotWrite> slots = getOrCreateSlots(write.index());
        return write.count() == 0 ? slots.remove(write.slotIndex()) : slots.put(write.slotIndex(), write);
    }

    /** Sets or removes a machine, and returns the new one. */
    Optional<MachineDefinition> setMachine(MachineWrite write) {
        if (write.ruleId() == MachineDefinition.CONVEYOR_RULE_ID) {
            conveyorOwnerIds.put(write.index(), new ByteReader(write.configuration()).readLong());
        } else {
            conveyorOwnerIds.remove(write.index());
        }
        if (write.ruleId() == 0) {
            machines.remove(write.index());
            return Optional.empty();
        }
        var machine = MachineDefinition.decodeConfiguration(
                new Location(resourceId, write.index()), write.ruleId(), write.configuration());
        machines.put(write.index(), machine);
        return Optional.of(machine);
    }

    /** Sets or removes an entry, and returns its previous value. */
    byte[] replaceData(DataWrite write) {
        ByteString previousValue = write.value().length == 0
                ? data.remove(write.key())
                : data.put(write.key(), ByteString.copyFrom(write.value()));
        return previousValue == null ? new byte[0] : previousValue.toByteArray();
    }

    /** Returns 0 if there is no entity at {@code index}. */
    long getEntityId(int index) {
        return entityIds.getOrDefault(index, 0L);
    }

    /** Sets or removes an entity, and returns the previous id at its index, or 0. */
    long replaceEntity(Write.EntityWrite write) {
        long previousId = getEntityId(write.index());
        entityIds.compute(write.index(), (_, _) -> write.entityId() == 0 ? null : write.entityId());
        return previousId;
    }

    /** Returns whether an entity's {@code index} has a container or data, but no entity. */
    boolean hasOrphanedContents(int index) {
        if (index < Write.EntityWrite.FIRST_INDEX || entityIds.containsKey(index)) {
            return false;
        }
        String prefix = Write.EntityWrite.formatKeyPrefix(index);
        return hasContainer(index) || data.keySet().stream().anyMatch(key -> key.startsWith(prefix));
    }

    /** Describes the first entry in which {@code actual} differs from these contents. */
    Optional<String> findDifference(ResourceContents actual) {
        return findMapDifference("container", containers, actual.containers)
                .or(() -> findMapDifference("ownerOfContainer", ownerIds, actual.ownerIds))
                .or(() -> findMapDifference("machine", machines, actual.machines))
                .or(() -> findMapDifference("entity", entityIds, actual.entityIds))
                .or(() -> findMapDifference("dataKey", data, actual.data));
    }

    private Int2ObjectMap<SlotWrite> getOrCreateSlots(int index) {
        return containers.computeIfAbsent(index, (int _) -> new Int2ObjectOpenHashMap<>(1));
    }

    private static <K> Optional<String> findMapDifference(String keyName, Map<K, ?> expected, Map<K, ?> actual) {
        return Stream.concat(expected.keySet().stream(), actual.keySet().stream())
                .filter(key -> !Objects.equals(expected.get(key), actual.get(key)))
                .findFirst()
                .map(key -> "%s=%s expected=%s actual=%s".formatted(keyName, key, expected.get(key), actual.get(key)));
    }
}
