package dev.wildhearth.chunkstore.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartitionMachinesTest {
    private static final AreaId AREA_ID = new AreaId(0);
    private static final Machine MACHINE = new Machine(100, "conveyor", new Machine.Schedule(8, 0), new byte[0]);

    private final PartitionMachines machines = new PartitionMachines();
    private final Map<ResourceId, MachineIndex.KnownChunk> knownChunks = new HashMap<>();

    @Test
    void listsEachMachineOnceInPagesAndThenOnlyChangedChunks() {
        IntStream.range(0, AreaId.SIDE_CHUNKS).forEach(chunkX -> setMachineCount(chunkX, 2048));

        assertThat(Stream.generate(this::countListedMachines).limit(5)).containsExactly(4096, 4096, 4096, 4096, 0);
        setMachineCount(3, 2049);
        assertThat(countListedMachines()).isEqualTo(2049);
        setMachineCount(3, 0);
        assertThat(machines.listMachines(AREA_ID, List.copyOf(knownChunks.values()))
                        .changedChunks())
                .containsExactly(new MachineIndex.ChunkListing(ResourceId.ofChunk(3, 0), 0, List.of()));
    }

    private void setMachineCount(int chunkX, int machineCount) {
        var chunk = (Chunk) Resource.createInitial(ResourceId.ofChunk(chunkX, 0));
        IntStream.range(0, machineCount)
                .forEach(blockIndex -> chunk.apply(new Mutation.SetMachine(blockIndex, Optional.of(MACHINE))));
        machines.markChunkChanged(chunk);
    }

    private int countListedMachines() {
        int machineCount = 0;
        for (MachineIndex.ChunkListing chunk : machines.listMachines(AREA_ID, List.copyOf(knownChunks.values()))
                .changedChunks()) {
            knownChunks.put(chunk.chunkId(), new MachineIndex.KnownChunk(chunk.chunkId(), chunk.digest()));
            machineCount += chunk.entries().size();
        }
        return machineCount;
    }
}
