package dev.wildhearth.bench.result;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The result files of one run, found under any number of directories. */
public record RunResults(Scenario scenario, RunRecord run, Map<Path, ShardSummary> shardsByDirectory) {
    public static RunResults loadResults(List<Path> directories, Optional<Path> externalFaultsFile) throws IOException {
        var shards = new TreeMap<Path, ShardSummary>();
        for (Path file : findFiles(directories, ShardSummary.FILE_NAME)) {
            shards.put(requireNonNull(file.getParent()), Json.MAPPER.readValue(file.toFile(), ShardSummary.class));
        }
        SortedSet<Path> runFiles = findFiles(directories, RunRecord.FILE_NAME);
        RunRecord run = runFiles.isEmpty()
                ? RunRecord.EMPTY
                : Json.MAPPER.readValue(runFiles.first().toFile(), RunRecord.class);
        RunRecord.Setting setting = Optional.ofNullable(run.setting())
                .or(() -> shards.values().stream()
                        .findFirst()
                        .map(shard -> new RunRecord.Setting(
                                shard.scenario(), shard.shardCount(), shard.startUnixMillis(), Map.of(), List.of())))
                .orElseThrow(() -> new ConfigurationException(
                        "no %s found: directories=%s".formatted(ShardSummary.FILE_NAME, directories)));
        List<Integer> shardIndexes = Stream.concat(
                        shards.values().stream().map(ShardSummary::shardIndex), setting.lostShards().stream())
                .sorted()
                .toList();
        if (!shardIndexes.equals(
                IntStream.range(0, setting.shardCount()).boxed().toList())) {
            throw new ConfigurationException("each shard must be present once: shardCount=%d shardIndexes=%s"
                    .formatted(setting.shardCount(), shardIndexes));
        }
        if (shards.values().stream().anyMatch(shard -> !shard.scenario().equals(setting.scenario()))) {
            throw new ConfigurationException("the shards ran different scenarios or sizes: directories=" + directories);
        }
        if (externalFaultsFile.isPresent()) {
            run = run.withAdditionalFaults(
                    ExternalFault.readEvents(externalFaultsFile.get(), setting.startUnixMillis()));
        }
        return new RunResults(setting.scenario().parseScenario(), run, shards);
    }

    public static SortedSet<Path> findFiles(List<Path> directories, String nameSuffix) throws IOException {
        var files = new TreeSet<Path>();
        for (Path directory : directories) {
            try (Stream<Path> paths = Files.walk(directory.toRealPath())) {
                paths.filter(path -> path.toString().endsWith(nameSuffix)).forEach(files::add);
            }
        }
        return files;
    }
}
