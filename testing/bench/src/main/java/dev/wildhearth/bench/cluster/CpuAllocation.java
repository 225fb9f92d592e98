package dev.wildhearth.bench.cluster;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The processors of the servers and of the bots. They are disjoint if the servers' limit leaves enough for the bots. */
public record CpuAllocation(List<Integer> serverCpus, List<Integer> botCpus, int availableCount) {
    private static final String ALLOWED_LIST_FIELD = "Cpus_allowed_list:";

    public static CpuAllocation allocateCpus(
            List<Integer> availableCpus, Optional<Integer> totalLimit, Optional<Integer> serverLimit) {
        List<Integer> allCpus = availableCpus.stream()
                .limit(totalLimit.orElse(Integer.MAX_VALUE))
                .toList();
        List<Integer> serverCpus =
                allCpus.stream().limit(serverLimit.orElse(Integer.MAX_VALUE)).toList();
        List<Integer> remainingCpus = allCpus.subList(serverCpus.size(), allCpus.size());
        return new CpuAllocation(
                serverCpus, 4 * remainingCpus.size() >= allCpus.size() ? remainingCpus : allCpus, availableCpus.size());
    }

    /** Returns the processors that this process may use, or as many of them as its CPU quota covers. */
    public static List<Integer> listAvailableCpus() {
        Path statusFile = Path.of("/proc/self/status");
        int count = Runtime.getRuntime().availableProcessors();
        IntStream cpus = Files.isReadable(statusFile)
                ? DurableFiles.readText(statusFile)
                        .lines()
                        .filter(line -> line.startsWith(ALLOWED_LIST_FIELD))
                        .flatMapToInt(line -> parseCpuList(
                                line.substring(ALLOWED_LIST_FIELD.length()).strip()))
                : IntStream.range(0, count);
        return cpus.limit(count).boxed().toList();
    }

    public static boolean canSetAffinity() {
        return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
                .anyMatch(directory -> Files.isExecutable(Path.of(directory, "taskset")));
    }

    /** Returns {@code cpus} in the format of {@code taskset -c}, or an empty string if no affinity is to be set. */
    public String formatAffinity(List<Integer> cpus) {
        return cpus.size() == availableCount || !canSetAffinity()
                ? ""
                : cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
    }

    /** Parses a list such as {@code 0-3,8}. */
    public static IntStream parseCpuList(String cpuList) {
        return Stream.of(cpuList.split(",", -1)).flatMapToInt(CpuAllocation::parseRange);
    }

    private static IntStream parseRange(String range) {
        String[] bounds = range.split("-", -1);
        return IntStream.rangeClosed(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]));
    }
}
