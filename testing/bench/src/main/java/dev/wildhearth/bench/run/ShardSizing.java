package dev.wildhearth.bench.run;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.wildhearth.bench.cluster.CpuAllocation;
import dev.wildhearth.bench.model.Population;
import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.bench.scenario.Group;
import dev.wildhearth.bench.scenario.Scenario;
import java.lang.management.ManagementFactory;
import java.util.List;

/** Computes how many shards and processes, and how much heap, a scenario's bots need on this machine. */
public final class ShardSizing {
    private static final int PREFERRED_PLAYERS_PER_SHARD = 500;
    private static final int PREFERRED_EDITS_PER_SHARD_SECOND = 2000;

    /** Viewers decode and hash this many changed blocks in about the time that one edit takes. */
    private static final double BLOCKS_PER_EDIT_COST = 200;

    /** The rest of a process's limit on open files is a margin for reconnections. */
    private static final double MAX_SOCKET_FRACTION = 0.75;

    /** A shard sends about this many edits in 2 ms. */
    private static final int SIMULTANEOUS_EDITS_PER_SHARD = 50;

    private static final double SIMULTANEOUS_WINDOW_MILLIS = 2;

    private static final int BASE_HEAP_MIB = 384;
    private static final double HEAP_MIB_PER_PLAYER = 0.5;

    /** Holds the edits of the timeout's 10 s, and the garbage of a collection cycle. */
    private static final double HEAP_MIB_PER_EDIT_SECOND = 0.04;

    /** Each shard has a model of the whole scenario's layout and players. */
    private static final double MODEL_MIB_PER_PLAYER = 0.0005;

    private ShardSizing() {}

    /** A shard has one event loop, and a quarter of the bots' processors is left for other threads if the load allows. */
    static int chooseShardCount(Scenario scenario, CpuAllocation cpus) {
        int preferredCount = Math.max(Math.ceilDiv(scenario.getPlayerCount(), PREFERRED_PLAYERS_PER_SHARD), (int)
                (computePeakEditsPerSecond(scenario) / PREFERRED_EDITS_PER_SHARD_SECOND));
        int requiredCount = Math.min(
                Math.ceilDiv(countSimultaneousEdits(scenario), SIMULTANEOUS_EDITS_PER_SHARD),
                cpus.botCpus().size());
        return Math.max(
                computeMinProcessCount(scenario),
                Math.max(requiredCount, Math.min(preferredCount, cpus.botCpus().size() * 3 / 4)));
    }

    /** Returns the heap of a process that runs {@code processShardCount} of the {@code shardCount} shards. */
    static int computeHeapMib(Scenario scenario, int processShardCount, int shardCount) {
        double loadMib = Math.max(
                HEAP_MIB_PER_PLAYER * scenario.getPlayerCount(),
                HEAP_MIB_PER_EDIT_SECOND * computePeakEditsPerSecond(scenario));
        double shardMib = loadMib / Population.countSharedShards(scenario, shardCount)
                + MODEL_MIB_PER_PLAYER * scenario.getPlayerCount();
        return BASE_HEAP_MIB + (int) (processShardCount * shardMib);
    }

    /**
     * Triples the load's part of the heap for a process that need not share its machine with servers. With few cores, a process that falls behind
     * otherwise collects without a break, and does not catch up. See journal/design/where-time-goes.md.
     */
    public static int computeDedicatedHeapMib(Scenario scenario, int processShardCount, int shardCount) {
        return BASE_HEAP_MIB + 3 * (computeHeapMib(scenario, processShardCount, shardCount) - BASE_HEAP_MIB);
    }

    private static double computePeakEditsPerSecond(Scenario scenario) {
        return scenario.phases().stream()
                .mapToDouble(phase -> scenario.groups().values().stream()
                        .mapToDouble(group -> group.playerCount()
                                * group.arrivals().editsPerSecond().getMean()
                                * phase.getOverride(group).rateMultiplier()
                                * computeMeanCost(phase.getActions(group)))
                        .sum())
                .reduce(0, Math::max);
    }

    /** Returns the mean work that an edit causes the bots, as a number of small edits. */
    private static double computeMeanCost(List<Action> actions) {
        double totalWeight = actions.stream().mapToDouble(Action::weight).sum();
        double meanBlockCount = actions.stream()
                .filter(action -> action.type() == Action.Type.EXPLOSION && action.weight() > 0)
                .mapToDouble(action -> action.weight()
                        / totalWeight
                        * action.chunkCount().getMean()
                        * action.blocksPerChunk().getMean())
                .sum();
        return 1 + meanBlockCount / BLOCKS_PER_EDIT_COST;
    }

    private static int countSimultaneousEdits(Scenario scenario) {
        int synchronizedCount = scenario.groups().values().stream()
                .filter(group -> group.arrivals().isSynchronized())
                .mapToInt(Group::playerCount)
                .sum();
        double burstCount = scenario.phases().stream()
                .flatMap(phase -> phase.bursts().stream())
                .mapToDouble(burst -> Math.min(burst.playerCount(), scenario.getPlayerCount())
                        * Math.min(1, SIMULTANEOUS_WINDOW_MILLIS / burst.windowMillis()))
                .reduce(0, Math::max);
        return synchronizedCount + (int) burstCount;
    }

    /** Shards share as few processes as their sockets allow, because each JVM compiles the same code. */
    static int computeMinProcessCount(Scenario scenario) {
        double socketCount = scenario.groups().values().stream()
                .mapToDouble(group -> group.playerCount() * group.client().estimateSocketCount())
                .sum();
        long maxFileCount = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
        return 1 + (int) (socketCount / (MAX_SOCKET_FRACTION * maxFileCount));
    }
}
