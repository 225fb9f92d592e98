package dev.wildhearth.launcher;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.Ranges;
import dev.wildhearth.runtime.config.RemovedFields;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The {@code jvm} section of the cluster file.
 *
 * @param memoryLimitBytes the memory budget of all nodes of one machine, from which heaps are sized; 0 for 75% of it
 * @param cpuList the processors of all nodes, in the format of {@code taskset -c}; empty for all
 * @param pinEventLoops keeps each event loop on one CPU while a machine with many nodes is busy
 * @param options further JVM options, under {@code all}, a role or a node id. Later ones in that order win.
 */
@RemovedFields("reserve_heaps")
public record JvmSettings(
        long memoryLimitBytes,
        String cpuList,
        Collector collector,
        boolean pinEventLoops,
        Map<String, List<String>> options) {
    /** A garbage collector. */
    public enum Collector {
        G1,
        ZGC,
        SHENANDOAH,
        PARALLEL,
        SERIAL
    }

    public static final String SECTION = "jvm";
    public static final JvmSettings DEFAULTS = new JvmSettings(0, "", Collector.SHENANDOAH, true, Map.of());
    private static final String ALL_NODES = "all";
    private static final Pattern CPU_RANGE = Pattern.compile("(\\d{1,6})(?:-(\\d{1,6}))?");

    public JvmSettings {
        Ranges.requireAtLeast("memory_limit_bytes", memoryLimitBytes, 0);
        if (!cpuList.isEmpty() && !Arrays.stream(cpuList.split(",", -1)).allMatch(JvmSettings::isCpuRange)) {
            throw new IllegalArgumentException("cpu_list must have the form 0-7,16: cpu_list=" + cpuList);
        }
        for (String key : options.keySet()) {
            if (!key.equals(ALL_NODES)
                    && Arrays.stream(Role.values()).noneMatch(role -> key.matches(role + "(-\\d+)?"))) {
                throw new IllegalArgumentException("a key of options must be all, a role or a node id: key=" + key);
            }
        }
    }

    private static boolean isCpuRange(String text) {
        Matcher range = CPU_RANGE.matcher(text);
        return range.matches() && countCores(range) > 0;
    }

    private static int countCores(MatchResult range) {
        return range.group(2) == null ? 1 : Integer.parseInt(range.group(2)) - Integer.parseInt(range.group(1)) + 1;
    }

    /** Returns the {@code options} that apply to {@code nodeId}, the most specific last. */
    public List<String> listOptions(NodeId nodeId) {
        return Stream.of(ALL_NODES, nodeId.role().toString(), nodeId.toString())
                .flatMap(key -> options.getOrDefault(key, List.of()).stream())
                .toList();
    }

    int countCores() {
        if (cpuList.isEmpty()) {
            return Runtime.getRuntime().availableProcessors();
        }
        return CPU_RANGE
                .matcher(cpuList)
                .results()
                .mapToInt(range -> countCores(range))
                .sum();
    }
}
