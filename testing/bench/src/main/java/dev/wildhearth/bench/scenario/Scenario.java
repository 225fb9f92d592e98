package dev.wildhearth.bench.scenario;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.store.ChunkSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A validated scenario file at one size. Its maps keep the file's order. */
public record Scenario(
        String name,
        String description,
        long seed,
        Size size,
        Deployment deployment,
        World world,
        Map<String, Region> regions,
        Map<String, Group> groups,
        List<MachineSet> machineSets,
        Plugin plugin,
        List<Phase> phases,
        List<Fault> faults,
        List<Limit> limits,
        List<Metric> reportedMetrics) {
    public record Deployment(
            int gatewayCount,
            int workerCount,
            int zoneCount,
            int botMachineCount,
            double interZoneRoundTripMillis,
            Optional<Integer> totalCoreLimit,
            Optional<Integer> serverCoreLimit,
            Optional<Double> serverMemoryLimitGib) {}

    /** A chunk size of 0 stores terrain only. */
    public record World(
            int sideChunks,
            ChunkSizes chunkSizes,
            boolean isStoredAsEdited,
            boolean isCacheCold,
            Quantity initialItemsPerPlayer,
            int itemTypeCount) {
        /** Leaves the highest plain block types for items with special uses. */
        public static final int MAX_ITEM_TYPE_COUNT = 9000;
    }

    /** A point whose coordinates are fractions of the world's side. */
    public record Point(double x, double z) {}

    /** Without a {@code center}, the instances are placed uniformly.  */
    public record Region(
            String name,
            Optional<Point> center,
            int widthChunks,
            int depthChunks,
            int instanceCount,
            Optional<ChunkSizes> chunkSizes,
            Containers containers) {}

    public record Containers(Quantity count, Quantity initialItems, Quantity uniqueItemCount) {}

    public double getDurationSeconds() {
        return phases.getLast().getEndSeconds();
    }

    public int getPlayerCount() {
        return groups.values().stream().mapToInt(Group::playerCount).sum();
    }

    public boolean hasAbuse() {
        return groups.values().stream().anyMatch(group -> group.abuse().isPresent());
    }

    public Group getGroup(String groupName) {
        return requireNonNull(groups.get(groupName), groupName);
    }

    public Phase getPhase(String phaseName) {
        return phases.stream()
                .filter(phase -> phase.name().equals(phaseName))
                .findFirst()
                .orElseThrow();
    }

    public Optional<Phase> findPhaseAt(double timeSeconds) {
        return phases.stream().filter(phase -> phase.contains(timeSeconds)).findFirst();
    }

    /** Returns the actions of all groups, overrides and bursts. */
    public List<Action> listActions() {
        var actions = new ArrayList<Action>();
        groups.values().forEach(group -> actions.addAll(group.actions()));
        for (Phase phase : phases) {
            phase.overrides().values().forEach(override -> actions.addAll(override.actions()));
            phase.bursts().forEach(burst -> actions.add(burst.action()));
        }
        return actions;
    }
}
