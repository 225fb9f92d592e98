package dev.wildhearth.bench.scenario;

/** Machines with the same topology, which are reported as one group. */
public record MachineSet(
        String name,
        int count,
        String region,
        Topology topology,
        Quantity chunkCount,
        Quantity periodTicks,
        boolean isSynchronized,
        int chainsPerOutput,
        double reversedPairFraction,
        Quantity itemsCreatedPerStep) {
    public enum Topology {
        LINE,
        RING,
        SHARED_OUTPUT,
        ONE_PER_CHUNK
    }
}
