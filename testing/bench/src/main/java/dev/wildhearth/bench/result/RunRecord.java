package dev.wildhearth.bench.result;

import dev.wildhearth.bench.scenario.ScenarioSource;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinator observed during a run.
 *
 * @param roundTripMillis the TCP round trip from the coordinator to the farthest lock replica, plus the emulated one
 * @param setting {@code null} unless a coordinator started the bots
 */
public record RunRecord(
        List<ServerSample> serverSamples,
        List<FaultEvent> faults,
        List<ProcessExit> processExits,
        List<String> unsupported,
        List<String> errors,
        @Nullable Double roundTripMillis,
        @Nullable Setting setting) {
    public static final String FILE_NAME = "run.json";

    /** The record of bots that ran without a coordinator. */
    public static final RunRecord EMPTY =
            new RunRecord(List.of(), List.of(), List.of(), List.of(), List.of(), null, null);

    /** What a report needs even if no shard delivers its results. */
    public record Setting(
            ScenarioSource scenario,
            int shardCount,
            long startUnixMillis,
            Map<String, String> hostsByNode,
            List<Integer> lostShards) {}

    /** A node's process ended between two times. */
    public record ProcessExit(String node, double afterSeconds, double beforeSeconds) {}

    /** Adds faults that another tool injected, and times their repair from the servers' samples. */
    public RunRecord withAdditionalFaults(List<FaultEvent> additionalFaults) {
        var redundancy = new RedundancyHistory(serverSamples);
        return new RunRecord(
                serverSamples,
                Stream.concat(faults.stream(), additionalFaults.stream().map(redundancy::timeRepair))
                        .toList(),
                processExits,
                unsupported,
                errors,
                roundTripMillis,
                setting);
    }

    public List<Integer> listLostShards() {
        return setting == null ? List.of() : setting.lostShards();
    }

    public List<ProcessExit> listUnplannedExits() {
        return processExits.stream()
                .filter(exit -> faults.stream().noneMatch(fault -> isCause(fault, exit)))
                .toList();
    }

    private static boolean isCause(FaultEvent fault, ProcessExit exit) {
        return fault.mayEndProcess()
                && fault.nodes().contains(exit.node())
                && fault.startSeconds() <= exit.beforeSeconds()
                && fault.endSeconds() >= exit.afterSeconds();
    }
}
