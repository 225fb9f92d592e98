package dev.wildhearth.bench.layout;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.bench.scenario.MachineSet;
import dev.wildhearth.bench.scenario.Scenario;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The positions and stock of a scenario's regions, containers and machines: a function of the scenario alone. */
public final class WorldLayout {
    /** Bots place blocks from y=216 up, where generated terrain is air and set-up installs nothing. */
    public static final int FIRST_BUILDING_BLOCK_INDEX = 216 << 8;

    /** Each item type's initial stock covers this many edits of the largest mean {@code item_count}, if it can. */
    private static final int INVENTORY_EDITS_PER_TYPE = 16;

    private static final int CONTAINER_EDITS_PER_TYPE = 64;

    /** Keeps a set-up edit within the limit on payloads. */
    private static final int MAX_STOCKED_TYPES = 512;

    private final Scenario scenario;
    private final Seeds seeds;
    private final double largestItemCount;
    private final Map<String, List<RegionInstance>> instancesByRegion = new LinkedHashMap<>();
    private final List<ContainerSite> machineContainers = new ArrayList<>();
    private final List<MachineSite> machines = new ArrayList<>();

    private WorldLayout(Scenario scenario, boolean includesProducers) {
        this.scenario = scenario;
        seeds = new Seeds(scenario.seed());
        largestItemCount = scenario.listActions().stream()
                .mapToDouble(action -> action.itemCount().getMean())
                .reduce(1, Math::max);
        var allocator = new SiteAllocator();
        scenario.regions().forEach((name, region) -> instancesByRegion.put(name, placeRegion(region, allocator)));
        placeMachines(false, allocator);
        if (includesProducers) {
            placeMachines(true, allocator);
        }
    }

    public static WorldLayout computeComplete(Scenario scenario) {
        return new WorldLayout(scenario, true);
    }

    /** Omits producers, which may number millions and which bots never address. All other positions are the same. */
    public static WorldLayout computeForBots(Scenario scenario) {
        return new WorldLayout(scenario, false);
    }

    public List<RegionInstance> getInstances(String regionName) {
        return requireNonNull(instancesByRegion.get(regionName), regionName);
    }

    public List<ContainerSite> listContainers(String regionName) {
        return getInstances(regionName).stream()
                .flatMap(instance -> instance.containers().stream())
                .toList();
    }

    public List<ContainerSite> listRegionContainers() {
        return instancesByRegion.keySet().stream()
                .flatMap(name -> listContainers(name).stream())
                .toList();
    }

    public List<ContainerSite> getMachineContainers() {
        return machineContainers;
    }

    public List<MachineSite> getMachines() {
        return machines;
    }

    public Stock computeInventory(int playerIndex) {
        int itemCount =
                scenario.world().initialItemsPerPlayer().drawCount(seeds.createRandom("inventory", playerIndex));
        return createStock(itemCount, INVENTORY_EDITS_PER_TYPE, 0);
    }

    private Stock createStock(int itemCount, int editsPerType, int uniqueItemCount) {
        long typeCount = (long) (itemCount / (editsPerType * largestItemCount));
        return new Stock(
                itemCount,
                Math.clamp(
                        typeCount,
                        1,
                        Math.min(MAX_STOCKED_TYPES, scenario.world().itemTypeCount())),
                uniqueItemCount);
    }

    private void placeMachines(boolean selectsProducers, SiteAllocator allocator) {
        for (int setIndex = 0; setIndex < scenario.machineSets().size(); setIndex++) {
            MachineSet machineSet = scenario.machineSets().get(setIndex);
            if (MachineLayout.hasOnlyProducers(machineSet) == selectsProducers) {
                var layout = new MachineLayout(scenario, setIndex, getInstances(machineSet.region()), allocator);
                machineContainers.addAll(layout.getContainers());
                machines.addAll(layout.getMachines());
            }
        }
    }

    private List<RegionInstance> placeRegion(Scenario.Region region, SiteAllocator allocator) {
        RandomGenerator random = seeds.createRandom("region/" + region.name(), 0);
        var instances = new ArrayList<RegionInstance>();
        for (Rectangle bounds : drawBounds(region, random)) {
            int containerCount = region.containers().count().drawCount(random);
            int firstChunkIndex = random.nextInt(bounds.getChunkCount());
            var containers = new ArrayList<ContainerSite>();
            for (long index = 0; index < containerCount; index++) {
                long chunkIndex =
                        (firstChunkIndex + index * bounds.getChunkCount() / containerCount) % bounds.getChunkCount();
                Stock stock = createStock(
                        region.containers().initialItems().drawCount(random),
                        CONTAINER_EDITS_PER_TYPE,
                        region.containers().uniqueItemCount().drawCount(random));
                containers.add(new ContainerSite(allocator.allocatePosition(bounds.getChunk((int) chunkIndex)), stock));
            }
            instances.add(new RegionInstance(region.name(), bounds, containers));
        }
        return instances;
    }

    /** Uniform instances take distinct random cells of a grid, and a random offset in the cell, so none overlap. */
    private List<Rectangle> drawBounds(Scenario.Region region, RandomGenerator random) {
        int side = scenario.world().sideChunks();
        int width = region.widthChunks();
        int depth = region.depthChunks();
        if (region.center().isPresent()) {
            Scenario.Point center = region.center().get();
            return List.of(Rectangle.createClamped(
                    (int) (center.x() * side) - width / 2, (int) (center.z() * side) - depth / 2, width, depth, side));
        }
        int margin = Math.max(width, depth) | 1;
        while (margin > 0 && (long) (side / (width + margin)) * (side / (depth + margin)) < region.instanceCount()) {
            margin--;
        }
        int columnCount = side / (width + margin);
        int rowCount = side / (depth + margin);
        var usedCells = new LongOpenHashSet();
        var rectangles = new ArrayList<Rectangle>();
        while (rectangles.size() < region.instanceCount()) {
            long cellIndex = random.nextLong((long) columnCount * rowCount);
            if (usedCells.add(cellIndex)) {
                int minX = (int) (cellIndex % columnCount * side / columnCount)
                        + random.nextInt(side / columnCount - width + 1);
                int minZ =
                        (int) (cellIndex / columnCount * side / rowCount) + random.nextInt(side / rowCount - depth + 1);
                rectangles.add(new Rectangle(minX, minZ, width, depth));
            }
        }
        return rectangles;
    }
}
