package dev.wildhearth.bench.run;

import dev.wildhearth.bench.cluster.CpuAllocation;
import dev.wildhearth.bench.coordination.RunDefinition;
import dev.wildhearth.bench.model.Population;
import dev.wildhearth.bench.scenario.Names;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.JavaCommand;
import dev.wildhearth.launcher.JvmFlags;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.os.BackgroundThreads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The {@code bots} processes that a run starts on its own machine. */
final class ShardProcesses implements AutoCloseable {
    private static final int SHARDS_PER_COLLECTOR_THREAD = 6;
    private static final List<String> JVM_OPTIONS = List.of(
            "-XX:+UseTransparentHugePages",
            "-XX:+AlwaysPreTouch",
            "-XX:+UseCompactObjectHeaders",
            "-XX:+ExitOnOutOfMemoryError");

    private final OutputDirectory output;
    private final List<Process> processes = new ArrayList<>();

    ShardProcesses(OutputDirectory output) {
        this.output = output;
    }

    void startShards(RunDefinition definition, Scenario scenario, CpuAllocation cpus, List<String> pluginOptions)
            throws IOException {
        Files.writeString(output.getScenarioFile(), definition.scenario().text());
        String affinity = cpus.formatAffinity(cpus.botCpus());
        List<List<Integer>> shardsByProcess = assignShards(scenario, definition.shardCount());
        for (int processIndex = 0; processIndex < shardsByProcess.size(); processIndex++) {
            List<String> shardIndexes = shardsByProcess.get(processIndex).stream()
                    .map(String::valueOf)
                    .toList();
            int heapMib = ShardSizing.computeHeapMib(scenario, shardIndexes.size(), definition.shardCount());
            List<String> command = JavaCommand.createPrefix(affinity);
            command.addAll(JavaCommand.SHARED_MACHINE_OPTIONS);
            command.addAll(List.of("-Xms" + heapMib + "m", "-Xmx" + heapMib + "m"));
            command.addAll(JavaCommand.SHENANDOAH_OPTIONS);
            command.add("-XX:ConcGCThreads=" + Math.ceilDiv(shardIndexes.size(), SHARDS_PER_COLLECTOR_THREAD));
            command.add("-XX:ParallelGCThreads=" + Math.ceilDiv(shardIndexes.size(), SHARDS_PER_COLLECTOR_THREAD));
            command.addAll(BackgroundThreads.getJvmOptions());
            command.addAll(JVM_OPTIONS);
            command.addAll(List.of(
                    "-cp",
                    System.getProperty("java.class.path"),
                    "dev.wildhearth.cli.Main",
                    "bots",
                    output.getScenarioFile().toString(),
                    "--child-process"));
            command.add("--size=" + Names.formatName(definition.scenario().size()));
            command.add("--digest-cache=" + output.getDigestCacheFile());
            command.add("--shard-index=" + String.join(",", shardIndexes));
            command.add("--shard-count=" + definition.shardCount());
            command.add("--coordinator=" + output.getAccessFile());
            command.add("--output=" + output.getHistoryDirectory());
            command.addAll(pluginOptions);
            processes.add(new ProcessBuilder(JvmFlags.removeUnknownFlags(command))
                    .redirectErrorStream(true)
                    .redirectOutput(getLogFile(processIndex).toFile())
                    .start());
        }
    }

    /** Returns whether all processes have ended, and throws if one has failed. */
    boolean checkExits() {
        boolean haveEnded = true;
        for (int processIndex = 0; processIndex < processes.size(); processIndex++) {
            Process process = processes.get(processIndex);
            if (process.isAlive()) {
                haveEnded = false;
            } else if (process.exitValue() != 0) {
                throw new ClusterException("a bot process failed: process_index=%d exit_code=%d log=%s%n%s"
                        .formatted(
                                processIndex,
                                process.exitValue(),
                                getLogFile(processIndex),
                                DurableFiles.readText(getLogFile(processIndex))
                                        .lines()
                                        .limit(20)
                                        .collect(Collectors.joining("\n"))));
            }
        }
        return haveEnded;
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
        DurableFiles.deleteRecursively(output.getDigestCacheFile());
    }

    /** Abusive players get their own process. In a shared one, their start deoptimizes the code of the measured bots. */
    private static List<List<Integer>> assignShards(Scenario scenario, int shardCount) {
        int sharedCount = Population.countSharedShards(scenario, shardCount);
        int processCount = Math.min(sharedCount, ShardSizing.computeMinProcessCount(scenario));
        return List.copyOf(IntStream.range(0, shardCount)
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> index < sharedCount ? index % processCount : processCount,
                        TreeMap::new,
                        Collectors.toList()))
                .values());
    }

    private Path getLogFile(int processIndex) {
        return output.getLogDirectory().resolve("bots-" + processIndex + ".log");
    }
}
