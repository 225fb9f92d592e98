package dev.wildhearth.compare;

import dev.wildhearth.bench.cluster.CpuAllocation;
import dev.wildhearth.bench.result.Json;
import dev.wildhearth.compare.load.LevelResult;
import dev.wildhearth.compare.load.LoadLevel;
import dev.wildhearth.compare.process.PeerPrograms;
import dev.wildhearth.compare.trial.ComparedSystem;
import dev.wildhearth.compare.trial.Trial;
import dev.wildhearth.compare.trial.TrialResult;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Runs the trials of a plan one after another, and writes the report.
 *
 * @param dataDirectory the parent of each trial's temporary directory
 * @param selectedPrograms the peers' executables that the user chose
 */
public record Comparison(
        ComparisonPlan plan,
        int coreLimit,
        Path outputDirectory,
        Path dataDirectory,
        Map<ComparedSystem, Path> selectedPrograms,
        Consumer<String> output) {
    /** Returns whether every trial completed with correct answers. */
    public boolean runTrials() throws IOException {
        validateEnvironment();
        Path reportFile = outputDirectory.resolve("compare.json");
        Path logDirectory = Files.createDirectories(outputDirectory.resolve("compare-logs"));
        Files.deleteIfExists(reportFile);
        List<Integer> cpus =
                CpuAllocation.listAvailableCpus().stream().limit(coreLimit).toList();
        var launcher =
                new TrialLauncher(plan.settings(), cpus, dataDirectory, logDirectory, findPrograms(logDirectory));
        var results = new ArrayList<TrialResult>();
        var failures = new ArrayList<String>();
        List<Trial> trials = plan.listTrials();
        for (Trial trial : trials) {
            output.accept("[%d/%d] %s".formatted(trials.indexOf(trial) + 1, trials.size(), trial.getName()));
            try {
                results.add(launcher.runTrial(trial));
                results.getLast().levels().forEach(this::printLevel);
            } catch (ClusterException e) {
                failures.add(trial.getName() + ": " + e.getMessage());
                output.accept("  FAILED: " + e.getMessage());
            }
        }
        var report = new ComparisonReport(
                VariantResult.summarizeTrials(plan, results), failures, cpus.size(), plan, results);
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(reportFile.toFile(), report);
        report.formatTable().forEach(output);
        output.accept("Report: " + reportFile);
        return failures.isEmpty();
    }

    private void validateEnvironment() throws IOException {
        if (coreLimit < 1) {
            throw new ConfigurationException("cores must be positive: cores=" + coreLimit);
        }
        for (String program : List.of("taskset", "setpriv")) {
            if (PeerPrograms.findOnPath(program).isEmpty()) {
                throw new ConfigurationException("compare needs Linux and its util-linux package: missing=" + program);
            }
        }
        if (Files.getFileStore(Files.createDirectories(dataDirectory)).type().equals("tmpfs")) {
            throw new ConfigurationException(
                    "fsync has no effect on tmpfs; set --data-directory to a disk: data_directory=" + dataDirectory);
        }
    }

    private Map<ComparedSystem, Path> findPrograms(Path logDirectory) throws IOException {
        var finder = new PeerPrograms(logDirectory, output);
        var programs = new HashMap<>(selectedPrograms);
        if (plan.includesSystem(ComparedSystem.POSTGRESQL)) {
            programs.computeIfAbsent(ComparedSystem.POSTGRESQL, _ -> finder.findPostgres());
        }
        if (plan.includesSystem(ComparedSystem.ETCD)) {
            programs.computeIfAbsent(ComparedSystem.ETCD, _ -> finder.findEtcd());
        }
        for (Map.Entry<ComparedSystem, Path> program : programs.entrySet()) {
            program.setValue(program.getValue().toRealPath());
        }
        return programs;
    }

    private void printLevel(LevelResult result) {
        LoadLevel level = result.level();
        output.accept("  %-27s %5d clients x %-5d %,10d/s  p99 %7.1f ms  %4.1f cores"
                .formatted(
                        level.variant(),
                        level.clientCount(),
                        level.batchSize(),
                        result.operationsPerS(),
                        result.p99Ms(),
                        result.cpuCores()));
    }
}
