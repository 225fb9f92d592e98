package dev.wildhearth.cli.inspect;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.NamedResource;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The saved contents of a chunk, named record or player record. */
record ResourceReport(
        String resource,
        int partition,
        long version,
        @JsonUnwrapped Details details,
        List<ContainerReport> containers,
        SortedMap<String, byte[]> customData) {
    sealed interface Details {}

    record ChunkDetails(
            long blockVersion,
            List<MachineReport> machines,
            List<BlockDataReport> blockData,
            int pendingUpdateCount,
            List<EntityReport> entities)
            implements Details {}

    /** {@code location} is also that of the entity's container, and names the entity in the audit trail. */
    record EntityReport(
            String location,
            long entityId,
            int entityType,
            long ownerId,
            String start,
            String end,
            long endTick,
            SortedMap<String, byte[]> data) {}

    record BlockDataReport(String location, String key, byte[] value) {}

    record PlayerDetails(@Nullable String location, long loginCount, long lastSequenceNumber, boolean isErased)
            implements Details {}

    /** {@code name} is null if the record does not exist. */
    record RecordDetails(@Nullable String name) implements Details {}

    record MachineReport(String location, int ruleId, String label, Machine.Schedule schedule) {}

    /** {@code slots} holds the non-empty slots by index. */
    record ContainerReport(String location, @JsonUnwrapped ContainerSpec spec, SortedMap<Integer, SlotReport> slots) {}

    record SlotReport(int itemType, int count, long uniqueId) {}

    static ResourceReport of(Resource resource, WorldSettings world) {
        ResourceId id = resource.getId();
        var containerNames = new HashMap<Integer, String>();
        if (resource instanceof NamedResource named) {
            named.listContainerNames()
                    .forEach(name ->
                            containerNames.put(named.findContainerKey(name).orElseThrow(), name));
        }
        var containers = new ArrayList<ContainerReport>();
        resource.getContainers()
                .forEach((key, container) -> containers.add(new ContainerReport(
                        containerNames.getOrDefault(key, formatLocation(id, key)),
                        container.getSpec(),
                        describeSlots(container))));
        Details details = switch (resource) {
            case NamedResource named -> new RecordDetails(named.findName().orElse(null));
            case Chunk chunk ->
                new ChunkDetails(
                        chunk.getBlockVersion(),
                        describeMachines(chunk),
                        describeBlockData(chunk),
                        chunk.getBlockUpdates().size(),
                        describeEntities(chunk));
            case PlayerRecord player ->
                new PlayerDetails(
                        player.getPosition().map(BlockPosition::toString).orElse(null),
                        player.hasLoggedIn() ? player.getEpoch() : 0,
                        player.getLastSequenceNumber(),
                        player.isErased());
        };
        return new ResourceReport(
                id.toString(),
                world.getPartition(id),
                resource.getVersion(),
                details,
                containers,
                resource.getCustomData());
    }

    static String formatLocation(ResourceId id, int blockIndex) {
        if (id.isNamedRecord()) {
            return "container(" + blockIndex + ")";
        }
        if (EntityTable.isEntityKey(blockIndex)) {
            return "entity_key(" + blockIndex + ")";
        }
        return id.isChunk() ? BlockPosition.ofBlockIndex(id, blockIndex).toString() : "inventory";
    }

    private static List<BlockDataReport> describeBlockData(Chunk chunk) {
        return chunk.getBlockData().listEntries("").stream()
                .map(entry -> new BlockDataReport(
                        formatLocation(chunk.getId(), entry.blockIndex()), entry.key(), entry.value()))
                .toList();
    }

    private static List<EntityReport> describeEntities(Chunk chunk) {
        EntityTable table = chunk.getEntities();
        var entities = new ArrayList<EntityReport>();
        table.asMap().forEach((key, entity) -> {
            var data = new TreeMap<String, byte[]>();
            table.listDataKeys(key, "").forEach(dataKey -> data.put(dataKey, table.getValue(key, dataKey)));
            Motion motion = entity.motion();
            entities.add(new EntityReport(
                    formatLocation(chunk.getId(), key),
                    entity.id(),
                    entity.type(),
                    entity.ownerId(),
                    motion.start().toString(),
                    motion.computeEnd().toString(),
                    motion.computeEndTick(),
                    data));
        });
        return entities;
    }

    private static List<MachineReport> describeMachines(Chunk chunk) {
        var machines = new ArrayList<MachineReport>();
        chunk.getMachines()
                .forEach((blockIndex, machine) -> machines.add(new MachineReport(
                        formatLocation(chunk.getId(), blockIndex),
                        machine.ruleId(),
                        machine.label(),
                        machine.schedule())));
        return machines;
    }

    private static SortedMap<Integer, SlotReport> describeSlots(Container container) {
        var slots = new TreeMap<Integer, SlotReport>();
        for (int slotIndex = 0; slotIndex < container.getSpec().slotCount(); slotIndex++) {
            ItemStack stack = container.getSlot(slotIndex);
            if (!stack.isEmpty()) {
                slots.put(slotIndex, new SlotReport(stack.type(), stack.count(), stack.uniqueId()));
            }
        }
        return slots;
    }
}
