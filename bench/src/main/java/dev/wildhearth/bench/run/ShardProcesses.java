package dev.wildhearth.bench.run;

import dev.wildhearth.bench.cluster.CpuAllocation;
import dev.wildhearth.bench.coordination.RunDefinition;
import dev.wildhearth.bench.scenario.Names;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.JavaCommand;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The {@code bots} processes that a run starts on its own machine. */
final class ShardProcesses implements AutoCloseable {
    private static final int PREFERRED_PLAYERS_PER_SHARD = 500;
    private static final int PREFERRED_EDITS_PER_SHARD_SECOND = 2000;

    /** Leaves room below a limit of 20,000 open files for sockets that are left half open. */
    private static final int MAX_PLAYERS_PER_SHARD = 8000;

    private static final int BASE_HEAP_MIB = 384;
    private static final List<String> JVM_OPTIONS =
            List.of("-XX:+UseZGC", "-XX:+AlwaysPreTouch", "-XX:+ExitOnOutOfMemoryError");

    private final OutputDirectory output;
    private final List<Process> processes = new ArrayList<>();

    ShardProcesses(OutputDirectory output) {
        this.output = output;
    }

    /** A shard has one event loop, and a quarter of the bots' processors is left for compilers and collectors. */
    static int chooseShardCount(Scenario scenario, CpuAllocation cpus) {
        double peakEditsPerSecond = scenario.phases().stream()
                .mapToDouble(phase -> scenario.groups().values().stream()
                        .mapToDouble(group -> group.playerCount()
                                * group.arrivals().editsPerSecond().getMean()
                                * phase.getOverride(group).rateMultiplier())
                        .sum())
                .reduce(0, Math::max);
        int preferredCount = Math.max(Math.ceilDiv(scenario.getPlayerCount(), PREFERRED_PLAYERS_PER_SHARD), (int)
                (peakEditsPerSecond / PREFERRED_EDITS_PER_SHARD_SECOND));
        return Math.max(
                1 + scenario.getPlayerCount() / MAX_PLAYERS_PER_SHARD,
                Math.min(preferredCount, cpus.getBotShare() * 3 / 4));
    }

    void startShards(RunDefinition definition, int playerCount, CpuAllocation cpus) throws IOException {
        Files.writeString(output.getScenarioFile(), definition.scenario().text());
        String affinity = cpus.formatAffinity(cpus.botCpus());
        int heapMib = BASE_HEAP_MIB + playerCount / definition.shardCount() * 3 / 4;
        for (int shardIndex = 0; shardIndex < definition.shardCount(); shardIndex++) {
            List<String> command = JavaCommand.createPrefix(affinity);
            command.addAll(JavaCommand.SHARED_MACHINE_OPTIONS);
            command.addAll(List.of("-Xms" + heapMib + "m", "-Xmx" + heapMib + "m"));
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
            command.add("--shard-index=" + shardIndex);
            command.add("--shard-count=" + definition.shardCount());
            command.add("--coordinator=" + output.getAccessFile());
            command.add("--output=" + output.getShardDirectory(shardIndex));
            processes.add(new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(getLogFile(shardIndex).toFile())
                    .start());
        }
    }

    /** Returns whether all processes have ended, and throws if one has failed. */
    boolean checkExits() {
        boolean haveEnded = true;
        for (int shardIndex = 0; shardIndex < processes.size(); shardIndex++) {
            Process process = processes.get(shardIndex);
            if (process.isAlive()) {
                haveEnded = false;
            } else if (process.exitValue() != 0) {
                throw new ClusterException("a bot shard failed: shard_index=%d exit_code=%d log=%s%n%s"
                        .formatted(
                                shardIndex,
                                process.exitValue(),
                                getLogFile(shardIndex),
                                DurableFiles.readText(getLogFile(shardIndex))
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

    private Path getLogFile(int shardIndex) {
        return output.getLogDirectory().resolve("bots-" + shardIndex + ".log");
    }
}
