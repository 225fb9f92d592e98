package dev.wildhearth.bench.layout;

import dev.wildhearth.bench.scenario.Limit;
import dev.wildhearth.bench.scenario.MachineSet;
import dev.wildhearth.bench.scenario.Scenario;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Places the machines of one set, and the containers that they link. */
final class MachineLayout {
    private static final Stock LINK_STOCK = new Stock(4096, 1, 0);

    /** The source of a line only loses items. This stock lasts 14 hours at one step per tick. */
    private static final Stock SOURCE_STOCK = new Stock(1_000_000, 1, 0);

    private final MachineSet machineSet;
    private final int setIndex;
    private final int sideChunks;
    private final boolean labelsChunkCounts;
    private final List<RegionInstance> instances;
    private final SiteAllocator allocator;
    private final RandomGenerator random;
    private final List<ContainerSite> containers = new ArrayList<>();
    private final List<MachineSite> machines = new ArrayList<>();
    private final Map<Integer, String> labelsByChunkCount = new HashMap<>();

    MachineLayout(Scenario scenario, int setIndex, List<RegionInstance> instances, SiteAllocator allocator) {
        this.setIndex = setIndex;
        this.instances = instances;
        this.allocator = allocator;
        machineSet = scenario.machineSets().get(setIndex);
        sideChunks = scenario.world().sideChunks();
        labelsChunkCounts =
                scenario.limits().stream().anyMatch(limit -> limit.per().contains(Limit.Dimension.CHUNK_COUNT));
        random = new Seeds(scenario.seed()).createRandom("machines", setIndex);
        for (int index = 0; machines.size() < machineSet.count(); index++) {
            switch (machineSet.topology()) {
                case ONE_PER_CHUNK -> addSingleChunkMachine(index);
                case LINE, RING -> addChains(index, 1);
                case SHARED_OUTPUT -> addChains(index, machineSet.chainsPerOutput());
            }
        }
    }

    /** Returns whether every machine of the set is a producer, which links no containers. */
    static boolean hasOnlyProducers(MachineSet machineSet) {
        return machineSet.topology() == MachineSet.Topology.ONE_PER_CHUNK
                && machineSet.itemsCreatedPerStep().getMean() > 0;
    }

    List<ContainerSite> getContainers() {
        return containers;
    }

    List<MachineSite> getMachines() {
        return machines;
    }

    /** Spaces the machines evenly over the region's chunks. */
    private void addSingleChunkMachine(int machineIndex) {
        long chunksPerInstance = instances.getFirst().bounds().getChunkCount();
        long chunkIndex = machineIndex * chunksPerInstance * instances.size() / machineSet.count();
        ChunkPoint chunk = instances
                .get((int) (chunkIndex / chunksPerInstance))
                .bounds()
                .getChunk((int) (chunkIndex % chunksPerInstance));
        addMachine(
                chunk,
                hasOnlyProducers(machineSet)
                        ? List.of()
                        : List.of(addContainer(chunk, SOURCE_STOCK), addContainer(chunk, LINK_STOCK)),
                1);
    }

    /** Adds up to {@code chainCount} chains that end in one container, and their reversed partners. */
    private void addChains(int outputIndex, int chainCount) {
        Rectangle bounds = instances.get(outputIndex % instances.size()).bounds();
        ContainerSite output = addContainer(bounds.drawChunk(random), LINK_STOCK);
        for (int chainIndex = 0; chainIndex < chainCount && machines.size() < machineSet.count(); chainIndex++) {
            int chunkCount = Math.max(1, machineSet.chunkCount().drawCount(random));
            List<ChunkPoint> path = drawPath(growToFit(bounds, chunkCount), output.getChunk(), chunkCount);
            var chain = new ArrayList<ContainerSite>();
            for (ChunkPoint chunk :
                    chunkCount == 1 ? path : path.subList(1, chunkCount).reversed()) {
                chain.add(addContainer(chunk, chain.isEmpty() && !isRing() ? SOURCE_STOCK : LINK_STOCK));
            }
            chain.add(output);
            addMachine(chain.getFirst().getChunk(), chain, chunkCount);
            // A pair has two chains, so this probability per path puts reversedPairFraction of all chains in pairs.
            double pairProbability = machineSet.reversedPairFraction() / (2 - machineSet.reversedPairFraction());
            if (machines.size() < machineSet.count() && random.nextDouble() < pairProbability) {
                addMachine(output.getChunk(), chain.reversed(), chunkCount);
            }
        }
    }

    private Rectangle growToFit(Rectangle bounds, int chunkCount) {
        int side = (int) Math.ceil(Math.sqrt(chunkCount));
        return bounds.getChunkCount() >= chunkCount
                ? bounds
                : Rectangle.createClamped(
                        bounds.minX(),
                        bounds.minZ(),
                        Math.max(side, bounds.width()),
                        Math.max(side, bounds.depth()),
                        sideChunks);
    }

    /** Returns distinct chunks that follow {@code start} along a serpentine through {@code bounds}. */
    private List<ChunkPoint> drawPath(Rectangle bounds, ChunkPoint start, int chunkCount) {
        boolean isAlongX = random.nextBoolean();
        int rowLength = isAlongX ? bounds.width() : bounds.depth();
        int startRow = isAlongX ? start.z() - bounds.minZ() : start.x() - bounds.minX();
        int startColumn = isAlongX ? start.x() - bounds.minX() : start.z() - bounds.minZ();
        int startIndex = startRow * rowLength + (startRow % 2 == 0 ? startColumn : rowLength - 1 - startColumn);
        boolean fitsForward = startIndex + chunkCount <= bounds.getChunkCount();
        boolean fitsBackward = startIndex + 1 >= chunkCount;
        int direction = (fitsForward == fitsBackward ? random.nextBoolean() : fitsForward) ? 1 : -1;
        var path = new ArrayList<ChunkPoint>();
        for (int step = 0; step < chunkCount; step++) {
            int index = Math.floorMod(startIndex + direction * step, bounds.getChunkCount());
            int row = index / rowLength;
            int column = row % 2 == 0 ? index % rowLength : rowLength - 1 - index % rowLength;
            path.add(new ChunkPoint(
                    bounds.minX() + (isAlongX ? column : row), bounds.minZ() + (isAlongX ? row : column)));
        }
        return path;
    }

    private ContainerSite addContainer(ChunkPoint chunk, Stock stock) {
        containers.add(new ContainerSite(allocator.allocatePosition(chunk), stock));
        return containers.getLast();
    }

    private void addMachine(ChunkPoint chunk, List<ContainerSite> chain, int chunkCount) {
        int periodTicks = Math.max(1, machineSet.periodTicks().drawCount(random));
        machines.add(new MachineSite(
                allocator.allocatePosition(chunk),
                labelsByChunkCount.computeIfAbsent(
                        labelsChunkCounts ? chunkCount : 0, count -> new MachineLabel(setIndex, count).toString()),
                periodTicks,
                machineSet.isSynchronized() ? 0 : random.nextInt(periodTicks),
                chain,
                isRing(),
                Math.max(
                        chain.isEmpty() ? 1 : 0,
                        machineSet.itemsCreatedPerStep().drawCount(random))));
    }

    private boolean isRing() {
        return machineSet.topology() == MachineSet.Topology.RING;
    }
}
