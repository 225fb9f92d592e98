package dev.wildhearth.bench.result;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinator observed during a run.
 *
 * @param roundTripMillis the TCP round trip from the coordinator to the farthest lock replica
 */
public record RunRecord(
        List<ServerSample> serverSamples,
        List<FaultEvent> faults,
        List<ProcessExit> processExits,
        List<String> unsupported,
        List<String> errors,
        @Nullable Double roundTripMillis) {
    public static final String FILE_NAME = "run.json";

    /** The record of bots that ran without a coordinator. */
    public static final RunRecord EMPTY = new RunRecord(List.of(), List.of(), List.of(), List.of(), List.of(), null);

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
                roundTripMillis);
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
